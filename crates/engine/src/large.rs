//! A transaction that is too large for memory, as a restore may be.
//!
//! It runs like any other, but its pages and rows [overflow](crate::rewrite) into scratch files as a
//! large upgrade's do. It has no journal either, so any failure ends it.

use crate::host::Host;
use crate::meter::Stop;
use crate::rewrite::Overflow;
use crate::scratch::{SpilledChanges, SpilledPages};
use crate::sqlite::Handle;
use crate::{Scratch, Transaction};
use std::sync::Arc;
use tidewater_model::{Code, Error, TableId};

/// What a large transaction keeps between its requests.
pub enum Spill {
    /// Making files may block, so it waits for the next request.
    Wanted(Arc<dyn Scratch>, usize),
    Begun(Arc<Overflow>, SpilledPages),
}

impl Transaction {
    /// From now on it keeps about `memory_bytes` in memory at most, and its commit is a
    /// [`Done::rewrite`](crate::Done::rewrite). It must not have written yet.
    pub fn make_large(&mut self, scratch: Arc<dyn Scratch>, memory_bytes: usize) {
        (self.0.spill, self.0.trail) = (Some(Spill::Wanted(scratch, memory_bytes)), None);
    }

    pub fn is_large(&self) -> bool {
        self.0.spill.is_some()
    }
}

impl Spill {
    pub fn resume(self, host: &Host<'_>, handle: &Handle) -> Result<(), Stop> {
        match self {
            Self::Wanted(scratch, memory_bytes) => {
                if handle.transaction_state(None::<&str>)? == rusqlite::TransactionState::Write {
                    let message = "a large transaction can't write in its first request";
                    return Err(Code::BadRequest.error(message).into());
                }
                Overflow::begin(host, scratch, memory_bytes)?;
                host.overflow.get().expect("it has just begun").prepare(handle)?;
            }
            Self::Begun(overflow, pages) => {
                host.overflow.get_or_init(|| overflow);
                host.draft.borrow_mut().spilled = Some(pages);
            }
        }
        Ok(())
    }

    pub fn suspend(host: &Host<'_>) -> Option<Self> {
        Some(Self::Begun(host.overflow.get()?.clone(), host.draft.borrow_mut().spilled.take()?))
    }
}

/// Takes the rows of a large transaction that has committed out of the capture, unless they are few.
pub fn net_changes(
    overflow: &Overflow,
    host: &Host<'_>,
    handle: &Handle,
) -> Result<SpilledChanges, Stop> {
    let last = host.capture.borrow_mut().take_committed();
    // The counters are compared and not captured, so their changes are net already.
    let push = |counters: bool| {
        let changes = last.iter().filter(|change| (change.table == TableId::SEQUENCE) == counters);
        changes.for_each(|change| host.capture.borrow_mut().push(change));
    };
    push(false);
    let lens = host.capture.borrow().lens.clone();
    let net = |large: tidewater_schema::Large<'_>| {
        tidewater_schema::net_changes(handle, lens.as_deref(), &mut &*host, large)
    };
    let mut rows = overflow.gather(host, net)??;
    overflow.keep_if_few(host, &mut rows)?;
    push(true);
    host.capture.borrow_mut().commit();
    Ok(rows)
}

pub fn ended() -> Error {
    Code::Conflict.error("the large transaction has been rolled back: it can only end in a COMMIT")
}
