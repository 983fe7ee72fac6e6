//! Plain SQLite as the judge, and a way to compare all that two databases hold.

use rusqlite::Connection;
use std::collections::BTreeMap;
use tidewater_dev::Client;

/// Each object's SQL, and each table's rows with their rowids and storage classes.
#[derive(Clone, Debug, PartialEq)]
pub struct Contents(BTreeMap<String, Vec<String>>);

impl Contents {
    /// `ask` runs a query with one column of text.
    fn read(ask: impl Fn(&str) -> Vec<String>) -> Self {
        assert_eq!(ask("PRAGMA integrity_check"), ["ok"]);
        // What a full-text index holds depends on when it was flushed. The check above covers it.
        let tables = "SELECT name FROM pragma_table_list
                      WHERE schema = 'main' AND type IN ('table', 'virtual') AND name <> 'sqlite_schema'";
        let mut contents = BTreeMap::new();
        for table in ask(tables) {
            let rows = ask(&ask(&select_rows(&table))[0]);
            contents.extend((!rows.is_empty()).then_some((table, rows)));
        }
        // A virtual table words its shadow tables itself, and quotes them differently once renamed.
        let schema =
            "SELECT iif(t.type IS 'shadow', replace(replace(sql, '\"', ''), '''', ''), sql)
                      FROM sqlite_schema LEFT JOIN pragma_table_list t USING (name)
                      WHERE name NOT LIKE 'sqlite%' ORDER BY name";
        contents.insert("(schema)".into(), ask(schema));
        contents
            .insert("(version)".into(), ask("SELECT user_version || '' FROM pragma_user_version"));
        Self(contents)
    }

    /// A restore leaves `AUTOINCREMENT` counters ahead.
    pub fn without_counters(&self) -> Self {
        let mut rest = self.clone();
        rest.0.remove("sqlite_sequence");
        rest
    }
}

/// A query for the query that spells out a table's rows. Of a huge table it takes a sample.
fn select_rows(table: &str) -> String {
    let name = table.replace('\'', "''");
    format!(
        r#"SELECT printf('SELECT line FROM (SELECT %s || %s AS line FROM "%w" %s) ORDER BY line',
                   iif(t.wr, '''''', '_rowid_'),
                   group_concat(replace(
                       ''' '' || iif(typeof(@) = ''text'', ''t'' || hex(@), quote(@))',
                       '@', printf('"%w"', c.name)), ' || '),
                   t.name, iif(t.wr, '', 'WHERE _rowid_ < 20000 OR _rowid_ % 1000 = 0'))
           FROM pragma_table_list('{name}') t, pragma_table_xinfo('{name}') c WHERE c.hidden <> 1"#
    )
}

/// `db` may name a moment, as in `acme/at/12`.
pub fn contents(client: &Client, db: &str) -> Contents {
    Contents::read(|sql| {
        let rows = client.persistently(|client| client.sql(db, sql));
        let rows = rows.unwrap_or_else(|failure| panic!("{db}: {sql}: {failure:?}"));
        rows.as_array().unwrap().iter().map(|row| row[0].as_str().unwrap().into()).collect()
    })
}

pub struct Plain(pub Connection);

impl Plain {
    pub fn new() -> Self {
        Self::open(":memory:")
    }

    pub fn open(path: &str) -> Self {
        let connection = Connection::open(path).unwrap();
        connection.pragma_update(None, "foreign_keys", true).unwrap();
        Self(connection)
    }

    /// Returns how many rows came back.
    pub fn run(&self, sql: &str) -> rusqlite::Result<usize> {
        // SQLite's own would renumber rows. In a transaction it fails, and so must ours.
        let sql = if sql == "VACUUM;" && self.0.is_autocommit() { "SELECT 1 WHERE 0" } else { sql };
        self.0
            .prepare(sql)?
            .query_map([], |_| Ok(()))?
            .try_fold(0, |rows, row| row.map(|()| rows + 1))
    }

    pub fn texts(&self, sql: &str) -> Vec<String> {
        let mut select = self.0.prepare(sql).unwrap();
        select.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    }

    pub fn contents(&self) -> Contents {
        Contents::read(|sql| self.texts(sql))
    }
}
