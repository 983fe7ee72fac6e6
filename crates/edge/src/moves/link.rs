//! The source leader's stream of parcels to one target group.
//!
//! Parts of many databases share each parcel, and many parcels are in flight, so a bulk move pays
//! for its round trips once. Copies are throttled. Parts of sealed databases, which have requests
//! waiting, go first and are not.

use super::flights::Flight;
use super::packing::{Plan, Unreadable};
use super::speed::share_of_window;
use crate::env::PACE;
use crate::home::Home;
use crate::pages::Fault;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewater_model::home::GroupRoute;
use tidewater_model::{Code, DbId, GroupId, NodeId};
use tidewater_replication::Disk;

/// Parcels of copies in flight. As many urgent ones may be in flight beside them.
const WINDOW_PARCELS: usize = 96;
/// A target that has said nothing for this long is asked again, at another member.
pub(super) const RESEND_AFTER: Duration = Duration::from_millis(1000);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const FAULTS: u32 = 50;

pub struct Link {
    pub route: GroupRoute,
    /// The member that is thought to lead.
    pub leader: NodeId,
    pub databases: usize,
    pub sealed: usize,
    /// Databases that wait to be sealed.
    pub ready: VecDeque<DbId>,
    /// Databases with a part to send: those that are sealed, and the rest.
    urgent: VecDeque<DbId>,
    copying: VecDeque<DbId>,
    pub flights: BTreeMap<u64, Flight>,
    /// Parcels that are being read.
    pub packing: usize,
    /// When the target last took a parcel.
    pub last_taken: Option<Duration>,
    /// The least time in which it has taken a full one.
    pub quickest: Duration,
    /// Since when offers have waited without a word from the target's leader.
    pub silent_since: Duration,
    resting_until: Duration,
    /// The target turned the last copy away, so one at a time asks whether it has room again.
    pub is_busy: bool,
    pub is_unreachable: bool,
}

impl Link {
    pub fn new(route: &GroupRoute, now: Duration) -> Self {
        Self {
            route: route.clone(),
            leader: route.members[0],
            databases: 0,
            sealed: 0,
            ready: VecDeque::new(),
            urgent: VecDeque::new(),
            copying: VecDeque::new(),
            flights: BTreeMap::new(),
            packing: 0,
            last_taken: None,
            quickest: Duration::MAX,
            silent_since: now,
            resting_until: now,
            is_busy: false,
            is_unreachable: false,
        }
    }

    pub fn learn_route(&mut self, route: &GroupRoute) {
        if !route.members.is_empty() {
            self.route.clone_from(route);
        }
    }

    /// Whether what is offered is on its way or being taken, however slowly.
    pub fn is_flowing(&self, now: Duration) -> bool {
        !self.is_busy && now < self.silent_since + RESEND_AFTER
    }

    pub fn answers(&self, now: Duration) -> bool {
        self.last_taken.is_some_and(|at| now < at + RESEND_AFTER)
    }
}

