//! `tidewater db watch` and `tidewater changes`. Both resume by themselves if their stream breaks off.

use crate::remote::{Remote, name, print};
use crate::table::{self, field, list};
use anyhow::Result;
use serde_json::Value;
use std::time::Duration;
use tidewater_client::Failure;
use tidewater_client::events::Events;
use tidewater_model::Code;

const PAUSE: Duration = Duration::from_millis(500);
const RESUMING_TIME: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Watch {
    #[arg(value_parser = name)]
    db: String,
    /// Start after this record, such as 118 [default: the present]
    #[arg(long, value_name = "LSN")]
    after: Option<u64>,
    /// Use this version's tables and columns [default: those that the database had at each record]
    #[arg(long, value_name = "N")]
    schema: Option<u32>,
}

#[derive(clap::Args)]
pub struct Changes {
    #[arg(value_parser = name)]
    app: String,
    /// Start after this snapshot, or after the `cursor` of an earlier line [default: the newest]
    #[arg(long, value_name = "SNAPSHOT", value_parser = place)]
    after: Option<String>,
    /// End with this snapshot, or with `now`, once every write so far is out [default: never end]
    #[arg(long, value_name = "SNAPSHOT", value_parser = place)]
    until: Option<String>,
}

/// Checks only that it can go in a URL as it is.
fn place(text: &str) -> Result<String, String> {
    name(text).map_err(|_| "give a snapshot id, such as 4182".into())
}

impl Watch {
    pub fn run(self, remote: &Remote) -> Result<()> {
        let schema = self.schema.map(|it| format!("schema/{it}/")).unwrap_or_default();
        let path = format!("/db/{}/{schema}changes", self.db);
        follow(remote, &path, self.after.map(|it| it.to_string()))
    }
}

impl Changes {
    pub fn run(self, remote: &Remote) -> Result<()> {
        let until = self.until.map(|it| format!("?until={it}")).unwrap_or_default();
        follow(remote, &format!("/v1/apps/{}/changes{until}", self.app), self.after)
    }
}

fn follow(remote: &Remote, path: &str, after: Option<String>) -> Result<()> {
    let mut events = remote.waiting_for_history(|| remote.client.listen(path, after.as_deref()))?;
    let of_database = events.db_id.as_ref().map(|id| format!("?db_id={id}")).unwrap_or_default();
    let path = format!("{path}{of_database}");
    let listen = |after: &Option<String>| remote.client.listen(&path, after.as_deref());
    let may_pass =
        |it: &Failure| it.is_transient() || it.is(Code::OutcomeUnknown) || it.status > 500;
    loop {
        let Err(error) = print_all(remote, &mut events) else { return Ok(()) };
        if !error.downcast_ref().is_some_and(may_pass) {
            return Err(error);
        }
        remote.remark(&format!("Resuming: {error}"));
        std::thread::sleep(PAUSE);
        events = tidewater_client::repeat(RESUMING_TIME, may_pass, || listen(&events.last_id))
            .map_err(|failure| remote.explain(failure))?;
    }
}

fn print_all(remote: &Remote, events: &mut Events) -> Result<()> {
    loop {
        let Some(event) = events.next_within(Duration::MAX)? else { continue };
        match (remote.json, event.kind.is_empty()) {
            (true, _) => print(&event.data)?,
            (false, true) => print(&describe(&event.json()?))?,
            (false, false) => {}
        }
        if !event.kind.is_empty() && event.json()?["last"] == true {
            remote.remark(&format!("Go on with --after {}.", event.id.unwrap_or_default()));
            return Ok(());
        }
    }
}

fn describe(event: &Value) -> String {
    let of_app = ["cursor", "db"].into_iter().filter(|key| event.get(key).is_some());
    let mut heading = Vec::from_iter(of_app.map(|key| field(event, key)));
    heading.extend([format!("r{}", event["lsn"]), field(event, "time"), field(event, "cause")]);
    heading.push(format!("version {}", event["schema_version"]));
    heading.extend(["ddl", "deleted"].into_iter().filter(|it| event[it] == true).map(String::from));
    let change = |change: &Value| {
        let shown = if change["row"].is_null() { &change["key"] } else { &change["row"] };
        let shown = table::escape(&shown.to_string());
        format!("\n  {} {} {shown}", field(change, "op"), field(change, "table"))
    };
    heading.join("  ") + &list(&event["changes"]).iter().map(change).collect::<String>()
}
