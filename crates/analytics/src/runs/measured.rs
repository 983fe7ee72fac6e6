//! Measures what each run of a query has allocated, with no help from its operators.
//!
//! The address space has a mark every 256 KiB. An allocation is charged that much for each mark that it
//! covers, to the account that its thread is working for. Most cover none, and cost only the few instructions
//! that find this out. The charge is recorded by the mark, so it is taken back whichever thread frees the memory.
//!
//! What the allocator calls here never allocates, locks or panics. See journal/measured-memory.md.

use parking_lot::Mutex;
use std::cell::Cell;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::Duration;

const MARK_BYTES: usize = 256 << 10;
/// Marks that are 512 GiB apart share a place, and the later charge then cancels the earlier.
const MARKS: usize = 1 << 21;
const ACCOUNTS: usize = 1 << 16;
/// A thread that is held back may have a lock that others need, so it waits only this many milliseconds
/// for each mark, up to a limit.
const WAIT_MS_A_MARK: usize = 100;
const MOST_WAIT_MS: usize = 10_000;

/// The charge of each allocation, at its first mark. Pages that are never written take no memory.
static CHARGES: [AtomicU64; MARKS] = [const { AtomicU64::new(0) }; MARKS];
static BALANCES: [AtomicU64; ACCOUNTS] = [const { AtomicU64::new(0) }; ACCOUNTS];
/// How many threads are working for each account.
static THREADS: [AtomicU32; ACCOUNTS] = [const { AtomicU32::new(0) }; ACCOUNTS];
static IS_BRAKING: AtomicBool = AtomicBool::new(false);
/// The one thread that may go on while the others are held back, or zero.
static RIGHT_OF_WAY: AtomicUsize = AtomicUsize::new(0);
static HALTED: Mutex<Vec<Waker>> = Mutex::new(Vec::new());

thread_local! {
    static CURRENT: Cell<Account> = const { Cell::new(Account::NONE) };
}

/// Accounts take turns at the places in a table, and charges to a place's earlier account are ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account(u32);

impl Account {
    pub const NONE: Self = Self(0);

    /// The one that this thread is working for.
    pub fn current() -> Self {
        CURRENT.get()
    }

    /// Opens the first account after this one whose place isn't taken.
    pub fn open_next(self, is_taken: impl Fn(usize) -> bool) -> Self {
        let later = (1..).map(|step| Self(self.0.wrapping_add(step)));
        let mut free = later.filter(|it| *it != Self::NONE && !is_taken(it.place()));
        let account = free.next().expect("a node has fewer runs than places");
        BALANCES[account.place()].store(account.with(0), Relaxed);
        account
    }

    pub fn place(self) -> usize {
        self.0 as usize % ACCOUNTS
    }

    /// What was allocated for it and is still in use, including what it has put into the node's caches.
    pub fn bytes(self) -> usize {
        let (account, marks) = Self::split(BALANCES[self.place()].load(Relaxed));
        if account == self { marks as usize * MARK_BYTES } else { 0 }
    }

    pub fn is_in_a_step(self) -> bool {
        THREADS[self.place()].load(Relaxed) > 0
    }

    /// Charges what `work` allocates to this account.
    pub fn charge<T>(self, work: impl FnOnce() -> T) -> T {
        struct Leaving(Account);
        impl Drop for Leaving {
            fn drop(&mut self) {
                THREADS[CURRENT.replace(self.0).place()].fetch_sub(1, Relaxed);
                if IS_BRAKING.load(Relaxed) {
                    _ = RIGHT_OF_WAY.compare_exchange(this_thread(), 0, Relaxed, Relaxed);
                }
            }
        }
        THREADS[self.place()].fetch_add(1, Relaxed);
        let _leaving = Leaving(CURRENT.replace(self));
        work()
    }

    /// It isn't polled while the [brake](set_brake) is on, which leaves the threads free to drop a run that was ended.
    pub async fn charge_each_poll<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        std::future::poll_fn(|context| match self != Self::NONE && is_halted(context.waker()) {
            true => Poll::Pending,
            false => self.charge(|| work.as_mut().poll(context)),
        })
        .await
    }

    fn with(self, marks: u32) -> u64 {
        u64::from(self.0) << 32 | u64::from(marks)
    }

    fn split(packed: u64) -> (Self, u32) {
        (Self((packed >> 32) as u32), packed as u32)
    }

    fn change(self, change: impl Fn(u32) -> u32) {
        _ = BALANCES[self.place()].fetch_update(Relaxed, Relaxed, |balance| {
            let (account, marks) = Self::split(balance);
            (account == self).then(|| self.with(change(marks)))
        });
    }
}

/// The distance from an address to the next mark.
#[inline(always)]
fn to_mark(address: usize) -> usize {
    address.wrapping_neg() % MARK_BYTES
}

fn charge_at(address: usize) -> &'static AtomicU64 {
    &CHARGES[address.div_ceil(MARK_BYTES) % MARKS]
}

/// The allocator calls this once it has allocated.
#[inline(always)]
pub fn note_allocated(address: usize, bytes: usize) {
    if bytes > to_mark(address) {
        add_charge(address, bytes);
    }
}

/// The allocator calls this before it frees.
#[inline(always)]
pub fn note_freed(address: usize, bytes: usize) {
    if bytes > to_mark(address) {
        remove_charge(address);
    }
}

#[cold]
fn add_charge(address: usize, bytes: usize) {
    let account = Account::current();
    if account == Account::NONE || address == 0 {
        return;
    }
    let marks = (bytes - to_mark(address)).div_ceil(MARK_BYTES);
    account.change(|held| held.saturating_add(marks as u32));
    take_back(charge_at(address).swap(account.with(marks as u32), Relaxed));
    for _ in 0..(marks * WAIT_MS_A_MARK).min(MOST_WAIT_MS) {
        if !IS_BRAKING.load(Relaxed) || has_right_of_way() {
            break;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[cold]
fn remove_charge(address: usize) {
    let charge = charge_at(address);
    if charge.load(Relaxed) != 0 {
        take_back(charge.swap(0, Relaxed));
    }
}

fn take_back(charge: u64) {
    if charge != 0 {
        let (account, marks) = Account::split(charge);
        account.change(|held| held.saturating_sub(marks));
    }
}

fn this_thread() -> usize {
    CURRENT.with(|own| std::ptr::from_ref(own).addr())
}

fn has_right_of_way() -> bool {
    let taken = RIGHT_OF_WAY.compare_exchange(0, this_thread(), Relaxed, Relaxed);
    taken.is_ok() || taken == Err(this_thread())
}

/// An operator can be stopped only between two of its steps. While the brake is on, queries begin no step,
/// and finish those that they have begun one at a time. So the node needs room for one step, and not for one on each core.
pub fn set_brake(is_on: bool) {
    if IS_BRAKING.swap(is_on, Relaxed) && !is_on {
        RIGHT_OF_WAY.store(0, Relaxed);
        let halted = std::mem::take(&mut *HALTED.lock());
        halted.into_iter().for_each(Waker::wake);
    }
}

/// Whether the task has to wait. It is then woken once the brake is off.
fn is_halted(waker: &Waker) -> bool {
    if !IS_BRAKING.load(Relaxed) {
        return false;
    }
    let mut halted = HALTED.lock();
    let is_still_on = IS_BRAKING.load(Relaxed);
    // The guard takes this lock, so its holder must not be held back for what it allocates.
    Account::NONE.charge(|| halted.extend(is_still_on.then(|| waker.clone())));
    is_still_on
}