impl Home<'_> {
    pub(super) fn link(&mut self, target: GroupId) -> &mut Link {
        self.leader.moves.links.get_mut(&target).expect("a link outlives its moves and parcels")
    }

    pub(super) fn queue_for_sending(&mut self, db: DbId) {
        let leaving = self.leaving(db);
        let (target, sealed, begun) = (leaving.target, leaving.is_sealed(), leaving.born.is_some());
        let was_queued = std::mem::replace(&mut leaving.queued, true);
        let link = self.link(target);
        match () {
            () if sealed => link.urgent.push_back(db),
            () if was_queued => {}
            // Finishing what has begun keeps few databases half moved.
            () if begun => link.copying.push_front(db),
            () => link.copying.push_back(db),
        }
    }

    pub fn send_parcels(&mut self) {
        if self.leader.moves.links.is_empty() {
            return;
        }
        self.earn_credit();
        let moves = &self.leader.moves;
        let mut targets: VecDeque<_> = moves.links.keys().copied().collect();
        targets.rotate_left(targets.partition_point(|target| *target <= moves.last_served));
        for &target in &targets {
            self.seal_ready(target);
            while self.pack(target, true) {}
        }
        // They take turns, so that no one target's writes bear the whole rate.
        while let Some(target) = targets.pop_front() {
            if self.repeat_copy(target) || self.pack(target, false) {
                self.leader.moves.last_served = target;
                targets.push_back(target);
            }
        }
    }

    /// A parcel of copies fits one entry at the target.
    pub(super) fn copy_bytes(&self) -> usize {
        self.env.config.chunk_bytes * 7 / 8
    }

    /// Credit comes evenly and can't be saved up: a burst would hold up the target's requests.
    fn earn_credit(&mut self) {
        let (bytes, moves) = (self.copy_bytes(), &mut self.leader.moves);
        let elapsed = self.env.since(moves.credited_at).min(4 * PACE);
        let least = self.env.config.move_bytes_per_second / self.env.sending_groups.total().max(1);
        let of_link =
            |it: &Link| share_of_window((it.flights.len() + it.packing) * bytes, it.quickest);
        let rate =
            moves.speed.bytes_per_second(least as f64, moves.links.values().map(of_link).sum());
        let earned = (rate * elapsed.as_secs_f64()) as i64;
        (moves.credit, moves.credited_at) = (moves.credit.min(0) + earned, self.env.now.steady);
    }

    /// Copies that go again are throttled like new ones, and go before them.
    fn repeat_copy(&mut self, target: GroupId) -> bool {
        let (now, credit) = (self.env.now.steady, self.leader.moves.credit);
        let link = self.link(target);
        let has_room = credit > 0 && !link.is_busy && link.answers(now);
        let Some((number, bytes)) = link.next_to_repeat().filter(|_| has_room) else {
            return false;
        };
        self.leader.moves.credit -= bytes as i64;
        self.send_offer(target, number);
        true
    }

    /// Starts to read one parcel, if there is anything to send and room to send it.
    fn pack(&mut self, target: GroupId, urgent: bool) -> bool {
        let (now, credit) = (self.env.now.steady, self.leader.moves.credit);
        let link = self.link(target);
        let window = match () {
            () if link.last_taken.is_none() => 1,
            () if urgent => 2 * WINDOW_PARCELS,
            () => WINDOW_PARCELS,
        };
        if link.flights.len() + link.packing >= window
            || now < link.resting_until
            || (!urgent && (credit <= 0 || link.next_to_repeat().is_some()))
        {
            return false;
        }
        let plans = self.plan_parcel(target, urgent);
        if plans.is_empty() {
            return false;
        }
        let bytes: usize = plans.iter().map(|plan| plan.bytes).sum();
        metrics::counter!("tidewater_moved_bytes_total").increment(bytes as u64);
        self.leader.moves.credit -= bytes as i64;
        self.link(target).packing += 1;
        let urgent = urgent && plans.iter().all(|plan| plan.head.born.is_some());
        let folder = self.replica.pages.folder.clone();
        let read = move |disk: &dyn Disk| {
            plans.into_iter().map(|mut plan| (plan.read(disk, &folder), plan)).collect()
        };
        self.spawn(None, read, move |home, parts| home.offer(target, urgent, bytes, parts));
        true
    }

    fn plan_parcel(&mut self, target: GroupId, urgent: bool) -> Vec<Plan> {
        // An urgent parcel is larger, which saves a round trip.
        let mut room = if urgent { self.env.config.parcel_bytes } else { self.copy_bytes() };
        let mut plans = Vec::new();
        while room > 0 {
            let link = self.link(target);
            let queue = if urgent { &mut link.urgent } else { &mut link.copying };
            let Some(db) = queue.pop_front() else { break };
            match self.leader.moves.leaving.get_mut(&db) {
                Some(leaving) if leaving.target == target => leaving.queued = false,
                _ => continue,
            }
            if !self.can_send(db) {
                continue;
            }
            match self.plan_part(db, room) {
                Ok(plan) => {
                    room = room.saturating_sub(plan.bytes);
                    plans.push(plan);
                    if self.can_send(db) {
                        self.queue_for_sending(db);
                    }
                }
                Err(fault) => {
                    self.unreadable(db, Unreadable::Pages(fault));
                    break;
                }
            }
        }
        plans
    }

    pub(super) fn unreadable(&mut self, db: DbId, why: Unreadable) {
        self.leaving(db).faults += u32::from(!matches!(why, Unreadable::Pages(Fault::Loading)));
        match why {
            Unreadable::Pages(fault) => self.note_fault(db, &fault),
            Unreadable::Spool(segment, error) => self.repairs.want_segment(segment, &error),
        }
        let (until, leaving) = (self.env.now.steady + RETRY_AFTER, self.leaving(db));
        let (target, hopeless) = (leaving.target, leaving.faults > FAULTS && !leaving.is_sealed());
        self.link(target).resting_until = until;
        match hopeless {
            true => {
                self.fail_move(db, Code::Unavailable.error("the database is waiting for a repair"))
            }
            false => self.queue_for_sending(db),
        }
    }
}
