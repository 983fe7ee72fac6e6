//! `tidewater token`. A new token is the only thing on standard output, so a script can capture it.

use crate::remote::{Remote, name};
use crate::table::field;
use anyhow::Result;
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use tidewater_auth::{Authority, Grant, Life, Scope};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token
    Create(Create),
    /// Void one token and all that it made, or every token made so far for a database
    #[command(group = clap::ArgGroup::new("which").required(true))]
    Revoke {
        /// Every token of this database
        #[arg(long, group = "which", value_parser = name)]
        db: Option<String>,
        /// The token with this id, as `token create` and `audit` show it
        #[arg(long, group = "which")]
        id: Option<String>,
        /// With --id: spare the tokens that were made through it, as when you replace your own
        #[arg(long, conflicts_with = "db")]
        keep_made: bool,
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
    /// For one database, and its past from now on
    #[arg(long, group = "scope", value_parser = name)]
    db: Option<String>,
    /// With --db: for reading only
    #[arg(long, conflicts_with_all = ["app", "lake", "support", "metrics", "admin"])]
    read_only: bool,
    /// With --db: for all of its past, rows that were deleted earlier included
    #[arg(long, conflicts_with_all = ["app", "lake", "support", "metrics", "admin"])]
    history: bool,
    /// With --db and --user: for @tidewater/sync alone, and only for that user's rows
    #[arg(long, requires_all = ["db", "user"], conflicts_with = "history")]
    sync: bool,
    /// With --sync: the user, as the app's owner columns spell them
    #[arg(long, requires = "sync")]
    user: Option<String>,
    /// For an app's server: opening and creating its databases, and making their tokens
    #[arg(long, group = "scope", value_parser = name)]
    app: Option<String>,
    /// With --app: also list, size, move, export and delete them, and revoke the tokens that it made
    #[arg(long, conflicts_with_all = ["db", "lake", "support", "metrics", "admin"])]
    manage: bool,
    /// For SQL across an app's databases, and its Iceberg tables
    #[arg(long, group = "scope", value_name = "APP", value_parser = name)]
    lake: Option<String>,
    /// With --lake: its queries of earlier moments leave erased databases out, and aren't refused
    #[arg(long, conflicts_with_all = ["db", "app", "support", "metrics", "admin"])]
    without_erased: bool,
    /// For the console: reading and restoring any database
    #[arg(long, group = "scope")]
    support: bool,
    /// For /metrics
    #[arg(long, group = "scope")]
    metrics: bool,
    /// For everything
    #[arg(long, group = "scope")]
    admin: bool,
    /// Who or what it is for, as the audit trail will show
    #[arg(long)]
    name: Option<String>,
    /// How long it lasts, such as 12h, 6mo or never
    #[arg(long, default_value = "7d")]
    expires: String,
    /// With --admin: sign with the keys in this folder, instead of asking the cluster
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["db", "app", "lake", "support", "metrics"])]
    keys: Option<PathBuf>,
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    match command {
        Command::Create(options) => {
            let reply = create(options, remote)?;
            let id = field(&reply, "id");
            remote.remark(&match reply["expires_at"].as_str() {
                Some(time) => format!("This token expires at {time}. Its id is {id}."),
                None => format!("This token never expires. Its id is {id}."),
            });
            remote.show(&reply, |reply| reply["token"].as_str().unwrap_or_default().into())
        }
        Command::Revoke { db, id, keep_made } => {
            let body = json!({"db": db, "id": id, "keep_made": keep_made});
            let reply = remote.post("/v1/tokens/revoke", body)?;
            remote.show(&reply, |reply| match db {
                Some(db) => format!("Every token made for {db} until now is void."),
                None if keep_made => format!("Token {} is void.", field(reply, "id")),
                None => format!("Token {} is void, with all that it made.", field(reply, "id")),
            })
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
    let Create {
        db,
        read_only,
        history,
        sync,
        user,
        app,
        manage,
        lake,
        support,
        metrics,
        admin,
        name,
        expires,
        keys,
        without_erased,
    } = options;
    let Some(keys) = keys else {
        let mut body = json!({
            "db": db, "read_only": read_only, "lake": lake, "metrics": metrics, "admin": admin,
            "support": support, "expires": expires, "history": history, "app": app, "name": name,
            "without_erased": without_erased, "manage": manage,
        });
        // A node of 0.4.1 refuses fields that it doesn't know.
        if sync {
            (body["sync"], body["user"]) = (sync.into(), user.into());
        }
        return remote.post("/v1/tokens", body);
    };
    let Life(life) = expires.parse()?;
    name.as_deref().map_or(Ok(()), Grant::check_name)?;
    let authority = Authority::from_folder(&keys)?;
    let (token, grant) =
        authority.issue_for(&Grant::UNCHECKED, name.as_deref(), Scope::Admin, life);
    Ok(grant.describe(&token))
}

fn retire(keys: &Path, remote: &Remote) -> Result<()> {
    let deleted = tidewater_auth::retire_old_keys(keys)?;
    let names: Vec<_> = deleted.iter().map(|path| path.display().to_string()).collect();
    remote.show(&json!({"deleted": names}), |_| match names.is_empty() {
        true => "There is only one key. Add another first, by leaving out --retire.".into(),
        false => format!("Deleted {}. Do the same on every node.", names.join(", ")),
    })
}
