//! An app and one of its databases.

use rusqlite::Connection;
use std::sync::Arc;
use tidewater_model::{Timestamp, Version};
use tidewater_schema::{App, Failure, Migration, Mistake, publish, upgrade};

pub struct Fleet {
    pub app: App,
    pub connection: Connection,
    pub stored: Version,
}

impl Fleet {
    pub fn new(sql: &str) -> Self {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL").unwrap();
        let mut fleet = Self { app: App::default(), connection, stored: Version(0) };
        fleet.publish(sql);
        fleet
    }

    pub fn try_publish(&mut self, sql: &str, retire_before: Option<u32>) -> Result<(), Mistake> {
        let migration = Migration {
            app_name: "app".into(),
            sql: sql.into(),
            retire_before: retire_before.map(Version),
            published_at: Timestamp(
                1_800_000_000_000_000 + 1_000_000 * i64::from(self.app.newest().0),
            ),
            ..Migration::default()
        };
        let version = publish(self.app.versions(), &migration)?;
        self.app.push(Arc::new(version));
        Ok(())
    }

    #[track_caller]
    pub fn publish(&mut self, sql: &str) {
        self.try_publish(sql, None).unwrap();
    }

    #[track_caller]
    pub fn refusal(&mut self, sql: &str) -> String {
        self.try_publish(sql, None).unwrap_err().to_string()
    }

    pub fn upgrade(&mut self) -> Result<(), Failure> {
        self.connection.execute_batch("PRAGMA writable_schema = RESET").unwrap();
        if self.stored < self.app.newest() {
            self.connection.execute_batch("BEGIN").unwrap();
            let upgraded =
                upgrade(&self.connection, &self.app, self.stored, self.app.newest(), 1, &mut ());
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
        self.upgrade().map_err(|failure| failure.to_string())?;
        let lens =
            self.app.lens(self.stored, Some(Version(version))).map_err(|error| error.message)?;
        lens.fit(&self.connection).unwrap();
        let rows = rows(&self.connection, &lens.rewrite(sql).map_err(|error| error.message)?);
        let damage = self::rows(&self.connection, "PRAGMA integrity_check");
        assert_eq!(damage.as_deref(), Ok("'ok'"), "after {sql}");
        rows
    }

    #[track_caller]
    pub fn sql(&mut self, version: u32, sql: &str) -> String {
        self.try_sql(version, sql).unwrap()
    }
}

pub fn rows(connection: &Connection, sql: &str) -> Result<String, String> {
    use rusqlite::types::ValueRef;
    let run = || -> rusqlite::Result<Vec<String>> {
        let mut statement = connection.prepare(sql)?;
        let width = statement.column_count();
        let rows = statement.query_map([], |row| {
            let values = (0..width).map(|at| match row.get_ref_unwrap(at) {
                ValueRef::Null => "NULL".to_owned(),
                ValueRef::Integer(n) => n.to_string(),
                ValueRef::Real(x) => format!("{x:?}"),
                ValueRef::Text(text) => format!("'{}'", String::from_utf8_lossy(text)),
                ValueRef::Blob(bytes) => format!("{bytes:?}"),
            });
            Ok(values.collect::<Vec<_>>().join("|"))
        });
        rows?.collect()
    };
    run().map(|rows| rows.join(" ")).map_err(|error| error.to_string())
}
