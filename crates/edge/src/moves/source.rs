//! The source's leader: takes each database through its rounds of copying, and answers who asked.

use super::brake::Brake;
use super::link::Link;
use super::speed::Speed;
use super::{Outcome, Stamp};
use crate::entry::Item;
use crate::env::CallId;
use crate::home::Home;
use crate::leader::{Call, Ticket};
use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry};
use std::ops::Range;
use std::time::Duration;
use tidewater_engine::{Delta, PAGE_BYTES};
use tidewater_model::home::{GroupCall, GroupReply, GroupRoute, Refusal};
use tidewater_model::{Code, DbId, Epoch, Error, GroupId};

/// A database that is still changing faster than it is copied after this many rounds is sealed anyway.
const ROUNDS: u32 = 12;
const MOVING_AT_ONCE: usize = 65_536;

type MoveResult = Result<Epoch, Refusal>;

#[derive(Default)]
pub struct Moves {
    pub(super) leaving: BTreeMap<DbId, Leaving>,
    pub(super) links: BTreeMap<GroupId, Link>,
    batches: BTreeMap<CallId, Batch>,
    /// As a target: what the parcels that are not applied yet will add to the buffer.
    pub arriving_weight: u64,
    /// Bytes that may be sent now.
    pub(super) credit: i64,
    pub(super) credited_at: Duration,
    pub(super) speed: Speed,
    /// The target that got the last copy.
    pub(super) last_served: GroupId,
}

/// One call, and the results that it has so far.
struct Batch {
    call: Call,
    results: Vec<(DbId, MoveResult)>,
    left: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Phase {
    Copying,
    /// Copied closely enough, and waiting for room to be sealed and for its lock.
    Ready,
    /// The seal is on its way into the log.
    Sealing,
    Sealed,
    /// The release, or the resumption, is on its way into the log.
    Ending,
}

pub(super) struct Leaving {
    pub epoch: Epoch,
    pub target: GroupId,
    pub phase: Phase,
    pub stamp: Stamp,
    pub born: Option<u64>,
    /// The pages that this round has yet to send.
    pub unsent: Range<u32>,
    pub resend: VecDeque<u32>,
    /// The pages that have changed since this round began.
    pub changed: BTreeSet<u32>,
    pub rounds: u32,
    pub brake: Brake,
    pub parts_in_flight: u32,
    /// The number, in the database's queue, from which records are still to be sent.
    pub records_from: u64,
    /// Where that queue ended when this round first sent records. Until the seal, that is far enough.
    pub records_to: Option<u64>,
    pub records: Records,
    /// Whether the link has it in a queue.
    pub queued: bool,
    pub faults: u32,
    /// When the seal first found the lock taken. It outlasts the rounds that go on meanwhile.
    pub blocked_since: Option<Duration>,
    callers: Vec<CallId>,
}

/// Where a round stands with the database's records. They go one part at a time, to stay in order.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Records {
    Unsent,
    InFlight { last: bool },
    Sent,
}

impl Leaving {
    pub fn has_unsent_pages(&self) -> bool {
        !self.unsent.is_empty() || !self.resend.is_empty()
    }

    /// Whether it has been copied once, and is sending what has been written since.
    pub fn is_catching_up(&self) -> bool {
        self.phase == Phase::Copying && self.rounds > 1
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.phase, Phase::Sealing | Phase::Sealed | Phase::Ending)
    }
}

impl Moves {
    pub fn is_sending(&self) -> bool {
        !self.links.is_empty()
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.batches.keys().copied()
    }

    pub fn is_leaving(&self, db: DbId) -> bool {
        self.leaving.contains_key(&db)
    }

    /// The targets that databases are sealed for, and that have taken nothing for a long time.
    pub fn stalled_on(&self) -> Vec<GroupId> {
        let stalled = self.links.iter().filter(|(_, link)| link.sealed > 0 && link.is_unreachable);
        stalled.map(|(target, _)| *target).collect()
    }

    /// Whether the throttle is holding anything back.
    pub fn is_throttled(&self) -> bool {
        self.credit <= 0 && !self.links.is_empty()
    }

    /// Notes a commit, whose record has this weight.
    pub fn note_changed(&mut self, db: DbId, delta: &Delta, weight: u64) {
        if let Some(leaving) = self.leaving.get_mut(&db) {
            let pages =
                delta.patches().filter(|patch| leaving.changed.insert(patch.number)).count();
            leaving.brake.note_written(weight + (pages * PAGE_BYTES) as u64);
        }
    }
}

