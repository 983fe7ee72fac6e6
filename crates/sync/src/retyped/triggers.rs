//! Reads a trigger's statements. What they assign to a retyped column is converted, as at a home.

use super::sources::{Joined, Scope};
use super::values::{Field, Kind, stored};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, commas};

fn kind_of(fields: &[Field], name: &str) -> Kind {
    let field = fields.iter().find(|it| it.name.eq_ignore_ascii_case(name));
    field.map_or(Kind::Computed, |it| it.kind)
}

/// A query's rows, as columns of these kinds would store them.
fn stored_rows(query: String, kinds: &[Kind]) -> String {
    if !kinds.iter().any(|it| matches!(it, Kind::Retyped(_))) {
        return query;
    }
    let names = Vec::from_iter((0..kinds.len()).map(|place| format!("v{place}")));
    let values = commas(kinds.iter().zip(&names).map(|(kind, name)| stored(*kind, name)));
    // The offset has each value computed once. Without a WHERE, an upsert's ON would read as a join's.
    format!(
        "WITH tw_new({}) AS (SELECT * FROM ({query}) LIMIT -1 OFFSET 0) \
         SELECT {values} FROM tw_new WHERE 1",
        commas(&names)
    )
}

/// What only the schema can say of a table that a trigger writes.
pub trait Written {
    /// The columns that an insert without a list fills.
    fn filled(&self, table: &str) -> Option<Vec<String>>;
    /// Makes an upsert's target match the index that it means.
    fn edit_target(&self, table: &str, tokens: &Tokens, target: Span, edits: &mut Edits);
}

impl Scope<'_> {
    /// From its `WHEN` or `BEGIN` on.
    pub fn trigger(&mut self, table: &str, mut at: usize, schema: &dyn Written) -> Option<String> {
        let (tokens, fields) = (self.tokens, (self.catalog)(table)?);
        ["new", "old"].into_iter().for_each(|row| self.add_row(row, &fields, false));
        let mut edits = Edits::new(tokens);
        if tokens.eat(&mut at, &["WHEN"]) {
            let start = at;
            let condition = self.leading(&mut at)?.written;
            edits.replace(start..at, condition);
        }
        tokens.eat(&mut at, &["BEGIN"]).then_some(())?;
        while !tokens.is(at, "END") {
            let statement = tokens.until(at, |_| false);
            at = statement.end + 1;
            self.statement(statement, schema, &mut edits)?;
        }
        Some(edits.apply(tokens.all()))
    }

    fn statement(&self, span: Span, schema: &dyn Written, edits: &mut Edits) -> Option<()> {
        let (tokens, mut at) = (self.tokens, span.start + 1);
        if self.is_query(span.start) {
            edits.replace(span.clone(), self.query(span)?.written());
            return Some(());
        }
        at += usize::from(tokens.eat(&mut at, &["OR"]));
        let is_insert = tokens.eat(&mut at, &["INTO"]);
        tokens.eat(&mut at, &["FROM"]);
        let table = tokens.eat_name(&mut at);
        let (fields, mut scope) = ((self.catalog)(&table)?, self.inner());
        let mut alias = table.clone();
        if tokens.eat(&mut at, &["AS"]) {
            alias = tokens.eat_name(&mut at);
        }
        scope.add(&alias, &alias, &fields);
        if !is_insert {
            return scope.change(self, at..span.end, &fields, edits);
        }
        let names = match tokens.is(at, "(") {
            true => tokens.names_in(at),
            false => schema.filled(&table)?,
        };
        at = if tokens.is(at, "(") { tokens.after(at) } else { at };
        let is_upsert = |at| tokens.is(at, "ON") && tokens.is(at + 1, "CONFLICT");
        let source = tokens.until(at, is_upsert);
        let kinds = Vec::from_iter(names.iter().map(|name| kind_of(&fields, name)));
        at = source.end;
        edits.replace(source.clone(), stored_rows(self.query(source)?.written(), &kinds));
        scope.add_row("excluded", &fields, false);
        while at < span.end {
            let upsert = tokens.until(at + 2, is_upsert);
            let action = tokens.level(upsert.clone()).find(|at| tokens.is(*at, "DO"))?;
            if tokens.is(upsert.start, "(") {
                schema.edit_target(&table, tokens, upsert.start..action, edits);
            }
            scope.change(self, action + 2..upsert.end, &fields, edits)?;
            at = upsert.end;
        }
        Some(())
    }

    /// The `SET`, `FROM` and `WHERE` clauses that a statement has, after its table's name.
    fn change(
        &mut self,
        outer: &Scope,
        Span { start, end }: Span,
        fields: &[Field],
        edits: &mut Edits,
    ) -> Option<()> {
        let tokens = self.tokens;
        let set = self.clause(start, end, &["FROM", "WHERE"]);
        let from = self.clause(set.end, end, &["WHERE"]);
        if !from.is_empty() {
            let (tables, mut joined) = (from.start + 1..from.end, Joined::default());
            self.join(outer, tables.clone(), &mut joined)?;
            edits.replace(tables.clone(), self.joined(tables, joined)?);
        }
        if from.end < end {
            edits.replace(from.end + 1..end, self.expression(from.end + 1..end)?.written);
        }
        let assignments =
            if set.is_empty() { Vec::new() } else { tokens.list(set.start + 1..set.end) };
        for Span { start, end } in assignments {
            let is_list = tokens.is(start, "(");
            let names = if is_list { tokens.names_in(start) } else { vec![tokens.name(start)] };
            let kinds = Vec::from_iter(names.iter().map(|name| kind_of(fields, name)));
            let mut value = tokens.after(start) + 1..end;
            while kinds.len() > 1
                && tokens.is(value.start, "(")
                && tokens.after(value.start) == value.end
            {
                value = tokens.inside(value.start);
            }
            if self.is_query(value.start) {
                edits.replace(value.clone(), stored_rows(self.query(value)?.written(), &kinds));
                continue;
            }
            for (item, kind) in tokens.list(value).into_iter().zip(kinds) {
                edits.replace(item.clone(), stored(kind, &self.expression(item)?.written));
            }
        }
        Some(())
    }
}
