//! The source leader's stream of parcels to one target group.
//!
//! Parts of many databases share each parcel, and many parcels are in flight, so a bulk move pays
//! for its round trips once. Copies are throttled. Parts of sealed databases, which have requests
//! waiting, go first and are not.

use super::packing::{Plan, Unreadable};
use super::source::Phase;
use super::{Answer, Offer, Parcel, Part, Stamp};
use crate::core::PACE;
use crate::home::Home;
use crate::pages::Fault;
use crate::peer::{Body, PeerMessage};
use crate::versions::newest_version;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tidewater_model::home::GroupRoute;
use tidewater_model::{AppId, Code, DbId, GroupId, NodeId, Version};
use tidewater_replication::Disk;

/// Parcels of copies in flight. As many urgent ones may be in flight beside them.
const WINDOW_PARCELS: usize = 96;
/// A target that has said nothing for this long is asked again, at another member.
const RESEND_AFTER: Duration = Duration::from_millis(1000);
/// An offer is taken for lost after this long, even if the target answers others.
const LOST_AFTER: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const UNREACHABLE_AFTER: Duration = Duration::from_secs(8);
const FAULTS: u32 = 50;

pub struct Link {
    pub route: GroupRoute,
    /// The member that is thought to lead.
    leader: NodeId,
    pub databases: usize,
    pub sealed: usize,
    /// Databases that wait to be sealed.
    pub ready: VecDeque<DbId>,
    /// Databases with a part to send: those that are sealed, and the rest.
    urgent: VecDeque<DbId>,
    copying: VecDeque<DbId>,
    flights: BTreeMap<u64, Flight>,
    /// Parcels that are being read.
    packing: usize,
    /// When the target last took a parcel.
    last_taken: Option<Duration>,
    /// Since when offers have waited without a word from the target's leader.
    silent_since: Duration,
    resting_until: Duration,
    /// The target turned the last copy away, so one at a time asks whether it has room again.
    is_busy: bool,
}

