//! `tidewater region`.

use crate::remote::{Remote, name};
use crate::table::{count, field};
use anyhow::Result;
use serde_json::{Value, json};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move every database out of a region while its users keep working, and close it
    ///
    /// The cluster carries on if this command is interrupted; run it again to go on watching.
    /// Once it returns, the region's machines can be switched off.
    Evacuate {
        #[arg(value_parser = name)]
        region: String,
        /// Where to. By default, the nearest regions that have room
        #[arg(long, value_name = "R,R", value_delimiter = ',')]
        to: Vec<String>,
    },
    /// Let an evacuated region take databases again, or call off its evacuation
    Reopen {
        #[arg(value_parser = name)]
        region: String,
    },
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    match command {
        Command::Evacuate { region, to } => {
            let reply = evacuate(remote, &format!("/v1/regions/{region}"), &to)?;
            remote.show(&reply, |reply| {
                let moved = count(reply["moved"].clone(), "database");
                format!("Moved {moved}. {region} is empty, and takes none until it is reopened.")
            })
        }
        Command::Reopen { region } => {
            let reply = remote.post(&format!("/v1/regions/{region}/reopen"), json!({}))?;
            remote.show(&reply, |_| format!("{region} takes databases again."))
        }
    }
}

fn evacuate(remote: &Remote, path: &str, to: &[String]) -> Result<Value> {
    let remark = |region: &Value| (region["state"] == "evacuating").then(|| progress(region));
    remote.watching(path, remark, || remote.post(&format!("{path}/evacuate"), json!({"to": to})))
}

pub fn progress(region: &Value) -> String {
    let [name, to, moved, bytes, left, rate] =
        ["name", "to", "moved", "moved_bytes", "databases", "homes_per_minute"]
            .map(|key| field(region, key));
    let estimate = match region["seconds_left"].as_f64() {
        _ if region["databases"] == 0 => ", retiring its groups".into(),
        Some(seconds) => {
            let time = jiff::SignedDuration::from_secs(seconds as i64);
            format!(", {rate} a minute, about {time:#} to go")
        }
        None => String::new(),
    };
    format!("Evacuating {name} to {to}: {moved} moved ({bytes}), {left} left{estimate}")
}
