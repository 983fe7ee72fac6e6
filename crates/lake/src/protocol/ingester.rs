//! The ingester: takes each record exactly once, in rounds of one fresh file for each shard.
//! A round's files share one object, called a bundle, unless they are large.
//!
//! A record is taken only if it follows its database's watermark. Watermarks move only
//! once the committer has shown that the round's file is in a snapshot, and a sender hears of no
//! others. Whenever a shard's mark isn't the one that this node expects, it loads the shard again.

use super::committer::ROUND_TIME;
use super::round::{Queued, Round, Shard};
use super::{Bulletin, Checkpoint, Now, Offer, Output, Written};
use crate::manifest::ObjectId;
use rand::Rng;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::shipping::{Receipt, Shipment};
use tidewater_model::{Code, NodeId, ShardId};

/// How long a round waits for shards that are loading. After that their records are sent again.
const LOAD_WAIT: Duration = Duration::from_secs(2);
/// A sender that just misses a slow round waits for all of it. So for each such time that a round's
/// files took, the next starts one [`ROUND_TIME`] later, when those it answered have shipped again.
const SLOW_WRITE: Duration = Duration::from_secs(3);
const MOST_SKIPPED_ROUNDS: u32 = 2;
/// With this much queued, the next round starts without a rest.
const HURRY_BYTES: usize = 32 << 20;
const ROUND_BYTES: usize = 128 << 20;
/// Shipments beyond this are refused. The edges still have them.
const QUEUE_BYTES: usize = 256 << 20;

pub(super) struct Ingester<Caller> {
    me: NodeId,
    bulletin: Option<Arc<Bulletin>>,
    /// `None` while a shard loads.
    shards: BTreeMap<ShardId, Option<Shard>>,
    queue: VecDeque<Queued<Caller>>,
    queued_bytes: usize,
    round: Option<Round<Caller>>,
    round_began: Duration,
    /// How many starts of a round to let pass after this one.
    rounds_to_skip: u32,
    rest_until: Duration,
    /// The end of the longer rest after a slow round. Until then, news gets rounds of its own.
    only_news_until: Duration,
    /// Whether the store answers the node's reads and takes its puts.
    pub store_works: bool,
}

