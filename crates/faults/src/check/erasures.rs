//! Passes on what [`crate::erasures`] found.

use super::{Promise, Report};
use crate::record::{Call, Event, Note};

pub fn check(line: usize, event: &Event, report: &mut Report) {
    match &event.call {
        Call::Note(Note::Erased(Ok(count))) => {
            report.figures.insert("databases erased without a trace", *count as i64);
        }
        Call::Note(Note::Erased(Err(text))) => report.add(Promise::Erasure, line, text.clone()),
        _ => {}
    }
}
