//! Reads an expression by SQLite's grammar, and converts each operand that
//! `sqlite/src/retyped/comparing.rs` does.

use super::sources::Scope;
use super::values::{Collation, Kind, Value, collated, converted};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, commas, mentions};

/// The functions whose result may be one of their arguments, untouched.
const PASSING: &str = "coalesce ifnull iif if lag lead first_value last_value nth_value likely \
                       unlikely likelihood";
/// Those that compare their arguments.
const COMPARING: &str = "min max nullif";
/// Those that calculate with them.
const RECKONING: &str = "sum total avg abs sign round ceil ceiling floor trunc sqrt \
                         exp ln log log2 log10 pow power mod degrees radians sin cos tan asin acos \
                         atan atan2 sinh cosh tanh asinh acosh atanh";

/// How tightly an operator binds.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Binding {
    Least,
    Or,
    And,
    Equality,
    Order,
    Bits,
    Sum,
    Product,
    Text,
    Collate,
}

/// The parts of an expression, each with what takes its place.
#[derive(Default)]
struct Parts {
    /// As the whole is written, and as it is converted.
    texts: Vec<(Span, [String; 2])>,
    collation: Option<Collation>,
    /// Whether one now states the collation that its column had.
    states_more: bool,
    has_mask: bool,
}

impl Parts {
    fn inherit(&mut self, part: &Value) {
        self.collation = self.collation.take().or(part.collation.stated());
        self.has_mask |= part.collation == Collation::Masked;
    }

    fn add(&mut self, (span, value): &(Span, Value), sql: String) {
        self.inherit(value);
        let forms = [&value.written, &value.converted, &value.compared];
        self.states_more |= !value.written.is_empty() && !forms.contains(&&sql);
        self.texts.push((span.clone(), [sql.clone(), sql]));
    }

    fn written(&mut self, part: &(Span, Value)) {
        self.add(part, part.1.written.clone());
    }

    fn converted(&mut self, part: &(Span, Value)) {
        self.add(part, part.1.converted.clone());
    }

    /// For one whose value the whole may have.
    fn passed(&mut self, (span, value): &(Span, Value)) {
        self.inherit(value);
        self.texts.push((span.clone(), [value.written.clone(), value.converted.clone()]));
    }
}

