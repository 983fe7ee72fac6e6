//! `tidewater schema`.

use crate::migrations::{Migration, read_folder};
use crate::remote::{Remote, name};
use crate::rollout::{course, progress, stage};
use crate::table::{self, field, list};
use crate::withdrawn::{Published, renumber};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::path::PathBuf;
use tidewater_client::Failure;
use tidewater_model::Code;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Publish the migrations in a folder that the app doesn't have yet. The first makes the app
    Publish(Publish),
    /// Widen, pause or withdraw an app's newest version
    Rollout(crate::rollout::Rollout),
    /// Show how many databases are on each version, which are still used, and what failed
    Status {
        #[arg(value_parser = name)]
        app: String,
    },
    /// Change a database whose upgrade failed, and have it try again
    Mend(crate::mend::Mend),
    /// Allow or refuse Python's libsql, which hides errors. A new app refuses it
    PythonLibsql {
        #[arg(value_parser = name)]
        app: String,
        #[command(flatten)]
        choice: PythonChoice,
    },
    /// List the apps
    List,
}

#[derive(clap::Args)]
pub struct PythonChoice {
    /// Take its requests
    #[arg(long, required_unless_present = "refuse", conflicts_with = "refuse")]
    allow: bool,
    /// Answer its statements with an error that names the package `tidewater`. Its scripts still run
    #[arg(long)]
    refuse: bool,
}

impl PythonChoice {
    /// `kind` is the part of the API's path that precedes the name.
    pub fn run(self, remote: &Remote, kind: &str, name: &str) -> Result<()> {
        let path = format!("/v1/{kind}/{name}/python-libsql");
        let verb = if self.allow { "takes" } else { "refuses" };
        let reply = remote.put(&path, json!({"allowed": self.allow}))?;
        remote.show(&reply, |_| format!("{name} now {verb} Python's libsql."))
    }
}

#[derive(clap::Args)]
pub struct Publish {
    #[arg(value_parser = name)]
    pub app: String,
    /// Numbered .sql files, or a migrations folder made by drizzle-kit or Prisma
    pub folder: PathBuf,
    /// From the last migration on, refuse clients' DDL and values of the wrong type
    #[arg(long)]
    pub lock: bool,
    /// Undo --lock, from the last migration on
    #[arg(long, conflicts_with = "lock")]
    pub unlock: bool,
    /// Stop serving clients of versions below N
    #[arg(long, value_name = "N")]
    pub retire_before: Option<u32>,
    /// Let a migration move data out of this table, or TABLE.COLUMN, although older clients' later
    /// writes to it won't reach the copy. Repeat it for each name
    #[arg(long, value_name = "NAME")]
    pub abandon_writes: Vec<String>,
    /// Give the new version only to these databases, or to a share such as 5%. See `schema rollout`
    #[arg(long, value_name = "DB,DB | PERCENT%", value_parser = stage)]
    #[arg(conflicts_with_all = ["lock", "unlock", "retire_before"])]
    pub stage: Option<Value>,
    /// Publish nothing: show what each live version would see, and try it on real databases
    #[arg(long)]
    pub dry_run: bool,
    /// About how many databases a dry run tries [default: 100]
    #[arg(long, value_name = "N", requires = "dry_run")]
    pub sample: Option<u32>,
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    match command {
        Command::Publish(publish) if publish.dry_run => crate::dry_run::run(&publish, remote),
        Command::Publish(publish) => publish.run(remote),
        Command::Rollout(rollout) => rollout.run(remote),
        Command::Mend(mend) => mend.run(remote),
        Command::Status { app } => remote.show(&remote.get(&format!("/v1/apps/{app}"))?, rollout),
        Command::PythonLibsql { app, choice } => choice.run(remote, "apps", &app),
        Command::List => remote.show(&remote.get("/v1/apps")?, |reply| {
            table::records(&[("App", "name"), ("Newest version", "newest")], &reply["apps"])
        }),
    }
}

impl Publish {
    /// A version that the app has is sent too if its text differs, so that an edit is noticed.
    fn run(&self, remote: &Remote) -> Result<()> {
        let (app, (migrations, texts)) = (&self.app, self.migrations(remote)?);
        let had = texts.len() as u32;
        ensure!(
            had as usize <= migrations.len(),
            "{app} is at version {had}, but {} has only {}: is it up to date?",
            self.folder.display(),
            table::count(migrations.len(), "migration")
        );
        // The first new file retires versions for good, so no later one may then be refused.
        if self.retire_before.is_some() && migrations.len() > had as usize + 1 {
            crate::dry_run::ask(self, (&migrations, had), Some(0), remote)?;
        }
        let (mut newest, mut published) = (Value::Null, Vec::new());
        for migration in &migrations {
            let (version, file) = (migration.version, migration.file.display());
            let is_last = version as usize == migrations.len();
            let is_in = |all: &[Published]| {
                all.get(version as usize - 1).is_some_and(|it| it.sql == migration.sql)
            };
            if !is_last && is_in(&texts) {
                continue;
            }
            let body = self.body(migration, had, is_last);
            let mut path = format!("/v1/apps/{app}/versions/{version}");
            if version > had {
                path += "?file=";
                path.extend(form_urlencoded::byte_serialize(migration.name().as_bytes()));
            }
            let reply = remote.put(&path, body);
            // The last file asks for the retirement again, and so waits for the groups that lack it.
            let is_unknown =
                reply.as_ref().is_err_and(|error| has_code(error, Code::OutcomeUnknown));
            let can_go_on =
                is_unknown && !is_last && self.published(remote).is_ok_and(|texts| is_in(&texts));
            if !can_go_on {
                newest = reply.with_context(|| file.to_string())?;
            }
            if version > had {
                remote.remark(&format!("Published {file} as version {version}."));
                published.push(version);
            }
        }
        let reply = json!({
            "app": app,
            "newest": newest["version"],
            "locked": newest["locked"],
            "oldest_live": newest["oldest_live"],
            "published": published,
            "rollout": newest["rollout"],
            "groups_behind": newest["groups_behind"],
        });
        remote.show(&reply, |reply| match list(&reply["groups_behind"]) {
            [] => headline(app, reply),
            _ => format!(
                "{}\nThese groups will get it when they answer: {}.",
                headline(app, reply),
                field(reply, "groups_behind")
            ),
        })
    }

