//! Bounds the memory in which tables are decoded, by making readers of large ones take turns.
//!
//! What a turn may take counts against the node's budget. Whoever has one waits only for the lake.

use crate::{Shared, wait};
use futures::future::try_join_all;
use std::sync::Arc;
use tidewater_lake::{AHEAD_BYTES, Database, RowGroup};
use tidewater_model::memory::{Claim, MEMORY};
use tidewater_model::{Result, TableId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A scan holds a few row groups of each run at a time, however large its table is.
pub const SCAN_BYTES: u64 = 64 << 20;
/// Scans that take less wait for nobody. The number of threads bounds them.
pub const SMALL_BYTES: u64 = 4 << 20;
/// One row group, fetched and decoded.
const GROUP_BYTES: u64 = 16 << 20;
const BYTES_A_ROW: u64 = 256;

pub struct Room {
    scans: Share,
    /// Apart from scans, so that finding a row never waits for an export.
    parts: Share,
}

struct Share {
    mebibytes: Arc<Semaphore>,
    bytes: u64,
}

/// Ends when it is dropped.
pub struct Turn(#[expect(dead_code, reason = "held for its drop")] (Claim, OwnedSemaphorePermit));

impl Room {
    /// Takes up to three quarters of the node's memory for requests.
    pub fn new(budget: u64) -> Self {
        Self { scans: Share::new(budget / 2), parts: Share::new(budget / 4) }
    }

    /// How many row groups may be read in part at once.
    pub fn most_groups(&self) -> usize {
        (self.parts.bytes / GROUP_BYTES).max(1) as usize
    }

    pub async fn for_groups(&self, user: &str, groups: usize) -> Turn {
        self.parts.take(user, groups as u64 * GROUP_BYTES).await
    }

    /// For scans that are open together, and take these [bytes](Shared::scan_bytes) in all.
    pub fn for_scans(&self, user: &str, bytes: u64) -> Option<Turn> {
        (bytes > SMALL_BYTES).then(|| wait(self.scans.take(user, bytes)))
    }
}

impl Share {
    fn new(bytes: u64) -> Self {
        let bytes = bytes.clamp(1 << 20, 1 << 40);
        Self { mebibytes: Arc::new(Semaphore::new((bytes >> 20) as usize)), bytes }
    }

    /// One that needs more than all has all.
    async fn take(&self, user: &str, bytes: u64) -> Turn {
        let bytes = bytes.min(self.bytes);
        let permit = self.mebibytes.clone().acquire_many_owned((bytes >> 20) as u32).await;
        let mut claim = MEMORY.claim(user);
        claim.insist(bytes as usize);
        Turn((claim, permit.expect("it is never closed")))
    }
}

impl Shared {
    /// Call it before reading many tables in turn: their rows, or their changes `since` a state.
    pub async fn fetch_ahead(&self, of: &Database, since: Option<&Database>, tables: &[TableId]) {
        if tables.len() > 1 {
            let _turn = self.room.parts.take(&of.name, AHEAD_BYTES).await;
            self.lake.fetch_ahead(of, since, tables).await;
        }
    }

    /// About how much memory a scan of each of these takes.
    pub fn scan_bytes<'a>(
        &self,
        tables: impl IntoIterator<Item = (&'a Database, TableId)>,
    ) -> Result<Vec<u64>> {
        let groups = tables.into_iter().map(|(state, table)| self.lake.row_groups(state, table));
        let bytes = |groups: Vec<RowGroup>| {
            let decoded = groups.iter().map(|it| 3 * it.bytes + BYTES_A_ROW * it.rows);
            decoded.sum::<u64>().min(SCAN_BYTES)
        };
        Ok(wait(try_join_all(groups))?.into_iter().map(bytes).collect())
    }

    /// Waits for room to scan these side by side. Whoever has a turn must not wait for another.
    pub fn turn_to_scan(&self, tables: &[(&Database, TableId)]) -> Result<Option<Turn>> {
        let Some((first, _)) = tables.first() else { return Ok(None) };
        let bytes = self.scan_bytes(tables.iter().copied())?.into_iter().sum();
        Ok(self.room.for_scans(&first.name, bytes))
    }
}
