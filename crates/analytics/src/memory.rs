//! The memory that all queries on a node share.
//!
//! Operators that can spill split half of it fairly. Spilling itself takes memory that can't be
//! spilled, so if they could have it all, a sort that filled it could never get out again.
//!
//! What they take also counts against the node's budget, which reads of the past and replies share.
//! Once that is short and queries are its heaviest user, they spill sooner.

use crate::errors::too_large;
use datafusion::common::{DataFusionError, Result, resources_err};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tidewater_model::memory::{Claim, MEMORY};

/// No database can have this name.
const USER: &str = "analysts' queries";
const TEXT: &str = "the text that a function makes";

#[derive(Debug)]
pub struct QueryMemory {
    bytes: usize,
    held: Mutex<(Usage, Claim)>,
}

/// What some operators have reserved, and how many of them can spill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub bytes: usize,
    pub spillers: usize,
}

impl Usage {
    pub fn plus(self, more: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(more.bytes),
            spillers: self.spillers + more.spillers,
        }
    }

    pub fn minus(self, less: Self) -> Self {
        Self { bytes: self.bytes - less.bytes, spillers: self.spillers - less.spillers }
    }
}

impl QueryMemory {
    pub fn new(bytes: usize) -> Self {
        Self { bytes, held: (Usage::default(), MEMORY.claim(USER)).into() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn usage(&self) -> Usage {
        self.held.lock().0
    }

    /// Whether it has room for all this, with such a share for each operator that can spill.
    pub fn could_hold(&self, all: Usage, share: usize) -> bool {
        all.bytes <= self.bytes && share.saturating_mul(all.spillers) <= self.bytes / 2
    }

    pub fn is_nearly_unused(&self) -> bool {
        self.is_nearly_unused_beside(Usage::default()) && !GROWING.is_locked()
    }

    pub fn is_nearly_unused_beside(&self, own: Usage) -> bool {
        let others = self.usage().minus(own);
        others.spillers == 0 && others.bytes <= self.bytes / 8
    }

    pub fn grow(&self, more: Usage) {
        self.change(|usage| usage.plus(more));
    }

    pub fn shrink(&self, less: Usage) {
        self.change(|usage| usage.minus(less));
    }

    fn change(&self, change: impl FnOnce(Usage) -> Usage) {
        let (usage, claim) = &mut *self.held.lock();
        *usage = change(*usage);
        if usage.bytes != claim.bytes() {
            claim.insist(usage.bytes);
        }
    }

    /// `share` is all that the operator would then have, or zero if it can't spill.
    pub fn try_grow(&self, operator: &str, bytes: usize, share: usize) -> Result<()> {
        let (usage, claim) = &mut *self.held.lock();
        let wanted = usage.plus(Usage { bytes, spillers: 0 });
        if !self.could_hold(wanted, share) {
            return resources_err!("{operator} found no room for {bytes} more bytes");
        }
        if claim.resize(wanted.bytes).is_err() {
            return resources_err!("reads of the past and replies have some of it");
        }
        *usage = wanted;
        Ok(())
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

pub fn text_refused() -> DataFusionError {
    DataFusionError::ResourcesExhausted(TEXT.into())
}

/// What [`text_refused`] becomes for a user.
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
        claimed.map_err(|_| text_refused())
    }
}
