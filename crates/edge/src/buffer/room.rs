//! Decides who may still write as the buffer or the disk fills.
//!
//! A database may hold several times the room that is left. So the largest users are refused first,
//! and the room never quite runs out for the others. The last sixteenth of the cap is a reserve for
//! the catalog, moves and upgrades.

use crate::Config;
use crate::tally::Tally;
use rustc_hash::FxHashMap;
use std::time::Duration;
use tidewater_model::{Code, GroupId, NodeId, Result};

/// Alone, a database gets `SHARE / (SHARE + 1)` of the buffer.
const SHARE: u64 = 8;
/// A batch of creates goes to all of a node's groups at once, and each hears late of the others' parts.
const BATCH_PARTS: u64 = 32;
/// What the catalog may hold however small the cap, and whatever the others hold.
const CATALOG_BYTES: u64 = 64 << 20;
/// How long a follower's report counts.
const REPORT_LIFE: Duration = Duration::from_secs(3);
/// An entry is on the disk in the log, and again once a checkpoint has written it.
const COPIES: u64 = 2;
/// The other members lead groups on the same disks, so a node claims only this part of their room.
const CLAIMANTS: u64 = 3;
/// A claim lasts until reports show it: for their life, and for as long as logging it may take.
const SLOWEST_BYTES_A_SECOND: f64 = 10e6;

/// A clone is another loop's. The cap and the disk are the node's, and the reports are of its own groups.
#[derive(Clone)]
pub struct Room {
    cap: u64,
    disk_reserve: u64,
    /// What all of this node's groups have buffered, or are about to.
    pub buffered: Tally,
    pub disk_free: u64,
    /// What the next checkpoint may add to the disk.
    pub unwritten: Tally,
    /// What followers that are short of room have left, and when they said so.
    reports: FxHashMap<(GroupId, NodeId), (u64, Duration)>,
    /// The same for their disks' headroom, once that is below `ample_headroom`.
    headrooms: FxHashMap<(GroupId, NodeId), (u64, Duration)>,
    ample_headroom: u64,
    /// What this loop's recent upgrades will take of its members' disks, and until when that counts.
    claims: Vec<(u64, Duration)>,
    claimed: Tally,
    /// The groups that have a follower who is short of memory, and when it said so.
    memory_reports: FxHashMap<GroupId, Duration>,
    /// The same for followers whose checkpoints are behind.
    behind_reports: FxHashMap<(GroupId, NodeId), Duration>,
}

impl Room {
    pub fn new(config: &Config, disk_free: u64) -> Self {
        let (cap, disk_reserve) = (config.buffer_bytes, config.disk_reserve_bytes);
        Self {
            cap,
            disk_reserve,
            buffered: Tally::default(),
            disk_free,
            unwritten: Tally::default(),
            reports: FxHashMap::default(),
            headrooms: FxHashMap::default(),
            // An upgrade's entry has its pages as well as its rows.
            ample_headroom: 2 * CLAIMANTS * COPIES * 2 * config.upgrade_bytes as u64,
            claims: Vec::new(),
            claimed: Tally::default(),
            memory_reports: FxHashMap::default(),
            behind_reports: FxHashMap::default(),
        }
    }

    fn left_in_buffer(&self) -> u64 {
        (self.cap - self.cap / 16).saturating_sub(self.buffered.total())
    }

