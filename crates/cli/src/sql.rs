//! `tidewater sql`: one database, at its home or as it was.

use crate::hrana::Connection;
use crate::remote::{Remote, name};
use crate::shell::{self, Shell};
use crate::table::{self, count, list};
use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_model::Moment;

#[derive(clap::Args)]
pub struct Command {
    #[arg(value_parser = name)]
    db: String,
    /// Statements separated by semicolons. Without any, they are read from standard input
    sql: Option<String>,
    /// Read the past: a snapshot id, "tuesday 14:03", "2 hours ago" or an RFC 3339 time
    #[arg(long, value_name = "MOMENT")]
    at: Option<String>,
    /// Speak this version of the app's schema, as an old client would
    #[arg(long, value_name = "N")]
    schema: Option<u32>,
}

struct Session<'a> {
    remote: &'a Remote,
    command: Command,
    moment: Option<Moment>,
    connection: Connection<'a>,
}

pub fn run(mut command: Command, remote: &Remote) -> Result<()> {
    let (script, at) = (command.sql.take(), command.at.take());
    let connection = Connection::new(remote, &command.db);
    let mut session = Session { remote, command, moment: None, connection };
    session.travel(at.as_deref())?;
    shell::run(&mut session, script, ".tidewater_sql_history")?;
    ensure!(
        !session.connection.in_transaction,
        "the transaction had no COMMIT, and is rolled back"
    );
    Ok(())
}

impl Session<'_> {
    /// Prints the first column of each row as a line.
    fn lines(&mut self, sql: &str, args: &[&str]) -> Result<()> {
        self.remote.show(&self.connection.execute(sql, args)?, |result| {
            let lines = list(&result["rows"]).iter().map(|row| table::text(&row[0]));
            lines.collect::<Vec<_>>().join("\n")
        })
    }
}

impl Shell for Session<'_> {
    fn prompt(&self) -> String {
        let at = self.moment.map(|moment| format!("@{moment}")).unwrap_or_default();
        format!("{}{at}{}", self.command.db, if self.connection.in_transaction { "*" } else { "" })
    }

    fn execute(&mut self, statement: &str) -> Result<()> {
        let mut result = self.connection.execute(statement, &[])?;
        if let Some(moment) = self.moment {
            result["at"] = crate::moment::to_json(moment);
        }
        self.remote.show(&result, |result| match list(&result["columns"]) {
            [] if result["affected"] == 0 => String::new(),
            [] => format!("{} changed.", count(result["affected"].clone(), "row")),
            columns => table::rows(columns.iter().filter_map(Value::as_str), list(&result["rows"])),
        })
    }

    fn tables(&mut self) -> Result<()> {
        let sql = "SELECT name FROM sqlite_schema
                   WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY name";
        self.lines(sql, &[])
    }

    fn schema(&mut self, table: Option<&str>) -> Result<()> {
        let sql = "SELECT sql || ';' FROM sqlite_schema
                   WHERE sql IS NOT NULL AND name NOT GLOB 'sqlite_*' AND tbl_name LIKE ?";
        self.lines(sql, &[table.unwrap_or("%")])
    }

    fn travel(&mut self, moment: Option<&str>) -> Result<()> {
        ensure!(!self.connection.in_transaction, "a transaction is open: COMMIT or ROLLBACK first");
        self.moment = moment.map(crate::moment::read).transpose()?;
        let at = self.moment.map(|moment| format!("/at/{moment}")).unwrap_or_default();
        let schema = self.command.schema.map(|n| format!("/schema/{n}")).unwrap_or_default();
        self.connection = Connection::new(self.remote, &format!("{}{at}{schema}", self.command.db));
        Ok(())
    }
}
