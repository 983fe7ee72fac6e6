//! Whether this node should be given clients and groups to lead. It decides speed, never safety.
//!
//! A late round trip doesn't say which end is at fault. So each node counts how often even its best
//! link was late, and tells its peers. The one at fault has no good link, while the others have each
//! other. When all are equally slow, none stands out.
//!
//! Being busy is not being sick: work follows a group to its next leader. So lateness counts against a
//! node only while it gets little done, and it stands aside only while two others can share its work. A busy
//! node gives up only [the groups that fit elsewhere](crate::relief).
//!
//! Disks are compared too. One that is stuck counts as hung only in a group whose other members
//! are a majority, have far quicker disks, and can take its clients. So the member with the
//! quickest disk always stays, and so does a leader that no other could be elected to follow.

use crate::contacts::{Condition, Contacts, Lateness};
use crate::disk_faults::DiskFaults;
use crate::disk_wait::DiskWait;
use crate::relief::Relief;
use crate::stalls::Stalls;
use crate::steps::count;
use crate::{Members, timing};
use std::time::Duration;
use tidewater_model::fitness::{Ailment, Fault};

/// Of the last [`timing::LATENESS_WINDOWS`], a slow node's best link was late in this many or more.
pub(crate) const SLOW_WINDOWS: u8 = 7;
/// And that of most of its peers in no more than this.
const PUNCTUAL_WINDOWS: u8 = 2;
/// A hung disk's longest wait is over this many times that of its peers' disks.
const HUNG_FACTOR: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfit {
    /// It has started, and has not yet kept up with its groups for a while.
    CatchingUp,
    /// None of its groups has a leader that it hears.
    CutOff,
    /// It answers much later than its peers do, and not because of its own work.
    Slow,
    /// A call to its disk has not returned for seconds, while its peers' disks work.
    HungDisk,
}

/// How a node stands in one group.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    Leaderless,
    Behind,
    Level,
}

/// Whether two of a group's other voters would take clients, so that neither is left with them all,
/// and keep up with those that they have.
pub(crate) fn can_be_spared(members: &Members, peers: &Contacts) -> bool {
    let keeping_up = members.voters.iter().filter(|voter| peers.lateness(**voter) < SLOW_WINDOWS);
    let others = keeping_up.filter_map(|voter| peers.condition(*voter));
    others.filter(|it| it.is_fit && it.disk_wait() < timing::STUCK_DISK).count() >= 2
}

/// Whether two of a group's other voters are there, and refuse nothing for overload. That they are late is no
/// reason to go back to a node that keeps dropping out.
pub(crate) fn can_carry_on(members: &Members, peers: &Contacts) -> bool {
    let is_overrun =
        |voter| peers.vitals(voter).and_then(|it| it.load).is_some_and(|it| it.refused > 0.0);
    let others = members.voters.iter().filter(|voter| !is_overrun(**voter));
    others.filter(|voter| peers.condition(**voter).is_some_and(|it| it.is_fit)).count() >= 2
}

#[derive(Clone, Default)]
pub(crate) struct Fitness {
    is_warm: bool,
    behind_at: Duration,
    led_at: Duration,
    /// Until then, the node's own work explains any lateness.
    pub busy_until: Duration,
    window_ends: Duration,
    /// When it was last seen to be at fault.
    faulted_at: Duration,
    slow_until: Duration,
    /// How long it must keep up before it is trusted again. A relapse doubles it.
    probation: Duration,
    pub stalls: Stalls,
    pub disk: DiskWait,
    pub has_hung_disk: bool,
    pub disk_faults: DiskFaults,
    pub relief: Relief,
}

impl Fitness {
    pub fn verdict(&self, now: Duration) -> Option<Unfit> {
        self.has_hung_disk.then_some(Unfit::HungDisk).or(self.verdict_but_for_disk(now))
    }

    fn verdict_but_for_disk(&self, now: Duration) -> Option<Unfit> {
        if !self.is_warm {
            Some(Unfit::CatchingUp)
        } else if now > self.led_at + timing::CUT_OFF {
            Some(Unfit::CutOff)
        } else {
            self.is_slow(now).then_some(Unfit::Slow)
        }
    }

