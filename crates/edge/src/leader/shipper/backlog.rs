//! Keeps each queue's backlog within what the lake takes in a few seconds, so that P8 holds under a
//! load that the lake can't follow.
//!
//! The backlog's age would tell too late, as an edge may take writes many times faster than the lake.
//! So a queue has credit for as much as the lake has lately taken of it, and a group's queues share a
//! floor beyond that. Past both, a part of whatever the lake takes is spare for the databases that
//! write least, and the others wait. The floor is at most the group's share of what the lake lets all groups
//! have, and shrinks for a lake that has proved too slow for it. While the lake is away nobody waits, as P9 asks.

use crate::buffer::{self, Queue};
use crate::leader::log::{Log, Ticket};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::DbId;
use tidewater_model::changes::Changes;
use tidewater_model::shipping::ROW_BYTES;

/// A queue may hold what the lake takes of it in this time. The rest of P8's 30 s is slack, for a
/// lake that slows down and for one large write.
const CREDIT_TIME: Duration = Duration::from_secs(8);
const PROMPT_ROUND: Duration = Duration::from_secs(4);
/// The lake is away once every shipment has failed for this long.
const AWAY_AFTER: Duration = Duration::from_secs(2);
/// A queue of which the lake has taken nothing for this long is stuck, and is let go.
const STUCK_AFTER: Duration = Duration::from_secs(30);
/// Its large writes wait until then, if the lake has said within `STUCK_AFTER` that it is only busy.
const BUSY_FOR_AT_MOST: Duration = Duration::from_secs(120);
/// The floor shrinks to this part at most.
const FLOOR_PARTS: u64 = 64;
/// However many groups there are, a share is this part of the floor at least.
const SHARE_PARTS: u64 = 32;
/// Credit takes a round or two to earn: for a new leader, after an outage, or when traffic leaps. Small
/// writes may meanwhile take this many floors more.
const GRACE_FLOORS: u64 = 4;
const SMALL_COST: u64 = 4 << 10;
/// A record's other rows are taken to be like its first, since counting them all would hold the core.
const SAMPLED_ROWS: usize = 32;
/// Records are counted together up to this cost.
const RUN_COST: u64 = 64 << 10;

/// How much work a record of this weight is for the lake, in bytes.
pub fn cost(changes: &Changes, weight: u64) -> u64 {
    let sampled = changes.iter().take(SAMPLED_ROWS);
    let (rows, bytes) =
        sampled.fold((0, 0), |(rows, bytes), it| (rows + 1, bytes + it.row.0.len()));
    // A change's table, kind and key take a few bytes more.
    let rows = if rows < SAMPLED_ROWS { rows } else { changes.0.len() / (bytes / rows + 6) };
    weight + ROW_BYTES * (rows as u64 + 1)
}

#[derive(Default)]
pub struct Backlog {
    flows: Vec<Flow>,
    floor: u64,
    /// As the lake last gave it.
    share: Option<u64>,
    /// The round at which the floor began to shrink, and what was held then.
    shrunk_after: Option<(Duration, u64)>,
    /// What a round takes however little it holds, once that is known.
    least_round: Duration,
    /// When the shipments began to fail, unless one has got through since.
    failing_since: Option<Duration>,
    is_away: bool,
    busy_at: Option<Duration>,
    grace: u64,
    /// As much again, for the upgrades that requests wait for. It also gets a part of what the lake takes.
    for_reads: u64,
}

/// One queue. All amounts are costs.
#[derive(Default)]
struct Flow {
    /// The records from `taken` up to `counted`, and their sums.
    runs: VecDeque<Run>,
    taken: u64,
    counted: u64,
    held: Amount,
    /// What has been admitted and is not in the queue yet, and the part of that which is logged.
    coming: u64,
    logged: VecDeque<(Ticket, u64)>,
    /// All that the lake has taken, as it stood when the lake last took some or had none to take.
    history: VecDeque<(Duration, u64)>,
    credit: u64,
    spare: u64,
    /// What each database has had of the spare since the lake last took some.
    spent: FxHashMap<DbId, u64>,
    last_progress: Duration,
    is_stuck: bool,
    is_worth_waiting_for: bool,
}

#[derive(Clone, Copy, Default)]
struct Amount {
    cost: u64,
    bytes: u64,
}

/// Consecutive records.
struct Run {
    end: u64,
    amount: Amount,
}

impl Flow {
    fn excess(&self) -> u64 {
        if self.is_stuck { 0 } else { (self.held.cost + self.coming).saturating_sub(self.credit) }
    }

    fn add(&mut self, end: u64, Amount { cost, bytes }: Amount) {
        if self.runs.back().is_none_or(|last| last.amount.cost + cost > RUN_COST) {
            self.runs.push_back(Run { end, amount: Amount::default() });
        }
        let run = self.runs.back_mut().expect("there is one by now");
        (run.end, self.counted) = (end, end);
        for sum in [&mut run.amount, &mut self.held] {
            (sum.cost, sum.bytes) = (sum.cost + cost, sum.bytes + bytes);
        }
    }

