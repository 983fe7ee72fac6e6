//! The parcels that a target has been offered: takes its answers, and sends again what has none.

use super::link::{Link, RESEND_AFTER};
use super::packing::{Plan, Unreadable};
use super::source::Phase;
use super::{Answer, Offer, Parcel, Part, Stamp};
use crate::home::Home;
use crate::peer::{Body, PeerMessage};
use crate::versions::revision;
use rand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::home::GroupRoute;
use tidewater_model::{AppId, DbId, GroupId, NodeId, Version};

/// An offer is taken for lost after this long, even if the target answers others.
const LOST_AFTER: Duration = Duration::from_secs(5);
const UNREACHABLE_AFTER: Duration = Duration::from_secs(8);
/// A record is never split, so one offer may be far larger than a parcel. It gets this long for each
/// parcel's worth past the first few, before it counts as unanswered.
const TIME_FOR_A_PARCEL: Duration = Duration::from_millis(100);
const USUAL_PARCELS: usize = 4;

pub(super) struct Flight {
    offer: Offer,
    /// For each part, whether it was the one that may carry its database's records.
    had_records: Vec<bool>,
    bytes: usize,
    first_sent: Duration,
    /// When it should have arrived.
    sent: Duration,
    sent_to: NodeId,
    /// It was turned away, or went to a member that doesn't lead.
    is_wanted_again: bool,
    times_sent: u32,
}

impl Link {
    /// A copy that waits to be sent again.
    pub(super) fn next_to_repeat(&self) -> Option<(u64, usize)> {
        let mut copies = self.flights.iter().filter(|(_, it)| !it.offer.urgent);
        copies.find(|(_, it)| it.is_wanted_again).map(|(number, it)| (*number, it.bytes))
    }

    /// An offer's time starts once the network has carried it, and a target that has had none isn't silent.
    fn wait_for(&mut self, on_their_way: &[u64], now: Duration) {
        let mut has_had_none = true;
        for (number, flight) in &mut self.flights {
            let is_on_its_way = on_their_way.contains(number);
            if is_on_its_way {
                flight.sent = flight.sent.max(now);
            }
            has_had_none &= is_on_its_way && flight.times_sent == 1;
        }
        if has_had_none {
            self.silent_since = self.silent_since.max(now);
        }
    }

    fn try_next_member(&mut self) {
        let members = &self.route.members;
        let at = members.iter().position(|member| *member == self.leader);
        self.leader = members[at.map_or(0, |at| (at + 1) % members.len())];
    }
}

impl Home<'_> {
    pub(super) fn offer(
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
        let revisions =
            apps.iter().map(|app| (*app, revision(&self.replica.state.versions.apps, *app)));
        let offer = Offer {
            number: self.env.random.random(),
            needs: revisions.clone().map(|(app, (version, _))| (app, version)).collect(),
            rollouts: revisions.map(|(app, (_, changed_at))| (app, changed_at)).collect(),
            versions: Vec::new(),
            time: self.replica.state.time,
            parcel: Parcel { source, parts },
            urgent,
        };
        let (number, now) = (offer.number, self.env.now.steady);
        let slack = self.slack_for(bytes);
        let link = self.link(target);
        if link.flights.is_empty() {
            link.silent_since = now;
        }
        if !slack.is_zero() {
            link.silent_since = link.silent_since.max(now) + slack;
        }
        let (sent, sent_to, is_wanted_again) = (now, link.leader, false);
        let flight = Flight {
            offer,
            had_records,
            bytes,
            first_sent: now,
            sent,
            sent_to,
            is_wanted_again,
            times_sent: 0,
        };
        link.flights.insert(number, flight);
        self.send_offer(target, number);
    }

    fn slack_for(&self, bytes: usize) -> Duration {
        let parcels = bytes / self.env.config.parcel_bytes;
        TIME_FOR_A_PARCEL * parcels.saturating_sub(USUAL_PARCELS) as u32
    }

    /// Whether a part belongs to its database's current round.
    fn is_current(&self, db: DbId, stamp: Stamp) -> bool {
        let leaving = self.leader.moves.leaving.get(&db);
        leaving.is_some_and(|it| {
            it.stamp == stamp && matches!(it.phase, Phase::Copying | Phase::Sealed)
        })
    }

    pub(super) fn send_offer(&mut self, target: GroupId, number: u64) {
        let bytes = self.link(target).flights[&number].bytes;
        let sent = self.env.now.steady + self.slack_for(bytes);
        let link = self.link(target);
        let flight = link.flights.get_mut(&number).expect("the offer is in flight");
        (flight.sent, flight.sent_to, flight.is_wanted_again) = (sent, link.leader, false);
        flight.times_sent += 1;
        let (to, body) = (link.leader, Body::Offer(flight.offer.clone()));
        self.env.send(to, PeerMessage::new(target, body));
    }

    pub fn take_answer(&mut self, from: NodeId, number: u64, answer: Answer) {
        let (now, copy_bytes) = (self.env.now.steady, self.copy_bytes());
        let mut links = self.leader.moves.links.iter_mut();
        let Some((&target, link)) = links.find(|(_, link)| link.flights.contains_key(&number))
        else {
            return;
        };
        if !matches!(answer, Answer::NotLeader { .. }) {
            let others = link.flights.iter().filter(|(other, _)| **other != number);
            let since = others.map(|(_, it)| it.sent).fold(now, Duration::max);
            (link.leader, link.silent_since, link.is_unreachable) = (from, since, false);
            link.flights.values_mut().for_each(|it| it.is_wanted_again |= it.sent_to != from);
        }
        match answer {
            Answer::Outcomes(outcomes) => {
                link.last_taken = Some(now);
                let Flight { offer, had_records, bytes, first_sent, .. } =
                    link.flights.remove(&number).expect("it is there");
                link.is_busy &= offer.urgent;
                if !offer.urgent && bytes >= copy_bytes {
                    let took = now.saturating_sub(first_sent);
                    link.quickest = link.quickest.min(took);
                    self.leader.moves.speed.note_answer(copy_bytes, took, link.quickest);
                }
                for ((part, had_records), outcome) in
                    offer.parcel.parts.iter().zip(had_records).zip(outcomes)
                {
                    if self.is_current(part.head.db, part.head.stamp) {
                        self.leaving(part.head.db).brake.note_taken(part.bytes());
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
        let apps = &self.replica.state.versions.apps;
        let lacking = have.iter().filter_map(|(id, had)| Some(apps.get(id)?.for_group(had.next())));
        let lacking = lacking.flatten().collect();
        self.link(target).flights.get_mut(&number).expect("it is there").offer.versions = lacking;
        self.send_offer(target, number);
    }

    pub fn tend_moves(&mut self) {
        self.discard_abandoned();
        let moves = &mut self.leader.moves;
        moves.links.retain(|_, link| link.databases > 0 || link.packing > 0);
        if moves.links.is_empty() {
            moves.speed = Default::default();
        }
        for target in moves.links.keys().copied().collect::<Vec<_>>() {
            self.resend(target);
            self.keep_inside(target);
        }
    }

    fn resend(&mut self, target: GroupId) {
        let now = self.env.now.steady;
        let link = self.leader.moves.links.get_mut(&target).expect("it has just been listed");
        link.wait_for(&self.env.on_their_way, now);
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
