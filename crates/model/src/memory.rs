//! The one budget that a node's requests share: for their bodies, sorts, transactions, replies and
//! queries.
//!
//! Whoever needs much memory holds a [`Claim`] on it, in the name of a database. Small needs claim
//! nothing, so ordinary requests never come here. While there is room, anyone may have it. Once
//! there isn't, the name that holds the most is refused, and for any other name the heaviest one's
//! oldest claims are revoked. Their holders notice soon, and let go.
//!
//! Some memory is *draining*: it can't be revoked, but comes back by itself, as a commit's does once
//! it is on disk. Work that would fit after that waits for it, and is not refused.

use crate::{Code, Result};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};
use std::time::Duration;

/// This process's budget. It has no limit until a node gives it one.
pub static MEMORY: Memory = Memory::new(usize::MAX / 2);

/// The user for memory that is no database's, or that of one that its client may not use.
pub const NO_DATABASE: &str = "";

/// Revoked memory takes a moment to come back, and meanwhile the limit may be passed by a quarter.
const LEEWAY_DIVISOR: usize = 4;
/// The allocator keeps freed memory apart for this many sets of threads, each up to the peak.
const ARENAS: usize = 8;
/// A claim of up to a sixteenth of the limit tries the leeway before it waits.
const SMALL_DIVISOR: usize = 16;
/// How often a claim that waits looks again, and how many times: 20 s in all.
const LOOK_EVERY: Duration = Duration::from_millis(20);
const LOOKS: u32 = 1000;

#[derive(Debug)]
pub struct Memory {
    ledger: Mutex<Ledger>,
    is_full: AtomicBool,
    waiting: AtomicUsize,
    much_is_freed: Condvar,
    drained: Condvar,
}

#[derive(Debug)]
struct Ledger {
    limit: usize,
    held: usize,
    /// The part of `held` that comes back by itself.
    draining: usize,
    /// Since anyone last waited for it.
    freed: usize,
    /// The most that was held in that time.
    peak: usize,
    last_claim: u64,
    refusals: u64,
    users: BTreeMap<Arc<str>, User>,
}

#[derive(Debug, Default)]
struct User {
    held: usize,
    /// Oldest first.
    revocable: BTreeMap<u64, Revocable>,
}

#[derive(Debug)]
struct Revocable {
    bytes: usize,
    revoked: Arc<AtomicBool>,
    waker: Option<Waker>,
}

/// Some of the budget, which goes back when this is dropped.
#[derive(Debug)]
pub struct Claim {
    memory: &'static Memory,
    user: Arc<str>,
    number: u64,
    bytes: usize,
    /// `None` if its holder has no way to let go early.
    revoked: Option<Arc<AtomicBool>>,
    is_draining: bool,
}

impl Memory {
    pub const fn new(limit: usize) -> Self {
        let ledger = Ledger {
            limit,
            held: 0,
            draining: 0,
            freed: 0,
            peak: 0,
            last_claim: 0,
            refusals: 0,
            users: BTreeMap::new(),
        };
        Self {
            ledger: Mutex::new(ledger),
            is_full: AtomicBool::new(false),
            waiting: AtomicUsize::new(0),
            much_is_freed: Condvar::new(),
            drained: Condvar::new(),
        }
    }

    pub fn set_limit(&self, bytes: usize) {
        self.lock().limit = bytes;
    }

    pub fn limit_bytes(&self) -> usize {
        self.lock().limit
    }

