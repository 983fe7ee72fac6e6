//! Decides who may still write as the buffer or the disk fills.
//!
//! A database may hold several times the room that is left. So the largest users are refused first,
//! and the room never quite runs out for the others. The last sixteenth of the cap is a reserve for
//! the catalog, moves and upgrades.

use crate::Config;
use rustc_hash::FxHashMap;
use std::time::Duration;
use tidewater_model::{Code, GroupId, NodeId, Result};

/// Alone, a database gets `SHARE / (SHARE + 1)` of the buffer.
const SHARE: u64 = 8;
/// What the catalog may hold however small the cap, and whatever the others hold.
const CATALOG_BYTES: u64 = 64 << 20;
/// How long a follower's report counts.
const REPORT_LIFE: Duration = Duration::from_secs(3);

pub struct Room {
    cap: u64,
    disk_reserve: u64,
    /// What all of this node's groups have buffered, or are about to.
    pub buffered: u64,
    pub disk_free: u64,
    /// What the next checkpoint may add to the disk.
    pub unwritten: u64,
    /// What followers that are short of room have left, and when they said so.
    reports: FxHashMap<(GroupId, NodeId), (u64, Duration)>,
    /// The groups that have a follower who is short of memory, and when it said so.
    memory_reports: FxHashMap<GroupId, Duration>,
}

impl Room {
    pub fn new(config: &Config, disk_free: u64) -> Self {
        let (cap, disk_reserve) = (config.buffer_bytes, config.disk_reserve_bytes);
        Self {
            cap,
            disk_reserve,
            buffered: 0,
            disk_free,
            unwritten: 0,
            reports: FxHashMap::default(),
            memory_reports: FxHashMap::default(),
        }
    }

    fn left_in_buffer(&self) -> u64 {
        (self.cap - self.cap / 16).saturating_sub(self.buffered)
    }

    pub fn left_on_disk(&self) -> u64 {
        self.disk_free.saturating_sub(self.disk_reserve + self.unwritten)
    }

    /// What this node has left for ordinary writes, if that is little enough to tell its leaders.
    pub fn shortage(&self) -> Option<u64> {
        Some(self.left_in_buffer().min(self.left_on_disk())).filter(|left| *left < self.cap / 2)
    }

    pub fn report(&mut self, group: GroupId, member: NodeId, left: u64, now: Duration) {
        self.reports.insert((group, member), (left, now));
    }

    pub fn report_memory(&mut self, group: GroupId, now: Duration) {
        self.memory_reports.insert(group, now);
    }

    pub fn is_follower_short_of_memory(&self, group: GroupId) -> bool {
        self.memory_reports.contains_key(&group)
    }

    pub fn forget_old_reports(&mut self, now: Duration) {
        self.memory_reports.retain(|_, at| now < *at + REPORT_LIFE);
        self.reports.retain(|_, (_, at)| now < *at + REPORT_LIFE);
    }

    /// Whether a database that has `held` bytes in the buffer may add `adding` more.
    pub fn admit(&self, group: GroupId, held: u64, adding: u64) -> Result<()> {
        if group == GroupId::CATALOG && held < CATALOG_BYTES.max(self.cap / 16) {
            return Ok(());
        }
        if adding >= self.cap - self.cap / 16 {
            return Err(Code::TooLarge.error(format!(
                "this transaction changes {adding} bytes, more than the home's whole buffer \
                 holds: split it into smaller ones"
            )));
        }
        let too_little = |left: u64| left <= adding.max(held / SHARE);
        let mut followers = self.reports.iter().filter(|((of, _), _)| *of == group);
        let message = if too_little(self.left_on_disk()) {
            "the home's disk is nearly full: free some space or add a node, then try again"
        } else if too_little(self.left_in_buffer()) {
            "this database's share of the buffer is full, because the lake has not confirmed its \
             earlier writes: try again later, and check the lake and the store"
        } else if followers.any(|(_, (left, _))| too_little(*left)) {
            "one of the home's members has a full buffer or disk: try again later"
        } else {
            return Ok(());
        };
        metrics::counter!("tidewater_buffer_refusals_total").increment(1);
        Err(Code::BufferFull.error(message))
    }

    /// Whether work that can wait may add this much. It gets half of the reserve.
    pub fn has_reserve(&self, adding: u64) -> bool {
        self.buffered + adding < self.cap - self.cap / 32 && self.has_disk_reserve()
    }

    pub fn has_disk_reserve(&self) -> bool {
        self.disk_free > self.disk_reserve / 2 + self.unwritten
    }
}
