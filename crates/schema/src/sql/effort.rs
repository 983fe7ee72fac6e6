//! Reports the work that is done on one text, so that whoever asked for it can stop it.
//!
//! Much that reads tokens is quadratic on text that is made to be. All of it looks at them through
//! [`Tokens`](super::Tokens), so that is where the work is counted.

use std::cell::Cell;
use std::sync::OnceLock;

/// About a millisecond's worth of each. Most texts never get as far.
const LOOKS_TO_A_REPORT: u64 = 1 << 18;
const BYTES_TO_A_REPORT: usize = 1 << 20;

pub enum Effort {
    /// Tokens have been looked at this many more times.
    Looks(u64),
    /// This many bytes of new text have been made so far.
    Text(usize),
}

static LISTENER: OnceLock<fn(Effort)> = OnceLock::new();

/// The listener is the whole process's. It stops the work by unwinding.
pub fn report_to(listener: fn(Effort)) {
    LISTENER.get_or_init(|| listener);
}

#[derive(Default)]
pub(super) struct Tally {
    looks: Cell<u64>,
    bytes: Cell<usize>,
}

impl Tally {
    #[inline]
    pub fn look(&self) {
        self.looks.update(|looks| looks + 1);
        if self.looks.get().is_multiple_of(LOOKS_TO_A_REPORT) {
            report(Effort::Looks(LOOKS_TO_A_REPORT));
        }
    }

    pub fn made(&self, text: String) -> String {
        let before = self.bytes.replace(self.bytes.get() + text.len());
        if before / BYTES_TO_A_REPORT < self.bytes.get() / BYTES_TO_A_REPORT {
            report(Effort::Text(self.bytes.get()));
        }
        text
    }
}

/// Comes before a result is kept. SQLite fails work that has been stopped, which may pass for an answer.
pub(crate) fn end_if_stopped() {
    report(Effort::Looks(0));
}

#[cold]
fn report(effort: Effort) {
    if let Some(listener) = LISTENER.get() {
        listener(effort);
    }
}