    /// The folder's migrations under their versions' numbers, and the versions that the app has.
    pub fn migrations(&self, remote: &Remote) -> Result<(Vec<Migration>, Vec<Published>)> {
        let (files, published) = (read_folder(&self.folder)?, self.published(remote)?);
        let (migrations, withdrawn) = renumber(files, &published)?;
        let new = migrations.len().saturating_sub(published.len());
        let is_recent = published.last().is_some_and(|it| it.withdraws.is_some());
        for file in withdrawn.iter().filter(|_| new == 0 || is_recent) {
            let file = file.display();
            remote.remark(&format!(
                "{file} was withdrawn: edit it, or copy it to a new file, to try again."
            ));
        }
        ensure!(
            self.stage.is_none() || new <= 1,
            "only one version can be staged at a time, and {} has {new} new migrations: put them \
             in one file, or publish them in turn",
            self.folder.display()
        );
        Ok((migrations, published))
    }

    fn published(&self, remote: &Remote) -> Result<Vec<Published>> {
        let text = |version: &Value| Published {
            sql: version["sql"].as_str().unwrap_or_default().into(),
            withdraws: version["withdraws"].as_u64().map(|it| it as usize),
            name: version["file"].as_str().map(Into::into),
        };
        match remote.get(&format!("/v1/apps/{}/versions", self.app)) {
            Err(error) if has_code(&error, Code::NotFound) => Ok(Vec::new()),
            reply => Ok(list(&reply?["versions"]).iter().map(text).collect()),
        }
    }

    pub fn body(&self, migration: &Migration, had: u32, is_last: bool) -> Value {
        let mut body = json!({
            "sql": migration.sql,
            "stage": self.stage.as_ref().filter(|_| is_last),
            "locked": (is_last && (self.lock || self.unlock)).then_some(self.lock),
            // An earlier migration may be one that the versions to retire can't survive.
            "retire_before": self.retire_before.filter(|_| migration.version > had || is_last).map(|before| {
                if is_last { before } else { before.min(migration.version) }
            }),
        });
        if migration.version > had && !self.abandon_writes.is_empty() {
            body["abandon_writes"] = json!(self.abandon_writes);
        }
        body
    }
}

fn has_code(error: &anyhow::Error, code: Code) -> bool {
    error.downcast_ref().is_some_and(|it: &Failure| it.is(code))
}

fn headline(app: &str, reply: &Value) -> String {
    let state = if reply["locked"] == true { "locked" } else { "open" };
    let (newest, oldest) = (&reply["newest"], &reply["oldest_live"]);
    let line = format!(
        "{app} is at version {newest}, is {state}, and serves clients from version {oldest}."
    );
    match &reply["rollout"] {
        Value::Null => line,
        rollout => format!("{line}\n{}", course(app, rollout)),
    }
}

fn rollout(reply: &Value) -> String {
    let mut columns = vec![
        ("Version", "version"),
        ("Published", "published_at"),
        ("Locked", "locked"),
        ("Retired", "retired"),
        ("Withdrawn", "withdrawn"),
        ("Databases", "databases"),
        ("Last used", "last_used"),
    ];
    let in_use = |version: &&Value| version["retired"] == false || version["databases"] != 0;
    let versions = list(&reply["versions"]).iter().filter(in_use).cloned().collect();
    if list(&versions).iter().all(|version| version["withdrawn"] != true) {
        columns.retain(|(_, key)| *key != "withdrawn");
    }
    let mut parts = vec![headline(&field(reply, "name"), reply)];
    parts.extend(reply["rollout"].is_object().then(|| progress(&reply["rollout"])));
    parts.push(table::records(&columns, &versions));
    if let Some(idle) = reply["awaiting_a_request"].as_u64().filter(|it| *it > 0) {
        parts.push(format!(
            "The upgrade of {} changes no row, so it waits for the next request there.",
            table::count(idle, "idle database")
        ));
    }
    parts.push(
        "A group forgets its clients' use when its leader changes, so later use may be unknown."
            .into(),
    );
    if !list(&reply["failed_upgrades"]).is_empty() {
        let columns = [
            ("Failed upgrade", "database"),
            ("On", "on_version"),
            ("To", "to_version"),
            ("Cause", "cause"),
        ];
        parts.push(table::records(&columns, &reply["failed_upgrades"]));
    }
    parts.extend(crate::rollout::suspects(reply));
    for total in list(&reply["suspect_totals"]) {
        let [version, dropped, parent, table] =
            ["version", "dropped", "parent", "table"].map(|it| field(total, it));
        parts.push(format!(
            "{table} may be stale wherever a client of version {version} or later deleted from {parent} under \
             Tidewater 0.4.1 or earlier, as that skipped the triggers of {dropped}. See \"Stale totals\" in the \
             manual's page on schema changes."
        ));
    }
    for (key, remark) in [
        (
            "groups_behind",
            "These groups don't have the newest version yet, or the last change to its rollout",
        ),
        ("groups_not_answering", "These groups didn't answer, so their databases aren't counted"),
    ] {
        if !list(&reply[key]).is_empty() {
            parts.push(format!("{remark}: {}.", field(reply, key)));
        }
    }
    parts.join("\n\n")
}
