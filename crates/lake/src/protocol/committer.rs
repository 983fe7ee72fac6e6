//! The committer: gathers offers into commits, and spreads the shards over the live nodes that keep up.
//!
//! Every node has one, which acts only while `head` names its node or its node is taking over. Two
//! may act at once: the conditional put lets one through, and the other then reads `head` again.

use super::progress::Progress;
use super::{Bulletin, Commit, Condition, Draft, Now, Offer, Output, State, Tag};
use crate::manifest::Head;
use rand::Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::lineage::{ClusterId, Heard, Sender};
use tidewater_model::planted::planted;

/// How long an offer waits for those of the other nodes.
const GATHER_TIME: Duration = Duration::from_millis(150);
/// Every node's rounds start at multiples of this on the committer's clock, so that their offers meet.
pub(super) const ROUND_TIME: Duration = Duration::from_millis(600);
/// A node that hasn't been heard from for this long loses its shards.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(3);
/// Offers beyond this many are turned away, and come again.
const MAX_OFFERS: usize = 4096;

pub(super) struct Committer<Caller> {
    me: NodeId,
    cluster: ClusterId,
    shards: u32,
    pub has_committed: bool,
    /// The cluster has had a lake, and nobody knows how far its ids went.
    pub replaces_a_lake: bool,
    /// The `head` to build on, while this node is the committer. No tag means an empty lake.
    base: Option<(State, Option<Tag>)>,
    members: BTreeMap<NodeId, Duration>,
    waiting: Vec<(Caller, Offer)>,
    /// When the waiting offers are committed, whoever is missing.
    due: Duration,
    next_round: Duration,
    /// Until then more records are expected. A shredding waits for them, and so costs no commit.
    busy_until: Duration,
    putting: Option<(State, Vec<Caller>)>,
    pub progress: Progress,
    /// How long a round may take on any node, with the store as slow as it is now.
    pub by_the_store: Duration,
    /// The committer that this node takes over from for being too slow, and that its claim relieves.
    pub ousts: Option<NodeId>,
}

impl<Caller> Committer<Caller> {
    pub fn new(me: NodeId, cluster: ClusterId, shards: u32) -> Self {
        let (members, waiting, due, next_round, busy_until) = Default::default();
        let (has_committed, replaces_a_lake, base, putting) = (false, false, None, None);
        Self {
            me,
            cluster,
            shards,
            has_committed,
            replaces_a_lake,
            base,
            members,
            waiting,
            due,
            next_round,
            busy_until,
            putting,
            progress: Progress::default(),
            by_the_store: Duration::ZERO,
            ousts: None,
        }
    }

    pub fn is_acting(&self) -> bool {
        self.base.is_some() || self.putting.is_some()
    }

    /// Starts to act, or carries on, from a `head` that was just read.
    pub fn act(&mut self, state: State, tag: Option<Tag>, now: Now) {
        if !self.is_acting() {
            // Nobody could report to this node until now, so all get a fresh start, apart from a
            // committer that it ousts.
            let owners = state.head.shards.iter().map(|shard| shard.ingester);
            let trusted = owners.filter(|node| *node != state.head.committer).chain([self.me]);
            self.members.extend(trusted.map(|node| (node, now.elapsed)));
        }
        let newest = self.base.as_ref().map(|(base, _)| base.head.snapshot);
        if self.putting.is_none() && newest.is_none_or(|newest| newest <= state.head.snapshot) {
            self.base = Some((state, tag));
        }
    }

    /// Stops, if `head` has passed to another node since this one last saw it.
    pub fn yield_to(&mut self, state: &State, out: &mut Vec<Output<Caller>>) {
        if self.base.as_ref().is_some_and(|(base, _)| base.head.snapshot < state.head.snapshot) {
            self.stop(out);
        }
    }

    /// A waiting offer's sender that `suspects` the `head` that would be built on.
    pub fn doubter(&self, suspects: impl Fn(&Head, &Sender) -> bool) -> Option<&Sender> {
        let (base, _) = self.base.as_ref()?;
        let mut senders = self.waiting.iter().flat_map(|(_, offer)| &offer.senders);
        senders.find(|sender| suspects(&base.head, sender))
    }