    /// A spool file's rows are not known, so it counts for its bytes.
    fn count_new(&mut self, queue: &Queue) {
        if self.runs.is_empty() {
            self.taken = self.counted.max(queue.confirmed);
            self.counted = self.taken;
        }
        let known = queue.segments.partition_point(|segment| segment.end <= self.counted);
        for segment in queue.segments.range(known..) {
            let all: u64 = segment.weights().map(|(_, weight)| weight).sum();
            let new = segment.end - self.counted.max(segment.first);
            let bytes = all * new / (segment.end - segment.first);
            self.add(segment.end, Amount { cost: bytes, bytes });
        }
        self.counted = self.counted.max(queue.confirmed);
        for record in queue.fresh_from(self.counted) {
            let bytes = buffer::weight(record);
            self.add(self.counted + 1, Amount { cost: cost(&record.changes, bytes), bytes });
        }
    }

    /// Drops the records below `end`, and returns their cost.
    fn take(&mut self, end: u64) -> u64 {
        let before = self.held.cost;
        while let Some(run) = self.runs.front_mut().filter(|_| self.taken < end) {
            let (some, all) = (end.min(run.end) - self.taken, run.end - self.taken);
            let (cost, bytes) = (run.amount.cost * some / all, run.amount.bytes * some / all);
            for sum in [&mut run.amount, &mut self.held] {
                (sum.cost, sum.bytes) = (sum.cost - cost, sum.bytes - bytes);
            }
            self.taken += some;
            self.runs.pop_front_if(|_| some == all);
        }
        before - self.held.cost
    }

    /// The lake takes records in rounds. If one has ended, this says how long it took.
    fn note_taken(&mut self, taken: u64, is_waiting: bool, now: Duration) -> Option<Duration> {
        let mut newest = self.history.iter_mut().rev();
        let Some((last, total)) = newest.next() else {
            self.history.push_back((now, taken));
            return None;
        };
        let (round, total_now) = (now - *last, *total + taken);
        // A slow round outlasts its shipments, so some of what it took is confirmed only by the next.
        let was_slow = newest.next().is_some_and(|(before, _)| *last - *before > CREDIT_TIME);
        if taken > 0 && was_slow && round < PROMPT_ROUND {
            *total = total_now;
            return None;
        }
        if taken > 0 || !is_waiting {
            self.history.push_back((now, total_now));
        }
        (taken > 0).then_some(round)
    }

    /// A round that lasts longer than `CREDIT_TIME` counts for all of its time, so that the next is smaller.
    fn work_out_credit(&mut self, now: Duration) {
        let total = self.history.back().map_or(0, |(_, total)| *total);
        while self.history.get(1).is_some_and(|(time, _)| *time + CREDIT_TIME <= now) {
            self.history.pop_front();
        }
        let (since, earlier) = self.history[0];
        let part = CREDIT_TIME.div_duration_f64((now - since).max(CREDIT_TIME));
        self.credit = ((total - earlier) as f64 * part) as u64;
    }
}

impl Backlog {
    /// `taken` says how far the lake has each queue.
    pub fn update(
        &mut self,
        queues: &[Queue],
        taken: impl Fn(usize) -> u64,
        log: &Log,
        floor: u64,
        now: Duration,
    ) {
        // If rounds are long whatever they hold, smaller ones would only slow the writers.
        let share = self.share.filter(|_| self.least_round.is_zero());
        let floor = share.map_or(floor, |share| share.clamp(floor.div_ceil(SHARE_PARTS), floor));
        let (was_in_use, mut slowest_round) = (self.is_floor_in_use(), None);
        let held = self.flows.iter().map(|flow| flow.held.cost).sum();
        let is_busy = self.busy_at.is_some_and(|time| now < time + STUCK_AFTER);
        if self.is_away || self.excess() == 0 {
            (self.grace, self.for_reads) = (GRACE_FLOORS * floor, GRACE_FLOORS * floor);
        }
        let least_spare = floor / 8;
        self.flows.resize_with(queues.len(), || Flow {
            spare: least_spare,
            last_progress: now,
            ..Flow::default()
        });
        for (index, (flow, queue)) in self.flows.iter_mut().zip(queues).enumerate() {
            while let Some((_, cost)) = flow.logged.pop_front_if(|it| log.is_committed(it.0)) {
                flow.coming -= cost;
            }
            flow.count_new(queue);
            let taken = flow.take(taken(index).max(queue.confirmed));
            self.for_reads = (self.for_reads + taken / 4).min(GRACE_FLOORS * floor);
            let is_empty = flow.runs.is_empty();
            let round = flow.note_taken(taken, !is_empty && !self.is_away, now);
            slowest_round = slowest_round.max(round);
            flow.work_out_credit(now);
            if taken > 0 || is_empty {
                let least = if is_empty { least_spare } else { 0 };
                flow.spare = (flow.spare + taken / 2).clamp(least, least_spare + flow.credit / 4);
                flow.spent.clear();
                flow.last_progress = now;
            }
            flow.is_stuck = now >= flow.last_progress + STUCK_AFTER;
            flow.is_worth_waiting_for = is_busy && now < flow.last_progress + BUSY_FOR_AT_MOST;
        }
        self.floor = match slowest_round {
            _ if self.floor == 0 => floor,
            Some(round) if round < PROMPT_ROUND => {
                (self.shrunk_after, self.least_round) = Default::default();
                2 * self.floor
            }
            Some(round) if self.has_shrunk_in_vain(round, held) => {
                (self.shrunk_after, self.least_round) = (None, round);
                floor
            }
            Some(round) if round > CREDIT_TIME.max(self.least_round * 3 / 2) && was_in_use => {
                self.shrunk_after.get_or_insert((round, held));
                self.floor.min(self.flows.iter().map(|flow| flow.credit).sum::<u64>() / 2)
            }
            _ => self.floor,
        }
        .clamp(floor.div_ceil(FLOOR_PARTS), floor);
    }

