//! `tidewater lake`.

use crate::remote::{Remote, print};
use crate::table::{count, field, list, records};
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::io::IsTerminal;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Join the lake's history to the homes', after the store or a group was put back
    ///
    /// Each home's rows replace the lake's, and a database that only the lake has is rebuilt from it.
    /// A group is stopped while it is compared. At a terminal this first shows what each side would
    /// lose, and asks. If it is interrupted, run it again.
    Reseed {
        /// Only show what each side would lose
        #[arg(long)]
        preview: bool,
        /// Don't ask first
        #[arg(long, conflicts_with = "preview")]
        yes: bool,
    },
}

pub fn run(Command::Reseed { preview, yes }: Command, remote: &Remote) -> Result<()> {
    let reseed = |preview: bool| remote.post("/v1/lake/reseed", json!({"preview": preview}));
    if !preview && !yes && std::io::stdin().is_terminal() {
        let plan = reseed(true)?;
        print(&report(&plan))?;
        if has_nothing_to_do(&plan) {
            return Ok(());
        }
        eprint!("Reseed? [y/N] ");
        let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(matches!(answer.trim(), "y" | "yes"), "nothing was changed");
    }
    remote.show(&reseed(preview)?, report)
}

fn has_nothing_to_do(reply: &Value) -> bool {
    list(&reply["groups"]).is_empty() && list(&reply["databases"]).is_empty()
}

fn report(reply: &Value) -> String {
    if has_nothing_to_do(reply) {
        return "The lake and every group share one history. There is nothing to reseed.".into();
    }
    let mut lines = Vec::new();
    if reply["lake_was_behind"] == true {
        let last = field(reply, "last_snapshot_held");
        lines.push(format!("The store is behind the cluster. Snapshots after {last} are lost."));
    } else {
        let cause = |it: &Value| format!("Group {} {}.", field(it, "id"), field(it, "cause"));
        lines.extend(list(&reply["groups"]).iter().map(cause));
    }
    let columns = [
        ("database", "name"),
        ("action", "action"),
        ("home has", "home_position"),
        ("lake has", "lake_position"),
        ("written at", "lake_time"),
        ("rows the lake loses", "rows_deleted"),
        ("rows it gains", "rows_inserted"),
    ];
    let (groups, databases) = (list(&reply["groups"]).len(), list(&reply["databases"]).len());
    lines.extend((databases > 0).then(|| records(&columns, &reply["databases"])));
    let (groups, databases) = (count(groups, "group"), count(databases, "database"));
    lines.push(match reply["preview"] == true {
        true => format!("Reseeding would join {groups} and change {databases}. Rows that the lake loses stay in its past."),
        false => format!("Joined {groups} and changed {databases}. The lake is at snapshot {}.", field(reply, "snapshot")),
    });
    lines.join("\n")
}
