//! Passes on what [`crate::residency`] found.

use super::{Promise, Report};
use crate::record::{Call, Event, Note};

pub fn check(line: usize, event: &Event, report: &mut Report) {
    match &event.call {
        Call::Note(Note::Resided(Ok(count))) => {
            report.figures.insert("searches outside the jurisdiction", *count as i64);
        }
        Call::Note(Note::Resided(Err(text))) => report.add(Promise::Residency, line, text.clone()),
        _ => {}
    }
}
