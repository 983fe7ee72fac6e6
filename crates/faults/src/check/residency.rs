//! Passes on what [`crate::residency`] found, and says which forks a jurisdiction must refuse.

use super::{Promise, Report};
use crate::record::{Call, Event, Fork, Note};
use std::collections::{BTreeSet, HashMap};

#[derive(Default)]
pub struct Residency {
    jurisdictions: Vec<BTreeSet<String>>,
    /// For each refused fork, its source's region and its own.
    refused: HashMap<String, (String, String)>,
}

impl Residency {
    pub fn take(&mut self, line: usize, event: &Event, report: &mut Report) {
        let Call::Note(note) = &event.call else { return };
        match note {
            Note::Jurisdictions(all) => self.jurisdictions.clone_from(all),
            Note::ForkRefused { fork, home, to } => {
                self.refused.insert(fork.clone(), (home.clone(), to.clone()));
            }
            Note::Resided(Ok(count)) => {
                report.figures.insert("searches outside the jurisdiction", *count as i64);
            }
            Note::Resided(Err(text)) => report.add(Promise::Residency, line, text.clone()),
            _ => {}
        }
    }

    /// An import is bound by no source.
    pub fn would_leave(&self, fork: &Fork) -> bool {
        let regions = self.refused.get(&fork.name).filter(|_| fork.import.is_none());
        regions.is_some_and(|(home, to)| {
            self.jurisdictions.iter().any(|it| it.contains(home) && !it.contains(to))
        })
    }
}
