//! Whether this node's disk alone is full, or alone is slow to read.
//!
//! Each verdict needs a group whose other voters are clearly better off. So disks that fill together refuse
//! writes, and disks that are all slow set nobody aside. Syncs are not compared, since followers commit
//! without a member that is slow to sync.

use crate::spell::{Spell, Terms};
use crate::steps::count;
use crate::timing;
use crate::vitals::Vitals;
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::fitness::{Ailment, Fault};

/// A disk is full once it has less left than this part of its reserve, and until it has twice that.
const FULL_PARTS: u64 = 8;
/// It is trusted with its groups' entries as soon as it has room. Only new seats wait for these times.
const FULL_TERMS: Terms =
    Terms { first: Duration::ZERO, least: timing::PROBATION, longest: timing::LONGEST_SPELL };
const SLOW_TERMS: Terms =
    Terms { first: timing::PROBATION, least: timing::PROBATION, longest: timing::LONGEST_KEPT_OUT };
/// A disk's time for a read is that of the last so many probes, without the two quickest.
const PROBES: usize = 10;
const QUICK_PROBES: usize = 2;
/// A slow disk takes at least this long, and so many times as long as its peers' disks.
const SLOW_READ: Duration = Duration::from_millis(40);
const SLOW_FACTOR: u32 = 10;
/// When all disks turn slow, the peers' figures may show that this much later.
const ALONE_FOR: Duration = Duration::from_secs(3);
/// A disk that serves this many reads in a second has a queue, which would follow its groups to their next
/// leaders. That explains up to the second figure.
const BUSY_READS: f32 = 500.0;
const QUEUED_READ: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
pub(crate) struct DiskFaults {
    /// What is left for writes, and the reserve beyond that.
    pub room_bytes: Option<(u64, u64)>,
    pub reads_per_second: f32,
    probes: VecDeque<Duration>,
    pub is_full: bool,
    is_spare: bool,
    full: Spell,
    slow: Spell,
    alone_since: Option<Duration>,
}

impl DiskFaults {
    pub fn note_probe(&mut self, took: Duration) {
        self.probes.push_front(took);
        self.probes.truncate(PROBES);
    }

    pub fn read_time(&self) -> Option<Duration> {
        let mut times = Vec::from(self.probes.clone());
        times.sort_unstable();
        (times.len() == PROBES).then(|| times[QUICK_PROBES])
    }

    pub fn has_ample_room(&self) -> bool {
        self.room_bytes.is_some_and(|(left, reserve)| left >= reserve)
    }

    fn has_less_than(&self, parts: u64) -> bool {
        self.room_bytes.is_some_and(|(left, reserve)| left < parts * reserve / FULL_PARTS)
    }

    fn slow_time(&self) -> Option<Duration> {
        let least = if self.reads_per_second < BUSY_READS { SLOW_READ } else { QUEUED_READ };
        self.read_time().filter(|time| *time >= least)
    }

    pub fn is_slower_than(&self, peer: &Vitals) -> bool {
        self.slow_time().zip(peer.read_time).is_some_and(|(own, its)| own >= its * SLOW_FACTOR)
    }

    /// `is_alone` is whether some group's other voters all have ample room.
    pub fn review_room(&mut self, is_alone: bool, is_spare: bool, now: Duration) {
        self.is_spare = is_spare;
        if self.is_full {
            self.full.prolong(now);
            self.is_full = self.has_less_than(2);
            if !self.is_full {
                tracing::info!("this node's disk has room again");
            }
        } else if self.has_less_than(1) && (is_alone || is_spare) {
            count("full_disk");
            tracing::error!("this node's disk is full, so its groups go on without it");
            self.is_full = true;
            self.full.strike(&FULL_TERMS, now);
        }
    }

    /// `is_alone` is whether some group's other voters all read far more quickly, and could spare this node.
    pub fn review_reads(&mut self, is_alone: bool, now: Duration) {
        self.alone_since = is_alone.then(|| self.alone_since.unwrap_or(now));
        let is_alone = self.alone_since.is_some_and(|since| now >= since + ALONE_FOR);
        // A node that has been replaced has no peers to compare with.
        let goes_on = self.is_spare && self.slow.is_on(now) && self.slow_time().is_some();
        if (is_alone || goes_on) && self.slow.note(&SLOW_TERMS, now) {
            count("slow_reads");
            let time = self.read_time();
            tracing::warn!(?time, "this node's disk is slow to read, so it hands over its groups");
        }
    }

    pub fn ailments(&self, now: Duration) -> impl Iterator<Item = Ailment> {
        // The groups that filled it have left, so its room says little.
        let is_full = self.is_full || self.is_spare && self.full.is_on(now);
        let full = is_full.then(|| self.full.ailment(Fault::FullDisk, now));
        let slow = self.slow.is_on(now).then(|| self.slow.ailment(Fault::SlowReads, now));
        full.into_iter().chain(slow)
    }
}
