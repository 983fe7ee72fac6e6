//! `tidewater schema mend`: changes a database whose upgrade failed, and sees whether that helped.

use crate::remote::{QUIET_WAIT, Remote, name};
use crate::table::field;
use anyhow::{Context, Result, bail, ensure};
use jiff::SignedDuration;
use serde_json::Value;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Mend {
    #[arg(value_parser = name)]
    db: String,
    /// Statements in the names of the version that the database is on. They run as one transaction
    sql: String,
    /// How long to wait for the upgrade after that
    #[arg(long, value_name = "TIME", default_value = "10m")]
    wait: SignedDuration,
}

impl Mend {
    pub fn run(&self, remote: &Remote) -> Result<()> {
        let (db, path) = (&self.db, format!("/v1/databases/{}", self.db));
        let before = remote.get(&path)?;
        ensure!(!before["app"].is_null(), "{db} has no app, so it has no upgrade to mend");
        ensure!(is_stuck(&before), "{db} has no failed upgrade, so nothing was run");
        let run = |sql: &str| remote.client.script(db, sql).map_err(|it| remote.explain(it));
        run(&format!("BEGIN IMMEDIATE; {}\n; COMMIT", self.sql))?;

        let mut now = remote.get(&path)?;
        let written = now["lsn"].as_u64();
        let began = Instant::now();
        let mut remark_at = Some(began + QUIET_WAIT);
        while is_stuck(&now) {
            ensure!(
                began.elapsed() < self.wait.unsigned_abs(),
                "the statements ran, but {db} has not upgraded within {:#}. It tries by itself: \
                 see `tidewater schema status {}`",
                self.wait,
                field(&now, "app")
            );
            let was_tried = now["failed_upgrade"]["tried_at_lsn"].as_u64() >= written;
            std::thread::sleep(POLL);
            // A request prompts a try, and waits until the last one's cause is logged. It is
            // refused while a long upgrade runs.
            let _ = run("SELECT 1");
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
        remote.show(&now, |it| format!("{db} is mended, and on version {}.", it["schema_version"]))
    }
}

fn is_stuck(database: &Value) -> bool {
    !database["failed_upgrade"].is_null()
}
