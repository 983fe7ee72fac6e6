//! `tidewater schema mend`: changes a database whose upgrade failed, and sees whether that helped.

use crate::hrana::Stream;
use crate::remote::{Remote, name};
use crate::table::{field, list};
use anyhow::{Context, Result, bail};
use serde_json::Value;
use std::time::{Duration, Instant};

/// After a write, the next request makes a home try again, at most once a second.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Mend {
    #[arg(value_parser = name)]
    db: String,
    /// Statements in the names of the version that the database is on. They run as one transaction
    sql: String,
}

impl Mend {
    pub fn run(&self, remote: &Remote) -> Result<()> {
        let (db, path) = (&self.db, format!("/v1/databases/{}", self.db));
        let app = remote.get(&path)?["app"].as_str().map(str::to_owned);
        let app = app.with_context(|| format!("{db} has no app, so it has no upgrade to mend"))?;
        let failure = || -> Result<Option<Value>> {
            let status = remote.get(&format!("/v1/apps/{app}"))?;
            Ok(list(&status["failed_upgrades"]).iter().find(|f| f["database"] == **db).cloned())
        };
        failure()?.with_context(|| format!("{db} has no failed upgrade, so nothing was run"))?;
        let mut stream = Stream::new(remote, format!("/db/{db}/"));
        stream.script(&format!("BEGIN IMMEDIATE; {}\n; COMMIT", self.sql))?;
        let deadline = Instant::now() + PATIENCE;
        while let Some(failure) = failure()? {
            if Instant::now() > deadline {
                let (version, cause) = (&failure["to_version"], field(&failure, "cause"));
                bail!("the statements ran, but {db} has not reached version {version}: {cause}");
            }
            std::thread::sleep(Duration::from_millis(200));
            stream.script("SELECT 1")?;
        }
        let mended = remote.get(&path)?;
        remote
            .show(&mended, |it| format!("{db} is mended, and on version {}.", it["schema_version"]))
    }
}
