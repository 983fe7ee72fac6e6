//! `tidewater query`: SQL across all of an app's databases, at one snapshot.

use crate::remote::{Remote, name};
use crate::shell::{self, Shell};
use crate::table::{self, count, list};
use anyhow::Result;
use serde_json::{Value, json};
use tidewater_model::Moment;

#[derive(clap::Args)]
pub struct Command {
    #[arg(value_parser = name)]
    app: String,
    /// Without any, it is read from standard input
    sql: Option<String>,
    /// A snapshot id, "tuesday 14:03", "2 hours ago" or an RFC 3339 time. By default, the newest
    #[arg(long, value_name = "MOMENT")]
    at: Option<String>,
}

struct Session<'a> {
    remote: &'a Remote,
    app: String,
    moment: Option<Moment>,
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    let mut session = Session { remote, app: command.app, moment: None };
    session.travel(command.at.as_deref())?;
    shell::run(&mut session, command.sql, ".tidewater_query_history")
}

impl Shell for Session<'_> {
    fn prompt(&self) -> String {
        self.moment.map_or(self.app.clone(), |moment| format!("{}@{moment}", self.app))
    }

    fn execute(&mut self, statement: &str) -> Result<()> {
        let at = self.moment.map(crate::moment::to_json);
        let body = json!({"app": self.app, "sql": statement, "at": at});
        let reply = self.remote.post("/v1/lake/query", body)?;
        let rows = list(&reply["rows"]);
        self.remote.show(&reply, |reply| {
            table::rows(list(&reply["columns"]).iter().filter_map(Value::as_str), rows)
        })?;
        self.remote.remark(&format!(
            "{} at snapshot {}.",
            count(rows.len(), "row"),
            reply["snapshot"]
        ));
        Ok(())
    }

    fn tables(&mut self) -> Result<()> {
        self.execute(
            "SELECT table_schema, table_name FROM information_schema.tables
             WHERE table_schema IN ('public', 'history') ORDER BY 1 DESC, 2",
        )
    }

    fn schema(&mut self, table: Option<&str>) -> Result<()> {
        self.execute(&format!(
            "SELECT table_name, column_name, data_type FROM information_schema.columns
             WHERE table_schema = 'public' AND table_name ILIKE '{}' ORDER BY 1, ordinal_position",
            table.unwrap_or("%").replace('\'', "''")
        ))
    }

    fn travel(&mut self, moment: Option<&str>) -> Result<()> {
        self.moment = moment.map(crate::moment::read).transpose()?;
        Ok(())
    }
}