    pub fn is_warm(&self) -> bool {
        self.is_warm
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }

    pub fn ailments(&self, now: Duration) -> impl Iterator<Item = Ailment> {
        self.disk_faults
            .ailments(now)
            .chain(self.stalls.ailment(now))
            .chain(self.relief.ailment(now))
    }

    /// Whether an ailment keeps it from leading.
    pub fn is_ailing(&self, now: Duration) -> bool {
        self.ailments(now).any(|it| it.fault != Fault::DropsOut) || self.stalls.is_kept_out(now)
    }

    pub fn condition(&self, is_stopping: bool, now: Duration) -> Condition {
        Condition {
            disk_wait_ms: self.disk.longest().as_millis().try_into().unwrap_or(u32::MAX),
            is_fit: !is_stopping
                && !self.is_ailing(now)
                && self.verdict_but_for_disk(now).is_none(),
        }
    }

    /// Whether this node's disk is stuck, and a group with these members would do better without it.
    pub fn is_hung_among(&self, members: &Members, peers: &Contacts) -> bool {
        let limit = self.disk.longest() / HUNG_FACTOR;
        let quick = |node| peers.condition(node).filter(|it| it.disk_wait() < limit);
        self.disk.is_stuck()
            && members.is_majority(|voter| quick(voter).is_some())
            && members.voters.iter().any(|voter| quick(*voter).is_some_and(|it| it.is_fit))
    }

    pub fn review_disk(&mut self, is_hung: bool) {
        match (std::mem::replace(&mut self.has_hung_disk, is_hung), is_hung) {
            (false, true) => {
                count("hung_disk");
                tracing::error!("this node's disk hangs, so it hands over its groups");
            }
            (true, false) => tracing::info!("this node no longer stands aside for its disk"),
            _ => {}
        }
    }

    pub fn review_groups(&mut self, groups: &[Standing], now: Duration) {
        // A group that has lost its majority must not keep the node from serving the others.
        let awaits_leader = groups.contains(&Standing::Leaderless) && now < timing::AWAIT_LEADERS;
        if awaits_leader || groups.contains(&Standing::Behind) {
            self.behind_at = now;
        }
        if groups.is_empty() || groups.iter().any(|it| *it != Standing::Leaderless) {
            self.led_at = now;
        }
        self.is_warm |= now >= self.behind_at + timing::WARM_UP;
    }

    pub fn stand_aside(&mut self, now: Duration) {
        if !self.is_slow(now) {
            let is_relapse = now < self.slow_until + timing::RELAPSE;
            let longer = if is_relapse { self.probation * 2 } else { Duration::ZERO };
            self.probation = longer.clamp(timing::PROBATION, timing::LONGEST_PROBATION);
            count("slow");
            tracing::warn!("this node is slower than its peers, so it hands over its groups");
        }
        (self.faulted_at, self.slow_until) = (now, now + self.probation);
    }

    pub fn review_links(&mut self, peers: &mut Contacts, can_be_spared: bool, now: Duration) {
        if self.is_slow(now) && !can_be_spared && now >= self.faulted_at + timing::FRESH_FAULT {
            tracing::info!("this node serves again, as its peers can't spare it");
            self.slow_until = now;
        }
        if now < self.window_ends {
            return;
        }
        self.window_ends = now + timing::LATENESS_WINDOW;
        let is_excused = now < self.busy_until || !self.is_warm;
        let Lateness { own, unexcused, theirs } = peers.end_window(is_excused);
        let punctual = theirs.iter().filter(|late| **late <= PUNCTUAL_WINDOWS).count();
        let stands_out = unexcused >= SLOW_WINDOWS && punctual >= 2 && punctual > theirs.len() / 2;
        if stands_out && can_be_spared {
            self.stand_aside(now);
        }
        // While one is set aside, no other in a group of three finds two punctual peers.
        peers.own_lateness = if self.is_slow(now) { u8::MAX } else { own };
    }
}
