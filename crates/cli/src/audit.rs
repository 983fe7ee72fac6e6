//! `tidewater audit`.

use crate::moment;
use crate::remote::{Remote, name};
use crate::table::{self, field, list};
use anyhow::{Result, bail};
use serde_json::{Value, json};
use tidewater_model::Moment;

const PAGE: usize = 1000;
const COLUMNS: [(&str, &str); 7] = [
    ("Time", "time"),
    ("Who", "name"),
    ("Token", "token"),
    ("Action", "action"),
    ("Database", "db"),
    ("App", "app"),
    ("Details", "details"),
];

#[derive(clap::Args)]
pub struct Command {
    /// Only what concerns this database
    #[arg(long, value_parser = name)]
    db: Option<String>,
    /// Only from this time on, such as "tuesday 14:03" or "2 hours ago"
    #[arg(long, value_name = "MOMENT")]
    since: Option<String>,
    /// Only one action, such as read, export, fork, restore, delete, release or token
    #[arg(long, value_parser = name)]
    action: Option<String>,
    /// List at most this many of the newest entries
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    let since = match command.since.as_deref().map(moment::read).transpose()? {
        None => None,
        Some(Moment::Time(time)) => Some(time.to_string()),
        Some(_) => bail!("the audit trail goes by the clock: give --since a time"),
    };
    let filters = [("db", command.db), ("action", command.action), ("since", since)];
    let filters =
        filters.iter().filter_map(|(key, text)| Some(format!("&{key}={}", text.as_ref()?)));
    let (filters, limit) = (filters.collect::<String>(), command.limit as usize);
    let (mut entries, mut before) = (Vec::new(), String::new());
    let mut reply = loop {
        let count = PAGE.min(limit - entries.len());
        let page = remote.get(&format!("/v1/audit?limit={count}{filters}{before}"))?;
        entries.extend_from_slice(list(&page["entries"]));
        match page["next"].as_str() {
            Some(next) if entries.len() < limit => before = format!("&before={next}"),
            _ => break page,
        }
    };
    if !reply["next"].is_null() {
        remote.remark(&format!("These are the newest {limit}. Raise --limit for older ones."));
    }
    if !list(&reply["unheard"]).is_empty() {
        let nodes = field(&reply, "unheard");
        remote
            .remark(&format!("The latest entries of {nodes} may be missing: they didn't answer."));
    }
    reply["entries"] = entries.into();
    remote.show(&reply, |reply| match list(&reply["entries"]) {
        [] => "Nothing is on record.".into(),
        entries => table::records(&COLUMNS, &entries.iter().rev().map(row).collect()),
    })
}

fn row(entry: &Value) -> Value {
    // A call that was interrupted has only what its caller asked for.
    let details = entry["details"].get("asked").unwrap_or(&entry["details"]);
    let shown = |key: &str| format!("{}={}", table::escape(key), field(details, key));
    let details = details.as_object().into_iter().flatten();
    let details = details.filter(|(_, value)| !value.is_object());
    let details = details.map(|(key, _)| shown(key));
    let doubt = (entry["outcome"] != "done").then(|| "(outcome unknown)".to_string());
    let mut row = entry.clone();
    row["details"] = json!(doubt.into_iter().chain(details).collect::<Vec<_>>().join(" "));
    (row["name"], row["token"]) = (entry["who"]["name"].clone(), entry["who"]["id"].clone());
    row
}
