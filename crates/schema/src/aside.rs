//! Notes in a database's own schema on the tables that gave up their names.
//!
//! Once such a table is dropped, its rows and its namesake's look the same whether it was an archive or
//! the first step of a slow rebuild. Only the home sees the statements that copy from one to the other,
//! so it notes a whole copy. That makes a new own schema, which marks the record that made the copy.

use crate::sql::Tokens;
use crate::sql::insert::Insert;
use crate::sql::tokens::Span;
use std::collections::HashMap;
use tidewater_model::TableId;
use tidewater_model::schema::{Object, ObjectKind, Schema, Table};

/// How a note's SQL begins. It is a comment, with the table's id and whether it has been copied.
const MARK: &str = "-- put aside: ";
const MOST_NOTES: usize = 64;

#[derive(Clone, Debug, PartialEq)]
pub struct PutAside {
    /// The name that it gave up.
    name: String,
    table: TableId,
    is_copied: bool,
}

impl PutAside {
    pub fn is_note(object: &Object) -> bool {
        object.kind == ObjectKind::Pragma && object.sql.starts_with(MARK)
    }

    fn read(object: &Object) -> Option<Self> {
        let words = object.sql.strip_prefix(MARK).filter(|_| Self::is_note(object))?;
        let (table, is_copied) = words.split_once(' ')?;
        let (table, is_copied) = (TableId(table.parse().ok()?), is_copied.parse().ok()?);
        Some(Self { name: object.name.clone(), table, is_copied })
    }

    fn object(self) -> Object {
        let sql = format!("{MARK}{} {}", self.table.0, self.is_copied);
        Object { kind: ObjectKind::Pragma, name: self.name, sql }
    }

    fn all(schema: &Schema) -> impl Iterator<Item = Self> {
        schema.objects.iter().filter_map(Self::read)
    }

    /// Whether a statement has copied each row of a table, under its key, to the one that took `name`.
    pub fn is_copied(schema: &Schema, table: TableId, name: &str) -> bool {
        Self::all(schema)
            .any(|it| it.is_copied && it.table == table && it.name.eq_ignore_ascii_case(name))
    }

    /// Gives the schema after a DDL statement its notes.
    pub(crate) fn follow(before: &Schema, after: &mut Schema) {
        let mut notes = Vec::from_iter(Self::all(before));
        let names: HashMap<_, _> = after.tables.iter().map(|it| (it.id, &it.name)).collect();
        for old in before.tables.iter().filter(|it| !it.shadow) {
            if names.get(&old.id).is_some_and(|name| **name != old.name) {
                notes.retain(|it| !it.name.eq_ignore_ascii_case(&old.name));
                notes.push(Self { name: old.name.clone(), table: old.id, is_copied: false });
            }
        }
        notes.retain(|it| after.table(it.table).is_some() || after.table_named(&it.name).is_some());
        for note in &mut notes {
            let [was, is] = [before, &*after].map(|it| it.table_named(&note.name).map(|it| it.id));
            note.is_copied &= is == was;
        }
        let excess = notes.len().saturating_sub(MOST_NOTES);
        after.objects.extend(notes.into_iter().skip(excess).map(Self::object));
    }

    /// The names of each namesake and of its elder, until the one has been copied from the other.
    pub fn watched(schema: &Schema) -> Vec<[String; 2]> {
        let names = |note: Self| {
            let (new, old) = (schema.table_named(&note.name)?, schema.table(note.table)?);
            (new.id > old.id && !note.is_copied).then(|| [note.name, old.name.clone()])
        };
        Self::all(schema).filter_map(names).collect()
    }

    /// If an insert selects all of a table that is `watched`, that table's name, and the schema that
    /// holds if the insert has skipped none of its rows.
    pub fn after_insert<'a>(
        schema: &Schema,
        watched: &'a [[String; 2]],
        sql: &str,
    ) -> Option<(&'a str, Schema)> {
        let tokens = Tokens::new(sql);
        // A `WITH` may give the table's name to a query.
        let insert = Insert::at(&tokens, 0)?;
        let [name, old] = watched.iter().find(|it| it[0].eq_ignore_ascii_case(&insert.table))?;
        let tables = [schema.table_named(old)?, schema.table_named(name)?];
        let mut schema = copies_all(&tokens, &insert, tables).then(|| schema.clone())?;
        let object = schema.objects.iter_mut().find(|it| Self::is_note(it) && it.name == *name)?;
        *object = Self { is_copied: true, ..Self::read(object)? }.object();
        Some((old, schema))
    }
}

/// Whether an insert selects each row of `old`, and keeps its key. An upsert may keep another row.
fn copies_all(tokens: &Tokens, insert: &Insert, [old, new]: [&Table; 2]) -> bool {
    let Span { start, end } = insert.source;
    let Some(from) = tokens.level(start..end).find(|at| tokens.is(*at, "FROM")) else {
        return false;
    };
    let rest = from + 2..tokens.until(from, |at| at >= end || tokens.is(at, "ORDER")).end;
    let has_limit = tokens.level(from..end).any(|at| tokens.is(at, "LIMIT"));
    let is_alone = rest.len() <= 1 + usize::from(tokens.is(rest.start, "AS")) && !has_limit;
    let names = |table: &Table| {
        let stored = table.columns.iter().filter(|it| it.generated.is_none());
        Vec::from_iter(stored.map(|it| it.name.clone()))
    };
    let given =
        |item: Span| match item.len() == 1 || (item.len() == 3 && tokens.is(item.start + 1, ".")) {
            true if tokens.is(item.end - 1, "*") => {
                old.columns.iter().map(|it| it.name.clone()).collect()
            }
            true => vec![tokens.name(item.end - 1)],
            false => vec![String::new()],
        };
    let given = Vec::from_iter(tokens.list(start + 1..from).into_iter().flat_map(given));
    let filled = insert.columns(tokens).unwrap_or_else(|| names(new));
    let keeps_key = new.columns.iter().filter(|it| new.primary_key.contains(&it.id)).all(|key| {
        let is_key = |name: &String| name.eq_ignore_ascii_case(&key.name);
        filled.iter().zip(&given).any(|(to, from)| is_key(to) && is_key(from))
    });
    let is_of_old = tokens.is(start, "SELECT") && tokens.names(from + 1, &old.name);
    is_of_old && is_alone && keeps_key && !tokens.is(end, "ON")
}
