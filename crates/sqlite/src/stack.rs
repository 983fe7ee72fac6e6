//! Bounds the stack that SQLite uses, on every thread. Past the bound it is out of memory.
//!
//! `c/guards.h` says where that is checked, and why most of a stack must stay spare.

use crate::sys::{Db, Field};
use std::cell::Cell;

/// A thread with this much needs no second stack for [`with_full_depth`].
pub const THREAD_BYTES: usize = 16 << 20;
const DEPTH_BYTES: usize = 2 << 20;
const LEAST_BYTES: usize = THREAD_BYTES - DEPTH_BYTES;
const PAGE_BYTES: usize = 4096;

unsafe extern "C" {
    safe fn tidewater_forget_stack_floor();
}

/// Two addresses in a stack, which grows down.
#[derive(Clone, Copy)]
struct Bound {
    floor: usize,
    end: usize,
}

thread_local! {
    static BOUND: Cell<Option<Bound>> = const { Cell::new(None) };
}

/// Runs `work` with the same bound on whichever thread, so that the same SQL passes everywhere.
pub fn with_full_depth<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(Option<Bound>);
    impl Drop for Restore {
        fn drop(&mut self) {
            BOUND.set(self.0);
            tidewater_forget_stack_floor();
        }
    }
    stacker::maybe_grow(LEAST_BYTES, THREAD_BYTES, || {
        let _restore =
            Restore(BOUND.replace(Some(Bound { floor: here() - DEPTH_BYTES, end: end() })));
        tidewater_forget_stack_floor();
        work()
    })
}

/// SQLite keeps the last floor that it was told, and asks only about an address below that.
#[unsafe(export_name = "twIsBelowFloor")]
extern "C" fn is_below_floor(db: Db, address: usize, known_floor: Field<usize>) -> bool {
    known_floor.set(floor());
    let is_below = address < known_floor.get();
    if is_below {
        crate::limits::report_too_deep();
        db.run_out_of_memory();
    }
    is_below
}

/// Outside [`with_full_depth`], SQLite gets a share of what was left when it first ran on the stack.
fn floor() -> usize {
    let (here, end) = (here(), end());
    let known = BOUND.get().filter(|bound| bound.end.abs_diff(end) < PAGE_BYTES);
    let bound = known.unwrap_or(Bound { floor: here - DEPTH_BYTES.min((here - end) / 4), end });
    BOUND.set(Some(bound));
    bound.floor
}

/// To within a few frames.
fn end() -> usize {
    stacker::remaining_stack().map_or(0, |left| here().saturating_sub(left))
}

fn here() -> usize {
    let local = 0u8;
    std::hint::black_box(&raw const local).addr()
}