    pub fn stop(&mut self, out: &mut Vec<Output<Caller>>) {
        (self.base, self.ousts) = (None, None);
        out.extend(self.waiting.drain(..).map(|(caller, _)| Output::Answer(caller, None)));
    }

    pub fn hear(&mut self, from: NodeId, now: Now) {
        self.members.insert(from, now.elapsed);
    }

    pub fn offer(&mut self, caller: Caller, offer: Offer, now: Now, out: &mut Vec<Output<Caller>>) {
        if !self.is_acting() || self.waiting.len() >= MAX_OFFERS {
            return out.push(Output::Answer(caller, None));
        }
        self.progress.see(&offer, now.elapsed);
        if !offer.batches.is_empty() {
            self.busy_until = now.elapsed + 2 * ROUND_TIME;
        }
        if offer.from.is_some() {
            let into_round = now.elapsed.as_micros() % ROUND_TIME.as_micros();
            self.next_round = now.elapsed + ROUND_TIME - Duration::from_micros(into_round as u64);
        }
        let soon = now.elapsed + GATHER_TIME;
        let due = if self.can_wait(&offer) { soon.max(self.busy_until) } else { soon };
        self.due = if self.waiting.is_empty() { due } else { due.min(self.due) };
        self.waiting.push((caller, offer));
    }

    /// Other rewrites, and the shreddings of a backlog, have more waiting behind them.
    fn can_wait(&self, offer: &Offer) -> bool {
        let state = self.base.as_ref().map(|it| &it.0).or(self.putting.as_ref().map(|it| &it.0));
        offer.rewrite.as_ref().zip(state).is_some_and(|(rewrite, state)| {
            let shard = state.head.shard(rewrite.shard);
            shard.is_ok_and(|shard| shard.taken_to < rewrite.taken_to && shard.pages.is_empty())
        })
    }

    /// `tag` is `None` if the put failed or may have. Either way nothing is assumed: the writers
    /// offer again, and learn their fate from a later `head`.
    pub fn put_done(&mut self, tag: Option<Tag>, now: Now, out: &mut Vec<Output<Caller>>) {
        let Some((state, callers)) = self.putting.take() else { return };
        let bulletin = tag.is_some().then(|| self.bulletin(&state, now));
        out.extend(callers.into_iter().map(|caller| Output::Answer(caller, bulletin.clone())));
        match tag {
            Some(tag) => (self.base, self.has_committed) = (Some((state, Some(tag))), true),
            None => self.stop(out),
        }
    }

    pub fn advance(&mut self, now: Now, rng: &mut impl Rng, out: &mut Vec<Output<Caller>>) {
        self.members.retain(|_, heard| now.elapsed < *heard + MEMBER_TIMEOUT);
        let Some((base, tag)) = &self.base else { return };
        let claiming = tag.is_none() || !self.has_committed || base.head.committer != self.me;
        // Only the last committer knew how far its ids went, and the store may have been put back.
        let jumping = if tag.is_some() { claiming } else { self.replaces_a_lake };
        if !claiming && !self.has_gathered(now) {
            return;
        }
        let mut owners: Vec<_> = base.head.shards.iter().map(|shard| shard.ingester).collect();
        if tag.is_none() {
            owners.resize(self.shards as usize, self.me);
        }
        let live = || self.members.keys().copied();
        let mut able = Vec::from_iter(live().filter(|it| !base.head.is_relieved(*it, now.wall)));
        let nodes = (&able[..], base.head.relieved(now.wall).next().is_some());
        let laggard = (self.ousts.take())
            .or_else(|| self.progress.find_laggard(&owners, nodes, self.by_the_store, now.elapsed));
        let laggard = laggard.filter(|_| !planted("keep-a-laggard"));
        able.retain(|node| Some(*node) != laggard);
        // A slow node is better than none.
        let heirs = if able.is_empty() { live().collect() } else { able };
        let moved = spread(&mut owners, heirs.into_iter());
        // A jump takes no offer, so that the id before a record's is never a skipped one.
        let taken = if jumping { 0 } else { self.waiting.len() };
        let (callers, offers): (Vec<_>, Vec<_>) = self.waiting.drain(..taken).unzip();
        let has_senders = offers.iter().any(|offer| !offer.senders.is_empty());
        let naming = base.head.lineage.is_none() && (tag.is_none() || has_senders || jumping);
        let is_new = |sender| base.head.lineage.iter().any(|it| it.lacks_incarnation_of(sender));
        let has_begun_again = offers.iter().flat_map(|offer| &offer.senders).any(is_new);
        if !claiming && !naming && !moved && !has_begun_again && offers.iter().all(Offer::is_empty)
        {
            let bulletin = Some(self.bulletin(base, now));
            return out.extend(callers.into_iter().map(|to| Output::Answer(to, bulletin.clone())));
        }

        let mut draft = Draft::after(base, now.wall);
        draft.head.committer = self.me;
        if let Some(node) = laggard {
            tracing::warn!(%node, "a lake node has fallen behind the others, which take over its work");
            draft.head.relieve(node, now.wall);
        }
        if naming {
            draft.found(self.cluster, self.me, self.shards);
        }
        if jumping {
            draft.jump(tag.is_none().then_some(Heard::OF_SOME_LAKE).as_slice());
        }
        draft.head.shards.iter_mut().zip(owners).for_each(|(shard, node)| shard.ingester = node);
        offers.iter().for_each(|offer| draft.add(offer));
        let (state, objects) = draft.finish(rng);
        let condition = match tag {
            _ if planted("put-head-unconditionally") => Condition::None,
            Some(tag) => Condition::Matches(tag.clone()),
            None => Condition::Absent,
        };
        out.push(Output::PutHead(Commit { state: state.clone(), objects, condition }));
        (self.base, self.putting) = (None, Some((state, callers)));
    }

