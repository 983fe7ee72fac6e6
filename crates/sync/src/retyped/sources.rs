//! Reads `WITH` and `FROM` clauses, and says what each name means under them.
//!
//! Each table gets an alias of its own and each column is named with it, so an expression means the same
//! wherever it is moved to. A join on names gets an `ON` clause, in which they can be converted.

use super::rows::{Output, Query};
use super::values::{Field, Kind, Value, with_affinity};
use std::cell::Cell;
use std::collections::HashSet;
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, commas, quote};

/// Many versions of SQLite can't read what is nested any deeper.
const DEEPEST: u32 = 100;
const JOINS: [&str; 8] = [",", "JOIN", "NATURAL", "LEFT", "RIGHT", "FULL", "INNER", "CROSS"];

/// The columns of a table or a view, if there is one of that name.
pub type Catalog<'a> = &'a dyn Fn(&str) -> Option<Vec<Field>>;

struct Column {
    table: String,
    field: Field,
    value: Value,
    /// What its name means alone, unless it needs its table's.
    alone: Option<Value>,
    /// What a later join on its name compares, if a `RIGHT JOIN` has made that another value.
    compared: Option<Value>,
    is_in_nested_join: bool,
}

impl Column {
    fn new(table: &str, field: &Field, value: Value, alone: Option<Value>) -> Self {
        let (table, field) = (table.into(), field.clone());
        Self { table, field, value, alone, compared: None, is_in_nested_join: false }
    }
}

/// One level of a statement.
pub struct Scope<'a> {
    pub tokens: &'a Tokens<'a>,
    pub catalog: Catalog<'a>,
    depth: &'a Cell<u32>,
    outer: Option<&'a Scope<'a>>,
    queries: Vec<(String, Vec<Field>)>,
    columns: Vec<Column>,
    /// The results that have an alias.
    pub aliases: Vec<(String, Value)>,
}

/// A `FROM` clause, whose expressions can be read only once all its names are known.
#[derive(Default)]
pub struct Joined {
    texts: Vec<(Span, String)>,
    expressions: Vec<Span>,
    /// The own name and the new alias of the table or subquery just read, if it was joined to no other.
    only: Option<(String, String)>,
    /// Whether the tables being read are in parentheses that SQLite makes a subquery of.
    is_nested: bool,
    /// Where the columns of the last table or subquery begin.
    last: usize,
}

pub struct Deeper<'a>(&'a Cell<u32>);

impl Drop for Deeper<'_> {
    fn drop(&mut self) {
        self.0.set(self.0.get() - 1);
    }
}

impl<'a> Scope<'a> {
    pub fn new(tokens: &'a Tokens<'a>, catalog: Catalog<'a>, depth: &'a Cell<u32>) -> Self {
        let (queries, columns, aliases) = Default::default();
        Self { tokens, catalog, depth, outer: None, queries, columns, aliases }
    }

    pub fn inner(&'a self) -> Self {
        Self { outer: Some(self), ..Self::new(self.tokens, self.catalog, self.depth) }
    }

