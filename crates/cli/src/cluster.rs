//! `tidewater cluster`.

use crate::remote::{Remote, confirm, name};
use crate::table::{count, field, list, records, text};
use anyhow::{Result, ensure};
use serde_json::{Value, json};

const PATH: &str = "/v1/lake/write-off";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give a running node its share of the work
    ///
    /// It must be in the configuration file of the node at --url. This also takes back a node that
    /// was drained.
    Add(Node),
    /// Take an edge out of all its groups, so that it can be switched off
    Drain(Node),
    /// Promise that a node will never answer again, so that nothing waits for it
    ///
    /// This is final. Use it only for a machine that is gone, or whose disk is.
    DeclareDead(Node),
    /// Promise that no disk was put back from a copy, so that groups serve without the lake's word
    ///
    /// A group whose members have all restarted waits for a lake node to say that. If you are
    /// wrong, it serves old rows, and the writes that it takes may be lost.
    Vouch {
        /// Only this region's groups. Without it, all that are waiting, and the catalog
        #[arg(value_parser = name)]
        region: Option<String>,
    },
    /// Give up on the groups of which a majority has been declared dead
    ///
    /// This is final, and writes that had not reached the lake are lost. Without --recover-to their
    /// databases are deleted, and can be forked from their past. That needs --yes, or an answer
    /// at a terminal. If it is interrupted, run it again. Switch their nodes off first: one that is
    /// only cut off goes on acknowledging writes.
    WriteOff {
        /// Bring each database back from the lake in one of these regions, with its name, id and tokens
        #[arg(long, value_name = "R,R", value_delimiter = ',', value_parser = name)]
        recover_to: Vec<String>,
        /// Delete the databases without asking
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct Node {
    /// The node's name, as `tidewater status` shows it
    #[arg(value_parser = name)]
    node: String,
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    let (Node { node }, verb, outcome) = match command {
        Command::Add(node) => (node, "add", "has joined. Load evens out over the next minutes"),
        Command::Drain(node) => (node, "drain", "is in no group, and can be switched off"),
        Command::DeclareDead(node) => (node, "declare-dead", "is dead. Others will take its place"),
        Command::Vouch { region } => return vouch(remote, region),
        Command::WriteOff { recover_to, yes } => return write_off(remote, &recover_to, yes),
    };
    let reply = remote.post(&format!("/v1/nodes/{node}/{verb}"), json!({}))?;
    remote.show(&reply, |_| format!("{node} {outcome}."))
}

fn vouch(remote: &Remote, region: Option<String>) -> Result<()> {
    let reply = remote.post("/v1/cluster/vouch", json!({"region": region}))?;
    remote.show(&reply, |reply| {
        let vouched = format!("Vouched for {}.", count(list(&reply["groups"]).len(), "group"));
        match Vec::from_iter(list(&reply["unreached"]).iter().map(text)).join(", ") {
            unreached if unreached.is_empty() => vouched,
            unreached => format!("{vouched} These edges did not answer: {unreached}."),
        }
    })
}

fn write_off(remote: &Remote, recover_to: &[String], yes: bool) -> Result<()> {
    let question = "Without --recover-to, the lost groups' databases are deleted. Delete them?";
    ensure!(
        yes || !recover_to.is_empty() || confirm(question)?,
        "nothing was changed: add --recover-to REGION to keep the lost groups' databases, or --yes \
         to delete them"
    );
    remote.remark(
        "Switch off every node of the lost groups. One that is only cut off goes on acknowledging \
         writes, which the cluster will not have.",
    );
    let progress = |it: &Value| {
        (it["left"] != 0).then(|| format!("Writing off: {} done, {} left", it["done"], it["left"]))
    };
    let reply =
        remote.watching(PATH, progress, || remote.post(PATH, json!({"recover_to": recover_to})))?;
    remote.show(&reply, |reply| {
        let [groups, all, recovered, resumed] =
            ["groups", "databases", "recovered", "resumed"].map(|key| list(&reply[key]));
        if groups.is_empty() {
            return "No group has lost most of its members. Declare them dead first.".into();
        }
        let mut lines = vec![format!(
            "Wrote off {}, with {}. Recovered {}.",
            count(groups.len(), "group"),
            count(all.len(), "database"),
            recovered.len()
        )];
        if recovered.len() < all.len() {
            lines.push(format!(
                "Bring each deleted one back with `tidewater db create NAME --region REGION --from NAME@{}`.",
                field(reply, "at")
            ));
        }
        let columns = [("database", "name"), ("now in", "region"), ("writes may be lost after", "lost_after")];
        lines.extend((!all.is_empty()).then(|| records(&columns, &reply["losses"])));
        if !resumed.is_empty() {
            lines.push("These were on their way there, and are served where they were:".into());
            lines.extend(resumed.iter().map(text));
        }
        lines.join("\n")
    })
}