    fn bulletin(&self, state: &State, now: Now) -> Arc<Bulletin> {
        let rest = self.next_round.saturating_sub(now.elapsed);
        let share_bytes = Bulletin::share(&state.head, self.progress.rate());
        Bulletin { rest, share_bytes, ..Bulletin::of(state) }.into()
    }

    fn has_gathered(&self, now: Now) -> bool {
        let rounds = self.waiting.iter().filter(|(_, offer)| offer.from.is_some()).count();
        !self.waiting.is_empty() && (rounds >= self.members.len() || now.elapsed >= self.due)
    }
}

/// Evens out the shards over the live nodes with the fewest moves. Says whether any moved.
fn spread(owners: &mut [NodeId], live: impl Iterator<Item = NodeId>) -> bool {
    let mut loads: BTreeMap<_, _> = live.map(|node| (node, 0usize)).collect();
    for owner in &*owners {
        loads.entry(*owner).and_modify(|load| *load += 1);
    }
    let mut moved = false;
    // Shards without a live owner go first, as placing them may be enough.
    for orphans in [true, false] {
        for owner in owners.iter_mut() {
            let load = loads.get(owner).copied();
            if load.is_none() != orphans {
                continue;
            }
            let lightest = loads.iter().map(|(node, load)| (*load, *node)).min();
            let Some((least, lightest)) = lightest else { return false };
            if load.is_none_or(|load| load > least + 1) {
                loads.entry(*owner).and_modify(|load| *load -= 1);
                loads.insert(lightest, least + 1);
                (*owner, moved) = (lightest, true);
            }
        }
    }
    moved
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spread_over(owners: [u32; 6], live: &[u32]) -> [u32; 6] {
        let mut owners = owners.map(NodeId);
        spread(&mut owners, live.iter().copied().map(NodeId));
        owners.map(|node| node.0)
    }

    #[test]
    fn shards_move_only_as_far_as_balance_needs() {
        assert_eq!(spread_over([1, 1, 1, 2, 2, 2], &[1, 2]), [1, 1, 1, 2, 2, 2]);
        assert_eq!(spread_over([1, 1, 1, 2, 2, 2], &[1, 2, 3]), [3, 1, 1, 3, 2, 2]);
        assert_eq!(spread_over([3, 1, 1, 3, 2, 2], &[1, 3]), [3, 1, 1, 3, 1, 3]);
        assert_eq!(spread_over([3, 1, 1, 3, 2, 2], &[]), [3, 1, 1, 3, 2, 2]);
    }
}
