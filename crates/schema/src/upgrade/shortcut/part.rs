//! The rows of `sqlite_schema` that some work needs. A connection that has loaded only those is quick to
//! open, and serves every database that has them, whatever else it has.

use super::require;
use crate::sql::Tokens;
use crate::text::{self, Row};
use crate::{COUNTERS, HIDDEN, Lens};
use rusqlite::Connection;
use std::collections::{HashMap, HashSet};

#[derive(Default)]
pub struct Part {
    rows: Vec<Row>,
    digest: [u8; 16],
}

impl Part {
    /// How the names begin by which a statement could tell a part from the whole.
    pub const SHOW_THE_SCHEMA: [&str; 3] = ["sqlite_", "pragma_", "dbstat"];

    /// A connection that `runs_migrations` keeps their clock, so it does no other work.
    fn new<'a>(rows: impl Iterator<Item = &'a Row>, runs_migrations: bool) -> Self {
        let rows = Vec::from_iter(rows.cloned());
        let said = Vec::from_iter(rows.iter().map(|row| (&row.name, row.root_page, &row.sql)));
        let bytes = postcard::to_stdvec(&(said, runs_migrations)).expect("it encodes");
        let digest = *blake3::hash(&bytes).as_bytes().first_chunk().expect("it has 32 bytes");
        Self { rows, digest }
    }

    /// All but these tables, named in lower case, with their indexes and triggers.
    pub fn without(connection: &Connection, tables: &[String]) -> rusqlite::Result<Self> {
        let (rows, tables) = (text::read(connection)?, HashSet::<_>::from_iter(tables));
        let is_kept = |row: &&Row| !tables.contains(&row.table_name.to_ascii_lowercase());
        Ok(Self::new(rows.iter().filter(is_kept), false))
    }

    /// Whether a view, a trigger, a virtual table or a foreign key has one of these names, in lower case,
    /// or could find it in the loaded schema.
    pub fn may_name(&self, tables: &[String]) -> bool {
        let tables = HashSet::<_>::from_iter(tables);
        let named = |row: &Row| match (&row.sql, row.root_page) {
            (Some(sql), 0) => names(sql),
            _ => parents(row),
        };
        let shows_schema = |name: &str| Self::SHOW_THE_SCHEMA.iter().any(|it| name.starts_with(it));
        self.rows.iter().flat_map(named).any(|name| tables.contains(&name) || shows_schema(&name))
    }

    pub fn has_virtual_tables(&self) -> bool {
        self.rows.iter().any(|row| row.kind == "table" && row.root_page == 0)
    }

    pub(super) fn of_tables(rows: &[Row], has: impl Fn(&str) -> bool) -> Self {
        Self::new(rows.iter().filter(|row| row.root_page > 0 && has(&row.table_name)), false)
    }

    /// All that these statements name, with what those objects name and with their children, and so on.
    /// Fails if they could tell that from the whole schema, [fitted](Lens::fit) to `lens`.
    pub(super) fn reached_by<'a>(
        statements: impl Iterator<Item = &'a str>,
        rows: &[Row],
        lens: &Lens,
    ) -> rusqlite::Result<Self> {
        let mut belonging: HashMap<_, Vec<&Row>> = HashMap::new();
        for row in rows {
            for table in parents(row).into_iter().chain([row.table_name.to_ascii_lowercase()]) {
                belonging.entry(table).or_default().push(row);
            }
        }
        let (mut waiting, mut reached) =
            (Vec::from_iter(statements.flat_map(names)), HashSet::new());
        waiting.push(COUNTERS.into());
        while let Some(name) = waiting.pop() {
            let shows_schema = Self::SHOW_THE_SCHEMA.iter().any(|it| name.starts_with(it));
            require(!shows_schema || name == COUNTERS, "it may read the schema")?;
            for row in belonging.remove(&name).unwrap_or_default() {
                require(is_plain(row, lens), "it reaches an object that must be fitted")?;
                waiting.extend(row.sql.iter().flat_map(|sql| names(sql)));
            }
            reached.insert(name);
        }
        let is_reached = |row: &&Row| reached.contains(&row.table_name.to_ascii_lowercase());
        Ok(Self::new(rows.iter().filter(is_reached), true))
    }

    /// It is cryptographic, as tenants choose what goes into it.
    pub fn digest(&self) -> [u8; 16] {
        self.digest
    }

    pub fn bytes(&self) -> usize {
        self.rows.iter().map(Row::bytes).sum()
    }

    pub(super) fn tables(&self) -> impl Iterator<Item = &str> {
        self.rows.iter().filter(|row| row.kind == "table").map(|row| &*row.name)
    }

    /// Makes it the connection's schema, and the whole of `sqlite_schema`: the caller discards those pages.
    pub fn load(&self, connection: &Connection) -> rusqlite::Result<()> {
        connection.execute_batch("BEGIN")?;
        text::write(connection, &self.rows)?;
        connection.execute_batch("COMMIT")?;
        text::reload(connection)
    }
}

/// Every token, as the name that it could be.
fn names(sql: &str) -> Vec<String> {
    let tokens = Tokens::new(sql);
    tokens.all().map(|at| tokens.name(at).to_ascii_lowercase()).collect()
}

fn parents(row: &Row) -> Vec<String> {
    let tokens = Tokens::new(row.sql.as_deref().filter(|_| row.kind == "table").unwrap_or(""));
    let places = tokens.all().filter(|at| tokens.follows(*at, &["REFERENCES"]));
    places.map(|at| tokens.name(at).to_ascii_lowercase()).collect()
}

/// Whether fitting leaves the row as it is, and it has nothing to do with a virtual table.
fn is_plain(row: &Row, lens: &Lens) -> bool {
    let Some(sql) = &row.sql else { return true };
    let is_shadow = lens.table(&row.name).is_some_and(|table| table.shadow);
    if row.kind == "table" && (row.root_page == 0 || is_shadow) {
        return false;
    }
    match lens.entries.iter().find(|entry| entry.name == row.name && entry.kind == row.kind) {
        Some(entry) => entry.sql == *sql,
        None => row.root_page > 0 && !sql.contains(HIDDEN),
    }
}
