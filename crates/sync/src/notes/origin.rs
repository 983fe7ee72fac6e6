//! Has a file say which database and version its pages are of, as no request does.
//!
//! A copy's table of changes starts with a note that has the number 0. A client neither counts nor
//! replays that. It pushes it whenever it is told that the home has no cursor for it, as at its first push.

use super::PREFIX;
use super::layout::rows;
use crate::Shape;
use crate::pushed::Form;
use rusqlite::{Connection, Result};
use serde::{Deserialize, Serialize};
use tidewater_catalog::json;
use tidewater_model::sql::Statement;
use tidewater_model::{DbId, Value, Version};

const ORIGIN: &str = "turso_tw_sync_origin";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub db: DbId,
    pub version: Option<Version>,
    /// A digest of each one's name.
    app_tables: Vec<u32>,
    own_tables: Vec<u32>,
}

impl Origin {
    pub fn write(copy: &Connection, shape: &Shape) -> Result<()> {
        let tables = "SELECT name FROM sqlite_schema WHERE type = 'table' AND instr(name, ?) != 1";
        let tables: Vec<String> = rows(copy, tables, PREFIX, |row| row.get(0))?;
        let [app_tables, own_tables] = [true, false].map(|is_of_app| {
            tables
                .iter()
                .filter(|it| shape.is_of_app(it) == is_of_app)
                .map(|it| digest(it))
                .collect()
        });
        let (db, version) = shape.origin;
        let text = json(&Self { db, version, app_tables, own_tables });
        // SQLite's record format, for one text.
        let kind = 13 + 2 * text.len();
        let header = [4, (kind >> 14) as u8 | 128, (kind >> 7) as u8 | 128, kind as u8 & 127];
        copy.execute_batch(&format!("CREATE TABLE IF NOT EXISTS {ORIGIN}(facts)"))?;
        let note =
            format!("REPLACE INTO turso_cdc VALUES (0, 0, 0, 1, '{ORIGIN}', 0, NULL, ?, NULL)");
        copy.execute(&note, [[&header, text.as_bytes()].concat()]).map(drop)
    }

    pub fn of(Statement { sql, args, .. }: &Statement) -> Option<Self> {
        let [Value::Text(facts)] = &args[..] else { return None };
        Form::of(sql).filter(|it| it.table == ORIGIN)?;
        serde_json::from_slice(facts).ok()
    }

    pub fn has_table(&self, name: &str) -> bool {
        self.is_of_app(name) || self.own_tables.contains(&digest(name))
    }

    pub fn is_of_app(&self, table: &str) -> bool {
        self.app_tables.contains(&digest(table))
    }
}

fn digest(table: &str) -> u32 {
    crate::digest(table.to_ascii_lowercase().as_bytes()) as u32
}