struct Flight {
    offer: Offer,
    /// For each part, whether it took its database's turn with the records.
    had_records: Vec<bool>,
    bytes: usize,
    sent: Duration,
    sent_to: NodeId,
    /// It was turned away, or went to a member that doesn't lead.
    is_wanted_again: bool,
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
            silent_since: now,
            resting_until: now,
            is_busy: false,
        }
    }

    pub fn learn_route(&mut self, route: &GroupRoute) {
        if !route.members.is_empty() {
            self.route.clone_from(route);
        }
    }

    pub fn answers(&self, now: Duration) -> bool {
        self.last_taken.is_some_and(|at| now < at + RESEND_AFTER)
    }

    /// A copy that waits to be sent again.
    fn next_to_repeat(&self) -> Option<(u64, usize)> {
        let mut copies = self.flights.iter().filter(|(_, it)| !it.offer.urgent);
        copies.find(|(_, it)| it.is_wanted_again).map(|(number, it)| (*number, it.bytes))
    }

    fn try_next_member(&mut self) {
        let members = &self.route.members;
        let at = members.iter().position(|member| *member == self.leader);
        self.leader = members[at.map_or(0, |at| (at + 1) % members.len())];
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
        for target in self.leader.moves.links.keys().copied().collect::<Vec<_>>() {
            self.seal_ready(target);
            while self.pack(target, true) || self.repeat_copy(target) || self.pack(target, false) {}
        }
    }

    /// Credit comes evenly and can't be saved up: a burst would hold up the target's requests.
    fn earn_credit(&mut self) {
        let moves = &mut self.leader.moves;
        let elapsed = self.env.since(moves.credited_at).min(4 * PACE);
        let earned = (self.env.config.move_bytes_per_second as f64 * elapsed.as_secs_f64()) as i64;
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
        // A parcel of copies fits one entry at the target. An urgent one saves a round trip instead.
        let (mut plans, config) = (Vec::new(), &self.env.config);
        let mut room = if urgent { config.parcel_bytes } else { config.chunk_bytes * 7 / 8 };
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

    fn unreadable(&mut self, db: DbId, why: Unreadable) {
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

    /// Whether a part belongs to its database's current round.
    fn is_current(&self, db: DbId, stamp: Stamp) -> bool {
        let leaving = self.leader.moves.leaving.get(&db);
        leaving.is_some_and(|it| {
            it.stamp == stamp && matches!(it.phase, Phase::Copying | Phase::Sealed)
        })
    }

    fn offer(
        &mut self,
        target: GroupId,
        urgent: bool,
        bytes: usize,
        read: Vec<(Result<Part, Unreadable>, Plan)>,
    ) {
        self.link(target).packing -= 1;
        let (mut parts, mut had_records, mut apps) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (part, plan) in read {
            let db = plan.head.db;
            match part {
                _ if !self.is_current(db, plan.head.stamp) => {}
                Ok(part) => {
                    apps.extend(self.replica.state.databases[&db].identity.app);
                    had_records.push(plan.records_from.is_some());
                    parts.push(part);
                }
                Err(why) => {
                    self.unplan(plan);
                    self.unreadable(db, why);
                }
            }
        }
        if parts.is_empty() {
            return;
        }
        let members =
            self.env.raft.status(self.replica.id).expect("a leader has its group").members;
        let source = GroupRoute {
            group: self.replica.id,
            region: self.replica.region(),
            members: members.wanted,
        };
        let offer = Offer {
            number: self.env.random.random(),
            needs: apps
                .into_iter()
                .map(|app| (app, newest_version(&self.replica.state.versions.apps, app)))
                .collect(),
            versions: Vec::new(),
            time: self.replica.state.time,
            parcel: Parcel { source, parts },
            urgent,
        };
        let (number, now) = (offer.number, self.env.now.steady);
        let link = self.link(target);
        if link.flights.is_empty() {
            link.silent_since = now;
        }
        let (sent, sent_to, is_wanted_again) = (now, link.leader, false);
        let flight = Flight { offer, had_records, bytes, sent, sent_to, is_wanted_again };
        link.flights.insert(number, flight);
        self.send_offer(target, number);
    }

    fn send_offer(&mut self, target: GroupId, number: u64) {
        let now = self.env.now.steady;
        let link = self.link(target);
        let flight = link.flights.get_mut(&number).expect("the offer is in flight");
        (flight.sent, flight.sent_to, flight.is_wanted_again) = (now, link.leader, false);
        let (to, body) = (link.leader, Body::Offer(flight.offer.clone()));
        self.env.send(to, PeerMessage::new(target, body));
    }

    pub fn take_answer(&mut self, from: NodeId, number: u64, answer: Answer) {
        let now = self.env.now.steady;
        let mut links = self.leader.moves.links.iter_mut();
        let Some((&target, link)) = links.find(|(_, link)| link.flights.contains_key(&number))
        else {
            return;
        };
        if !matches!(answer, Answer::NotLeader { .. }) {
            (link.leader, link.silent_since) = (from, now);
            link.flights.values_mut().for_each(|it| it.is_wanted_again |= it.sent_to != from);
        }
        match answer {
            Answer::Outcomes(outcomes) => {
                link.last_taken = Some(now);
                let Flight { offer, had_records, .. } =
                    link.flights.remove(&number).expect("it is there");
                link.is_busy &= offer.urgent;
                for ((part, had_records), outcome) in
                    offer.parcel.parts.iter().zip(had_records).zip(outcomes)
                {
                    if self.is_current(part.head.db, part.head.stamp) {
                        self.take_outcome(part.head.db, had_records, outcome);
                    }
                }
                return;
            }
            Answer::NeedsVersions(have) => return self.add_versions(target, number, &have),
            Answer::NotLeader { leader, members } => {
                link.learn_route(&GroupRoute { members, ..link.route.clone() });
                match leader {
                    Some(leader) => link.leader = leader,
                    None if link.leader == from => link.try_next_member(),
                    None => {}
                }
            }
            Answer::Busy => link.is_busy = true,
        }
        link.flights.get_mut(&number).expect("it is there").is_wanted_again = true;
    }

    fn add_versions(&mut self, target: GroupId, number: u64, have: &[(AppId, Version)]) {
        let lacks = |_, app, version| have.iter().any(|it| it.0 == app && it.1 < version);
        let lacking = self.replica.state.versions.select(0, lacks);
        let lacking = lacking.into_iter().map(|(version, _)| version).collect();
        self.link(target).flights.get_mut(&number).expect("it is there").offer.versions = lacking;
        self.send_offer(target, number);
    }

    pub fn tend_moves(&mut self) {
        self.discard_abandoned();
        let moves = &mut self.leader.moves;
        moves.links.retain(|_, link| link.databases > 0 || link.packing > 0);
        for target in moves.links.keys().copied().collect::<Vec<_>>() {
            self.resend(target);
        }
    }

    fn resend(&mut self, target: GroupId) {
        let now = self.env.now.steady;
        let link = self.link(target);
        let silence = now.saturating_sub(link.silent_since);
        let limit = if silence >= RESEND_AFTER { RESEND_AFTER } else { LOST_AFTER };
        let is_overdue = |flight: &Flight| now >= flight.sent + limit;
        let is_due = |it: &Flight| it.offer.urgent && (it.is_wanted_again || is_overdue(it));
        let mut due: BTreeSet<_> =
            link.flights.iter().filter(|(_, it)| is_due(it)).map(|(number, _)| *number).collect();
        // A target that is slow or full would only be swamped by every copy. One asks for them all.
        due.extend(link.next_to_repeat().map(|(number, _)| number));
        let first = link.flights.first_key_value().filter(|(_, it)| is_overdue(it));
        if let Some((&number, _)) = first.filter(|_| silence >= RESEND_AFTER) {
            due.insert(number);
            link.try_next_member();
        }
        link.flights.values_mut().for_each(|it| it.is_wanted_again |= now >= it.sent + LOST_AFTER);
        let unreachable = silence >= UNREACHABLE_AFTER && !link.flights.is_empty();
        due.into_iter().for_each(|number| self.send_offer(target, number));
        if unreachable {
            self.link(target).silent_since = now - RESEND_AFTER;
            self.abandon(target);
        }
    }
}
