//! Lets a test stop a reseed or a write-off between any two of its steps.

use parking_lot::Mutex;
use std::panic::Location;
use tidewater_model::planted::planted;
use tidewater_model::{Code, Result};

/// With `TIDEWATER_PLANT=interrupt-recoveries`, a debug build fails the first time that it reaches each
/// call of this. A command that is repeated therefore gets one step further each time.
#[track_caller]
pub(crate) fn between_steps() -> Result<()> {
    static REACHED: Mutex<Vec<&Location<'_>>> = Mutex::new(Vec::new());
    let here = Location::caller();
    if !planted("interrupt-recoveries") || REACHED.lock().contains(&here) {
        return Ok(());
    }
    REACHED.lock().push(here);
    Err(Code::Unavailable.error(format!("it was interrupted at {here}")))
}
