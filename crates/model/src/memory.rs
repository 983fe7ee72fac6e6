//! The one budget that a node's requests share: for their bodies, sorts, transactions, replies and
//! queries.
//!
//! Whoever needs much memory holds a [`Claim`] on it, in the name of a database. Small needs claim
//! nothing, so ordinary requests never come here. While there is room, anyone may have it. Once
//! there isn't, the name that holds the most is refused, and for any other name the heaviest one's
//! oldest claims are revoked. Their holders notice soon, and let go.

use crate::{Code, Result};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};

/// This process's budget. It has no limit until a node gives it one.
pub static MEMORY: Memory = Memory::new(usize::MAX / 2);

/// Revoked memory takes a moment to come back, and meanwhile the limit may be passed by a quarter.
const LEEWAY_DIVISOR: usize = 4;

#[derive(Debug)]
pub struct Memory {
    ledger: Mutex<Ledger>,
    is_full: AtomicBool,
    much_is_freed: Condvar,
}

#[derive(Debug)]
struct Ledger {
    limit: usize,
    held: usize,
    /// Since anyone last waited for it.
    freed: usize,
    last_claim: u64,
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
}

impl Memory {
    pub const fn new(limit: usize) -> Self {
        let ledger = Ledger { limit, held: 0, freed: 0, last_claim: 0, users: BTreeMap::new() };
        Self {
            ledger: Mutex::new(ledger),
            is_full: AtomicBool::new(false),
            much_is_freed: Condvar::new(),
        }
    }

    pub fn set_limit(&self, bytes: usize) {
        self.lock().limit = bytes;
    }

    pub fn held_bytes(&self) -> usize {
        self.lock().held
    }

    /// Blocks until a quarter of the budget has been given back since it last returned.
    pub fn wait_until_much_is_freed(&self) {
        let waited = self.much_is_freed.wait_while(self.lock(), |ledger| !ledger.has_freed_much());
        waited.unwrap_or_else(PoisonError::into_inner).freed = 0;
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
        }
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

    fn has_freed_much(&self) -> bool {
        self.freed >= self.limit / LEEWAY_DIVISOR
    }

    fn record(&mut self, claim: &mut Claim, bytes: usize) {
        self.freed = self.freed.saturating_add(claim.bytes.saturating_sub(bytes));
        if self.has_freed_much() {
            claim.memory.much_is_freed.notify_one();
        }
        let user = self.users.entry(claim.user.clone()).or_default();
        user.held = user.held - claim.bytes + bytes;
        self.held = self.held - claim.bytes + bytes;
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
        claim.memory.is_full.store(self.held > self.limit, Relaxed);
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
            claim.revoked.store(true, Relaxed);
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
        let (mut ledger, before) = (self.memory.lock(), self.bytes);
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
        if other.is_none() || ledger.held > ledger.limit + ledger.limit / LEEWAY_DIVISOR {
            ledger.record(self, before);
            return Err(shortage());
        }
        Ok(())
    }

    /// For memory that is in use already, and too late to refuse. If there is no room, the heaviest
    /// user's claims are revoked, which may be this one.
    pub fn insist(&mut self, bytes: usize) {
        let mut ledger = self.memory.lock();
        ledger.record(self, bytes);
        if ledger.held > ledger.limit
            && let Some(heaviest) = ledger.heaviest()
        {
            ledger.revoke(&heaviest);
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
