//! `tidewater lake`.

use crate::remote::{Remote, confirm};
use crate::table::{count, field, list, records};
use anyhow::{Result, ensure};
use serde_json::{Value, json};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Join the lake's history to the homes', after the store or a group was put back
    ///
    /// Each home's rows replace the lake's, and a database that only the lake has is rebuilt from it.
    /// A group is stopped while it is compared. This first shows what each side would lose. At a
    /// terminal it then asks. Elsewhere it goes on, unless that would discard writes for good. If it
    /// is interrupted, run it again.
    Reseed {
        /// Only show what each side would lose
        #[arg(long)]
        preview: bool,
        /// Go on without showing or asking, even if writes are discarded for good
        #[arg(long, conflicts_with = "preview")]
        yes: bool,
    },
    /// Split the lake's shards, so that more nodes can share its work
    ///
    /// It takes one commit, and the lake goes on serving. Shards can't be joined again.
    Reshard {
        /// The new number: the present one, doubled once or several times
        shards: u32,
    },
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    match command {
        Command::Reseed { preview, yes } => reseed(preview, yes, remote),
        Command::Reshard { shards } => {
            let status = remote.post("/v1/lake/reshard", json!({"shards": shards}))?;
            remote.show(&status, |_| format!("The lake has {}.", count(shards as usize, "shard")))
        }
    }
}

fn reseed(preview: bool, yes: bool, remote: &Remote) -> Result<()> {
    let post = |body| remote.post("/v1/lake/reseed", body);
    let reseed = |preview: bool, yes: bool| post(json!({"preview": preview, "yes": yes}));
    if preview || yes {
        return remote.show(&reseed(preview, yes)?, report);
    }
    let plan = reseed(true, false)?;
    let discards = discarded(&plan).next().is_some();
    // Even then it runs, since an interrupted reseed may have left only its last steps.
    if !has_nothing_to_do(&plan) {
        eprintln!("{}", report(&plan));
        ensure!(
            confirm("Reseed?")? || !discards,
            "nothing was changed, as writes would be discarded for good: to accept that, add --yes"
        );
    }
    // The answer covers only the databases that the preview has named.
    let mut body = json!({"yes": discards});
    let named = Vec::from_iter(discarded(&plan).filter_map(|it| it.get("id")));
    if !named.is_empty() {
        body["only"] = json!(named);
    }
    remote.show(&post(body)?, report)
}

fn discarded(reply: &Value) -> impl Iterator<Item = &Value> {
    list(&reply["databases"]).iter().filter(|it| it["discards_writes"] == true)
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
    if list(&reply["databases"]).iter().any(|it| it["action"] == "recover") {
        lines.push(
            "A recovered database may have lost the writes that came after the lake's last.".into(),
        );
    }
    let discarded = Vec::from_iter(discarded(reply).map(|it| field(it, "name"))).join(", ");
    lines.extend((!discarded.is_empty()).then(|| {
        format!(
            "Copies of these have writes that may be nowhere else, and go with them: {discarded}."
        )
    }));
    lines.push(match reply["preview"] == true {
        true => format!("Reseeding would join {groups} and change {databases}. Rows that the lake loses stay in its past."),
        false => format!("Joined {groups} and changed {databases}. The lake is at snapshot {}.", field(reply, "snapshot")),
    });
    lines.join("\n")
}
