//! `tidewater schema mend`: changes databases whose upgrade failed, and sees whether that helped.

use crate::remote::{QUIET_WAIT, Remote, name};
use crate::table::{self, count, field, list};
use anyhow::{Context, Result, bail, ensure};
use jiff::SignedDuration;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// The first pause between two looks at a database, and the longest.
const POLL: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];
const DATABASES_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Mend {
    /// A database, or with --all-failed an app
    #[arg(value_parser = name, value_name = "DB|APP")]
    name: String,
    /// Statements in the names of the version that the database is on. They run as one transaction
    sql: String,
    /// Run them once on each of the app's databases whose upgrade failed
    #[arg(long)]
    all_failed: bool,
    /// Change nothing: try the statements and then the upgrade on a copy
    #[arg(long)]
    dry_run: bool,
    /// How long to wait for the upgrade after that
    #[arg(long, value_name = "TIME", default_value = "10m")]
    wait: SignedDuration,
}

impl Mend {
    pub fn run(&self, remote: &Remote) -> Result<()> {
        if self.all_failed {
            return self.run_on_all(remote);
        }
        let db = &self.name;
        remote.show(&self.mend(remote, db)?, |it| match self.dry_run {
            true => format!(
                "That would mend {db}, changing {}. Nothing was changed.",
                count(it["rows_changed"].clone(), "row")
            ),
            false => format!("{db} is mended, and on version {}.", it["schema_version"]),
        })
    }

    /// A group lists only so many failures at a time, so this goes on until no new one shows.
    fn run_on_all(&self, remote: &Remote) -> Result<()> {
        let (mut tried, mut reports) = (BTreeSet::new(), Vec::new());
        let mut status = loop {
            let status = remote.get(&format!("/v1/apps/{}", self.name))?;
            let failed = list(&status["failed_upgrades"]).iter().map(|it| field(it, "database"));
            let names = Vec::from_iter(failed.filter(|db| tried.insert(db.clone())));
            if names.is_empty() {
                break status;
            }
            reports.extend(crate::fleet::for_each(remote, &names, DATABASES_AT_ONCE, |db| {
                let left = |cause| json!({"database": db, "cause": format!("{cause:#}")});
                self.mend(remote, db).unwrap_or_else(left)
            }));
        };
        let (mended, mut left): (Vec<_>, Vec<_>) =
            reports.into_iter().partition(|it| it["cause"].is_null());
        left.sort_by_key(|it| field(it, "database"));
        let rows = mended.iter().filter_map(|it| it["rows_changed"].as_u64());
        let reply = json!({
            "dry_run": self.dry_run,
            "mended": mended.len(),
            "rows_changed": self.dry_run.then(|| rows.sum::<u64>()),
            "left": left,
            "groups_not_answering": status["groups_not_answering"].take(),
        });
        remote.show(&reply, summary)?;
        ensure!(left.is_empty(), "that leaves {} to mend", count(left.len(), "database"));
        let silent = field(&reply, "groups_not_answering");
        ensure!(silent.is_empty(), "these groups didn't answer, so run this again: {silent}");
        Ok(())
    }

    /// Fails unless the database upgrades, or would.
    fn mend(&self, remote: &Remote, db: &str) -> Result<Value> {
        let body = json!({"sql": self.sql, "dry_run": self.dry_run});
        let reply = remote.post(&format!("/v1/databases/{db}/mend"), body)?;
        if !self.dry_run {
            return self.await_upgrade(remote, db, reply);
        }
        let (version, cause) = (&reply["failed_version"], field(&reply, "cause"));
        ensure!(version.is_null(), "{db} would still not reach version {version}: {cause}");
        Ok(reply)
    }

    fn await_upgrade(&self, remote: &Remote, db: &str, mut now: Value) -> Result<Value> {
        let (path, written) = (format!("/v1/databases/{db}"), now["lsn"].as_u64());
        let (began, mut pause) = (Instant::now(), POLL[0]);
        let mut remark_at = Some(began + QUIET_WAIT).filter(|_| !self.all_failed);
        while is_stuck(&now) {
            ensure!(
                began.elapsed() < self.wait.unsigned_abs(),
                "the statements ran, but {db} has not upgraded within {:#}. It tries by itself: \
                 see `tidewater schema status {}`",
                self.wait,
                field(&now, "app")
            );
            let was_tried = now["failed_upgrade"]["tried_at_lsn"].as_u64() >= written;
            std::thread::sleep(if was_tried { POLL[1] } else { pause });
            pause = POLL[1].min(2 * pause);
            // A request prompts a try, and waits until the last one's cause is logged. It is
            // refused while a long upgrade runs.
            let _ = remote.client.script(db, "SELECT 1");
            now = remote.get(&path).context("the statements ran, but their outcome is unknown")?;
            let failure = &now["failed_upgrade"];
            if was_tried && is_stuck(&now) {
                let (version, cause) = (&failure["to_version"], field(failure, "cause"));
                bail!("the statements ran, but {db} has not reached version {version}: {cause}");
            }
            if remark_at.take_if(|at| Instant::now() > *at).is_some() {
                remote.remark(
                    "The statements ran. Waiting for the upgrade, which goes on if you interrupt this.",
                );
            }
        }
        Ok(now)
    }
}

fn is_stuck(database: &Value) -> bool {
    !database["failed_upgrade"].is_null()
}

fn summary(reply: &Value) -> String {
    let mended = count(reply["mended"].clone(), "database");
    let headline = match &reply["rows_changed"] {
        Value::Null => format!("Mended {mended}."),
        rows => format!(
            "That would mend {mended}, changing {}. Nothing was changed.",
            count(rows.clone(), "row")
        ),
    };
    match list(&reply["left"]) {
        [] => headline,
        _ => format!(
            "{}\n{headline}",
            table::records(&[("Left", "database"), ("Cause", "cause")], &reply["left"])
        ),
    }
}