/// Each gives `None` for what it can't read.
impl Scope<'_> {
    pub fn expression(&self, span: Span) -> Option<Value> {
        let mut at = span.start;
        let value = self.leading(&mut at)?;
        (at == span.end).then_some(value)
    }

    /// As [`Scope::expression`], where `COLLATE` may follow.
    pub fn before_collate(&self, span: Span) -> Option<Value> {
        let tight = self.operand(&mut { span.start }, Binding::Collate).filter(|it| it.0 == span);
        tight.map(|it| it.1).or_else(|| self.expression(span))
    }

    /// The expression that begins at a token.
    pub fn leading(&self, at: &mut usize) -> Option<Value> {
        Some(self.operand(at, Binding::Least)?.1)
    }

    /// What a window's parentheses hold.
    pub fn window(&self, span: Span) -> Option<String> {
        let mut parts = Parts::default();
        self.sort_terms(span.clone(), &mut parts)?;
        Some(self.whole(span, parts).written)
    }

    fn whole(&self, span: Span, parts: Parts) -> Value {
        let mut forms = [0, 1].map(|form| {
            let mut edits = Edits::new(self.tokens);
            parts.texts.iter().for_each(|(span, texts)| edits.replace(span.clone(), &texts[form]));
            edits.apply(span.clone())
        });
        let mut collation = parts.collation.unwrap_or_default();
        // A stated collation would spread to all that is made of the whole, but not out of a subquery,
        // nor past another.
        if parts.has_mask && !parts.states_more && collation.name().is_none() {
            collation = Collation::Masked;
        } else if parts.states_more || parts.has_mask {
            let is_nested = collation == Collation::None && self.may_nest(&forms[1], true);
            if collation == Collation::None && !is_nested {
                collation = Collation::Masked;
            }
            forms = forms.map(|sql| match is_nested {
                true => format!("(SELECT {sql})"),
                false => collated(&format!("({sql})"), collation.name().unwrap_or("BINARY")),
            });
        }
        let [written, converted] = forms;
        Value { written, collation, ..Value::fixed(converted) }
    }

    /// Whether an expression means the same in a subquery. That would take a window or a count of rows
    /// for its own, and make JSON plain text. Some versions refuse an aggregate there beside a window.
    pub fn may_nest(&self, sql: &str, keeps_json: bool) -> bool {
        let tokens = Tokens::new(sql);
        let called = tokens.all().filter(|at| tokens.is(at + 1, "("));
        let called = Vec::from_iter(called.map(|at| tokens.name(at).to_ascii_lowercase()));
        let calls = |names: &[&str]| called.iter().any(|it| names.contains(&it.as_str()));
        let has = |word| tokens.all().any(|at| tokens.is(at, word));
        let is_json = called.iter().any(|it| it.starts_with("json")) || has("->");
        let is_beside_window = calls(&["min", "max", "avg"]) && mentions(self.tokens.sql, "OVER");
        !(has("OVER")
            || calls(&["count", "sum", "total"])
            || (is_json && keeps_json)
            || is_beside_window)
    }

    fn binding(&self, at: usize) -> Binding {
        match self.tokens.word(at).to_ascii_uppercase().as_str() {
            "OR" => Binding::Or,
            "AND" => Binding::And,
            "=" | "==" | "<>" | "!=" | "IS" | "NOT" | "IN" | "BETWEEN" | "LIKE" | "GLOB"
            | "REGEXP" | "MATCH" | "ISNULL" | "NOTNULL" => Binding::Equality,
            "<" | "<=" | ">" | ">=" => Binding::Order,
            "&" | "|" | "<<" | ">>" => Binding::Bits,
            "+" | "-" => Binding::Sum,
            "*" | "/" | "%" => Binding::Product,
            "||" | "->" | "->>" => Binding::Text,
            "COLLATE" => Binding::Collate,
            _ => Binding::Least,
        }
    }

    /// It takes in the operators that bind more tightly than `outer`.
    fn operand(&self, at: &mut usize, outer: Binding) -> Option<(Span, Value)> {
        let (start, _deeper) = (*at, self.deeper()?);
        let mut value = self.primary(at)?;
        while self.binding(*at) > outer {
            value = self.operation((start..*at, value), at)?;
        }
        Some((start..*at, value))
    }

    fn operation(&self, left: (Span, Value), at: &mut usize) -> Option<Value> {
        let (tokens, binding, mut parts) = (self.tokens, self.binding(*at), Parts::default());
        tokens.eat(at, &["NOT"]);
        let operator = tokens.word(*at).to_ascii_uppercase();
        *at += 1;
        match (operator.as_str(), binding) {
            ("COLLATE", _) => {
                let (after, name) = (format!(" COLLATE {}", tokens.word(*at)), tokens.name(*at));
                *at += 1;
                let kind = left.1.retyped().map_or(Kind::Computed, Kind::Retyped);
                let collation = Collation::Stated(name);
                return Some(Value { kind, collation, ..left.1.within("", &after) });
            }
            ("NULL" | "ISNULL" | "NOTNULL", _) => parts.written(&left),
            ("LIKE" | "GLOB" | "REGEXP" | "MATCH", _)
            | (_, Binding::Or | Binding::And | Binding::Text) => {
                parts.written(&left);
                parts.written(&self.operand(at, binding)?);
                if tokens.eat(at, &["ESCAPE"]) {
                    parts.written(&self.operand(at, binding)?);
                }
            }
            ("IN", _) => self.candidates(&left, at, &mut parts)?,
            ("BETWEEN", _) => {
                let low = self.operand(at, Binding::And)?;
                tokens.eat(at, &["AND"]).then_some(())?;
                let bounds = [low, self.operand(at, binding)?];
                parts.add(&left, left.1.before(&bounds));
                bounds.iter().for_each(|bound| parts.add(bound, bound.1.against(&left.1)));
            }
            (_, Binding::Equality | Binding::Order) => {
                if operator == "IS" {
                    tokens.eat(at, &["NOT"]);
                    tokens.eat(at, &["DISTINCT", "FROM"]);
                }
                let right = self.operand(at, binding)?;
                let is_null = right.1.written.eq_ignore_ascii_case("NULL");
                parts.add(
                    &left,
                    if is_null { left.1.written.clone() } else { left.1.before([&right]) },
                );
                parts.add(&right, right.1.against(&left.1));
            }
            _ => {
                parts.converted(&left);
                parts.converted(&self.operand(at, binding)?);
            }
        }
        Some(self.whole(left.0.start..*at, parts))
    }

    /// What follows `IN`.
    fn candidates(&self, left: &(Span, Value), at: &mut usize, parts: &mut Parts) -> Option<()> {
        let (tokens, start) = (self.tokens, *at);
        let query = if tokens.is(start, "(") {
            *at = tokens.after(start);
            if !self.is_query(start + 1) {
                parts.add(left, left.1.typed());
                self.items(tokens.inside(start))?.iter().for_each(|item| parts.converted(item));
                return Some(());
            }
            self.query(tokens.inside(start))?
        } else {
            tokens.eat_name(at);
            *at = if tokens.is(*at, "(") { tokens.after(*at) } else { *at };
            self.all_of(start..*at)?
        };
        let right = &query.arms.last()?.rows.last()?[0];
        // Merged rows no longer have the collation of their last part.
        let stated = [&left.1, right].into_iter().find(|it| it.collation.stated().is_some());
        let picked = stated.into_iter().chain([&left.1, right]).find_map(|it| it.collation.name());
        let collation = left.1.lost_collation(right).or(picked.filter(|_| query.masks_collation()));
        let collation = collation.filter(|_| query.arms[0].names.len() == 1);
        parts.add(left, left.1.compared_by(collation));
        parts.add(&(start..*at, Value::default()), format!("({})", query.converted()));
        Some(())
    }

    fn items(&self, span: Span) -> Option<Vec<(Span, Value)>> {
        let items = self.tokens.list(span).into_iter().filter(|item| !item.is_empty());
        items.map(|item| Some((item.clone(), self.expression(item)?))).collect()
    }

    pub fn is_query(&self, at: usize) -> bool {
        self.tokens.is_any(at, &["SELECT", "WITH", "VALUES"])
    }

    fn primary(&self, at: &mut usize) -> Option<Value> {
        let (tokens, start, mut parts) = (self.tokens, *at, Parts::default());
        let (word, is_call) = (tokens.word(start).to_ascii_uppercase(), tokens.is(start + 1, "("));
        *at = tokens.after(start);
        match word.as_str() {
            "" | "," | ")" | ";" => return None,
            "(" => return self.parenthesised(start),
            "NULL" => return Some(Value { kind: Kind::Null, ..Value::fixed("NULL") }),
            "NOT" => parts.written(&self.operand(at, Binding::And)?),
            "-" | "~" => parts.converted(&self.operand(at, Binding::Collate)?),
            "+" => {
                let inner = self.operand(at, Binding::Collate)?;
                parts.passed(&inner);
                parts.collation = Some(inner.1.collation);
            }
            "CASE" => self.case(at, &mut parts)?,
            "RAISE" if is_call => {
                if let Some(message) = tokens.list(tokens.inside(*at)).get(1) {
                    parts.written(&(message.clone(), self.expression(message.clone())?));
                }
                *at = tokens.after(*at);
            }
            "EXISTS" => {
                let query = self.query(tokens.inside(*at))?.written();
                parts.add(&(tokens.inside(*at), Value::default()), query);
                *at = tokens.after(*at);
            }
            "CAST" if is_call => return self.cast(at),
            _ if is_call => return self.call(at),
            _ if tokens.is_literal(start) && !tokens.is(start + 1, ".") => {
                let is_integer = word.starts_with("0X")
                    || word.chars().all(|it| it.is_ascii_digit() || it == '_');
                let kind = match word.starts_with('\'') {
                    true => Kind::Plain(Affinity::Text),
                    false if is_integer => Kind::Plain(Affinity::Numeric),
                    false => Kind::Computed,
                };
                return Some(Value { kind, ..Value::fixed(tokens.word(start)) });
            }
            _ => {
                while tokens.is(*at, ".") {
                    *at += 2;
                }
                return self.named(start..*at);
            }
        }
        Some(self.whole(start..*at, parts))
    }

    fn parenthesised(&self, open: usize) -> Option<Value> {
        let inside = self.tokens.inside(open);
        if self.is_query(inside.start) {
            return Some(self.query(inside)?.scalar());
        }
        let mut items = self.items(inside)?;
        let value = match items.len() {
            1 => items.pop()?.1,
            _ => Value {
                written: commas(items.iter().map(|it| &it.1.written)),
                ..Value::fixed(commas(items.iter().map(|it| it.1.typed())))
            },
        };
        Some(value.within("(", ")"))
    }

    fn case(&self, at: &mut usize, parts: &mut Parts) -> Option<()> {
        let tokens = self.tokens;
        let base = match tokens.is(*at, "WHEN") {
            true => None,
            false => Some(self.operand(at, Binding::Least)?),
        };
        let mut rest = Vec::new();
        while tokens.is_any(*at, &["WHEN", "THEN", "ELSE"]) {
            let is_tested = tokens.is(*at, "WHEN");
            *at += 1;
            rest.push((is_tested, self.operand(at, Binding::Least)?));
        }
        let tested = || rest.iter().filter(|it| it.0).map(|it| &it.1);
        base.iter().for_each(|base| parts.add(base, base.1.before(tested())));
        for (is_tested, part) in &rest {
            match base.as_ref().filter(|_| *is_tested) {
                Some((_, base)) => parts.add(part, part.1.against(base)),
                None => parts.passed(part),
            }
        }
        tokens.eat(at, &["END"]).then_some(())
    }

    /// `at` is its parenthesis.
    fn cast(&self, at: &mut usize) -> Option<Value> {
        let (tokens, open) = (self.tokens, *at);
        let mut end = open + 1;
        let inner = self.leading(&mut end)?;
        let class = tokens.text(end + 1..tokens.inside(open).end);
        let affinity = Affinity::of(class, false);
        let operand = match affinity {
            Affinity::Numeric | Affinity::Real => inner.converted,
            Affinity::None | Affinity::Text => inner.written,
        };
        *at = tokens.after(open);
        let cast = Value::fixed(format!("CAST({operand} AS {class})"));
        Some(Value { affinity: Some(affinity), collation: inner.collation, ..cast })
    }

    /// `at` is its parenthesis.
    fn call(&self, at: &mut usize) -> Option<Value> {
        let (tokens, open, mut parts) = (self.tokens, *at, Parts::default());
        let (name, inside) = (tokens.name(open - 1).to_ascii_lowercase(), tokens.inside(open));
        let is_among = |names: &str| names.split(' ').any(|it| it == name);
        let is_distinct = tokens.is(inside.start, "DISTINCT");
        let first = inside.start + usize::from(tokens.is_any(inside.start, &["DISTINCT", "ALL"]));
        let listed = tokens.until(first, |at| tokens.is(at, "ORDER"));
        let arguments =
            if tokens.is(first, "*") { Vec::new() } else { self.items(listed.clone())? };
        // It lists the first spelling of each value.
        let mut gathered = None;
        for argument in &arguments {
            let value = &argument.1;
            let is_kept = is_distinct && value.retyped().is_some() && name != "count";
            if is_among(COMPARING) && value.collation == Collation::Masked {
                parts.add(argument, value.before(&arguments));
            } else if is_among(COMPARING) || (is_distinct && !is_kept) {
                parts.add(argument, value.sorted());
            } else if is_among(RECKONING) {
                parts.add(
                    argument,
                    if is_distinct { value.sorted() } else { value.converted.clone() },
                );
            } else if is_among(PASSING) {
                parts.passed(argument);
            } else {
                parts.written(argument);
                gathered = gathered.or(is_kept.then_some(value));
            }
        }
        self.sort_terms(listed.end..inside.end, &mut parts)?;
        *at = tokens.after(open);
        if tokens.eat(at, &["FILTER", "("]) {
            let filter = *at + 1..tokens.inside(*at - 1).end;
            *at = filter.end + 1;
            parts.written(&(filter.clone(), self.expression(filter)?));
        }
        if tokens.is(*at, "OVER") && !tokens.is_any(*at + 1, &[",", "FROM", ")", ""]) {
            if tokens.is(*at + 1, "(") {
                self.sort_terms(tokens.inside(*at + 1), &mut parts)?;
            }
            *at = tokens.after(*at + 1);
        }
        let Some(value) = gathered else { return Some(self.whole(open - 1..*at, parts)) };
        let affinity = value.retyped()?;
        if affinity == Affinity::Text {
            parts.add(&(inside.start..first, Value::default()), "ALL".into());
        }
        let all = self.whole(open..*at, parts).written;
        let key =
            collated(&converted(affinity, "value"), value.collation.name().unwrap_or("BINARY"));
        Some(Value::fixed(format!(
            "(SELECT {name}(value) FROM json_each(json_group_array{all}) AS spellings WHERE key IN \
             (SELECT min(key) FROM json_each(spellings.json) GROUP BY {key}))"
        )))
    }

    /// Those of each `ORDER BY` and `PARTITION BY` of a window or an aggregate.
    fn sort_terms(&self, span: Span, parts: &mut Parts) -> Option<()> {
        let mut at = span.start;
        while at < span.end {
            let begins = self.tokens.is_any(at, &["BY", ","]);
            at = self.tokens.after(at);
            if begins {
                let (term, value) = self.operand(&mut at, Binding::Least)?;
                parts.add(&(term, Value::default()), value.sorted());
            }
        }
        Some(())
    }
}
