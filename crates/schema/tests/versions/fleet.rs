//! An app and one of its databases.

use rusqlite::{Connection, MAIN_DB};
use std::sync::Arc;
use tidewater_formats::cluster::Spoken;
use tidewater_model::{Timestamp, Value, Version};
use tidewater_schema::{App, Failure, Inputs, Migration, Mistake, from_sqlite, publish, upgrade};
use tidewater_stock::{Rows, Stock};

pub struct Fleet {
    pub app: App,
    pub connection: Connection,
    pub stored: Version,
    pub is_home: bool,
    pub entropy: u128,
}

impl Fleet {
    pub fn new(sql: &str) -> Self {
        let mut fleet = Self::of(App::default());
        fleet.publish(sql);
        fleet
    }

    /// With a database that has yet to be made.
    pub fn of(app: App) -> Self {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL").unwrap();
        Self { app, connection, stored: Version(0), is_home: true, entropy: 0 }
    }

    /// With a copy of the database.
    pub fn fork(&mut self) -> Self {
        self.upgrade().unwrap();
        let mut copy = Self { stored: self.stored, ..Self::of(self.app.clone()) };
        let file = self.connection.serialize(MAIN_DB).unwrap();
        copy.connection.deserialize_read_exact(MAIN_DB, &file[..], file.len(), false).unwrap();
        copy.connection.execute_batch("PRAGMA foreign_keys = ON").unwrap();
        copy
    }

    pub fn try_publish(&mut self, sql: &str, retire_before: Option<u32>) -> Result<(), Mistake> {
        self.try_abandoning(sql, retire_before, &[])
    }

    pub fn try_abandoning(
        &mut self,
        sql: &str,
        retire_before: Option<u32>,
        names: &[&str],
    ) -> Result<(), Mistake> {
        let migration = Migration {
            abandon_writes: names.iter().map(|it| it.to_string()).collect(),
            cluster_version: Spoken::BUILT.newest,
            app_name: "app".into(),
            sql: sql.into(),
            retire_before: retire_before.map(Version),
            published_at: Timestamp(
                1_800_000_000_000_000 + 1_000_000 * i64::from(self.app.newest().0),
            ),
            ..Migration::default()
        };
        let version = publish(&self.app, &migration)?;
        self.app.push(Arc::new(version));
        Ok(())
    }

    #[track_caller]
    pub fn publish(&mut self, sql: &str) {
        self.try_publish(sql, None).unwrap();
    }

    #[track_caller]
    pub fn publish_abandoning(&mut self, sql: &str, name: &str) {
        self.try_abandoning(sql, None, &[name]).unwrap();
    }

    #[track_caller]
    pub fn refusal(&mut self, sql: &str) -> String {
        self.try_publish(sql, None).unwrap_err().to_string()
    }

    pub fn upgrade(&mut self) -> Result<(), Failure> {
        self.connection.execute_batch("PRAGMA writable_schema = RESET").unwrap();
        if self.stored < self.app.newest() {
            self.connection.execute_batch("BEGIN").unwrap();
            let inputs =
                Inputs { db: 1, is_home: self.is_home, entropy: self.entropy, ..Inputs::default() };
            let upgraded = upgrade(
                &self.connection,
                &self.app,
                self.stored,
                self.app.newest(),
                &inputs,
                &mut (),
            );
            self.connection
                .execute_batch(if upgraded.is_ok() { "COMMIT" } else { "ROLLBACK" })
                .unwrap();
            upgraded?;
            self.stored = self.app.newest();
        }
        Ok(())
    }

    /// The rows as SQL literals, with `|` between values and a space between rows.
    pub fn try_sql(&mut self, version: u32, sql: &str) -> Result<String, String> {
        let rows = self.unchecked_sql(version, sql);
        let damage = our_rows(&self.connection, "PRAGMA integrity_check");
        assert_eq!(damage.as_deref(), Ok("'ok'"), "after {sql}");
        rows
    }

    /// As [`Fleet::try_sql`], without a search for damage.
    pub fn unchecked_sql(&mut self, version: u32, sql: &str) -> Result<String, String> {
        self.upgrade().map_err(|failure| failure.to_string())?;
        let lens =
            self.app.lens(self.stored, Some(Version(version))).map_err(|error| error.message)?;
        lens.fit(&self.connection).unwrap();
        lens.check_own_table(&self.connection, sql).map_err(|error| error.message)?;
        our_rows(&self.connection, &lens.rewrite(sql).map_err(|error| error.message)?)
    }

    #[track_caller]
    pub fn sql(&mut self, version: u32, sql: &str) -> String {
        self.try_sql(version, sql).unwrap()
    }
}

/// Stock SQLite's rows, written as [`Fleet::try_sql`] writes ours.
pub fn rows(stock: &Stock, sql: &str) -> Result<String, String> {
    stock.run(sql).map(written)
}

fn our_rows(connection: &Connection, sql: &str) -> Result<String, String> {
    let run = || -> rusqlite::Result<Rows> {
        let mut statement = connection.prepare(sql)?;
        let columns = 0..statement.column_count();
        let values = |row: &rusqlite::Row| {
            Ok(columns.clone().map(|at| from_sqlite(row.get_ref_unwrap(at)).to_value()).collect())
        };
        statement.query_map([], values)?.collect()
    };
    run().map(written).map_err(|error| error.to_string())
}

pub fn written(rows: Rows) -> String {
    let value = |value: &Value| match value {
        Value::Null => "NULL".to_owned(),
        Value::Integer(n) => n.to_string(),
        Value::Real(x) => format!("{x:?}"),
        Value::Text(text) => format!("'{}'", String::from_utf8_lossy(text)),
        Value::Blob(bytes) => format!("{bytes:?}"),
    };
    let row = |row: &Vec<Value>| row.iter().map(value).collect::<Vec<_>>().join("|");
    rows.iter().map(row).collect::<Vec<_>>().join(" ")
}