impl Home<'_> {
    pub fn start_moves(&mut self, call: Call) {
        let GroupCall::Move { databases, target } = call.what.clone() else {
            unreachable!("only moves come here");
        };
        let (id, left) = (call.id, databases.len() + 1);
        self.leader.moves.batches.insert(id, Batch { call, results: Vec::new(), left });
        for (db, epoch) in databases {
            match self.move_result(db, epoch, &target) {
                Some(result) => self.report(id, Some((db, result))),
                None => self.start_move(db, &target).callers.push(id),
            }
        }
        self.report(id, None);
    }

    /// The result of moving a database, if that is known already.
    fn move_result(&self, db: DbId, epoch: Epoch, target: &GroupRoute) -> Option<MoveResult> {
        let failed = |code: Code, message: &str| Some(Err(Refusal::Failed(code.error(message))));
        let moves = &self.leader.moves;
        match (self.find(db), moves.leaving.get(&db)) {
            (Err(Refusal::Moved { to, epoch }), _) if to.group == target.group => Some(Ok(epoch)),
            (Err(refusal), _) => Some(Err(refusal)),
            (_, Some(leaving)) if leaving.target == target.group => None,
            (_, Some(_)) => failed(Code::Conflict, "the database is already moving somewhere else"),
            (Ok(database), _) if target.group == self.replica.id => {
                Some(Ok(database.position.epoch))
            }
            (Ok(database), _) if database.position.epoch > epoch => {
                failed(Code::Conflict, "the database has moved since this move was asked for")
            }
            _ if db == DbId::CATALOG
                || target.group == GroupId::CATALOG
                || target.members.is_empty() =>
            {
                failed(Code::BadRequest, "a database moves only between the groups of regions")
            }
            _ if self.is_out_of_step() => {
                failed(Code::Unavailable, "its group is being reseeded: try again later")
            }
            _ if moves.leaving.len() >= MOVING_AT_ONCE => {
                failed(Code::Unavailable, "too many databases are moving: try again later")
            }
            _ => None,
        }
    }

    fn report(&mut self, id: CallId, result: Option<(DbId, MoveResult)>) {
        let batch = self.leader.moves.batches.get_mut(&id).expect("it waits for this result");
        batch.results.extend(result);
        batch.left -= 1;
        if batch.left == 0 {
            let Batch { call, results, .. } =
                self.leader.moves.batches.remove(&id).expect("it is there");
            self.answer(&call, Ticket::default(), Ok(GroupReply::Moved(results)));
        }
    }

    pub(super) fn start_move(&mut self, db: DbId, target: &GroupRoute) -> &mut Leaving {
        let (moves, now) = (&mut self.leader.moves, self.env.now.steady);
        let link = moves.links.entry(target.group).or_insert_with(|| Link::new(target, now));
        link.learn_route(target);
        if let Entry::Vacant(entry) = moves.leaving.entry(db) {
            link.databases += 1;
            let leaving = Leaving {
                epoch: self.replica.state.databases[&db].position.epoch,
                target: target.group,
                phase: Phase::Copying,
                stamp: Stamp::default(),
                born: None,
                unsent: 0..0,
                resend: VecDeque::new(),
                changed: BTreeSet::new(),
                rounds: 0,
                brake: Brake::default(),
                parts_in_flight: 0,
                records_from: 0,
                records_to: None,
                records: Records::Unsent,
                queued: false,
                faults: 0,
                blocked_since: None,
                callers: Vec::new(),
            };
            entry.insert(leaving);
            self.start_over(db);
        }
        self.leaving(db)
    }

    pub(super) fn leaving(&mut self, db: DbId) -> &mut Leaving {
        self.leader.moves.leaving.get_mut(&db).expect("the database is leaving")
    }

    /// Begins a round that sends everything. Its first part finds out how large the database is.
    fn start_over(&mut self, db: DbId) {
        let leaving = self.leaving(db);
        (leaving.born, leaving.records_from, leaving.rounds) = (None, 0, 0);
        (leaving.unsent, leaving.blocked_since) = (0..u32::MAX, None);
        leaving.changed.clear();
        leaving.brake = Brake::default();
        self.start_round(db);
    }

    /// A database that is leaving has a new file, so what was copied of the old one is no use.
    pub fn copy_again(&mut self, db: DbId) {
        if let Some(leaving) = self.leader.moves.leaving.get_mut(&db) {
            leaving.phase = Phase::Copying;
            self.start_over(db);
        }
    }

    pub(super) fn start_round(&mut self, db: DbId) {
        let stamp = Stamp { term: self.leader.term, round: self.env.next_serial() };
        let leaving = self.leaving(db);
        leaving.resend = std::mem::take(&mut leaving.changed).into_iter().collect();
        (leaving.stamp, leaving.parts_in_flight, leaving.records) = (stamp, 0, Records::Unsent);
        (leaving.rounds, leaving.records_to) = (leaving.rounds + 1, None);
        leaving.brake.start_round();
        self.queue_for_sending(db);
    }

    /// Takes the target's word on one part of the current round.
    pub(super) fn take_outcome(&mut self, db: DbId, had_records: bool, outcome: Outcome) {
        let leaving = self.leaving(db);
        let (epoch, sealed) = (leaving.epoch, leaving.phase == Phase::Sealed);
        match outcome {
            Outcome::Staged { born } => {
                leaving.born = Some(born);
                leaving.parts_in_flight -= 1;
                if let (true, Records::InFlight { last }) = (had_records, leaving.records) {
                    leaving.records = if last { Records::Sent } else { Records::Unsent };
                }
                self.advance(db);
            }
            Outcome::Adopted if sealed => self.let_go(db),
            Outcome::Refused(reason) if sealed => {
                self.serve_again(db, &Item::Resume { db, epoch }, reason);
            }
            Outcome::Lost => self.start_over(db),
            _ if sealed => self.start_over(db),
            Outcome::Declined(reason) | Outcome::Refused(reason) => {
                self.fail_move(db, declined(&reason))
            }
            Outcome::Adopted => self.fail_move(db, declined("it has seen a later epoch")),
        }
    }

    /// Whether another round would shorten the pause.
    pub(super) fn is_far_behind(&self, db: DbId) -> bool {
        let leaving = &self.leader.moves.leaving[&db];
        self.unsent_bytes(db) > self.env.config.parcel_bytes && leaving.rounds < ROUNDS
    }

    /// What has been written that the present round doesn't send.
    fn unsent_bytes(&self, db: DbId) -> usize {
        let leaving = &self.leader.moves.leaving[&db];
        let records = self.replica.buffer.bytes_from(db, leaving.records_from) as usize;
        leaving.changed.len() * PAGE_BYTES + records
    }

    /// Decides what follows, now that a part has been answered.
    fn advance(&mut self, db: DbId) {
        let is_far_behind = self.is_far_behind(db);
        let leaving = self.leaving(db);
        let unfinished = leaving.has_unsent_pages() || leaving.records == Records::Unsent;
        if unfinished || leaving.phase == Phase::Sealed {
            self.queue_for_sending(db);
        } else if leaving.parts_in_flight > 0 {
        } else if is_far_behind {
            let unsent = self.unsent_bytes(db);
            self.leaving(db).brake.note_unsent(unsent);
            self.start_round(db);
        } else {
            leaving.phase = Phase::Ready;
            let target = leaving.target;
            self.link(target).ready.push_back(db);
        }
    }

    pub(super) fn fail_move(&mut self, db: DbId, error: Error) {
        metrics::counter!("tidewater_moves_total", "outcome" => "failed").increment(1);
        self.end_move(db, Err(Refusal::Failed(error)));
    }

    pub fn end_move_of_departed(&mut self, db: DbId) {
        let Some(leaving) = self.leader.moves.leaving.get(&db) else { return };
        let result = match leaving.is_sealed() {
            true => Ok(leaving.epoch.next()),
            false => Err(Refusal::Failed(Code::NotFound.error("the database was deleted"))),
        };
        metrics::counter!("tidewater_moves_total", "outcome" => "done")
            .increment(result.is_ok().into());
        self.end_move(db, result);
    }

    fn end_move(&mut self, db: DbId, result: MoveResult) {
        let leaving = self.leader.moves.leaving.remove(&db).expect("the database is leaving");
        let link = self.link(leaving.target);
        link.databases -= 1;
        link.sealed -= usize::from(leaving.is_sealed());
        leaving.callers.into_iter().for_each(|id| self.report(id, Some((db, result.clone()))));
    }

    /// Ends the moves to a target that a new jurisdiction has put out of bounds, unless they are sealed.
    pub(super) fn keep_inside(&mut self, target: GroupId) {
        let (moves, home) = (&self.leader.moves, self.replica.state.region.as_deref());
        let to = &moves.links[&target].route.region;
        let Some(Err(error)) = home.map(|it| self.env.config.jurisdictions.check_allow(it, to))
        else {
            return;
        };
        let bound = moves.leaving.iter().filter(|(_, it)| it.target == target && !it.is_sealed());
        for db in Vec::from_iter(bound.map(|(db, _)| *db)) {
            self.fail_move(db, error.clone());
        }
    }

    /// Gives up on a target that has gone silent, as far as that is safe.
    pub(super) fn abandon(&mut self, target: GroupId) {
        self.link(target).is_unreachable = true;
        let bound = self.leader.moves.leaving.iter().filter(|(_, it)| it.target == target);
        for db in bound.map(|(db, _)| *db).collect::<Vec<_>>() {
            if !self.leaving(db).is_sealed() {
                self.fail_move(db, declined("it can't be reached"));
                continue;
            }
            let error = Code::OutcomeUnknown.error(
                "the target stopped answering after the database was sealed for it: the move ends, \
                 and the database serves again, once the target is back or is written off",
            );
            for id in std::mem::take(&mut self.leaving(db).callers) {
                self.report(id, Some((db, Err(Refusal::Failed(error.clone())))));
            }
        }
    }
}

pub(super) fn declined(reason: &str) -> Error {
    Code::Unavailable.error(format!("the target can't take the database, which stays: {reason}"))
}
