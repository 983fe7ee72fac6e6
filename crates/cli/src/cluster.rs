//! `tidewater cluster`.

use crate::remote::{Remote, confirm, name};
use crate::table::{count, field, list, records, text};
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::time::Duration;
use tidewater_client::Failure;
use tidewater_model::lease::{NEEDS_KEYS, in_words};
use tidewater_model::{Code, Timestamp};

const PATH: &str = "/v1/lake/write-off";
/// How often the time that a write-off must still wait is asked for, and shown.
const WAIT_GAP: Duration = Duration::from_secs(10);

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
    /// End an update of Tidewater, after which it can't be rolled back
    ///
    /// Until then, updated nodes send and store only what the version before understands. It is
    /// refused while a node that the cluster needs is down, or has not been updated.
    Finalize,
    /// Promise that no disk was put back and no write-off has begun, so that groups serve on your word
    ///
    /// A group whose members have all restarted waits for a lake node to say the first. An edge that
    /// reaches neither the lake nor the catalog needs a lease, which says the second. If you are
    /// wrong, it serves old rows, and the writes that it takes may be lost.
    Vouch {
        /// Only this region's groups. Without it, all that are waiting, and the catalog
        #[arg(value_parser = name)]
        region: Option<String>,
        /// The cluster's keys folder, or any node's. Granting a lease needs it, besides a token
        #[arg(long, value_name = "FOLDER")]
        keys: Option<PathBuf>,
    },
    /// Give up on the groups of which a majority has been declared dead
    ///
    /// This is final, and writes that had not reached the lake are lost. Without --recover-to their
    /// databases are deleted, and can be forked from their past. That needs --yes, or an answer
    /// at a terminal. If it is interrupted, run it again. A group that is only cut off serves until
    /// its lease ends, so this fences the groups at once, and then waits for that.
    WriteOff {
        /// Bring each database back from the lake in one of these regions, with its name, id and tokens
        #[arg(long, value_name = "R,R", value_delimiter = ',', value_parser = name)]
        recover_to: Vec<String>,
        /// Delete the databases without asking
        #[arg(long)]
        yes: bool,
        /// Promise that every machine of those groups is off, so that nothing waits for their leases.
        /// If this adds groups to a write-off that is waiting, it and its repeats cover only those
        #[arg(long)]
        switched_off: bool,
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
        Command::Finalize => return finalize(remote),
        Command::Vouch { region, keys } => return vouch(remote, region, keys),
        Command::WriteOff { recover_to, yes, switched_off } => {
            return write_off(remote, &recover_to, yes, switched_off);
        }
    };
    let reply = remote.post(&format!("/v1/nodes/{node}/{verb}"), json!({}))?;
    remote.show(&reply, |_| format!("{node} {outcome}."))
}

fn finalize(remote: &Remote) -> Result<()> {
    let reply = remote.post("/v1/cluster/finalize", json!({}))?;
    remote.show(&reply, |reply| {
        let said = match (&reply["previous_version"], &reply["version"]) {
            (previous, now) if previous == now => {
                format!("The cluster is already at version {now}.")
            }
            (previous, now) => format!("The cluster has gone from version {previous} to {now}."),
        };
        crate::rollout::suspects(reply).fold(said, |said, line| said + "\n" + &line)
    })
}

fn vouch(remote: &Remote, region: Option<String>, keys: Option<PathBuf>) -> Result<()> {
    let sign = |keys| tidewater_auth::sign_vouch(keys, region.as_deref(), Timestamp::now());
    let proof = keys.as_deref().map(sign).transpose()?;
    let reply = remote.post("/v1/cluster/vouch", json!({"region": region, "proof": proof}))?;
    remote.show(&reply, |reply| {
        let mut said = format!("Vouched for {}.", count(list(&reply["groups"]).len(), "group"));
        let [unreached, leased, unleased] = ["unreached", "leased", "unleased"]
            .map(|key| Vec::from_iter(list(&reply[key]).iter().map(text)).join(", "));
        if !unreached.is_empty() {
            said += &format!(" These edges did not answer: {unreached}.");
        }
        if !unleased.is_empty() {
            said += &format!("\nUntil they reach the lake or the catalog, {unleased} get no lease, {NEEDS_KEYS}.");
        }
        if !leased.is_empty() {
            said += &format!(
                "\nGranted a lease of {} to {leased}, on your word that no write-off has begun. A \
                 write-off can't know of it, so until it has ended, switch them off before you run one.",
                in_words(seconds(&reply["lease_seconds"]))
            );
        }
        said
    })
}

fn seconds(number: &Value) -> Duration {
    Duration::from_secs(number.as_u64().unwrap_or_default())
}

fn describe_progress(progress: &Value) -> Option<String> {
    let (wait, done, left) =
        (seconds(&progress["wait_seconds"]), &progress["done"], &progress["left"]);
    if wait.is_zero() {
        return (*left != 0).then(|| format!("Writing off: {done} done, {left} left"));
    }
    Some(format!(
        "The lost groups are fenced, and their leases end in {}. If all their machines are off, \
         interrupt this and add --switched-off",
        in_words(wait)
    ))
}

/// The call doesn't wait for a long lease itself, so it is made again when that has ended.
fn post_to_the_end(remote: &Remote, mut body: Value) -> Result<Value> {
    loop {
        let reply = remote.watching(PATH, describe_progress, || remote.post(PATH, body.clone()));
        let failure = reply.as_ref().err().and_then(|error| error.downcast_ref::<Failure>());
        let is_unfinished = failure.is_some_and(|it| it.is(Code::OutcomeUnknown));
        let Some(groups) = is_unfinished.then(|| outwait_leases(remote)).flatten() else {
            return reply;
        };
        // Nobody has agreed to delete the databases of a group that is lost meanwhile.
        if body["yes"] == true && body.get("only").is_none() {
            body["only"] = groups;
        }
    }
}

/// If there were any to wait for, it gives the groups that the write-off had at first.
fn outwait_leases(remote: &Remote) -> Option<Value> {
    let mut groups = None;
    while let Some(progress) =
        remote.get(PATH).ok().filter(|it| !seconds(&it["wait_seconds"]).is_zero())
    {
        describe_progress(&progress).inspect(|text| remote.remark(text));
        std::thread::sleep(seconds(&progress["wait_seconds"]).min(WAIT_GAP));
        groups.get_or_insert(progress["groups"].clone());
    }
    groups
}

fn write_off(remote: &Remote, recover_to: &[String], yes: bool, switched_off: bool) -> Result<()> {
    let question = "Without --recover-to, the lost groups' databases are deleted. Delete them?";
    ensure!(
        yes || !recover_to.is_empty() || confirm(question)?,
        "nothing was changed: add --recover-to REGION to keep the lost groups' databases, or --yes \
         to delete them"
    );
    let body = json!({"recover_to": recover_to, "yes": yes || recover_to.is_empty(), "switched_off": switched_off});
    let reply = post_to_the_end(remote, body)?;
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
                "Bring each deleted one back with `tidewater db create NAME --region REGION --from NAME@{}`. \
                 One with no time below has no past in the lake, so make it again from its source.",
                field(reply, "at")
            ));
        }
        let columns = [("database", "name"), ("now in", "region"), ("writes may be lost after", "lost_after")];
        lines.extend((all.len() + resumed.len() > 0).then(|| records(&columns, &reply["losses"])));
        if !resumed.is_empty() {
            lines.push("These were on their way there, and are served where they were:".into());
            lines.extend(resumed.iter().map(text));
        }
        lines.join("\n")
    })
}