    /// Whether anyone is waiting for memory to drain.
    pub fn is_awaited(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    pub fn held_bytes(&self) -> usize {
        self.lock().held
    }

    /// How often a claim or a request has been refused, or a claim revoked, for lack of room.
    pub fn refusals(&self) -> u64 {
        self.lock().refusals
    }

    /// Blocks until a quarter of the budget has been given back since it last returned. That
    /// doesn't count if little was held at once, as the same memory was then used again and again.
    pub fn wait_until_much_is_freed(&self) {
        let waited = self.much_is_freed.wait_while(self.lock(), |ledger| !ledger.has_freed_much());
        let mut ledger = waited.unwrap_or_else(PoisonError::into_inner);
        (ledger.freed, ledger.peak) = (0, ledger.held);
    }

    /// An empty claim, whose holder keeps whatever it gets until it is done.
    pub fn claim(&'static self, user: &str) -> Claim {
        let mut ledger = self.lock();
        ledger.last_claim += 1;
        Claim {
            memory: self,
            user: user.into(),
            number: ledger.last_claim,
            bytes: 0,
            revoked: None,
            is_draining: false,
        }
    }

    /// For bytes that are only passing through, and so are draining and too late to refuse.
    pub fn claim_in_transit(&'static self, bytes: usize) -> Claim {
        let mut claim = self.claim(NO_DATABASE);
        claim.start_draining();
        claim.insist(bytes);
        claim
    }

    /// An empty claim, whose holder watches for it to be revoked.
    pub fn revocable_claim(&'static self, user: &str) -> Claim {
        let mut claim = self.claim(user);
        claim.revoked = Some(Arc::default());
        claim
    }

    /// Refuses new work of the heaviest user while the budget is overdrawn.
    pub fn admit(&self, user: &str) -> Result<()> {
        if self.is_full.load(Relaxed) && self.lock().heaviest().is_some_and(|it| &*it == user) {
            self.lock().refusals += 1;
            return Err(shortage());
        }
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Ledger {
    fn heaviest(&self) -> Option<Arc<str>> {
        self.users.iter().max_by_key(|(_, user)| user.held).map(|(name, _)| name.clone())
    }

    fn is_past_leeway(&self) -> bool {
        self.held > self.limit + self.limit / LEEWAY_DIVISOR
    }

    /// What is draining may use the leeway, so that it costs nobody a reply or a request.
    fn is_overdrawn(&self) -> bool {
        self.held - self.draining > self.limit || self.is_past_leeway()
    }

    /// Whether this much more doesn't fit now, and will once all that is draining has come back.
    fn will_fit(&self, more: usize) -> bool {
        self.held + more > self.limit && self.held - self.draining + more <= self.limit
    }

    fn has_freed_much(&self) -> bool {
        let leeway = self.limit / LEEWAY_DIVISOR;
        self.freed >= leeway && self.peak >= leeway / ARENAS
    }

    fn record(&mut self, claim: &mut Claim, bytes: usize) {
        self.freed = self.freed.saturating_add(claim.bytes.saturating_sub(bytes));
        self.peak = self.peak.max(self.held);
        if self.has_freed_much() {
            claim.memory.much_is_freed.notify_one();
        }
        let user = self.users.entry(claim.user.clone()).or_default();
        user.held = user.held - claim.bytes + bytes;
        self.held = self.held - claim.bytes + bytes;
        if claim.is_draining {
            self.draining = self.draining - claim.bytes + bytes;
            claim.memory.drained.notify_all();
        }
        claim.bytes = bytes;
        match claim.revoked.clone().filter(|_| bytes > 0) {
            Some(revoked) => {
                let new = Revocable { bytes, revoked, waker: None };
                user.revocable.entry(claim.number).or_insert(new).bytes = bytes;
            }
            None => _ = user.revocable.remove(&claim.number),
        }
        if user.held == 0 {
            self.users.remove(&claim.user);
        }
        claim.memory.is_full.store(self.is_overdrawn(), Relaxed);
    }

    /// Revokes enough of a user's claims to make up what is overdrawn, counting those that are
    /// revoked already.
    fn revoke(&mut self, user: &str) {
        let mut overdrawn = self.held.saturating_sub(self.limit);
        for claim in self.users.get_mut(user).into_iter().flat_map(|it| it.revocable.values_mut()) {
            if overdrawn == 0 {
                break;
            }
            overdrawn = overdrawn.saturating_sub(claim.bytes);
            self.refusals += u64::from(!claim.revoked.swap(true, Relaxed));
            claim.waker.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl Claim {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// If this fails, the claim is as it was. It never fails to shrink.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        self.resize_in(&mut self.memory.lock(), bytes)
    }

    /// As [`Claim::resize`], but it blocks for a while if memory that is draining will make room.
    pub fn resize_or_wait(&mut self, bytes: usize, is_wanted: impl Fn() -> bool) -> Result<()> {
        let (memory, more) = (self.memory, bytes.saturating_sub(self.bytes));
        for _ in (0..LOOKS).take_while(|_| more > 0 && is_wanted()) {
            let mut ledger = memory.lock();
            if !ledger.will_fit(more) {
                return self.resize_in(&mut ledger, bytes);
            }
            if bytes <= ledger.limit / SMALL_DIVISOR && self.resize_in(&mut ledger, bytes).is_ok() {
                return Ok(());
            }
            memory.waiting.fetch_add(1, Relaxed);
            drop(memory.drained.wait_timeout_while(ledger, LOOK_EVERY, |it| it.will_fit(more)));
            memory.waiting.fetch_sub(1, Relaxed);
        }
        self.resize(bytes)
    }

    /// From now on it can't be revoked, and its holder lets go of it without any client's help.
    pub fn start_draining(&mut self) {
        if !std::mem::replace(&mut self.is_draining, true) {
            let mut ledger = self.memory.lock();
            ledger.draining += self.bytes;
            self.revoked = None;
            ledger.record(self, self.bytes);
        }
    }

    fn resize_in(&mut self, ledger: &mut Ledger, bytes: usize) -> Result<()> {
        let before = self.bytes;
        if bytes > ledger.limit.max(before) {
            return Err(Code::TooLarge.error(format!(
                "the request needs more than the {} MiB of memory that this node has for all \
                 requests: add an index or a filter, or do the work in parts",
                ledger.limit >> 20
            )));
        }
        ledger.record(self, bytes);
        if bytes <= before || ledger.held <= ledger.limit {
            return Ok(());
        }
        let other = ledger.heaviest().filter(|heaviest| *heaviest != self.user);
        other.as_ref().inspect(|other| ledger.revoke(other));
        if other.is_none() || ledger.is_past_leeway() {
            ledger.record(self, before);
            ledger.refusals += 1;
            return Err(shortage());
        }
        Ok(())
    }

    /// For memory that is in use already, and too late to refuse. If there is no room, the heaviest
    /// user's claims are revoked, which may be this one.
    pub fn insist(&mut self, bytes: usize) {
        let mut ledger = self.memory.lock();
        ledger.record(self, bytes);
        if ledger.is_overdrawn()
            && let Some(heaviest) = ledger.heaviest()
        {
            ledger.revoke(&heaviest);
        }
        // The heaviest may have nothing to give up, which must not let the others grow for ever.
        if ledger.is_past_leeway() {
            let able = ledger.users.iter().filter(|(_, user)| !user.revocable.is_empty());
            let next = able.max_by_key(|(_, user)| user.held).map(|(name, _)| name.clone());
            next.inspect(|next| ledger.revoke(next));
        }
    }

    /// Fails once the claim has been revoked.
    pub fn check(&self) -> Result<()> {
        match self.revoked.as_ref().is_some_and(|revoked| revoked.load(Relaxed)) {
            true => Err(shortage()),
            false => Ok(()),
        }
    }

    /// Ready once the claim has been revoked. An empty claim must be polled again after it grows.
    pub fn poll_revoked(&self, waker: &Waker) -> Poll<crate::Error> {
        if self.bytes > 0 {
            let mut ledger = self.memory.lock();
            let user = ledger.users.get_mut(&self.user);
            if let Some(claim) = user.and_then(|user| user.revocable.get_mut(&self.number)) {
                claim.waker = Some(waker.clone());
            }
        }
        self.check().err().map_or(Poll::Pending, Poll::Ready)
    }
}

/// Keeps `claim` until the last part of `bytes` is dropped.
pub fn claimed(bytes: Bytes, claim: Claim) -> Bytes {
    struct Claimed(Bytes, #[expect(dead_code, reason = "held for its drop")] Claim);
    impl AsRef<[u8]> for Claimed {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Claimed(bytes, claim))
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.memory.lock().record(self, 0);
        }
    }
}

fn shortage() -> crate::Error {
    Code::Unavailable.error(
        "this node's memory for requests is used up, and this database's are among the largest: \
         try again, with fewer large sorts, transactions or replies at once",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hold(memory: &'static Memory, user: &str, bytes: usize) -> Result<Claim> {
        let mut claim = memory.revocable_claim(user);
        claim.resize(bytes).map(|()| claim)
    }

    #[test]
    fn the_heaviest_user_is_refused_and_makes_room_for_others() {
        static BUDGET: Memory = Memory::new(100);
        let heavy = [30, 30, 30].map(|bytes| hold(&BUDGET, "heavy", bytes).unwrap());
        assert_eq!(hold(&BUDGET, "heavy", 11).err().unwrap().code, Code::Unavailable);
        assert!(heavy.iter().all(|claim| claim.check().is_ok()));

        let light = hold(&BUDGET, "light", 20).unwrap();
        assert_eq!(heavy.each_ref().map(|claim| claim.check().is_ok()), [false, true, true]);
        assert!(BUDGET.admit("heavy").is_err() && BUDGET.admit("light").is_ok());
        // Until the revoked memory is back, there is only the leeway.
        assert!(hold(&BUDGET, "other", 16).is_err());
        drop(heavy);
        assert!(light.check().is_ok() && BUDGET.admit("light").is_ok());
        assert_eq!(BUDGET.held_bytes(), 20);
    }

    #[test]
    fn a_claim_waits_for_memory_that_is_draining_and_for_no_other() {
        static BUDGET: Memory = Memory::new(160);
        let mut commit = hold(&BUDGET, "a", 150).unwrap();
        let grow = |user, bytes| BUDGET.claim(user).resize_or_wait(bytes, || true);
        assert_eq!(grow("a", 100).unwrap_err().code, Code::Unavailable);
        commit.start_draining();
        commit.insist(155);
        grow("small", 10).unwrap();
        assert!(BUDGET.claim("a").resize_or_wait(100, || false).is_err());
        std::thread::scope(|threads| {
            let next = threads.spawn(|| grow("a", 100));
            while !BUDGET.is_awaited() && !next.is_finished() {
                std::thread::yield_now();
            }
            assert!(commit.check().is_ok());
            drop(commit);
            next.join().unwrap().unwrap();
        });
        assert_eq!(BUDGET.held_bytes(), 0);
    }

    #[test]
    fn bytes_in_transit_displace_nothing_within_the_leeway() {
        static BUDGET: Memory = Memory::new(100);
        let reply = hold(&BUDGET, "a", 90).unwrap();
        let _passing = BUDGET.claim_in_transit(30);
        assert!(reply.check().is_ok() && BUDGET.admit("a").is_ok());
        let _more = BUDGET.claim_in_transit(10);
        assert!(reply.check().is_err() && BUDGET.admit("a").is_err());
    }

    #[test]
    fn unread_replies_are_revoked_even_if_the_heaviest_has_none() {
        static BUDGET: Memory = Memory::new(100);
        let mut commit = BUDGET.claim("heavy");
        commit.insist(100);
        let kept = ["a", "b"].map(|user| {
            let mut reply = BUDGET.revocable_claim(user);
            reply.insist(20);
            reply
        });
        assert!(kept.iter().any(|reply| reply.check().is_err()));
    }

    #[test]
    fn small_claims_that_come_and_go_never_add_up_to_much() {
        static BUDGET: Memory = Memory::new(3200);
        (0..100).for_each(|_| drop(hold(&BUDGET, "a", 99).unwrap()));
        assert!(!BUDGET.lock().has_freed_much());
        (0..8).for_each(|_| drop(hold(&BUDGET, "a", 100).unwrap()));
        BUDGET.wait_until_much_is_freed();
        assert!(!BUDGET.lock().has_freed_much());
    }

    #[test]
    fn more_than_the_whole_budget_is_not_worth_another_try() {
        static BUDGET: Memory = Memory::new(100);
        assert_eq!(hold(&BUDGET, "a", 101).err().unwrap().code, Code::TooLarge);
        assert_eq!(BUDGET.held_bytes(), 0);
    }

    #[test]
    fn memory_that_is_too_late_to_refuse_displaces_the_oldest() {
        static BUDGET: Memory = Memory::new(100);
        let light = hold(&BUDGET, "light", 10).unwrap();
        let replies = [(); 4].map(|()| {
            let mut reply = BUDGET.revocable_claim("heavy");
            reply.insist(40);
            reply
        });
        assert_eq!(replies.each_ref().map(|it| it.check().is_ok()), [false, false, true, true]);
        assert!(light.check().is_ok());
    }
}