impl<Caller> Ingester<Caller> {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            bulletin: None,
            shards: BTreeMap::new(),
            queue: VecDeque::new(),
            queued_bytes: 0,
            round: None,
            round_began: Duration::ZERO,
            rounds_to_skip: 0,
            rest_until: Duration::ZERO,
            only_news_until: Duration::ZERO,
            store_works: false,
        }
    }

    /// `NOT_YET` tells an edge that the lake is only busy, so that it slows its writers. Without the
    /// store, it must let them fill its buffer.
    fn put_off(&self, caller: Caller, cause: &str) -> Output<Caller> {
        match self.store_works {
            true => {
                let error = Code::NotYet.error("this lake node is busy: ship again shortly");
                Output::Receipt(caller, Err(error))
            }
            false => refusal(caller, cause),
        }
    }

    pub fn ship(
        &mut self,
        caller: Caller,
        sent: Shipment,
        now: Now,
        out: &mut Vec<Output<Caller>>,
    ) {
        if let Some(bulletin) = &self.bulletin {
            let is_mine = |db| bulletin.shard_of(db).1.ingester == self.me;
            let sender = sent.sender.as_ref();
            let has_work = !sent.versions.is_empty()
                || !sent.groups.is_empty()
                || sent.waits.is_some()
                || sender
                    .is_some_and(|it| !bulletin.knows(it) || bulletin.lacks_incarnation_of(it))
                || sent.records.iter().any(|record| is_mine(record.db));
            if !has_work || bulletin.rift(sender).is_some() {
                let receipt = bulletin.receipt(sender, Receipt::default());
                return out.push(Output::Receipt(caller, Ok(receipt)));
            }
        }
        if self.queued_bytes >= QUEUE_BYTES {
            return out.push(self.put_off(caller, "this lake node's queue is full"));
        }
        let queued = Queued::new(caller, sent, now.elapsed);
        self.queued_bytes += queued.bytes;
        self.queue.push_back(queued);
    }

    pub fn loaded(&mut self, id: ShardId, checkpoint: Option<Checkpoint>) {
        match checkpoint {
            Some(checkpoint) => self.shards.insert(id, Some(checkpoint.into())),
            None => self.shards.remove(&id),
        };
    }

    pub fn written(&mut self, id: ObjectId, written: Option<Vec<Written>>, now: Now) {
        let Some(round) = &mut self.round else { return };
        if written.is_some() {
            let slowness = (now.elapsed - self.round_began).div_duration_f32(SLOW_WRITE);
            self.rounds_to_skip = MOST_SKIPPED_ROUNDS.min(slowness as u32);
        }
        round.written(id, written);
        self.admit_news();
    }

    /// News needs no file, so what has come meanwhile goes with this round's offer.
    fn admit_news(&mut self) {
        let Some((round, bulletin)) = self.round.as_mut().zip(self.bulletin.as_ref()) else {
            return;
        };
        let (news, others) = self.queue.drain(..).partition(is_news);
        self.queue = others;
        for queued in news {
            self.queued_bytes -= queued.bytes;
            round.admit(queued, bulletin);
        }
    }

    /// What to offer, once the round's files are written. It stays the same until it is answered.
    pub fn offer(&self) -> Option<&Offer> {
        self.round.as_ref()?.offer()
    }

    /// Ends the round with the answer to its offer.
    pub fn answered(&mut self, bulletin: Arc<Bulletin>, now: Now, out: &mut Vec<Output<Caller>>) {
        if let Some(round) = self.round.take() {
            round.finish(&bulletin, &mut self.shards, out);
        }
        let skipped = std::mem::take(&mut self.rounds_to_skip) * ROUND_TIME;
        if !skipped.is_zero() {
            self.only_news_until = now.elapsed + bulletin.rest + skipped;
        }
        self.rest_until = now.elapsed + bulletin.rest;
        self.learn(bulletin);
        self.follow_bulletin(out);
    }

    /// A node that can read `head` but not reach the committer can still send edges elsewhere.
    pub fn learn(&mut self, bulletin: Arc<Bulletin>) {
        if self.bulletin.as_ref().is_none_or(|known| known.snapshot <= bulletin.snapshot) {
            self.bulletin = Some(bulletin);
        }
    }

    /// Drops the shards that are no longer this node's or have moved on, and loads those it lacks.
    fn follow_bulletin(&mut self, out: &mut Vec<Output<Caller>>) {
        let Some(bulletin) = &self.bulletin else { return };
        self.shards.retain(|id, _| bulletin.shard(*id).is_some());
        for (id, news) in ShardId::all(bulletin.shards.len() as u32).zip(&bulletin.shards) {
            if let Some(Some(shard)) = self.shards.get(&id) {
                let moved_on = shard.snapshot <= bulletin.snapshot && shard.mark != news.mark;
                if moved_on || news.ingester != self.me {
                    self.shards.remove(&id);
                }
            }
            if news.ingester == self.me && !self.shards.contains_key(&id) {
                self.shards.insert(id, None);
                out.push(Output::Load(id));
            }
        }
    }

    /// Lets go of the callers that have waited for `patience`. A round that they are in carries on.
    pub fn release(&mut self, patience: Duration, now: Now, out: &mut Vec<Output<Caller>>) {
        let Some(cutoff) = now.elapsed.checked_sub(patience) else { return };
        let mut callers = self.round.as_mut().map_or(Vec::new(), |round| round.release(cutoff));
        while let Some(old) = self.queue.pop_front_if(|old| old.since < cutoff) {
            self.queued_bytes -= old.bytes;
            callers.push(old.caller);
        }
        out.extend(
            callers.into_iter().map(|caller| self.put_off(caller, "this lake node can't commit")),
        );
    }

    pub fn advance(&mut self, now: Now, rng: &mut impl Rng, out: &mut Vec<Output<Caller>>) {
        if now.elapsed < self.only_news_until && self.queued_bytes < HURRY_BYTES {
            if self.round.is_none() && self.queue.iter().any(is_news) {
                self.round = Some(Round::new(self.me));
                self.admit_news();
            }
            return;
        }
        let loading = self.shards.values().any(Option::is_none);
        let due = match loading {
            true => now.elapsed >= self.rest_until + LOAD_WAIT,
            false => now.elapsed >= self.rest_until || self.queued_bytes >= HURRY_BYTES,
        };
        if self.round.is_some() || !due {
            return;
        }
        let mut round = Round::new(self.me);
        if let Some(bulletin) = &self.bulletin {
            let mut bytes = 0;
            let mut shipments = Vec::new();
            while let Some(next) = self.queue.pop_front_if(|_| bytes < ROUND_BYTES) {
                bytes += next.bytes;
                shipments.push(next);
            }
            self.queued_bytes -= bytes;
            let new_id = || ObjectId::new(now.wall.max(bulletin.time), rng.random());
            round.fill(shipments, bulletin, &self.shards, new_id, out);
        }
        (self.round, self.round_began) = (Some(round), now.elapsed);
    }
}

fn is_news<Caller>(queued: &Queued<Caller>) -> bool {
    queued.shipment.records.is_empty() && queued.shipment.versions.is_empty()
}

pub(super) fn refusal<Caller>(caller: Caller, cause: &str) -> Output<Caller> {
    Output::Receipt(caller, Err(Code::Unavailable.error(format!("{cause}: ship again shortly"))))
}