    pub fn deeper(&self) -> Option<Deeper<'a>> {
        (self.depth.get() < DEEPEST).then(|| {
            self.depth.set(self.depth.get() + 1);
            Deeper(self.depth)
        })
    }

    fn levels(&self) -> impl Iterator<Item = &Scope<'a>> {
        std::iter::successors(Some(self), |scope| scope.outer)
    }

    /// Adds a table that goes by `alias` in the new text.
    pub fn add(&mut self, table: &str, alias: &str, fields: &[Field]) {
        self.columns.extend(fields.iter().map(|field| {
            let value = field.of(alias);
            Column::new(table, field, value.clone(), Some(value))
        }));
    }

    /// Adds `NEW`, `OLD` or `excluded`, whose columns need its name.
    pub fn add_row(&mut self, row: &str, fields: &[Field], has_affinity: bool) {
        self.columns.extend(fields.iter().map(|field| {
            let mut value = field.of(row);
            if !has_affinity {
                value.compared = value.converted.clone();
                value.kind = value.retyped().map_or(Kind::Computed, Kind::Retyped);
                value.affinity = None;
            }
            Column::new(row, field, value, None)
        }));
    }

    /// What a name means among this level's tables.
    pub fn column(&self, table: Option<&str>, name: &str) -> Option<&Value> {
        let named = || self.columns.iter().filter(|it| it.field.name.eq_ignore_ascii_case(name));
        match table {
            Some(table) => {
                named().find(|it| it.table.eq_ignore_ascii_case(table)).map(|it| &it.value)
            }
            None => {
                let alone = named().filter(|it| it.alone.is_some());
                alone.min_by_key(|it| it.field.is_hidden)?.alone.as_ref()
            }
        }
    }

    pub fn named(&self, span: Span) -> Option<Value> {
        let (tokens, last) = (self.tokens, span.end - 1);
        let (table, name) = ((span.len() > 1).then(|| tokens.name(last - 2)), tokens.name(last));
        for (level, scope) in self.levels().enumerate() {
            if let Some(value) = scope.column(table.as_deref(), &name) {
                return Some(value.clone());
            }
            let aliased = scope.aliases.iter().find(|it| it.0.eq_ignore_ascii_case(&name));
            if let Some((_, value)) = aliased.filter(|_| table.is_none()) {
                // In a subquery, an aggregate would be taken for the subquery's own.
                let is_moved = level == 0 || value.converts();
                let value = value.clone().within("(", ")");
                return Some(if is_moved { value } else { Value::fixed(tokens.word(last)) });
            }
        }
        // Such as `TRUE`, or a string in double quotes.
        table.is_none().then(|| Value::fixed(tokens.word(last)))
    }

    /// What `*` or `table.*` gives.
    pub fn star(&self, table: Option<&str>) -> Vec<Output> {
        let is_given = |it: &&Column| match table {
            Some(table) => it.table.eq_ignore_ascii_case(table),
            None => it.alone.is_some(),
        };
        let given = self.columns.iter().filter(|it| !it.field.is_hidden).filter(is_given);
        let output = |it: &Column| Output {
            name: it.field.name.clone(),
            value: it.alone.as_ref().filter(|_| table.is_none()).unwrap_or(&it.value).clone(),
        };
        given.map(output).collect()
    }

    /// Takes in the tables of a `FROM` clause. Its subqueries see only what `outer` has.
    pub fn join(&mut self, outer: &Scope, span: Span, joined: &mut Joined) -> Option<()> {
        let (tokens, first, _deeper) = (self.tokens, self.columns.len(), self.deeper()?);
        let (mut at, mut joint) = (span.start, span.start..span.start);
        loop {
            let (right, previous) = (self.columns.len(), joined.last);
            self.source(outer, &mut at, span.end, joined)?;
            let (rest, has) = (at, |word| joint.clone().find(|at| tokens.is(*at, word)));
            let mut shared = None;
            if let Some(natural) = has("NATURAL") {
                // SQLite joins two nested joins on names that it makes up too, such as their rowids'.
                let nests = |part: &[Column]| part.iter().any(|it| it.is_in_nested_join);
                if nests(&self.columns[first..right]) && nests(&self.columns[right..]) {
                    return None;
                }
                joined.texts.push((natural..natural + 1, String::new()));
                let names = |part: &[Column]| {
                    let seen = part.iter().filter(|it| it.alone.is_some() && !it.field.is_hidden);
                    Vec::from_iter(seen.map(|it| it.field.name.to_ascii_lowercase()))
                };
                let (left, mut both) =
                    (names(&self.columns[first..right]), names(&self.columns[right..]));
                // Of the columns of one name in parentheses, only the first keeps it.
                let mut seen = HashSet::new();
                both.retain(|name| left.contains(name) && seen.insert(name.clone()));
                shared = Some(both);
            } else if tokens.is(at, "USING") {
                shared = Some(tokens.names_in(at + 1));
                at = tokens.after(at + 1);
            } else if tokens.eat(&mut at, &["ON"]) {
                let is_join = |at| tokens.is_any(at, &JOINS) && !tokens.follows(at, &["."]);
                let on = tokens.until(at, |at| at >= span.end || is_join(at));
                at = on.end;
                joined.expressions.push(on);
            }
            if let Some(shared) = shared {
                let keeps = ["LEFT", "RIGHT"].map(|side| has(side).or(has("FULL")).is_some());
                let terms = shared.iter().map(|name| self.share(name, [first, right], keeps));
                let terms = terms.chain([Some("1".into())]).collect::<Option<Vec<_>>>()?;
                joined.texts.push((rest..at, format!(" ON {} ", terms.join(" AND "))));
                if joined.is_nested {
                    // An earlier table's column then has its own value outside, and the join's inside.
                    let is_earlier = |it: &Column| it.compared.is_some() && !it.table.is_empty();
                    if self.columns[first..previous].iter().any(is_earlier) {
                        return None;
                    }
                    joined.last += self.put_first(&shared, previous..right);
                }
            }
            if at >= span.end {
                joined.only.take_if(|_| !joint.is_empty());
                return Some(());
            }
            joint = at..(at..span.end).find(|at| tokens.is_any(*at, &[",", "JOIN"]))? + 1;
            at = joint.end;
        }
    }

    /// Makes one column of two that a join is on, and gives their comparison. `keeps` says which
    /// sides keep the rows that find no partner.
    fn share(&mut self, name: &str, starts: [usize; 2], keeps: [bool; 2]) -> Option<String> {
        let is_it = |it: &Column| it.alone.is_some() && it.field.name.eq_ignore_ascii_case(name);
        let [left, right] = starts
            .map(|start| self.columns[start..].iter().position(is_it).map(|place| start + place));
        let other = self.columns[right?].alone.take()?;
        let column = &mut self.columns[left?];
        let left = column.compared.as_ref().or(column.alone.as_ref())?;
        let term = format!("{} = {}", left.compared, other.against(left));
        if keeps[1] {
            // `coalesce` would lose the collation and affinity of a key that is not retyped.
            let coalesces = keeps[0] || left.converts() || other.converts();
            column.compared = coalesces.then(|| either(left, &other));
            column.alone =
                Some(if keeps[0] { either(column.alone.as_ref()?, &other) } else { other });
        }
        Some(term)
    }

    /// In a nested join, `*` gives the columns that the next join is on before those of their table.
    /// Says how many columns that adds.
    fn put_first(&mut self, names: &[String], table: Span) -> usize {
        let moved = Vec::from_iter(names.iter().filter_map(|name| {
            let is_it = |it: &&mut Column| it.field.name.eq_ignore_ascii_case(name);
            self.columns[table.clone()].iter_mut().filter(is_it).find_map(|it| {
                let value = it.alone.take()?;
                let column = Column::new("", &it.field, value.clone(), Some(value));
                Some(Column { compared: it.compared.take(), ..column })
            })
        }));
        let count = moved.len();
        self.columns.splice(table.start..table.start, moved);
        count
    }

    /// One table, subquery or join in parentheses, with its alias.
    fn source(
        &mut self,
        outer: &Scope,
        at: &mut usize,
        end: usize,
        joined: &mut Joined,
    ) -> Option<()> {
        let (tokens, start) = (self.tokens, *at);
        let (mut name, fields);
        if tokens.is(start, "(") {
            let inside = tokens.inside(start);
            *at = tokens.after(start);
            if !self.is_query(inside.start) {
                let first = self.columns.len();
                let (named, has_alias) = (*at, *at < end && tokens.is_alias(*at));
                let is_first = !tokens.follows(start, &[",", "JOIN"]);
                let (was_nested, nests) = (joined.is_nested, has_alias || !is_first);
                joined.is_nested |= nests;
                self.join(outer, inside, joined)?;
                joined.is_nested = was_nested;
                if nests {
                    joined.last = first;
                    for column in &mut self.columns[first..] {
                        (column.compared, column.is_in_nested_join) = (None, joined.only.is_none());
                    }
                }
                let table = has_alias.then(|| {
                    tokens.eat(at, &["AS"]);
                    tokens.eat_name(at)
                });
                match (&joined.only, table) {
                    (Some(_), None) if is_first => {}
                    // SQLite forgets the alias that it has inside the parentheses.
                    (Some((own, alias)), table) => {
                        let table = table.as_ref().unwrap_or(own);
                        self.columns[first..].iter_mut().for_each(|it| it.table.clone_from(table));
                        joined.texts.push((named..*at, format!(" AS {} ", quote(alias))));
                    }
                    // A join's columns go by the alias too.
                    (None, Some(table)) => {
                        joined.texts.push((named..*at, String::new()));
                        let again = Vec::from_iter(self.columns[first..].iter().filter_map(|it| {
                            Some(Column::new(&table, &it.field, it.alone.clone()?, None))
                        }));
                        self.columns.extend(again);
                    }
                    (None, None) => {}
                }
                return Some(());
            }
            let query = outer.query(inside.clone())?;
            (name, fields) = (String::new(), query.fields());
            joined.texts.push((inside, query.as_table()));
        } else {
            name = tokens.eat_name(at);
            let queries = self.levels().flat_map(|it| &it.queries).filter(|_| *at == start + 1);
            let query = { queries }.find(|it| it.0.eq_ignore_ascii_case(&name));
            fields = query.map(|it| it.1.clone()).or_else(|| (self.catalog)(&name))?;
            if tokens.is(*at, "(") {
                let arguments = tokens.list(tokens.inside(*at));
                joined.expressions.extend(arguments.into_iter().filter(|it| !it.is_empty()));
                *at = tokens.after(*at);
            }
        }
        let (named, own) = (*at, name.clone());
        if *at < end && (tokens.is_alias(*at) || tokens.is(*at, "WINDOW")) {
            tokens.eat(at, &["AS"]);
            name = tokens.name(*at);
            *at += 1;
        }
        let alias = format!("{name} {start}");
        joined.texts.push((named..*at, format!(" AS {} ", quote(&alias))));
        joined.last = self.columns.len();
        self.add(&name, &alias, &fields);
        joined.only = Some((own, alias));
        _ = tokens.eat(at, &["NOT", "INDEXED"]);
        *at += usize::from(tokens.eat(at, &["INDEXED", "BY"]));
        Some(())
    }

    /// The new text of a `FROM` clause.
    pub fn joined(&self, span: Span, joined: Joined) -> Option<String> {
        let mut edits = Edits::new(self.tokens);
        for (span, text) in joined.texts {
            match span.is_empty() {
                true => edits.surround(span.start - 1..span.start, "", text),
                false => edits.replace(span, text),
            }
        }
        for span in joined.expressions {
            edits.replace(span.clone(), self.expression(span)?.written);
        }
        Some(edits.apply(span))
    }

    /// Takes in a `WITH` clause if one comes next, and gives its new text.
    pub fn with(&mut self, at: &mut usize) -> Option<String> {
        let tokens = self.tokens;
        if !tokens.eat(at, &["WITH"]) {
            return Some(String::new());
        }
        tokens.eat(at, &["RECURSIVE"]);
        let (mut waiting, mut texts) = (Vec::new(), Vec::new());
        while waiting.is_empty() || tokens.eat(at, &[","]) {
            let (name, names) = (*at, tokens.is(*at + 1, "(").then(|| tokens.names_in(*at + 1)));
            let hint = tokens.level(name..tokens.all().end).find(|at| tokens.is(*at, "AS"))?;
            let open = (hint..tokens.all().end).find(|at| tokens.is(*at, "("))?;
            waiting.push((tokens.name(name), names, tokens.text(hint..open), tokens.inside(open)));
            *at = tokens.after(open);
        }
        // One may read another that comes after it.
        while !waiting.is_empty() {
            let first_that_reads_none = |after: &[&str]| {
                (0..waiting.len()).find(|place| {
                    let mut others = waiting.iter().enumerate().filter(|(other, _)| other != place);
                    !others.any(|(_, other)| {
                        let is_it = |at| tokens.names(at, &other.0) && tokens.follows(at, after);
                        waiting[*place].3.clone().any(is_it)
                    })
                })
            };
            // After a comma or a parenthesis, the name may also be a column's.
            let next = first_that_reads_none(&["FROM", "JOIN", "IN", ",", "("])
                .or_else(|| first_that_reads_none(&["FROM", "JOIN", "IN"]))
                .unwrap_or_default();
            let (name, names, hint, body) = waiting.remove(next);
            let (fields, sql) = self.common(&name, names.as_deref(), body)?;
            let names = commas(fields.iter().map(|it| quote(&it.name)));
            texts.push(format!("{}({names}) {hint} ({sql})", quote(&name)));
            self.queries.push((name, fields));
        }
        Some(format!("WITH RECURSIVE {} ", commas(texts)))
    }

    /// The columns and the new text of one query of a `WITH` clause.
    fn common(
        &self,
        name: &str,
        names: Option<&[String]>,
        body: Span,
    ) -> Option<(Vec<Field>, String)> {
        let fields = |query: &Query| {
            let mut fields = query.fields();
            let named = fields.iter_mut().zip(names.unwrap_or_default());
            named.for_each(|(field, name)| field.name.clone_from(name));
            fields
        };
        let tokens = self.tokens;
        let first = tokens.until(body.start, |at| tokens.is(at, "UNION"));
        let arms = tokens.level(first.end..body.end);
        let is_itself = |at| tokens.names(at, name) && tokens.follows(at, &["FROM", "JOIN", ","]);
        if !{ arms }.any(is_itself) {
            let query = self.query(body)?;
            return Some((fields(&query), query.as_table()));
        }
        let read = |own: Vec<Field>| {
            let mut scope = self.inner();
            scope.queries.push((name.into(), own));
            scope.query(body.clone())
        };
        // Its own rows add no kind of value to a column that they only repeat.
        let unknown =
            fields(&self.query(first)?).into_iter().map(|it| Field { kind: Kind::Null, ..it });
        let own = fields(&read(unknown.collect())?);
        let query = read(own.clone())?.without_masks(|sql| self.may_nest(sql, false))?;
        let sql = query.as_recursive(name, &own)?;
        Some((own, sql))
    }
}

/// The first of two columns that isn't NULL. At a home it has the first's affinity and collation, which
/// `coalesce` loses just as a conversion does. So it counts as one.
fn either(left: &Value, right: &Value) -> Value {
    let written = format!("coalesce({}, {})", left.written, right.written);
    let converted = format!("(coalesce({}, {}))", left.converted, right.converted);
    let compared = match left.affinity {
        Some(affinity) => with_affinity(affinity, &converted),
        None => converted.clone(),
    };
    Value { written, converted, compared, kind: Kind::Computed, ..left.clone() }
}
