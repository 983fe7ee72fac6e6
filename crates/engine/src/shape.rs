//! What the engine knows of a database's schema, and the fingerprint that sums it up.
//!
//! Databases share a connection only if their fingerprints are equal. So a fingerprint covers all
//! that outlives a transaction there: the schema's text and root pages, the ids of own tables, and
//! FTS5's settings. It is cryptographic, as tenants choose what goes into it.

use crate::header::Fingerprint;
use crate::remnants::{self, Remnants};
use rusqlite::Connection;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_model::TableId;
use tidewater_model::schema::{Object, ObjectKind, Schema};
use tidewater_schema::sql::quote;
use tidewater_schema::{
    Captured, Lens, OwnSchema, PutAside, from_sqlite, may_have_lost_words, with_suspect_indexes,
};

/// Numbers in SQLite's file header that clients may set. They reach the lake as schema objects.
pub const STORED_PRAGMAS: [&str; 2] = ["user_version", "application_id"];

/// Ends the name of the shadow table that has an FTS5 table's settings.
const CONFIG: &str = "_config";

/// What a database's clients have added to it. The side file keeps this.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Own {
    pub followed: OwnSchema,
    pub pragmas: [i32; STORED_PRAGMAS.len()],
}

impl Own {
    /// After one statement has run that may have changed it.
    pub fn follow(
        &self,
        connection: &Connection,
        ddl: &str,
        lens: Option<&Lens>,
    ) -> rusqlite::Result<Self> {
        let is_own = |name: &str| !lens.is_some_and(|lens| lens.owns(name));
        let mut own = Self { followed: self.followed.follow(connection, ddl, &is_own)?, ..*self };
        for (name, value) in STORED_PRAGMAS.iter().zip(&mut own.pragmas) {
            *value = connection.pragma_query_value(None, name, |row| row.get(0))?;
        }
        Ok(own)
    }

    /// As a record carries it.
    pub fn schema(&self) -> Arc<Schema> {
        let mut schema = self.followed.schema.clone();
        for (name, value) in STORED_PRAGMAS.iter().zip(self.pragmas).filter(|(_, n)| *n != 0) {
            let sql = format!("PRAGMA {name} = {value}");
            let object = Object { kind: ObjectKind::Pragma, name: name.to_string(), sql };
            Arc::make_mut(&mut schema).objects.push(object);
        }
        schema
    }

    /// As the fingerprint has it. Stored fingerprints are compared with new ones, so this never changes.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("writing to memory can't fail")
    }
}

#[derive(Default)]
pub struct Shape {
    pub own: Own,
    pub has_sequences: bool,
    pub has_virtual_tables: bool,
    /// Whether it has a full-text index that an examination would check.
    pub may_have_lost_words: bool,
    /// Whether it has such an index, or an ordinary one that an earlier version of Tidewater may
    /// have left stale.
    pub has_suspect_index: bool,
    pub remnants: Remnants,
    /// The tables whose copies from their elders are [noted](PutAside).
    pub namesakes: Vec<[String; 2]>,
    own_tables: FxHashMap<String, Captured>,
    /// The FTS5 tables.
    full_text: Vec<String>,
}

impl Shape {
    pub fn read(connection: &Connection, own: Own) -> rusqlite::Result<Self> {
        let shape = Self::read_unexamined(connection, own)?;
        let has_suspect_index =
            shape.may_have_lost_words || !with_suspect_indexes(connection)?.is_empty();
        Ok(Self { has_suspect_index, ..shape })
    }

    /// Leaves out the search for suspect indexes, which reads every definition.
    pub fn read_unexamined(connection: &Connection, own: Own) -> rusqlite::Result<Self> {
        let tables = own.followed.schema.tables.iter();
        let own_tables = tables.map(|table| (table.name.clone(), table.into())).collect();
        let namesakes = PutAside::watched(&own.followed.schema);
        let mut shape = Self { own, own_tables, namesakes, ..Self::default() };
        let mut select = connection
            .prepare("SELECT name, rootpage FROM main.sqlite_schema WHERE type = 'table'")?;
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            let name: String = row.get(0)?;
            shape.has_sequences |= name == "sqlite_sequence";
            if row.get::<_, i64>(1)? == 0 {
                shape.has_virtual_tables = true;
                shape.full_text.push(name);
            }
        }
        if shape.has_virtual_tables {
            let sql = "SELECT type, name, sql FROM main.sqlite_schema WHERE rootpage = 0";
            let mut select = connection.prepare(sql)?;
            let objects = select.query_map([], |row| {
                row.try_into().map(|(kind, name, sql)| remnants::Object { kind, name, sql })
            })?;
            let objects = objects.collect::<Result<Vec<_>, _>>()?;
            shape.remnants = Remnants::of(&objects);
            shape.may_have_lost_words =
                objects.iter().any(|it| it.kind == "table" && may_have_lost_words(&it.sql));
        }
        shape.full_text.retain(|name| {
            connection.table_exists(Some("main"), format!("{name}{CONFIG}").as_str()) == Ok(true)
        });
        Ok(shape)
    }

    /// Whether the fingerprint or the counters may be read from a table of this name.
    pub fn may_read(table: &str) -> bool {
        table.ends_with(CONFIG) || table == tidewater_schema::COUNTERS
    }

    pub fn own_table(&self, name: &str) -> Option<&Captured> {
        self.own_tables.get(name)
    }

    /// Of one of the app's tables or the database's own, by its name in any case.
    pub fn table_id(&self, name: &str, lens: Option<&Lens>) -> Option<TableId> {
        let mut tables = lens.into_iter().flat_map(Lens::tables).chain(self.own_tables.values());
        tables.find(|table| table.name.eq_ignore_ascii_case(name)).map(|table| table.id)
    }

    pub fn configures_virtual_table(&self, table: &str) -> bool {
        table.strip_suffix(CONFIG).is_some_and(|name| self.full_text.iter().any(|fts| fts == name))
    }

    pub fn fingerprint(&self, connection: &Connection) -> rusqlite::Result<Fingerprint> {
        let mut bytes = self.own.encode();
        let configs = self.full_text.iter().map(|name| quote(&format!("{name}{CONFIG}")));
        for table in configs.chain(["sqlite_schema".into()]) {
            let mut select = connection.prepare(&format!("SELECT * FROM main.{table}"))?;
            let (columns, mut rows) = (select.column_count(), select.query([])?);
            while let Some(row) = rows.next()? {
                (0..columns).for_each(|n| from_sqlite(row.get_ref_unwrap(n)).encode(&mut bytes));
            }
            // No value starts with this byte, so it marks the end of the table.
            bytes.push(u8::MAX);
        }
        Ok(short_hash(&bytes))
    }
}

pub fn short_hash(bytes: &[u8]) -> [u8; 16] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
