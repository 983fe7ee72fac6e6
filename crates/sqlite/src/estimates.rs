//! Lets each database that shares a connection have its own estimates of how many rows a search finds.
//!
//! The planner asks as it comes to each table, so nothing has to be loaded ahead. Only the numbers change. What
//! `sqlite_stat1` would also switch on, such as skip-scans and Bloom filters, stays off.

use crate::sys::*;
use std::cell::Cell;
use std::ptr::NonNull;

/// Our own bit among a table's flags: its numbers are some database's.
const IS_ESTIMATED: u32 = 1 << 30;
/// What SQLite assumes: about a million rows.
const USUAL_ROWS: i16 = 200;

/// Each number is ten times the binary logarithm of a count.
pub trait Estimates {
    /// For a table or an index: its rows, and then how many share a value of its first column, of its first two,
    /// and so on. A table has those only for its key, if it has no rowids. It must not panic.
    fn of(&self, name: &[u8]) -> Option<&[i16]>;
}

thread_local! {
    static ESTIMATES: Cell<Option<NonNull<dyn Estimates>>> = const { Cell::new(None) };
}

/// Runs `work`, in which statements are planned by `estimates`. Anywhere else they are planned by none.
#[inline]
pub fn planning_by<T>(estimates: Option<&dyn Estimates>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<NonNull<dyn Estimates>>);
    impl Drop for Restore {
        fn drop(&mut self) {
            ESTIMATES.set(self.0);
        }
    }
    // SAFETY: only the lifetime changes, and the pointer is forgotten before this returns.
    let lasting = |it| unsafe { std::mem::transmute::<&dyn Estimates, &'static dyn Estimates>(it) };
    let _restore = estimates.map(|it| Restore(ESTIMATES.replace(Some(lasting(it).into()))));
    work()
}

#[unsafe(export_name = "twEstimate")]
extern "C" fn estimate(table: Table) {
    if table.kind() != TABTYP_NORM || table.flags().has(TF_Ephemeral | TF_HasStat1) {
        return;
    }
    // SAFETY: it is set only within `planning_by`, which borrows it throughout.
    let estimates = ESTIMATES.get().map(|it| unsafe { it.as_ref() });
    let was_estimated = table.flags().has(IS_ESTIMATED);
    if estimates.is_none() && !was_estimated {
        return;
    }
    let of = |name: Text| estimates?.of(name.bytes());
    let own = table.name().and_then(of);
    table.rows_mut().set(own.and_then(<[i16]>::first).map_or(USUAL_ROWS, |rows| *rows));
    table.flags_mut().set(table.flags() & !IS_ESTIMATED | own.map_or(0, |_| IS_ESTIMATED));
    for index in table.indexes() {
        // The same names are asked about, whatever the answers are.
        let is_table = index.is_primary_key() && table.flags().has(TF_WithoutRowid);
        let found = if is_table { own } else { own.and(of(index.name())) };
        // An index of that name may have been made anew, with other columns.
        match found.filter(|it| it.len() == index.estimates().len() as usize) {
            Some(found) => index.estimates().iter().zip(found).for_each(|(to, it)| to.set(*it)),
            None if own.is_some() || was_estimated => index.use_default_estimates(),
            None => {}
        }
    }
}
