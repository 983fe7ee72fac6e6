//! `tidewater db reindex`: finds damaged full-text indexes, and rebuilds them from their text.

use crate::hrana::Connection;
use crate::remote::{Remote, name};
use crate::table::{self, list};
use anyhow::{Result, anyhow, bail};
use serde_json::{Value, json};
use tidewater_client::Failure;
use tidewater_schema::sql::{Tokens, quote};

/// FTS3 and FTS4 keep their segments' directory in a table of this name.
const INDEXES: &str = "SELECT v.name, v.sql FROM sqlite_schema v JOIN sqlite_schema s
    ON s.name = v.name || '_segdir' WHERE v.type = 'table' AND v.rootpage = 0 ORDER BY 1";
const DATABASES_AT_ONCE: usize = 16;
const FAILED: &str = "failed";
const DIFFERS: &str = "differs";
const OTHER_CONTENT: &str = "it doesn't match its content table, which is right if the app indexes \
    only some rows or other text. If not, rebuild it with --from-content";

#[derive(clap::Args)]
pub struct Reindex {
    #[arg(value_parser = name, required_unless_present = "all", conflicts_with = "all")]
    db: Option<String>,
    /// Every database in the cluster
    #[arg(long)]
    all: bool,
    /// Only say which are damaged
    #[arg(long)]
    dry_run: bool,
    /// Also rebuild an index that doesn't match its content table. Every row becomes searchable
    #[arg(long)]
    from_content: bool,
}

impl Reindex {
    pub fn run(&self, remote: &Remote) -> Result<()> {
        let work = |db: &str| self.database(remote, db);
        let indexes = crate::db::each(remote, self.db.as_ref(), DATABASES_AT_ONCE, work)?;
        let (sound, others): (Vec<_>, Vec<_>) =
            indexes.into_iter().partition(|index| index["state"] == "sound");
        let failed = others.iter().filter(|index| index["state"] == FAILED).count();
        remote.show(&json!({"sound": sound.len(), "indexes": others}), |reply| {
            let columns =
                [("Database", "db"), ("Table", "table"), ("State", "state"), ("Cause", "cause")];
            let sound = format!("Found {} sound.", table::count(sound.len(), "FTS3 or FTS4 table"));
            match others.is_empty() {
                true => sound,
                false => format!("{}\n{sound}", table::records(&columns, &reply["indexes"])),
            }
        })?;
        if failed > 0 {
            bail!("{failed} could not be checked or rebuilt, and stay as they were");
        }
        Ok(())
    }

    fn database(&self, remote: &Remote, db: &str) -> Vec<Value> {
        let report = |table: &str, state: Result<&str>| match state {
            Ok(DIFFERS) => {
                json!({"db": db, "table": table, "state": DIFFERS, "cause": OTHER_CONTENT})
            }
            Ok(state) => json!({"db": db, "table": table, "state": state}),
            Err(cause) => {
                json!({"db": db, "table": table, "state": FAILED, "cause": cause.to_string()})
            }
        };
        let mut connection = Connection::new(remote, db);
        match connection.execute(INDEXES, &[]) {
            Ok(found) => (list(&found["rows"])
                .iter()
                .filter_map(|row| row[0].as_str().zip(row[1].as_str())))
            .map(|(table, sql)| report(table, self.index(&mut connection, &quote(table), sql)))
            .collect(),
            Err(error) => vec![report("", Err(error))],
        }
    }

    fn index(
        &self,
        connection: &mut Connection<'_>,
        table: &str,
        sql: &str,
    ) -> Result<&'static str> {
        match connection.execute(&format!("PRAGMA integrity_check({table})"), &[]) {
            Ok(check) if check["rows"] == json!([["ok"]]) => return Ok("sound"),
            Err(error) if !is_corruption(&error) => return Err(error),
            _ if has_content_table(sql) && !self.from_content => return Ok(DIFFERS),
            _ if self.dry_run => return Ok("damaged"),
            _ => {}
        }
        let rebuilt =
            connection.execute(&format!("INSERT INTO {table}({table}) VALUES ('rebuild')"), &[]);
        rebuilt.map_err(|error| {
            anyhow!("{error}. If it is contentless or too large, fill a new FTS5 table instead")
        })?;
        Ok("rebuilt")
    }
}

/// Only the app knows which of such a table's rows, and what text, belong in the index.
fn has_content_table(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    let is_option = |at| tokens.is(at, "content") && tokens.is(at + 1, "=");
    tokens.all().any(|at| {
        is_option(at) && !tokens.is_any(at + 2, &[",", ")"]) && !tokens.name(at + 2).is_empty()
    })
}

fn is_corruption(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Failure>().is_some_and(|failure| failure.code == "SQLITE_CORRUPT")
}
