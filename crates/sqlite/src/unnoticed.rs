//! Keeps the triggers that no version declared from changing how SQLite runs a client's statement.
//!
//! With any trigger, an insert of one row counts broken foreign keys instead of failing at the first, and
//! `total_changes()` counts the trigger's rows.

use crate::clients::{FORMER_TRIGGER, HIDDEN, VIEWS_TRIGGER};
use crate::sys::*;
use std::iter::successors;

/// A migration notices them all, since its replay must give the rows that it gave. Only it has a seed.
#[unsafe(export_name = "twIsUnnoticed")]
extern "C" fn is_unnoticed(db: Db, trigger: Option<Trigger>) -> bool {
    let is_ours = |name: Text| {
        name.starts_with(HIDDEN)
            && !name.starts_with(FORMER_TRIGGER)
            && !name.starts_with(VIEWS_TRIGGER)
    };
    db.rowid_seed() == 0 && trigger.and_then(|it| it.name()).is_some_and(is_ours)
}

#[unsafe(export_name = "twHasDeclaredTrigger")]
extern "C" fn has_declared_trigger(db: Db, first: Option<Trigger>) -> bool {
    successors(first, |it| it.next()).any(|it| !is_unnoticed(db, Some(it)))
}
