//! Reads a `SELECT`, with the other parts of its compound.

use super::rows::{Arm, Joint, Output, Query, Term};
use super::sources::{Joined, Scope};
use super::values::{Collation, Value};
use tidewater_schema::sql::commas;
use tidewater_schema::sql::tokens::Span;

impl Scope<'_> {
    /// From a token up to the next of these keywords on its level.
    pub fn clause(&self, start: usize, end: usize, words: &[&str]) -> Span {
        let tokens = self.tokens;
        let is_keyword = |at| match tokens.word(at).to_ascii_uppercase().as_str() {
            "FROM" => !tokens.follows(at, &["DISTINCT"]),
            "WINDOW" => tokens.is(at + 2, "AS") && tokens.is(at + 3, "("),
            _ => true,
        };
        tokens.until(start, |at| at >= end || (tokens.is_any(at, words) && is_keyword(at)))
    }

    pub fn query(&self, span: Span) -> Option<Query> {
        let (tokens, _deeper) = (self.tokens, self.deeper()?);
        let (mut at, mut scope) = (span.start, self.inner());
        let with = scope.with(&mut at)?;
        let all = self.clause(at, span.end, &["ORDER", "LIMIT"]);
        let order = self.clause(all.end, span.end, &["LIMIT"]);
        let terms =
            if order.is_empty() { Vec::new() } else { tokens.list(order.start + 2..order.end) };
        let (mut arms, mut scopes, mut joint) = (Vec::new(), Vec::new(), Joint::All);
        loop {
            let body = self.clause(at, all.end, &["UNION", "INTERSECT", "EXCEPT"]);
            let mut inner = scope.inner();
            arms.push(Arm { joint, ..inner.arm(&scope, body.clone())? });
            scopes.push(inner);
            if body.end == all.end {
                break;
            }
            at = body.end + 1;
            joint = match tokens.word(body.end).to_ascii_uppercase().as_str() {
                "INTERSECT" => Joint::Intersect,
                "EXCEPT" => Joint::Except,
                _ if tokens.eat(&mut at, &["ALL"]) => Joint::All,
                _ => Joint::Union,
            };
        }
        let width = arms[0].names.len();
        arms.iter().flat_map(|arm| &arm.rows).all(|row| row.len() == width).then_some(())?;
        let term = |span: Span| {
            let mut terms =
                scopes.iter().zip(&arms).filter_map(|(it, arm)| it.term(span.clone(), arm, true));
            terms.find(|term| term.place.is_some() || arms.len() == 1)
        };
        let terms = terms.into_iter().map(term).collect::<Option<_>>()?;
        let (mut limit, mut at) = (String::new(), order.end);
        while at < span.end {
            limit += &format!(" {} ", tokens.word(at));
            at += 1;
            limit += &scope.leading(&mut at)?.written;
        }
        Some(Query { with, arms, order: terms, limit })
    }

    /// `SELECT * FROM` some tables.
    pub fn all_of(&self, from: Span) -> Option<Query> {
        let (mut scope, mut joined) = (self.inner(), Joined::default());
        scope.join(self, from.clone(), &mut joined)?;
        let rest = format!(" FROM {}", scope.joined(from, joined)?);
        Some(Query { arms: vec![Arm::select(scope.star(None), rest)], ..Query::default() })
    }

    /// One `SELECT` or `VALUES`, which this scope is then that of.
    fn arm(&mut self, outer: &Scope, Span { mut start, end }: Span) -> Option<Arm> {
        let tokens = self.tokens;
        if tokens.eat(&mut start, &["VALUES"]) {
            let row = |row: Span| -> Option<Vec<_>> {
                tokens
                    .list(tokens.inside(row.start))
                    .into_iter()
                    .map(|it| self.expression(it))
                    .collect()
            };
            let rows = tokens.list(start..end).into_iter().map(row).collect::<Option<Vec<_>>>()?;
            let names = (1..=rows[0].len()).map(|place| format!("column{place}")).collect();
            return Some(Arm { names, rows, ..Arm::default() });
        }
        tokens.eat(&mut start, &["SELECT"]).then_some(())?;
        let is_distinct =
            !tokens.eat(&mut start, &["ALL"]) && tokens.eat(&mut start, &["DISTINCT"]);
        let words = ["FROM", "WHERE", "GROUP", "HAVING", "WINDOW"];
        let mut at = start;
        let [results, from, filter, group, having, windows] = [0, 1, 2, 3, 4, 5].map(|next| {
            let clause = self.clause(at, end, &words[next..]);
            at = clause.end;
            clause
        });
        let after = |clause: &Span, words: usize| {
            (!clause.is_empty()).then_some(clause.start + words..clause.end)
        };
        let mut joined = Joined::default();
        if let Some(from) = after(&from, 1) {
            self.join(outer, from, &mut joined)?;
        }
        let outputs = self.outputs(results)?;
        let mut arm = Arm { is_distinct, ..Arm::select(outputs, String::new()) };
        let mut rest = String::new();
        if let Some(from) = after(&from, 1) {
            rest += &format!(" FROM {}", self.joined(from, joined)?);
        }
        if let Some(filter) = after(&filter, 1) {
            rest += &format!(" WHERE {}", self.expression(filter)?.written);
        }
        if let Some(group) = after(&group, 2) {
            let terms =
                tokens.list(group).into_iter().map(|it| Some(self.term(it, &arm, false)?.sql()));
            rest += &format!(" GROUP BY {}", commas(terms.collect::<Option<Vec<_>>>()?));
        }
        if let Some(having) = after(&having, 1) {
            rest += &format!(" HAVING {}", self.expression(having)?.written);
        }
        if let Some(windows) = after(&windows, 1) {
            let windows = tokens.list(windows).into_iter().map(|it| {
                let definition = self.window(tokens.inside(it.start + 2))?;
                Some(format!("{} AS ({definition})", tokens.word(it.start)))
            });
            rest += &format!(" WINDOW {}", commas(windows.collect::<Option<Vec<_>>>()?));
        }
        arm.rest = Some(rest);
        Some(arm)
    }

    /// A `SELECT`'s results, whose aliases its other clauses may then use.
    fn outputs(&mut self, span: Span) -> Option<Vec<Output>> {
        let (tokens, mut outputs, mut aliases) = (self.tokens, Vec::new(), Vec::new());
        for Span { start, end } in tokens.list(span) {
            if tokens.is(end - 1, "*") {
                let all = self.star((end - start > 1).then(|| tokens.name(start)).as_deref());
                aliases.extend(all.iter().map(|it| (it.name.clone(), it.value.clone())));
                outputs.extend(all);
                continue;
            }
            let mut at = start;
            let value = self.leading(&mut at)?;
            let name = if at == end {
                value.column.clone().unwrap_or_else(|| tokens.text(start..end).into())
            } else {
                tokens.eat(&mut at, &["AS"]);
                (at + 1 == end).then_some(())?;
                aliases.push((tokens.name(at), value.clone()));
                tokens.name(at)
            };
            outputs.push(Output { name, value });
        }
        self.aliases = aliases;
        Some(outputs)
    }

    /// One of an `ORDER BY`, where an alias comes before a column, or else of a `GROUP BY`.
    fn term(&self, span: Span, arm: &Arm, is_order: bool) -> Option<Term> {
        let (tokens, row) = (self.tokens, arm.rows.first()?);
        let mut end = span.start;
        let value = self.leading(&mut end)?;
        let direction = tokens.text(end..span.end).to_owned();
        let (mut bare, mut collation) = (span.start..end, None);
        loop {
            if bare.len() > 2 && tokens.is(bare.end - 2, "COLLATE") {
                collation = collation.or(Some(tokens.name(bare.end - 1)));
                bare.end -= 2;
            } else if tokens.is(bare.start, "(")
                && tokens.after(bare.start) == bare.end
                && !self.is_query(bare.start + 1)
            {
                bare = tokens.inside(bare.start);
            } else {
                break;
            }
        }
        let is_result = |value: &Value| row.iter().position(|it| it.written == value.written);
        let name = (bare.len() == 1).then(|| tokens.name(bare.start));
        let place = match name {
            Some(_) if tokens.is_literal(bare.start) => {
                tokens.word(bare.start).parse::<usize>().ok().and_then(|it| it.checked_sub(1))
            }
            Some(name) if is_order || self.column(None, &name).is_none() => {
                let aliased = self.aliases.iter().find(|it| it.0.eq_ignore_ascii_case(&name));
                aliased.and_then(|it| is_result(&it.1))
            }
            _ => None,
        };
        let Some(place) = place.or_else(|| is_result(&self.before_collate(bare)?)) else {
            return Some(Term { place: None, value, collation: None, direction });
        };
        let mut value = row.get(place)?.clone();
        if let Some(name) = &collation {
            value = value.within("(", &format!(") COLLATE \"{name}\""));
            value.collation = Collation::Stated(name.clone());
        }
        Some(Term { place: Some(place), value, collation, direction })
    }
}
