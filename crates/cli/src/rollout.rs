//! `tidewater schema rollout`, and how a rollout is shown.

use crate::remote::{Remote, name};
use crate::table::{count, field, list};
use anyhow::Result;
use serde_json::{Value, json};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("change").required(true)))]
pub struct Rollout {
    #[arg(value_parser = name)]
    app: String,
    /// Go on with a share of the databases, such as 50%, or with more of them by name. 100% ends the stage
    #[arg(long, value_name = "PERCENT% | DB,DB", value_parser = stage, group = "change")]
    to: Option<Value>,
    /// Let no further database take the version, until --to resumes it
    #[arg(long, group = "change")]
    pause: bool,
    /// Take the version back, by publishing another with the tables and columns of the one before it.
    /// To go on with the release before, add --release
    #[arg(long, group = "change")]
    withdraw: bool,
    /// The version to withdraw, once all later ones have been withdrawn
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["to", "pause"])]
    release: Option<u32>,
    /// Withdraw a release that added this table, or TABLE.COLUMN, although that drops what
    /// clients have written there. Repeat it for each name
    #[arg(long, value_name = "NAME", conflicts_with_all = ["to", "pause"])]
    abandon_writes: Vec<String>,
}

/// Reads `5%` or `acme,bolt`, or both with a comma between them.
pub fn stage(text: &str) -> Result<Value, String> {
    let (mut stage, mut databases) = (json!({}), Vec::new());
    for part in text.split(',').map(str::trim) {
        let Some(number) = part.strip_suffix('%') else {
            databases.push(name(part)?);
            continue;
        };
        let percent = number.parse::<f64>().ok().filter(|it| (0.0..=100.0).contains(it));
        let percent = percent.filter(|_| stage.get("percent").is_none());
        stage["percent"] = percent.ok_or("give one share, from 0% to 100%")?.into();
    }
    if !databases.is_empty() {
        stage["databases"] = databases.into();
    }
    Ok(stage)
}

impl Rollout {
    pub fn run(self, remote: &Remote) -> Result<()> {
        let mut other = match self.release {
            _ if self.pause => json!({"pause": true}),
            Some(version) => json!({"withdraw": true, "version": version}),
            None => json!({"withdraw": true}),
        };
        if !self.abandon_writes.is_empty() {
            other["abandon_writes"] = json!(self.abandon_writes);
        }
        let reply =
            remote.post(&format!("/v1/apps/{}/rollout", self.app), self.to.unwrap_or(other))?;
        remote.show(&reply, |reply| match list(&reply["groups_behind"]) {
            [] => course(&self.app, &reply["rollout"]),
            _ => format!(
                "{}\nThese groups have not heard, and go on as before until they answer: {}.",
                course(&self.app, &reply["rollout"]),
                field(reply, "groups_behind")
            ),
        })
    }
}

/// What has been decided about a release, and what can be done next.
pub fn course(app: &str, rollout: &Value) -> String {
    let (version, command) = (&rollout["version"], format!("tidewater schema rollout {app}"));
    let percent = rollout["stage"]["percent"].as_f64().unwrap_or(100.0);
    let resume = format!("Resume it with `{command} --to {percent}%`, or use --withdraw.");
    let state = match rollout["state"].as_str().unwrap_or_default() {
        "staged" => format!(
            "is staged for {}.\nWiden it with `{command} --to PERCENT%`, or use --pause or --withdraw.",
            members(&rollout["stage"], percent)
        ),
        "paused" => format!("is paused.\n{resume}"),
        "stopped" => format!("has stopped by itself, as {}.\n{resume}", field(rollout, "reason")),
        "withdrawn" => format!(
            "is withdrawn by version {}.\nDatabases that took it keep their rows: mend those with \
             `tidewater db restore --app {app} --undo-upgrade {version}`.",
            rollout["withdrawn_by"].as_u64().unwrap_or(version.as_u64().unwrap_or_default() + 1)
        ),
        _ => "is released to all databases.".into(),
    };
    let pause = match rollout["reason"].as_str().filter(|_| rollout["state"] == "withdrawn") {
        Some(reason) => format!("\nBut {reason}: end it with `{command} --to 100%`."),
        None => String::new(),
    };
    format!("Version {version} of {app} {state}{pause}")
}

/// A line for each stored release that publishing would now refuse.
pub fn suspects(reply: &Value) -> impl Iterator<Item = String> {
    list(&reply["suspect_releases"]).iter().map(|it| {
        let [version, app, cause] = ["version", "app", "cause"].map(|key| field(it, key));
        format!("Version {version} of {app} may lose writes, and publishing would now refuse it: {cause}.")
    })
}

/// How far a release has got.
pub fn progress(rollout: &Value) -> String {
    format!(
        "Version {} is on {} of {}, and has changed {}. Failed upgrades: {}.",
        rollout["version"],
        rollout["upgraded"],
        count(rollout["databases"].clone(), "database"),
        count(rollout["rows_changed"].clone(), "row"),
        rollout["failed"]
    )
}

fn members(stage: &Value, percent: f64) -> String {
    let share = format!("{percent}% of the databases");
    match field(stage, "databases") {
        names if names.is_empty() => share,
        names if percent == 0.0 => names,
        names => format!("{names} and {share}"),
    }
}