    /// Rounds that stay as long with less to take are slow for another reason, such as a distant store.
    fn has_shrunk_in_vain(&self, round: Duration, held: u64) -> bool {
        self.shrunk_after.is_some_and(|(was, had)| held <= had / 2 && round >= was * 3 / 4)
    }

    /// A slow round that had little to take says nothing of how much the lake can.
    fn is_floor_in_use(&self) -> bool {
        let beyond_credit = |flow: &Flow| flow.held.cost.saturating_sub(flow.credit);
        self.flows.iter().map(beyond_credit).sum::<u64>() >= self.floor / 2
    }

    /// What the lake has yet to take of a queue.
    pub fn bytes_of(&self, queue: usize) -> u64 {
        self.flows.get(queue).map_or(0, |flow| flow.held.bytes)
    }

    /// Whether a record may be logged now. A database gets at most half of the spare.
    pub fn has_room(&mut self, queue: usize, db: DbId, cost: u64) -> bool {
        let Some(flow) = self.flows.get(queue) else { return true };
        if flow.is_stuck && !self.is_away {
            return cost <= SMALL_COST || !flow.is_worth_waiting_for;
        }
        if self.is_away
            || flow.held.cost + flow.coming + cost <= flow.credit
            || self.excess() < self.floor
        {
            return true;
        }
        let flow = &mut self.flows[queue];
        let fits = flow.spent.get(&db).unwrap_or(&0) + 2 * cost <= flow.spare;
        if fits {
            flow.spare -= cost;
            *flow.spent.entry(db).or_default() += cost;
        } else if cost <= SMALL_COST.min(self.grace) {
            self.grace -= cost;
            return true;
        }
        fits
    }

    pub fn take_for_reads(&mut self, cost: u64) -> bool {
        self.for_reads.checked_sub(cost).map(|left| self.for_reads = left).is_some()
    }

    fn excess(&self) -> u64 {
        self.flows.iter().map(Flow::excess).sum()
    }

    /// Counts a record that is on its way into the log. It gives what [`Backlog::unstage`] must take back.
    #[must_use]
    pub fn stage(&mut self, queue: usize, cost: u64) -> u64 {
        let Some(flow) = self.flows.get_mut(queue) else { return 0 };
        flow.coming += cost;
        cost
    }

    pub fn unstage(&mut self, queue: usize, cost: u64) {
        self.flows.get_mut(queue).into_iter().for_each(|flow| flow.coming -= cost);
    }

    /// Counts a record until it is in its queue.
    pub fn note_logged(&mut self, queue: usize, cost: u64, ticket: Ticket) {
        let Some(flow) = self.flows.get_mut(queue) else { return };
        flow.coming += cost;
        match flow.logged.back_mut() {
            Some((last, sum)) if *last == ticket => *sum += cost,
            _ => flow.logged.push_back((ticket, cost)),
        }
    }

    pub fn note_share(&mut self, bytes: u64) {
        self.share = Some(bytes);
    }

    pub fn is_lake_away(&self) -> bool {
        self.is_away
    }

    pub fn note_lake_is_busy(&mut self, now: Duration) {
        self.busy_at = Some(now);
        self.note_lake_works();
    }

    pub fn note_lake_works(&mut self) {
        (self.failing_since, self.is_away) = (None, false);
    }

    pub fn note_failure(&mut self, now: Duration) {
        self.is_away = now >= *self.failing_since.get_or_insert(now) + AWAY_AFTER;
    }
}
