//! Counts a call's work, time and memory against its budget and the stated limits, and remembers
//! why it stopped.
//!
//! SQLite's callbacks can only say "stop", which SQLite turns into an error of its own, or now and
//! then ignores. The reason waits here either way, and replaces whatever SQLite made of it. An
//! excess fails one statement, and a stop ends the whole call.

use crate::footprint::Footprint;
use crate::halt::{Halt, STEPS_BETWEEN_LOOKS};
use crate::slices::Slice;
use crate::sqlite;
use crate::{Budget, Client, PageFault};
use rusqlite::ErrorCode;
use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{Code, Error, Version, limits};

/// Work is counted in steps of SQLite's virtual machine, which take some 20 ns each.
pub const INLINE_STEPS: u64 = 50_000;
pub const STATEMENT_STEPS: u64 = 100;
pub const PAGE_STEPS: u64 = 40;
pub const BYTES_TO_A_STEP: usize = 8;
const ALLOCATION_STEPS: u64 = 2;
const ALLOCATED_BYTES_TO_A_STEP: usize = 64;
/// Time on the core's thread counts as steps at this rate, so an inline call has 4 ms.
const NANOSECONDS_TO_A_STEP: u64 = 80;

/// One step can take as long as its value is large, so inline values are kept small.
const INLINE_VALUE_BYTES: usize = 128 << 10;
/// Some of SQLite heeds nothing but a lack of memory, which costs the connection. So memory is
/// refused only to a call that has been stopped, and has still gone on for this many steps.
const OVERRUN_STEPS: u64 = 50_000;
/// A statement that goes on for this long after its deadline stops the whole call.
const OVERRUN_TIME: Duration = Duration::from_secs(1);
const SCRATCH_BYTES: usize = 1 << 30;
/// Room for the journal of the largest transaction, and then some.
const STATEMENT_HEAP_BYTES: i64 = 512 << 20;

/// Why a whole call came to nothing.
#[derive(Debug)]
pub enum Stop {
    OverBudget,
    MustWait,
    NeedsUpgrade(Version),
    NeedsExamination,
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

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

/// One of the engine's own statements failed.
impl From<rusqlite::Error> for Stop {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::TooBig) => Code::TooLarge.error(too_big(&error.to_string())).into(),
            _ => Code::Unavailable.error(format!("SQLite failed on the database: {error}")).into(),
        }
    }
}

