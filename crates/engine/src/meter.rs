//! Counts a call's work against its budget and the stated limits, and remembers why it stopped.
//!
//! SQLite's callbacks can only say "stop", which SQLite turns into an error of its own. The reason
//! waits here, and replaces that error.

use crate::sqlite::Halt;
use crate::{Budget, Outcome, PageFault};
use std::cell::{Cell, OnceCell, RefCell};
use std::time::{Duration, Instant};
use tidewater_model::{Code, Error, Version, limits};

/// Work is counted in steps of SQLite's virtual machine, which take some 20 ns each.
const INLINE_STEPS: u64 = 50_000;
pub const STATEMENT_STEPS: u64 = 100;
pub const PAGE_STEPS: u64 = 40;
pub const BYTES_TO_A_STEP: usize = 8;

/// One step can take as long as its value is large, so inline values are kept small.
const INLINE_VALUE_BYTES: usize = 64 << 10;
const SCRATCH_BYTES: usize = 1 << 30;

/// Why a whole call came to nothing.
#[derive(Debug)]
pub enum Stop {
    OverBudget,
    MustWait,
    NeedsUpgrade(Version),
    Refused(Error),
}

impl Stop {
    /// For calls that have the full budget and the write lock.
    pub fn into_error(self) -> Error {
        match self {
            Self::Refused(error) => error,
            other => Code::Unavailable.error(format!("the home gave up ({other:?}): try again")),
        }
    }
}

impl From<Stop> for Outcome {
    fn from(stop: Stop) -> Self {
        match stop {
            Stop::OverBudget => Self::OverBudget,
            Stop::MustWait => Self::MustWait,
            Stop::NeedsUpgrade(version) => Self::NeedsUpgrade(version),
            Stop::Refused(error) => Self::Refused(error),
        }
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

/// One of the engine's own statements failed.
impl From<rusqlite::Error> for Stop {
    fn from(error: rusqlite::Error) -> Self {
        Code::Unavailable.error(format!("SQLite failed on the database: {error}")).into()
    }
}

impl From<PageFault> for Stop {
    fn from(fault: PageFault) -> Self {
        match fault {
            PageFault::WouldBlock => Self::OverBudget,
            PageFault::Failed(cause) => Code::Unavailable
                .error(format!("a page of the database can't be read ({cause}): try again"))
                .into(),
        }
    }
}

pub struct Meter {
    budget: Budget,
    steps: Cell<u64>,
    /// When the call's first statement started, if it is timed.
    started: OnceCell<Instant>,
    deadline: Cell<Option<Instant>>,
    scratch_bytes: Cell<usize>,
    pub most_scratch_bytes: Cell<usize>,
    stop: RefCell<Option<Stop>>,
    /// The limit that the running statement has passed.
    excess: RefCell<Option<Error>>,
}

impl Meter {
    pub fn new(budget: Budget) -> Self {
        let (steps, started, deadline, scratch_bytes, stop, excess) = Default::default();
        let most_scratch_bytes = SCRATCH_BYTES.into();
        Self { budget, steps, started, deadline, scratch_bytes, most_scratch_bytes, stop, excess }
    }

    pub fn is_inline(&self) -> bool {
        self.budget == Budget::Inline
    }

    pub fn value_bytes(&self) -> usize {
        if self.is_inline() { INLINE_VALUE_BYTES } else { limits::ROW_BYTES }
    }

    pub fn start_statement(&self) {
        self.scratch_bytes.set(0);
        if !self.is_inline() {
            let now = Instant::now();
            let of_request = *self.started.get_or_init(|| now) + limits::TRANSACTION_TIME;
            self.deadline.set(Some(of_request.min(now + limits::STATEMENT_TIME)));
        }
    }

    /// Times the whole call as one statement, which may take this long.
    pub fn start_upgrade(&self, time: Duration) {
        self.deadline.set((!self.is_inline()).then(|| Instant::now() + time));
    }

    pub fn is_overdue(&self) -> bool {
        self.deadline.get().is_some_and(|deadline| Instant::now() > deadline)
    }

    pub fn end_statement(&self) -> Option<Error> {
        self.deadline.set(None);
        self.excess.take()
    }

    pub fn spend(&self, steps: u64) -> Result<(), Halt> {
        self.steps.set(self.steps.get() + steps);
        if self.is_inline() && self.steps.get() > INLINE_STEPS {
            self.stop(Stop::OverBudget);
        }
        if self.stop.borrow().is_some() { Err(Halt) } else { Ok(()) }
    }

    /// Whether the running statement may go on, and commit.
    pub fn check(&self) -> Result<(), Halt> {
        if self.is_overdue() {
            let [statement, request] = [limits::STATEMENT_TIME, limits::TRANSACTION_TIME];
            self.exceed(format!(
                "the statement ran for over {statement:?}, or its request for over {request:?}: \
                 add an index, or do the work in parts"
            ));
        }
        if self.excess.borrow().is_some() { Err(Halt) } else { self.spend(0) }
    }

    pub fn reserve_scratch(&self, bytes: usize) -> Result<(), Halt> {
        self.scratch_bytes.set(self.scratch_bytes.get() + bytes);
        if self.scratch_bytes.get() > self.most_scratch_bytes.get() {
            return Err(self.exceed(format!(
                "the statement needs over {} MiB to sort or group: add an index or a filter",
                SCRATCH_BYTES >> 20
            )));
        }
        self.spend((bytes / BYTES_TO_A_STEP) as u64)
    }

    /// Fails the running statement with `TOO_LARGE`.
    pub fn exceed(&self, message: String) -> Halt {
        self.excess.borrow_mut().get_or_insert_with(|| Code::TooLarge.error(message));
        Halt
    }

    /// Ends the whole call.
    pub fn stop(&self, why: Stop) -> Halt {
        self.stop.borrow_mut().get_or_insert(why);
        Halt
    }

    /// Replaces a result with the reason that the call stopped, if it did.
    pub fn verdict<T>(&self, result: Result<T, Stop>) -> Result<T, Stop> {
        self.stop.take().or_else(|| self.excess.take().map(Stop::Refused)).map_or(result, Err)
    }

    /// Lets a stop travel upwards. [`Meter::verdict`] has the reason.
    pub fn carry_on(&self, steps: u64) -> Result<(), Stop> {
        self.spend(steps).map_err(|Halt| Stop::OverBudget)
    }
}
