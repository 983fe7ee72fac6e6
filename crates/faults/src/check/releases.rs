//! Which schema versions may have been in force, and when.

use super::{Promise, Report};
use crate::app;
use crate::record::{Answer, Call, Event, Micros};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

#[derive(Default)]
pub struct Releases {
    first_sent: BTreeMap<u32, Micros>,
    returned: BTreeMap<u32, Micros>,
}

impl Releases {
    pub fn take(&mut self, line: usize, event: &Event, report: &mut Report) {
        if let Call::Publish { version } = event.call {
            self.first_sent.entry(version).or_insert(event.sent);
            let rules = |version: u32| (app::is_locked(version), app::oldest_live(version));
            match event.outcome {
                Ok(Answer::GroupsBehind) if rules(version) != rules(version - 1) => {
                    let text =
                        format!("version {version} locks or retires, and left groups behind");
                    report.add(Promise::Locks, line, text);
                }
                Ok(Answer::GroupsBehind) | Err(_) => {}
                Ok(_) => _ = self.returned.entry(version).or_insert(event.received),
            }
        }
    }

    /// The versions that a home may have taken for the newest, at some time within these two.
    pub fn in_force(&self, from: Micros, to: Micros) -> RangeInclusive<u32> {
        let newest_by = |times: &BTreeMap<u32, Micros>, time| {
            times.iter().rfind(|(_, at)| **at <= time).map_or(1, |(version, _)| *version)
        };
        newest_by(&self.returned, from)..=newest_by(&self.first_sent, to.max(from))
    }
}
