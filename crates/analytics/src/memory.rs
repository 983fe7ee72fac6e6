//! The memory that all queries on a node share.
//!
//! Operators that can spill split half of it fairly. Spilling itself takes memory that can't be
//! spilled, so if they could have it all, a sort that filled it could never get out again.
//!
//! What they take also counts against the node's budget, which reads of the past and replies share.
//! Once that is short and queries are its heaviest user, they spill sooner.

use crate::errors::too_large;
use datafusion::common::{DataFusionError, Result, resources_datafusion_err};
use datafusion::execution::memory_pool::*;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tidewater_model::memory::{Claim, MEMORY};

/// No database can have this name.
const USER: &str = "analysts' queries";
const TEXT: &str = "the text that a function makes";

#[derive(Debug)]
pub struct QueryMemory {
    bytes: usize,
    spillers: AtomicUsize,
    all: GreedyMemoryPool,
    spillable: FairSpillPool,
    claim: Mutex<Claim>,
}

impl QueryMemory {
    pub fn new(bytes: usize) -> Self {
        let (all, spillable) = (GreedyMemoryPool::new(bytes), FairSpillPool::new(bytes / 2));
        Self { bytes, spillers: 0.into(), all, spillable, claim: MEMORY.claim(USER).into() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn used_bytes(&self) -> usize {
        self.reserved()
    }

    /// Whether it has room for this much in all, and for this much in shares of those that can spill.
    pub fn could_hold(&self, bytes: usize, shares: usize) -> bool {
        bytes <= self.bytes && shares <= self.bytes / 2
    }

    pub fn is_nearly_unused(&self) -> bool {
        self.spillers.load(Relaxed) == 0
            && self.reserved() <= self.bytes / 8
            && !GROWING.is_locked()
    }

    fn share_of(&self, consumer: &MemoryConsumer) -> Option<&FairSpillPool> {
        consumer.can_spill().then_some(&self.spillable)
    }
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "lake.query_memory"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.share_of(consumer).inspect(|share| share.register(consumer));
        self.spillers.fetch_add(consumer.can_spill().into(), Relaxed);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.share_of(consumer).inspect(|share| share.unregister(consumer));
        self.spillers.fetch_sub(consumer.can_spill().into(), Relaxed);
    }

    fn grow(&self, held: &MemoryReservation, bytes: usize) {
        self.share_of(held.consumer()).inspect(|share| share.grow(held, bytes));
        self.all.grow(held, bytes);
        self.claim.lock().insist(self.all.reserved());
    }

    fn shrink(&self, held: &MemoryReservation, bytes: usize) {
        self.share_of(held.consumer()).inspect(|share| share.shrink(held, bytes));
        self.all.shrink(held, bytes);
        self.claim.lock().insist(self.all.reserved());
    }

    fn try_grow(&self, held: &MemoryReservation, bytes: usize) -> Result<()> {
        self.all.try_grow(held, bytes)?;
        let shared = self.share_of(held.consumer()).map(|share| share.try_grow(held, bytes));
        shared.unwrap_or(Ok(())).inspect_err(|_| self.all.shrink(held, bytes))?;
        let claimed = self.claim.lock().resize(self.all.reserved());
        claimed.map_err(|_| {
            self.shrink(held, bytes);
            resources_datafusion_err!("reads of the past and replies have some of it")
        })
    }

    fn reserved(&self) -> usize {
        self.all.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.all.memory_limit()
    }
}

/// Claims what parsing and planning SQL of this many tokens takes, unless that is little.
pub fn claim_for_sql(tokens: usize) -> tidewater_model::Result<Option<Claim>> {
    /// As measured for a long list of values, which is the only way to have very many.
    const BYTES_A_TOKEN: usize = 1400;
    const FEW_TOKENS: usize = 1000;
    if tokens < FEW_TOKENS {
        return Ok(None);
    }
    claim_bytes(tokens * BYTES_A_TOKEN).map(Some)
}

pub fn claim_bytes(bytes: usize) -> tidewater_model::Result<Claim> {
    let mut claim = MEMORY.claim(USER);
    claim.resize(bytes).map(|()| claim)
}

/// Shared by the functions that hold a claim. One that found no room beside them has it alone.
static GROWING: RwLock<()> = RwLock::new(());

pub fn text_too_large() -> tidewater_model::Error {
    too_large(TEXT)
}

/// A function's values for one batch of rows, while it makes them. No operator counts those.
#[derive(Default)]
pub struct Growing {
    claim: Option<(Claim, Option<RwLockReadGuard<'static, ()>>)>,
    is_alone: bool,
    was_refused: bool,
}

impl Growing {
    /// Less than this claims nothing, and more is claimed this much at a time.
    const STEP: usize = 4 << 20;

    /// Other functions let go at the end of their batch, even those of a run that has failed. So if
    /// there is no room, `make` runs again once they have.
    pub fn batch<T>(make: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        {
            let mut beside_others = Self::default();
            let made = make(&mut beside_others);
            if !beside_others.was_refused {
                return made;
            }
        }
        let _alone = GROWING.write();
        make(&mut Self { is_alone: true, ..Self::default() })
    }

    #[inline]
    pub fn cover(&mut self, bytes: usize) -> Result<()> {
        if bytes < Self::STEP {
            return Ok(());
        }
        let start = || (MEMORY.claim(USER), (!self.is_alone).then(|| GROWING.read()));
        let (claim, _) = self.claim.get_or_insert_with(start);
        if bytes <= claim.bytes() {
            return Ok(());
        }
        let claimed = claim.resize(bytes.next_multiple_of(Self::STEP));
        self.was_refused = claimed.is_err();
        claimed.map_err(|_| DataFusionError::ResourcesExhausted(TEXT.into()))
    }
}

impl fmt::Display for QueryMemory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.all.fmt(f)
    }
}
