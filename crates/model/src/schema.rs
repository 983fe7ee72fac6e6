//! What a schema looks like to its readers: tables and columns with lasting ids.

use crate::changes::Op;
use crate::{AppId, ColumnId, TableId, Timestamp, Value, ValueRef, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_formats::stored::PLAN;

/// The own table in which a home notes what it has applied of each phone's writes.
pub const SYNC_WRITERS: &str = "tidewater_sync_writers";
pub const CREATE_SYNC_WRITERS: &str = "CREATE TABLE IF NOT EXISTS tidewater_sync_writers \
    (writer TEXT, first INTEGER, last INTEGER, rejection TEXT, PRIMARY KEY (writer, first)) \
    WITHOUT ROWID";
/// The only statements that may write to it. The first adds a row, and the second moves a mark.
pub const MARKING: [&str; 2] = [
    "INSERT OR IGNORE INTO tidewater_sync_writers VALUES (?, ?, ?, ?)",
    "REPLACE INTO tidewater_sync_writers SELECT writer, 0, ?, NULL FROM tidewater_sync_writers
                     WHERE writer = ? AND first = 0 AND last = ?",
];
/// The own table in which Turso's sync clients noted how far they had pushed, up to 0.4.1.
pub const SYNC_CURSORS: &str = "turso_sync_last_change_id";
const CREATE_SYNC_CURSORS: &str = "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id \
    (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";

/// Whether it is one of those two. Restores leave them alone, and listeners and phones don't get them.
pub fn is_sync_table(name: &str) -> bool {
    [SYNC_WRITERS, SYNC_CURSORS].contains(&name)
}

/// Whether it makes one of them, as it is spelled here or as SQLite stores it.
pub fn creates_sync_table(sql: &str) -> bool {
    let stored = sql.strip_prefix("CREATE TABLE ");
    let is_it = |it: &&str| sql == *it || stored == it.strip_prefix("CREATE TABLE IF NOT EXISTS ");
    [CREATE_SYNC_WRITERS, CREATE_SYNC_CURSORS].iter().any(is_it)
}

/// The schema of one app version, or a database's own additions to it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub tables: Vec<Table>,
    /// In an order in which they can be created.
    pub objects: Vec<Object>,
}

impl Schema {
    pub fn table(&self, id: TableId) -> Option<&Table> {
        self.tables.iter().find(|table| table.id == id)
    }

    /// The tables of `earlier` whose rows have a value in a column that has been added since.
    pub fn filled_since(&self, earlier: &Self) -> Vec<TableId> {
        let is_filled = |table: &&Table| {
            let Some(old) = earlier.table(table.id) else { return false };
            let is_new = |column: &Column| old.columns.iter().all(|old| old.id != column.id);
            table.columns.iter().any(|column| column.fills_older_rows() && is_new(column))
        };
        self.tables.iter().filter(is_filled).map(|table| table.id).collect()
    }

    /// Names ignore ASCII case, as in SQLite.
    pub fn table_named(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name.eq_ignore_ascii_case(name))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    /// Its `CREATE TABLE`, as stock SQLite would store it.
    pub sql: String,
    pub columns: Vec<Column>,
    /// The declared primary key in key order, or nothing.
    pub primary_key: Vec<ColumnId>,
    pub without_rowid: bool,
    /// Whether a virtual table, such as FTS5, keeps its data here.
    pub shadow: bool,
}

impl Table {
    /// Whether users think of it as theirs. Of a virtual table's, only the one where a full-text table
    /// keeps its documents is.
    pub fn is_visible(&self) -> bool {
        !self.shadow || self.name.ends_with("_content")
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub name: String,
    pub declared_type: String,
    /// The version that added it. Zero in a database's own tables.
    pub added_in: Version,
    /// What a row that is older than the column shows.
    pub added_default: Value,
    pub generated: Option<Generated>,
}

impl Column {
    /// Its value in a row that has these fields, and that was written at this version.
    pub fn value_in<'a>(
        &'a self,
        fields: &[(ColumnId, ValueRef<'a>)],
        (table, version, op): (TableId, Version, Op),
    ) -> ValueRef<'a> {
        let stored = fields.iter().find(|field| field.0 == self.id).map(|field| field.1);
        // Shredding keeps no NULLs, so in an app's table only the version tells.
        let older = if table.belongs_to_app() { version < self.added_in } else { stored.is_none() };
        match older && op != Op::Delete {
            true => self.added_default.as_ref(),
            false => stored.unwrap_or(ValueRef::Null),
        }
    }

    /// Whether a row that is older than the column may show more than NULL in it.
    pub fn fills_older_rows(&self) -> bool {
        self.added_default != Value::Null || self.generated == Some(Generated::Virtual)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Generated {
    Stored,
    Virtual,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Object {
    pub kind: ObjectKind,
    pub name: String,
    pub sql: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectKind {
    VirtualTable,
    Index,
    View,
    Trigger,
    /// A number in the file's header, such as `user_version`. Only a database's own schema has any.
    Pragma,
}

/// A published version. It never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppVersion {
    pub app: AppId,
    pub app_name: String,
    pub version: Version,
    /// What the clock reads while a database upgrades to this version.
    pub published_at: Timestamp,
    /// The migration, as it was sent.
    pub sql: String,
    pub locked: bool,
    /// Versions below this one are retired once this one is published.
    pub oldest_live: Version,
    /// What a client of this version sees.
    pub schema: Schema,
    /// How to upgrade to this version and how it is stored. Only `tidewater-schema` reads it.
    pub plan: Bytes,
    /// The tables whose older rows get an update in history when their database reaches this
    /// version, since it gives them a value in a new column. Before 0.4.0 no version had any.
    #[serde(default)]
    pub restated: Vec<TableId>,
    /// Whether it takes back the version before it, and so has the schema of the one before that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withdraws: bool,
}

/// A plan starts with its magic, and then a byte for each of these.
impl AppVersion {
    pub fn plan_format(&self) -> u8 {
        self.plan.get(PLAN.magic.len()).copied().unwrap_or_default()
    }

    /// Whether the migration changes rows.
    pub fn changes_rows(&self) -> bool {
        self.plan.get(PLAN.magic.len() + 1) != Some(&0)
    }
}
