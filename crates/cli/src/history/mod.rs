//! The `tidewater db` commands that use a database's history, and those that copy whole databases.

mod copy;
mod report;
mod source;
mod undo;

pub use copy::create_from;

use crate::moment;
use crate::remote::{Remote, name};
use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a database, as it is or as it was, to an ordinary SQLite file
    Export {
        /// Such as acme, acme@4182 or acme@"tuesday 14:03"
        #[arg(value_name = "DB[@MOMENT]")]
        source: String,
        /// It must not exist yet
        file: PathBuf,
        /// Take the copy of a group that was written off and has come back
        #[arg(long)]
        written_off: bool,
    },
    /// Put a database back as it was. This is a new write, so it can be undone too
    Restore {
        #[arg(value_parser = name, required_unless_present = "app")]
        db: Option<String>,
        #[arg(help = crate::moment::HELP, required_unless_present = "undo_upgrade")]
        moment: Option<String>,
        /// In place of a moment: undo what version N's migration did to rows, and keep every later write
        #[arg(long, value_name = "N")]
        #[arg(conflicts_with_all = ["moment", "only_deleted", "without_release", "with_release"])]
        undo_upgrade: Option<u32>,
        /// In place of a database: undo it in each of this app's that took the version
        #[arg(long, value_parser = name, requires = "undo_upgrade", conflicts_with = "db")]
        app: Option<String>,
        /// Say what would change, and change nothing
        #[arg(long, visible_alias = "dry-run")]
        preview: bool,
        /// Put back only this table. May be repeated
        #[arg(long)]
        table: Vec<String>,
        /// Go ahead in spite of this doubt, which a preview or a refusal has named. May be repeated
        #[arg(long, value_name = "DOUBT")]
        accept: Vec<String>,
        /// With --undo-upgrade: leave and list the rows that clients have saved since
        #[arg(long, requires = "undo_upgrade")]
        keep_saved: bool,
        /// Bring back only deleted rows, and leave every other row as it is
        #[arg(long)]
        only_deleted: bool,
        /// Leave out what this release did to rows, on their way from that moment. May be repeated
        #[arg(long, value_name = "N")]
        without_release: Vec<u32>,
        /// Take the rows through this release, though it loses values. May be repeated
        #[arg(long, value_name = "N")]
        with_release: Vec<u32>,
        /// List so many rows of each table, with the values that are written
        #[arg(long, value_name = "N")]
        limit: Option<usize>,
    },
    /// Show what changed between two moments, cell by cell
    Diff {
        #[arg(value_parser = name)]
        db: String,
        #[arg(value_name = "MOMENT", help = crate::moment::HELP)]
        from: String,
        /// Now, if it is left out
        #[arg(value_name = "MOMENT")]
        to: Option<String>,
        /// Only this table
        #[arg(long)]
        table: Option<String>,
        /// List at most so many rows of each table
        #[arg(long, value_name = "N", default_value_t = 200)]
        limit: usize,
    },
    /// List a database's latest writes and what each did, with its releases and moves
    Timeline {
        #[arg(value_parser = name)]
        db: String,
        /// End here instead of now
        #[arg(long, value_name = "MOMENT")]
        at: Option<String>,
        /// List at most so many
        #[arg(long, value_name = "N", default_value_t = 20)]
        limit: usize,
    },
    /// List every change to one row
    Row {
        #[arg(value_parser = name)]
        db: String,
        table: String,
        /// The values of its primary key, or its rowid. Put text that looks like a number in "quotes"
        #[arg(required = true, allow_negative_numbers = true)]
        key: Vec<String>,
        /// Which row is meant, if its key has a null in it
        #[arg(long, allow_negative_numbers = true)]
        rowid: Option<i64>,
        /// End here instead of now, and use the names of that moment
        #[arg(long, value_name = "MOMENT")]
        at: Option<String>,
    },
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    match command {
        Command::Export { source, file, written_off } => {
            copy::export(remote, &source, &file, written_off)
        }
        Command::Restore {
            db,
            moment,
            undo_upgrade,
            app,
            preview,
            table,
            accept,
            keep_saved,
            only_deleted,
            without_release,
            with_release,
            limit,
        } => {
            let mut body = json!({
                "preview": preview, "table": Some(&table).filter(|it| !it.is_empty()), "limit": limit,
                "accept": accept, "keep_saved": keep_saved, "only_deleted": only_deleted,
                "without_releases": without_release, "with_releases": with_release,
            });
            if let Some(version) = undo_upgrade {
                body["undo_upgrade"] = json!(version);
                return match app {
                    Some(app) => undo::all(remote, &app, &body),
                    None => undo::one(remote, &db.context("name a database")?, &body),
                };
            }
            let (db, moment) = db.zip(moment).context("name a database and a moment")?;
            body["at"] = json!(at(Some(&moment))?);
            let reply = remote.post(&format!("/v1/history/{db}/restore"), body)?;
            remote.show(&reply, |reply| report::restore(&db, reply, &table, only_deleted))
        }
        Command::Diff { db, from, to, table, limit } => {
            let (from, to) = (at(Some(&from))?, at(to.as_deref())?);
            let mut query = vec![("from", from), ("to", to), ("limit", limit.to_string())];
            query.extend(table.map(|table| ("table", table)));
            remote.show(&remote.get(&path(&db, "diff", &query))?, report::diff)
        }
        Command::Timeline { db, at: to, limit } => {
            let (to, limit) = (at(to.as_deref())?, limit.to_string());
            let query = [("to", to), ("limit", limit), ("effects", "true".into())];
            remote.show(&remote.get(&path(&db, "timeline", &query))?, report::timeline)
        }
        Command::Row { db, table, key, rowid, at: to } => {
            let value = |text: &String| serde_json::from_str(text).unwrap_or(json!(text));
            let key = key.iter().map(value).collect::<Value>().to_string();
            let mut query = vec![("table", table), ("key", key), ("to", at(to.as_deref())?)];
            query.extend(rowid.map(|rowid| ("rowid", rowid.to_string())));
            remote.show(&remote.get(&path(&db, "row", &query))?, report::row)
        }
    }
}

/// A moment as the routes take it. The cluster knows better than this machine's clock when now is.
fn at(typed: Option<&str>) -> Result<String> {
    typed.map_or(Ok("now".into()), |typed| Ok(moment::read(typed)?.to_string()))
}

fn path(db: &str, route: &str, query: &[(&str, String)]) -> String {
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
    format!("/v1/history/{db}/{route}?{query}")
}
