//! `tidewater db erase`, and what `db show` says of it.

use crate::remote::{Remote, name};
use crate::table::{field, list, properties, records};
use anyhow::{Result, bail};
use serde_json::{Value, json};
use tidewater_client::Failure;
use tidewater_model::Code;

#[derive(clap::Args)]
pub struct Erase {
    #[arg(value_parser = name)]
    db: String,
    /// Erase it. Without this, only show what would go
    #[arg(long)]
    yes: bool,
    /// Which of the databases that have had the name, as the preview lists them. By default, the last
    #[arg(long)]
    id: Option<u64>,
}

impl Erase {
    pub fn run(self, remote: &Remote) -> Result<()> {
        let Self { db, yes, id } = self;
        let reply =
            remote.post(&format!("/v1/databases/{db}/erase"), json!({"yes": yes, "id": id}))?;
        remote.show(&reply, report)?;
        if !yes && reply["erased"] != true {
            let id = field(&reply, "id");
            bail!("nothing was changed, as an erasure is final: to go ahead, add --yes --id {id}");
        }
        Ok(())
    }
}

fn report(reply: &Value) -> String {
    let (name, id) = (field(reply, "name"), field(reply, "id"));
    let state = if reply["deleted"] == true { "deleted" } else { "live" };
    let mut parts = vec![match (reply["preview"] == true, reply["erased"] == true) {
        (true, true) => format!("{name} (id {id}) has been erased already."),
        (true, false) => {
            format!("This would erase {name} (id {id}), which is {state}, with all its past.")
        }
        _ if reply["complete"] == true => {
            format!("Erased {name} (id {id}), and its bytes have gone.")
        }
        _ => format!(
            "Erased {name} (id {id}). Its bytes leave the bucket and the edges by {}, and \
             `tidewater db show {name}` says when they have.",
            field(reply, "due_at")
        ),
    }];
    let columns = [("Name", "name"), ("Id", "id"), ("Deleted", "deleted")];
    for (key, heading) in [
        ("forks", "These forks of it stay"),
        ("namesakes", "These others that have had its name stay"),
    ] {
        if !list(&reply[key]).is_empty() {
            let table = records(&columns, &reply[key]);
            parts.push(format!("{heading}, until you erase each by its name and --id:\n{table}"));
        }
    }
    if reply["forks_may_be_missing"] == true {
        parts.push(
            "Forks that Tidewater 0.3.1 or earlier made of it may not be listed, and stay too."
                .into(),
        );
    }
    parts.join("\n\n")
}

/// `tidewater db show`, which also tells of the erased databases that have had the name.
pub fn show(remote: &Remote, db: &str) -> Result<()> {
    let path = format!("/v1/databases/{db}");
    let has_code =
        |error: &anyhow::Error, code| error.downcast_ref::<Failure>().is_some_and(|it| it.is(code));
    let live = match remote.get(&path) {
        Err(error) if !has_code(&error, Code::Erased) && !has_code(&error, Code::NotFound) => {
            return Err(error);
        }
        live => live,
    };
    // A token may cover a database and not its erasures.
    let erasures = remote.get(&format!("{path}/erasures")).unwrap_or_default()["erasures"].take();
    let mut reply = match list(&erasures).first() {
        None => return remote.show(&live?, crate::db::describe),
        Some(last) => live.unwrap_or_else(|_| last.clone()),
    };
    reply["erasures"] = erasures;
    remote.show(&reply, |reply| {
        let live = (reply["erased"] != true).then(|| crate::db::describe(reply));
        let erased = list(&reply["erasures"]).iter().map(describe);
        Vec::from_iter(live.into_iter().chain(erased)).join("\n\n")
    })
}

fn describe(erasure: &Value) -> String {
    let mut lines = vec![
        ("Name", "name"),
        ("Id", "id"),
        ("Erased", "erased_at"),
        ("Bytes due to go by", "due_at"),
        ("Left the bucket", "left_bucket_at"),
        ("Left the edges", "left_edges_at"),
        ("Complete", "complete"),
    ];
    lines.extend(erasure["waits_for"].is_string().then_some(("Waiting", "waits_for")));
    properties(&lines, erasure)
}
