//! The app's migrations, for both systems.
//!
//! Every release adds a column to a busy table. After the first 40, which add most of the tables,
//! every other one also adds a table, and the rest an index and a small backfill.

use super::{FIRST_VERSION, LIVE_VERSIONS};
use crate::orm::Dialect;
use crate::table::{Content, Extra, Table};

const SETTINGS: [&str; 4] = ["currency", "locale", "time_zone", "week_start"];
/// A table of version 1 has a column that every eleventh release drops from the next table.
const DROP_EVERY: u32 = 11;

/// The oldest version that stays live once this one is published.
pub fn oldest_live(version: u32) -> u32 {
    (version + 1).saturating_sub(LIVE_VERSIONS).max(1)
}

/// Whether one of the later releases changes a row of every workspace.
pub fn has_backfill(version: u32) -> bool {
    version % 2 == 1
}

/// A release's statements. In PostgreSQL each is a transaction of its own, and indexes on tables
/// that are in use are built without blocking their writers.
pub fn migration(tables: &[Table], version: u32, dialect: Dialect) -> Vec<String> {
    let mut script = Script { tables, dialect, version, statements: Vec::new() };
    if version == 1 {
        script.create_side_tables();
    }
    for (rank, table) in tables.iter().enumerate() {
        if table.since == version {
            script.create(rank, table);
        }
        let added = table.extras.iter().filter(|it| it.since == version && table.since < version);
        added.for_each(|extra| script.add_column(table, extra));
    }
    if version.is_multiple_of(DROP_EVERY) && version <= FIRST_VERSION {
        let table = &tables[(version / DROP_EVERY) as usize].name;
        script.add(format!("ALTER TABLE {table} DROP COLUMN legacy"));
    }
    if version >= FIRST_VERSION - LIVE_VERSIONS {
        match has_backfill(version) {
            true => script.add_index_and_backfill(),
            false => script.add_feature(),
        }
    }
    script.statements
}

/// What version 1 gives every workspace, for PostgreSQL, where they share the table.
pub fn postgres_settings(workspaces: u32) -> String {
    let names = SETTINGS.map(|name| format!("'{name}'")).join(", ");
    format!(
        "INSERT INTO settings (workspace, name, value) SELECT workspace, name, 0 \
         FROM generate_series(0, {workspaces} - 1) workspace, unnest(ARRAY[{names}]) name"
    )
}

struct Script<'a> {
    tables: &'a [Table],
    dialect: Dialect,
    version: u32,
    statements: Vec<String>,
}

