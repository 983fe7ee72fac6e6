//! Asks SQLite what triggers read and write when a table is written.

use super::{Access, Tables, Touch};
use crate::lens::Captured;
use crate::publish::scratch;
use crate::sql::{Tokens, commas, quote};
use rusqlite::Connection;
use rusqlite::hooks::{AuthContext, Authorization};
use std::sync::mpsc::{Receiver, channel};
use tidewater_model::ColumnId;
use tidewater_model::schema::{Object, ObjectKind, Schema, Table};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Write {
    Insert,
    Update,
    Delete,
}

impl Write {
    pub fn keyword(self) -> &'static str {
        ["INSERT", "UPDATE", "DELETE"][self as usize]
    }

    /// The kind that fires a `CREATE TRIGGER`.
    pub fn firing(trigger: &str) -> Self {
        let tokens = Tokens::new(trigger);
        let head = tokens.until(3, |at| tokens.is(at, "ON"));
        let is_named = |it: &Self| head.clone().any(|at| tokens.is(at, it.keyword()));
        [Self::Insert, Self::Delete].into_iter().find(is_named).unwrap_or(Self::Update)
    }
}

/// An empty database on which writes are compiled, and never run.
pub struct Triggered<'a> {
    connection: Connection,
    tables: Tables<'a>,
    touches: Receiver<Touch>,
}

impl<'a> Triggered<'a> {
    /// `tables` are those of the connection.
    pub fn new(mut connection: Connection, tables: &'a [Captured]) -> rusqlite::Result<Self> {
        let tables = Tables::read(&connection, [tables; 2].map(Vec::from_iter))?;
        let (sender, touches) = channel();
        connection.authorizer(Some(move |context: AuthContext<'_>| {
            let touch = Touch::of(&context).filter(|_| context.accessor.is_some());
            touch.into_iter().for_each(|touch| _ = sender.send(touch));
            Authorization::Allow
        }))?;
        Ok(Self { connection, tables, touches })
    }

    /// A database with this schema, but for the triggers on its tables.
    pub fn without_triggers(schema: &Schema, tables: &'a [Captured]) -> rusqlite::Result<Self> {
        let objects = schema.objects.iter().filter(|it| table_of(schema, it).is_none());
        let bare = Schema { tables: schema.tables.clone(), objects: objects.cloned().collect() };
        Self::new(scratch(&bare)?, tables)
    }

    /// What the triggers do that one write fires. An update sets the columns that `is_set` picks.
    pub fn by(
        &self,
        table: &Table,
        write: Write,
        is_set: impl Fn(ColumnId) -> bool,
    ) -> rusqlite::Result<Access> {
        let name = quote(&table.name);
        let set = table.columns.iter().filter(|it| it.generated.is_none() && is_set(it.id));
        let set = commas(set.map(|it| format!("{} = NULL", quote(&it.name))));
        let prepared = self.connection.prepare(&match write {
            Write::Insert => format!("INSERT INTO {name} DEFAULT VALUES"),
            Write::Update => format!("UPDATE {name} SET {set}"),
            Write::Delete => format!("DELETE FROM {name}"),
        });
        let touches = Vec::from_iter(self.touches.try_iter());
        prepared.map(|_| Access::of_touches(&touches, &self.tables))
    }

    /// What one trigger on this table does by itself, in a database [without any](Self::without_triggers).
    pub fn by_trigger(
        &self,
        table: &Table,
        trigger: &Object,
        is_set: impl Fn(ColumnId) -> bool,
    ) -> rusqlite::Result<Access> {
        self.connection.execute(&trigger.sql, [])?;
        let access = self.by(table, Write::firing(&trigger.sql), is_set);
        self.connection.execute(&format!("DROP TRIGGER {}", quote(&trigger.name)), []).and(access)
    }
}

/// The table that an object is a trigger on.
pub fn table_of<'a>(schema: &'a Schema, object: &Object) -> Option<&'a Table> {
    (object.kind == ObjectKind::Trigger)
        .then(|| schema.table_named(&crate::sql::target(&object.sql)))?
}
