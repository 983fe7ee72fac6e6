//! `tidewater cluster`.

use crate::remote::{Remote, name};
use crate::table::{count, field};
use anyhow::Result;
use serde_json::{Value, json};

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
    /// Give up on the groups whose members have all been declared dead
    ///
    /// This is final. Their databases are deleted, and can be made again from their past. Writes
    /// that had not reached the lake are lost.
    WriteOff,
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
        Command::WriteOff => return write_off(remote),
    };
    let reply = remote.post(&format!("/v1/nodes/{node}/{verb}"), json!({}))?;
    remote.show(&reply, |_| format!("{node} {outcome}."))
}

fn write_off(remote: &Remote) -> Result<()> {
    let reply = remote.post("/v1/lake/write-off", json!({}))?;
    remote.show(&reply, |reply| {
        let list = |key| reply[key].as_array().map_or(&[][..], Vec::as_slice);
        let (groups, names) = (list("groups"), list("databases"));
        if groups.is_empty() {
            return "No group has lost all its members. Declare them dead first.".into();
        }
        let lines = |names: &[Value]| -> String {
            names.iter().filter_map(|it| Some(format!("\n{}", it.as_str()?))).collect()
        };
        let (lines, mut resumed) = (lines(names), lines(list("resumed")));
        if !resumed.is_empty() {
            resumed
                .insert_str(0, "\nThese were on their way there, and are served where they were:");
        }
        format!(
            "Wrote off {} and {}. Bring each back with \
             `tidewater db create NAME --region REGION --from NAME@{}`.{lines}{resumed}",
            count(groups.len(), "group"),
            count(names.len(), "database"),
            field(reply, "at")
        )
    })
}
