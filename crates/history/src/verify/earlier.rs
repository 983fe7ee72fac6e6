//! Verifies and mends, once, each database that an earlier version of Tidewater has written.
//!
//! Bugs of those versions could leave the lake's live rows different from the home's. The lake node
//! that commits takes the databases one at a time, and rests far longer than it works. The catalog
//! lists those that are left, so another node carries on where it stopped.

use crate::History;
use std::time::{Duration, Instant};
use tidewater_model::{Code, DbId, Result};

/// The cluster settles after an update first, and a database that failed gets as long.
const PAUSE: Duration = Duration::from_secs(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// It rests this many times as long as a database took, within these limits.
const REST: (u32, Duration, Duration) = (4, Duration::from_millis(50), Duration::from_secs(60));

impl History {
    pub(crate) async fn keep_verifying_the_earlier(self) {
        let mut pause = PAUSE;
        loop {
            tokio::time::sleep(pause).await;
            match self.verify_the_earlier().await {
                Ok(Round::Finished) => return,
                Ok(Round::NotThisNodes) => pause = PAUSE,
                Ok(Round::SomeFailed) => pause = (2 * pause).min(LONGEST_PAUSE),
                Err(error) => tracing::debug!(%error, "databases will be verified later"),
            }
        }
    }

    async fn verify_the_earlier(&self) -> Result<Round> {
        let (control, mut after, mut round) = (&self.0.control, DbId(0), Round::Finished);
        while let Some((db, name)) = control.next_unverified(after).await? {
            if self.0.lake.last_seen_head().committer != control.router().net().me() {
                return Ok(Round::NotThisNodes);
            }
            let began = Instant::now();
            match self.verify_unasked(&name).await {
                Ok(()) => control.note_verified(db).await?,
                Err(error) => {
                    tracing::warn!(db = name, %error, "a database will be verified again later");
                    round = Round::SomeFailed;
                }
            }
            after = db;
            tokio::time::sleep((began.elapsed() * REST.0).clamp(REST.1, REST.2)).await;
        }
        Ok(round)
    }

    async fn verify_unasked(&self, name: &str) -> Result<()> {
        let report = match self.verify(name, true).await {
            Err(error) if error.code == Code::NotFound => return Ok(()),
            report => report?,
        };
        metrics::counter!("tidewater_verified_databases_total").increment(1);
        if !report.agrees {
            metrics::counter!("tidewater_mended_databases_total").increment(1);
            let (db, rows, tables) = (report.db, report.rows, report.tables);
            tracing::warn!(db, ?rows, ?tables, "the lake differed from the home, and was mended");
        }
        Ok(())
    }
}

enum Round {
    Finished,
    NotThisNodes,
    SomeFailed,
}
