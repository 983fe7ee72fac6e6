//! Notes in a database's own schema on the tables that gave up their names.
//!
//! Once such a table is dropped, its rows and its namesake's look the same whether it was an archive or
//! the first step of a slow rebuild. Only the home sees the statements that copy from one to the other,
//! so it counts them. Each count is a new own schema, which marks the record that made the copy.

use crate::sql::Tokens;
use crate::sql::insert::Insert;
use std::collections::HashMap;
use tidewater_model::TableId;
use tidewater_model::schema::{Object, ObjectKind, Schema};

/// How a note's SQL begins. It is a comment, with the table's id and the count.
const MARK: &str = "-- put aside: ";
/// A count stops here, and then says nothing more.
const UNKNOWN: u32 = 100;
const MOST_NOTES: usize = 64;

#[derive(Clone, Debug, PartialEq)]
pub struct PutAside {
    /// The name that it gave up.
    name: String,
    table: TableId,
    copies: u32,
}

impl PutAside {
    pub fn is_note(object: &Object) -> bool {
        object.kind == ObjectKind::Pragma && object.sql.starts_with(MARK)
    }

    fn read(object: &Object) -> Option<Self> {
        let words = object.sql.strip_prefix(MARK).filter(|_| Self::is_note(object))?;
        let (table, copies) = words.split_once(' ')?;
        let (table, copies) = (TableId(table.parse().ok()?), copies.parse().ok()?);
        Some(Self { name: object.name.clone(), table, copies })
    }

    fn object(self) -> Object {
        let sql = format!("{MARK}{} {}", self.table.0, self.copies);
        Object { kind: ObjectKind::Pragma, name: self.name, sql }
    }

    fn all(schema: &Schema) -> impl Iterator<Item = Self> {
        schema.objects.iter().filter_map(Self::read)
    }

    /// How many statements have copied from a table to the one that took `name`, if that is known.
    pub fn copies(schema: &Schema, table: TableId, name: &str) -> Option<u32> {
        let note =
            Self::all(schema).find(|it| it.table == table && it.name.eq_ignore_ascii_case(name));
        note.map(|it| it.copies).filter(|copies| *copies < UNKNOWN)
    }

    /// Gives the schema after a DDL statement its notes.
    pub(crate) fn follow(before: &Schema, ddl: &str, after: &mut Schema) {
        let mut notes = Vec::from_iter(Self::all(before));
        let names: HashMap<_, _> = after.tables.iter().map(|it| (it.id, &it.name)).collect();
        for old in before.tables.iter().filter(|it| !it.shadow) {
            if names.get(&old.id).is_some_and(|name| **name != old.name) {
                notes.retain(|it| !it.name.eq_ignore_ascii_case(&old.name));
                notes.push(Self { name: old.name.clone(), table: old.id, copies: 0 });
            }
        }
        notes.retain(|it| after.table(it.table).is_some() || after.table_named(&it.name).is_some());
        // A table that takes the name by a rename, or from a query, comes with rows of unknown origin.
        for note in &mut notes {
            let [was, is] = [before, &*after].map(|it| it.table_named(&note.name).map(|it| it.id));
            if is.is_some() && is != was {
                let tokens = Tokens::new(ddl);
                if tokens.level(tokens.all()).any(|at| tokens.is_any(at, &["RENAME", "AS"])) {
                    note.copies = UNKNOWN;
                }
            }
        }
        let excess = notes.len().saturating_sub(MOST_NOTES);
        after.objects.extend(notes.into_iter().skip(excess).map(Self::object));
    }

    /// The names of each namesake and of its elder, while copies between them are counted.
    pub fn watched(schema: &Schema) -> Vec<[String; 2]> {
        let names = |note: Self| {
            let (new, old) = (schema.table_named(&note.name)?, schema.table(note.table)?);
            (new.id > old.id && note.copies < UNKNOWN).then(|| [note.name, old.name.clone()])
        };
        Self::all(schema).filter_map(names).collect()
    }

    /// The schema after an insert, if that may have copied between tables that are `watched`.
    pub fn after_insert(schema: &Schema, watched: &[[String; 2]], sql: &str) -> Option<Schema> {
        let tokens = Tokens::new(sql);
        let insert = Insert::of(&tokens)?;
        let [name, old] = watched.iter().find(|it| it[0].eq_ignore_ascii_case(&insert.table))?;
        let mut source = insert.source;
        source.start = if tokens.is(0, "WITH") { 0 } else { source.start };
        source.clone().find(|at| tokens.is(*at, "FROM"))?;
        let is_old = |at| tokens.names(at, old) && tokens.follows(at, &["FROM", "JOIN", ",", "."]);
        // Otherwise its rows may have come from there through a view or another table. A list of
        // values may only have looked something up.
        let is_copy = !tokens.is(source.start, "VALUES") && source.any(is_old);
        let mut schema = schema.clone();
        let object = schema.objects.iter_mut().find(|it| Self::is_note(it) && it.name == *name)?;
        let note = Self::read(object)?;
        *object = Self { copies: if is_copy { note.copies + 1 } else { UNKNOWN }, ..note }.object();
        Some(schema)
    }
}
