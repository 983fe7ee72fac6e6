//! Stops a query that is still being read from giving out the rows of a database that was erased meanwhile.

use parking_lot::Mutex;
use tidewater_lake::{Lake, Scan, is_uncommitted};
use tidewater_model::{Code, Error, Result, SnapshotId};

/// What one run of a query has scanned. It is an extension of that run's session.
pub struct Scanned {
    lake: Lake,
    shards: u32,
    /// Each is known to read no database that was erased up to its `erased_to`.
    scans: Mutex<Vec<Scan>>,
}

impl Scanned {
    pub fn new(lake: Lake, shards: u32) -> Self {
        Self { lake, shards, scans: Mutex::default() }
    }

    pub fn note(&self, scan: &Scan) {
        self.scans.lock().push(scan.clone());
    }

    /// Takes in every erasure that has returned, for a client's new request for rows.
    pub async fn erased_by_now(&self) -> Result<SnapshotId> {
        let heeded = self.scans.lock().iter().filter_map(|it| it.focus.erased_to).max();
        match heeded {
            Some(to) if is_uncommitted(to) => {
                let is_current = self.lake.erased_to_without_a_commit().await? == to;
                return if is_current { Ok(to) } else { Err(erased_meanwhile()) };
            }
            _ => self.lake.commit_erasures().await?,
        }
        Ok(self.lake.erased_to())
    }

    /// Fails if it has read a database that was erased by that snapshot, or whose bytes are being removed.
    pub async fn check(&self, erased_to: SnapshotId) -> Result<()> {
        let to = erased_to.max(self.lake.last_seen_head().erasures.batch.to);
        while let Some((place, checked_to, mut scan)) = self.next_unchecked(to) {
            scan.focus.erased_to = Some(to);
            let checked = self.lake.check_erased(&scan, self.shards, checked_to).await;
            checked.map_err(|error| match error.code {
                Code::Erased => erased_meanwhile(),
                _ => error,
            })?;
            self.scans.lock()[place] = scan;
        }
        Ok(())
    }

    fn next_unchecked(&self, to: SnapshotId) -> Option<(usize, SnapshotId, Scan)> {
        self.scans.lock().iter().enumerate().find_map(|(place, scan)| {
            Some((place, scan.focus.erased_to.filter(|it| *it < to)?, scan.clone()))
        })
    }
}

fn erased_meanwhile() -> Error {
    Code::Unavailable.error("a database was erased while this was being read: run the query again")
}