/// The meter has the reason, and its verdict replaces this.
impl From<Halt> for Stop {
    fn from(_: Halt) -> Self {
        Self::OverBudget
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

pub fn too_big(cause: &str) -> String {
    format!("{cause}: a row or a statement may have {} MiB at most", limits::ROW_BYTES >> 20)
}

pub struct Meter {
    budget: Budget,
    client: Option<Arc<Client>>,
    steps: Cell<u64>,
    next_look: Cell<u64>,
    stopped_at: Cell<u64>,
    /// Once the call has been given a [stand-in](crate::ahead), the step at which it must end.
    void_until: Cell<Option<u64>>,
    stopwatch: Cell<Option<Stopwatch>>,
    /// When a client's request must end, if it is timed.
    request_ends: Cell<Option<Instant>>,
    /// Past the first the running statement fails, and past the second the whole call.
    deadline: Cell<Option<Instant>>,
    last_moment: Cell<Option<Instant>>,
    /// SQLite's heap as a client's running statement found it.
    heap_at_start: Cell<Option<i64>>,
    slice: Slice,
    may_refuse_memory: Cell<bool>,
    spoilt_connection: Cell<bool>,
    pub footprint: Footprint,
    pub most_scratch_bytes: Cell<usize>,
    stop: RefCell<Option<Stop>>,
    /// The limit that the running statement has passed.
    excess: RefCell<Option<Error>>,
}

/// Leaves out the longest gap between two readings, in which the thread may not have been running.
#[derive(Clone, Copy)]
struct Stopwatch {
    started: Instant,
    last_read: Instant,
    longest_gap: Duration,
}

impl Meter {
    pub fn new(budget: Budget, client: Option<Arc<Client>>) -> Self {
        Self {
            budget,
            client,
            steps: 0.into(),
            // Most inline calls end before they would read the clock.
            next_look: if budget == Budget::Inline { 10 * STEPS_BETWEEN_LOOKS } else { 0 }.into(),
            stopped_at: 0.into(),
            void_until: None.into(),
            stopwatch: None.into(),
            request_ends: None.into(),
            deadline: None.into(),
            last_moment: None.into(),
            heap_at_start: None.into(),
            slice: Slice::default(),
            may_refuse_memory: true.into(),
            spoilt_connection: false.into(),
            footprint: Footprint::new(),
            most_scratch_bytes: SCRATCH_BYTES.into(),
            stop: None.into(),
            excess: None.into(),
        }
    }

    pub fn is_inline(&self) -> bool {
        self.budget == Budget::Inline
    }

    pub fn steps(&self) -> u64 {
        self.steps.get()
    }

    pub fn client(&self) -> Option<&Client> {
        self.client.as_deref()
    }

    /// Holds the call to the limits on a client's SQL.
    pub fn start_request(&self) {
        self.heap_at_start.set(Some(sqlite::heap_bytes()));
        if !self.is_inline() {
            let age = self.client().map_or(Duration::ZERO, |client| client.transaction_age);
            let left = limits::TRANSACTION_TIME.saturating_sub(age);
            self.request_ends.set(Some(Instant::now() + left));
            self.stop_timing();
        }
    }

    /// Planning is part of a statement.
    pub fn start_statement(&self) {
        self.give_way();
        self.heap_at_start.set(Some(sqlite::heap_bytes()));
        if let Some(request_ends) = self.request_ends.get() {
            let age = self.client().map_or(Duration::ZERO, |client| client.statement_age);
            let left = limits::STATEMENT_TIME.saturating_sub(age);
            let deadline = request_ends.min(Instant::now() + left);
            self.deadline.set(Some(deadline));
            self.last_moment.set(Some(deadline + OVERRUN_TIME));
        }
    }

    /// Pauses a client's long request while others have their share of the cores. The thread must hold no lock.
    pub fn give_way(&self) {
        if self.client.is_some() && !self.has_stopped() {
            self.slice.renew(Instant::now());
        }
    }

    /// Times the whole call as one statement, which may take this long.
    pub fn start_upgrade(&self, time: Duration) {
        self.deadline.set((!self.is_inline()).then(|| Instant::now() + time));
    }

    /// When the running statement, or else the request, is out of time.
    pub fn time_ends(&self) -> Option<Instant> {
        self.deadline.get().or(self.request_ends.get())
    }

    pub fn is_overdue(&self) -> bool {
        self.deadline.get().is_some_and(|deadline| Instant::now() > deadline)
    }

    pub fn end_statement(&self) -> Option<Error> {
        self.stop_timing();
        self.excess.take()
    }

    fn stop_timing(&self) {
        self.deadline.set(None);
        self.last_moment.set(self.request_ends.get().map(|ends| ends + OVERRUN_TIME));
    }

    /// Fails only if the whole call has stopped, so that a statement's work can still be undone.
    pub fn spend(&self, steps: u64) -> Result<(), Halt> {
        self.steps.set(self.steps.get() + steps);
        if self.steps.get() >= self.next_look.get() {
            self.look();
        }
        if self.has_stopped() { Err(Halt) } else { Ok(()) }
    }

    pub fn has_stopped(&self) -> bool {
        self.stop.borrow().is_some()
    }

    /// Also fails if the running statement has passed a limit.
    pub fn pace(&self, steps: u64) -> Result<(), Halt> {
        self.spend(steps)?;
        if self.excess.borrow().is_some() { Err(Halt) } else { Ok(()) }
    }

    /// Once a client's statement has committed, it is too late for it to fail.
    pub fn may_commit(&self) -> bool {
        let may = !self.is_void()
            && self.pace(if self.is_inline() { 0 } else { STEPS_BETWEEN_LOOKS }).is_ok();
        if may && self.request_ends.get().is_some() {
            self.stop_timing();
        }
        may
    }

    #[cold]
    fn look(&self) {
        if self.is_inline() {
            self.count_time_as_steps();
            if self.steps.get() > self.void_until.get().unwrap_or(INLINE_STEPS) {
                self.stop(Stop::OverBudget);
            }
        } else {
            self.look_at_clock();
            if let Some(client) = self.client() {
                let gone = if client.is_gone() { Err(Client::has_gone()) } else { Ok(()) };
                if let Err(error) =
                    gone.and_then(|()| self.footprint.settle(client, self.time_ends()))
                {
                    self.stop(error.into());
                }
            }
        }
        self.next_look.set(self.steps.get() + STEPS_BETWEEN_LOOKS);
    }

    /// Not in a simulation, which must replay.
    fn count_time_as_steps(&self) {
        if !sqlite::is_on_a_node() {
            return;
        }
        let now = Instant::now();
        let new = Stopwatch { started: now, last_read: now, longest_gap: Duration::ZERO };
        let Stopwatch { started, last_read, longest_gap } = self.stopwatch.get().unwrap_or(new);
        let longest_gap = longest_gap.max(now - last_read);
        self.stopwatch.set(Some(Stopwatch { started, last_read: now, longest_gap }));
        let steps = (now - started - longest_gap).as_nanos() as u64 / NANOSECONDS_TO_A_STEP;
        self.steps.set(self.steps.get().max(steps));
    }

    fn look_at_clock(&self) {
        let now = Instant::now();
        let has_passed = |moment: &Cell<Option<Instant>>| moment.get().is_some_and(|it| now > it);
        let late = || {
            let [statement, request] = [limits::STATEMENT_TIME, limits::TRANSACTION_TIME];
            format!(
                "the statement ran for over {statement:?}, or its request or transaction for over \
                 {request:?}: add an index, or do the work in parts"
            )
        };
        if has_passed(&self.last_moment) {
            self.stop(Code::TooLarge.error(late()).into());
        } else if has_passed(&self.deadline) && self.excess.borrow().is_none() {
            self.exceed(late());
        }
    }

    /// SQLite's heap has grown by a block of this size, unless this fails.
    pub fn allocate(&self, bytes: usize) -> Result<(), Halt> {
        let Some(heap_at_start) = self.heap_at_start.get() else { return Ok(()) };
        if sqlite::heap_bytes() - heap_at_start > STATEMENT_HEAP_BYTES {
            let mib = STATEMENT_HEAP_BYTES >> 20;
            let message = format!(
                "a statement needs over {mib} MiB of memory: use fewer large values at once, or \
                 nest fewer views and WITH clauses"
            );
            self.stop(Code::TooLarge.error(message).into());
        }
        let spent = match bytes > INLINE_VALUE_BYTES {
            true => self.take_value(bytes),
            false => self.spend(ALLOCATION_STEPS + (bytes / ALLOCATED_BYTES_TO_A_STEP) as u64),
        };
        let is_refused = spent.is_err()
            && self.may_refuse_memory.get()
            && self.steps() > self.stopped_at.get() + OVERRUN_STEPS;
        self.spoilt_connection.set(self.spoilt_connection.get() || is_refused);
        if is_refused { Err(Halt) } else { Ok(()) }
    }

    /// For work that takes little memory, and in which SQLite doesn't survive a lack of it.
    pub fn refusing_no_memory<T>(&self, work: impl FnOnce() -> T) -> T {
        let before = self.may_refuse_memory.replace(false);
        let result = work();
        self.may_refuse_memory.set(before);
        result
    }

    pub fn take_value(&self, bytes: usize) -> Result<(), Halt> {
        if self.is_inline() && bytes > INLINE_VALUE_BYTES {
            self.stop(Stop::OverBudget);
        }
        self.spend((bytes / BYTES_TO_A_STEP) as u64)
    }

    /// Ends a client's request. An upgrade fails instead, as another try would go no better.
    pub fn break_off(&self, error: Error) -> Halt {
        self.spoilt_connection.set(true);
        if self.heap_at_start.get().is_some() {
            return self.stop(error.into());
        }
        self.excess.borrow_mut().get_or_insert(error);
        Halt
    }

    /// After a refusal of memory or a panic, nothing is known of the connection's state.
    pub fn has_spoilt_connection(&self) -> bool {
        self.spoilt_connection.get()
    }

    pub fn reserve_scratch(&self, bytes: usize) -> Result<(), Halt> {
        let scratch = &self.footprint.scratch_bytes;
        if scratch.get() + bytes > self.most_scratch_bytes.get() {
            return Err(self.exceed(format!(
                "the statement needs over {} MiB to sort or group: add an index or a filter",
                SCRATCH_BYTES >> 20
            )));
        }
        scratch.set(scratch.get() + bytes);
        self.spend((bytes / BYTES_TO_A_STEP) as u64)
    }

    /// Starts `work` only once the node's budget has room for tokens of this size.
    pub fn with_tokens<T>(&self, bytes: usize, work: impl FnOnce() -> T) -> Result<T, Stop> {
        self.footprint.token_bytes.set(bytes);
        let result = self.carry_on(STEPS_BETWEEN_LOOKS).map(|()| work());
        self.footprint.token_bytes.set(0);
        result
    }

    pub fn release_scratch(&self, bytes: usize) {
        self.footprint.scratch_bytes.update(|held| held.saturating_sub(bytes));
    }

    /// Fails the running statement with `TOO_LARGE`.
    pub fn exceed(&self, message: String) -> Halt {
        self.excess.borrow_mut().get_or_insert_with(|| Code::TooLarge.error(message));
        Halt
    }

    /// Lets an inline call go on for so many steps, though it can only end as over budget.
    pub fn make_void(&self, steps: u64) {
        let until = self.void_until.get().unwrap_or(INLINE_STEPS.min(self.steps() + steps));
        self.void_until.set(Some(until));
        self.next_look.update(|next| next.min(until + 1));
    }

    /// The same for a call that has stopped at a missing page, which may then go on.
    pub fn make_void_instead(&self, steps: u64) {
        self.stop.take();
        self.make_void(steps);
    }

    pub fn is_void(&self) -> bool {
        self.void_until.get().is_some()
    }

    pub fn stop_if_void(&self) -> Result<(), Stop> {
        if self.is_void() { Err(self.stop(Stop::OverBudget).into()) } else { Ok(()) }
    }

    /// Ends the whole call.
    pub fn stop(&self, why: Stop) -> Halt {
        self.stop.borrow_mut().get_or_insert_with(|| {
            self.stopped_at.set(self.steps());
            if self.is_void() { Stop::OverBudget } else { why }
        });
        Halt
    }

    /// The error that the whole call is to end with, if it is known by now.
    pub fn refusal(&self) -> Option<Error> {
        match &*self.stop.borrow() {
            Some(Stop::Refused(error)) => Some(error.clone()),
            _ => None,
        }
    }

    /// Replaces a result with the reason that the call stopped, if it did.
    pub fn verdict<T>(&self, result: Result<T, Stop>) -> Result<T, Stop> {
        if self.is_void() {
            return Err(Stop::OverBudget);
        }
        self.stop.take().or_else(|| self.excess.take().map(Stop::Refused)).map_or(result, Err)
    }

    /// Lets a stop travel upwards. [`Meter::verdict`] has the reason.
    pub fn carry_on(&self, steps: u64) -> Result<(), Stop> {
        Ok(self.spend(steps)?)
    }
}