impl Script<'_> {
    fn add(&mut self, statement: String) {
        self.statements.push(statement);
    }

    fn pick<'a>(&self, sqlite: &'a str, postgres: &'a str) -> &'a str {
        if self.dialect == Dialect::Sqlite { sqlite } else { postgres }
    }

    /// Every key of PostgreSQL's starts with the workspace.
    fn key(&self, columns: &str) -> String {
        format!("({}{columns})", self.pick("", "workspace, "))
    }

    fn key_type(&self, table: &Table) -> &'static str {
        if table.has_uuids { self.pick("TEXT", "uuid") } else { self.pick("INTEGER", "bigint") }
    }

    fn create_table(&mut self, name: &str, columns: &str, key: &str, parent: Option<&Table>) {
        let mut body = format!("{columns}{}", self.pick("", ", workspace bigint NOT NULL"));
        body += &format!(", PRIMARY KEY {}", self.key(key));
        if let Some(parent) = parent {
            let (from, to, parent) = (self.key("parent_id"), self.key("id"), &parent.name);
            body += &format!(", FOREIGN KEY {from} REFERENCES {parent} {to} ON DELETE CASCADE");
        }
        self.add(format!(
            "CREATE TABLE {name} ({body}){}",
            self.pick("", " WITH (fillfactor = 90)")
        ));
        if parent.is_some() {
            self.index("INDEX", name, "parent_id");
        }
    }

    fn index(&mut self, kind: &str, table: &str, columns: &str) {
        let name = format!("{table}_{}_{}", columns.replace(", ", "_"), self.version);
        self.add(format!("CREATE {kind} {name} ON {table} {}", self.key(columns)));
    }

    fn create_side_tables(&mut self) {
        let integer = self.pick("INTEGER", "bigint");
        self.create_table(
            "settings",
            &format!("name TEXT NOT NULL, value {integer}"),
            "name",
            None,
        );
        let id = self.pick("INTEGER", "bigserial");
        let columns = format!("id {id}, subject TEXT NOT NULL, status TEXT NOT NULL, at {integer}");
        self.create_table("activity", &columns, "id", None);
        self.add(match self.dialect {
            Dialect::Sqlite => {
                let rows = SETTINGS.map(|name| format!("('{name}', 0)")).join(", ");
                format!("INSERT INTO settings VALUES {rows}")
            }
            Dialect::Postgres => "CREATE FUNCTION log_activity() RETURNS trigger LANGUAGE plpgsql \
                AS $$ BEGIN INSERT INTO activity (subject, status, at, workspace) \
                VALUES (NEW.id, NEW.status, NEW.updated, NEW.workspace); RETURN NULL; END $$"
                .into(),
        });
    }

    fn create(&mut self, rank: usize, table: &Table) {
        let (name, id) = (&table.name, self.key_type(table));
        let (integer, real) = (self.pick("INTEGER", "bigint"), self.pick("REAL", "float8"));
        let mut columns = format!(
            "id {id} NOT NULL, revision {integer} NOT NULL, status TEXT NOT NULL, \
             title TEXT NOT NULL, customer {integer} NOT NULL, due {integer}, \
             updated {integer} NOT NULL, amount {real}, detail TEXT, note TEXT"
        );
        for extra in table.extras.iter().filter(|extra| extra.since == table.since) {
            columns += &format!(", {}", self.definition(table, extra));
        }
        if (1..=FIRST_VERSION / DROP_EVERY).contains(&(rank as u32)) {
            columns += ", legacy TEXT";
        }
        self.create_table(name, &columns, "id", table.parent.map(|parent| &self.tables[parent]));
        self.index("INDEX", name, "customer");
        if table.has_uuids {
            self.index("UNIQUE INDEX", name, "number");
        }
        if rank.is_multiple_of(4) {
            self.index("INDEX", name, "status, due");
        }
        if table.logs_activity {
            let action = self.pick(
                "BEGIN INSERT INTO activity (subject, status, at) \
                 VALUES (NEW.id, NEW.status, NEW.updated); END",
                "EXECUTE FUNCTION log_activity()",
            );
            let event = format!("AFTER UPDATE OF status ON {name} FOR EACH ROW");
            self.add(format!("CREATE TRIGGER {name}_activity {event} {action}"));
        }
    }

    fn definition(&self, table: &Table, extra: &Extra) -> String {
        let kind = match extra.content {
            Content::Number => self.pick("INTEGER NOT NULL", "bigint NOT NULL"),
            Content::ParentKey => self.key_type(&self.tables[table.parent.expect("a child")]),
            Content::Flag => self.pick("INTEGER NOT NULL DEFAULT 0", "bigint NOT NULL DEFAULT 0"),
            Content::Label => "TEXT",
            Content::Time => self.pick("INTEGER", "bigint"),
            Content::Money => self.pick("REAL", "float8"),
        };
        format!("{} {kind}", extra.name)
    }

    fn add_column(&mut self, table: &Table, extra: &Extra) {
        let (name, column) = (&table.name, &extra.name);
        self.add(format!("ALTER TABLE {name} ADD COLUMN {}", self.definition(table, extra)));
        // These come before there are rows, so they change no answer.
        if extra.is_written && extra.content == Content::Time {
            self.add(format!("UPDATE {name} SET {column} = updated"));
        }
    }

    fn add_feature(&mut self) {
        let parent = &self.tables[0];
        let key = self.key_type(parent);
        let columns = format!("id {key} NOT NULL, parent_id {key}, body TEXT");
        self.create_table(&format!("feature_{}", self.version), &columns, "id", Some(parent));
    }

    fn add_index_and_backfill(&mut self) {
        let table = &self.tables[self.version as usize % self.tables.len()].name;
        self.index(self.pick("INDEX", "INDEX CONCURRENTLY"), table, "updated");
        self.add(format!("UPDATE settings SET value = {} WHERE name = 'locale'", self.version));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_app_has_about_120_tables_and_400_indexes_in_78_releases() {
        let tables = crate::app::tables();
        let script = |version| migration(&tables, version, Dialect::Sqlite);
        let all: Vec<_> = (1..=FIRST_VERSION).flat_map(script).collect();
        let count = |word: &str| all.iter().filter(|statement| statement.contains(word)).count();
        let uuid_keys = tables.iter().filter(|table| table.has_uuids).count();
        assert_eq!((count("CREATE TABLE"), count(" INDEX ") + uuid_keys), (127, 422));
        assert_eq!((count("CREATE TRIGGER"), count("DROP COLUMN"), uuid_keys), (12, 7, 72));
    }
}