    pub fn left_on_disk(&self) -> u64 {
        self.disk_free.saturating_sub(self.disk_reserve + self.unwritten.total())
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

    pub fn report_behind(
        &mut self,
        group: GroupId,
        member: NodeId,
        is_behind: bool,
        now: Duration,
    ) {
        match is_behind {
            true => self.behind_reports.insert((group, member), now),
            false => self.behind_reports.remove(&(group, member)),
        };
    }

    pub fn is_follower_behind(&self, group: GroupId) -> bool {
        self.behind_reports.keys().any(|(of, _)| *of == group)
    }

    pub fn is_any_follower_behind(&self) -> bool {
        !self.behind_reports.is_empty()
    }

    pub fn forget_old_reports(&mut self, now: Duration) {
        self.behind_reports.retain(|_, at| now < *at + REPORT_LIFE);
        self.memory_reports.retain(|_, at| now < *at + REPORT_LIFE);
        self.reports.retain(|_, (_, at)| now < *at + REPORT_LIFE);
        self.headrooms.retain(|_, (_, at)| now < *at + REPORT_LIFE);
        self.claims.retain(|(_, until)| now < *until);
        self.claimed.set(self.claims.iter().map(|(bytes, _)| bytes).sum());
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

    /// Whether a batch of creates that has `held` bytes in the buffer may go on. It may hold only as
    /// much as is left, since it has a part in each group.
    pub fn admit_batch(&self, group: GroupId, held: u64) -> Result<()> {
        self.admit(group, held * SHARE, 0)
    }

    /// How much one entry of new databases may add.
    pub fn for_one_batch(&self, group: GroupId) -> u64 {
        let followers = self.reports.iter().filter(|((of, _), _)| *of == group);
        let own = self.left_in_buffer().min(self.left_on_disk());
        followers.map(|(_, (left, _))| *left).fold(own, u64::min) / BATCH_PARTS
    }

    /// Whether work that can wait may add this much. It gets half of the reserve.
    pub fn has_reserve(&self, adding: u64) -> bool {
        self.buffered.total() + adding < self.cap - self.cap / 32 && self.has_disk_reserve()
    }

    /// Takes that room for a move's records on each of the target's members, if all have it. Those of
    /// a spanning group have other groups, so a follower may be far fuller than its leader.
    pub fn claim_for_move(&mut self, group: GroupId, adding: u64) -> bool {
        let (has_own, reserve) = (self.has_reserve(adding), self.cap / 32);
        let followers = self.reports.iter_mut().filter(|((of, _), _)| *of == group);
        let lefts: Vec<_> = followers.map(|(_, (left, _))| left).collect();
        // One that has nothing left doesn't say how much of its reserve is gone.
        let fits = |left: u64| adding == 0 || left > 0 && adding < left + reserve;
        let has_room = has_own && lefts.iter().all(|left| fits(**left));
        if has_room {
            lefts.into_iter().for_each(|left| *left = left.saturating_sub(adding));
        }
        has_room
    }

    pub fn has_disk_reserve(&self) -> bool {
        self.headroom() > 0
    }

    /// What upgrades may take of the disk. The rest is kept for whatever frees space.
    fn headroom(&self) -> u64 {
        self.disk_free.saturating_sub(self.disk_reserve / 2 + self.unwritten.total())
    }

    /// The headroom, if it is little enough to tell this node's leaders.
    pub fn scarce_headroom(&self) -> Option<u64> {
        Some(self.headroom()).filter(|left| *left < self.ample_headroom)
    }

    pub fn report_headroom(&mut self, group: GroupId, member: NodeId, left: u64, now: Duration) {
        self.headrooms.insert((group, member), (left, now));
    }

    /// Takes room on every member's disk for an upgrade's entry of this size. Reads may need it, so
    /// it goes ahead without one follower that has none at all.
    pub fn claim_for_upgrade(&mut self, group: GroupId, bytes: u64, now: Duration) -> Result<()> {
        let followers = self.headrooms.iter().filter(|((of, _), _)| *of == group);
        let mut lefts: Vec<_> = followers.map(|(_, (left, _))| *left).collect();
        lefts.sort_unstable();
        let others = lefts.strip_prefix(&[0]).unwrap_or(&lefts).first().copied();
        let least = others.unwrap_or(u64::MAX).min(self.headroom());
        if least == 0 || bytes > 0 && CLAIMANTS * (self.claimed.total() + COPIES * bytes) > least {
            return Err(Code::BufferFull.error(
                "the database needs an upgrade, and the disk of one of its home's members is too \
                 full for that: free some space, then try again",
            ));
        }
        let lasts = REPORT_LIFE + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_A_SECOND);
        self.claims.extend((bytes > 0).then_some((COPIES * bytes, now + lasts)));
        self.claimed.add(COPIES * bytes);
        Ok(())
    }
}
