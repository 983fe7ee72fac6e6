//! `tidewater token`. A new token is the only thing on standard output, so a script can capture it.

use crate::remote::{Remote, name};
use crate::table::field;
use anyhow::Result;
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use tidewater_auth::{Authority, Life, Scope};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token
    Create(Create),
    /// Void every token made so far for a database, at its home and in its past
    Revoke {
        #[arg(long, value_parser = name)]
        db: String,
    },
    /// Add a key that signs from now on, or retire the older ones
    ///
    /// This changes one folder. Make the same change to every node's copy of it.
    Rotate {
        /// The cluster's keys folder
        #[arg(long, value_name = "FOLDER", default_value = ".tidewater/keys")]
        keys: PathBuf,
        /// Add no key, and delete all but the newest. The tokens that they signed stop working
        #[arg(long)]
        retire: bool,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("scope").required(true))]
pub struct Create {
    /// For one database and its past
    #[arg(long, group = "scope", value_parser = name)]
    db: Option<String>,
    /// With --db: for reading only
    #[arg(long, conflicts_with_all = ["lake", "support", "metrics", "admin"])]
    read_only: bool,
    /// For SQL across an app's databases, and its Iceberg tables
    #[arg(long, group = "scope", value_name = "APP", value_parser = name)]
    lake: Option<String>,
    /// For the console: reading and restoring any database
    #[arg(long, group = "scope")]
    support: bool,
    /// For /metrics
    #[arg(long, group = "scope")]
    metrics: bool,
    /// For everything
    #[arg(long, group = "scope")]
    admin: bool,
    /// How long it lasts, such as 12h, 6mo or never
    #[arg(long, default_value = "7d")]
    expires: String,
    /// With --admin: sign with the keys in this folder, instead of asking the cluster
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["db", "lake", "support", "metrics"])]
    keys: Option<PathBuf>,
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    match command {
        Command::Create(options) => {
            let reply = create(options, remote)?;
            remote.remark(&match reply["expires_at"].as_str() {
                Some(time) => format!("This token expires at {time}."),
                None => "This token never expires.".into(),
            });
            remote.show(&reply, |reply| reply["token"].as_str().unwrap_or_default().into())
        }
        Command::Revoke { db } => {
            let reply = remote.post("/v1/tokens/revoke", json!({"db": db}))?;
            remote.show(&reply, |_| format!("Every token made for {db} until now is void."))
        }
        Command::Rotate { keys, retire: false } => {
            let added = json!({"added": tidewater_auth::rotate_keys(&keys)?});
            remote.show(&added, |added| {
                format!(
                    "Added {}. Copy it to every node's keys folder, hand out new tokens, \
                     and then run this again with --retire.",
                    field(added, "added")
                )
            })
        }
        Command::Rotate { keys, retire: true } => retire(&keys, remote),
    }
}

fn create(options: Create, remote: &Remote) -> Result<Value> {
    let Create { db, read_only, lake, support, metrics, admin, expires, keys } = options;
    let Some(keys) = keys else {
        let body = json!({
            "db": db, "read_only": read_only, "lake": lake, "metrics": metrics, "admin": admin,
            "support": support, "expires": expires,
        });
        return remote.post("/v1/tokens", body);
    };
    let Life(life) = expires.parse()?;
    let (token, grant) = Authority::from_folder(&keys)?.issue(Scope::Admin, life);
    Ok(json!({"token": token, "expires_at": grant.expires_at.map(|end| end.to_string())}))
}

fn retire(keys: &Path, remote: &Remote) -> Result<()> {
    let deleted = tidewater_auth::retire_old_keys(keys)?;
    let names: Vec<_> = deleted.iter().map(|path| path.display().to_string()).collect();
    remote.show(&json!({"deleted": names}), |_| match names.is_empty() {
        true => "There is only one key. Add another first, by leaving out --retire.".into(),
        false => format!("Deleted {}. Do the same on every node.", names.join(", ")),
    })
}
