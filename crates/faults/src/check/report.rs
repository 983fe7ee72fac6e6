//! What the checks found, and how much they had to go on.

use crate::record::{
    Answer, Call, Event, ForkStep, Micros, Moment, Note, Resources, SECOND, TokenStep, Via,
};
use std::collections::BTreeMap;
use std::fmt;

const VIOLATIONS_SHOWN: usize = 8;
const SAMPLES_SHOWN: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    ExactlyOnce,
    Linearizable,
    WholePrefixes,
    Repeatable,
    Versions,
    Locks,
    Lag,
    Buffer,
    /// Forks, imports and restores are exact, and whole or not at all.
    Copies,
    /// Listeners get what is committed, with no gap and no repeat.
    Listeners,
    /// A token works until it is revoked, and never after.
    Revocation,
    /// An erased database is in no answer, and soon in no file. Others' answers stay.
    Erasure,
    /// No copy of a database is on an edge outside its jurisdiction.
    Residency,
    /// A version reaches only its stage, and no database once it is paused or withdrawn.
    Stages,
    /// No node ends by itself, and the cluster recovers from every fault.
    Recovers,
    /// A request is refused only for a cause that is true.
    HonestErrors,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    /// In the record.
    pub line: usize,
    pub text: String,
}

#[derive(Debug, Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// For each kind of request, how often it had each outcome.
    pub requests: BTreeMap<&'static str, BTreeMap<String, u64>>,
    pub faults: BTreeMap<String, u64>,
    /// Figures that show that the checks had something to bite on.
    pub figures: BTreeMap<&'static str, i64>,
    /// With the number of files that the lake last said it was using.
    resources: Vec<(Micros, Resources, u64)>,
    files_in_use: u64,
}

impl Report {
    pub(super) fn add(&mut self, promise: Promise, line: usize, text: String) {
        self.violations.push(Violation { promise, line, text });
    }

    pub(super) fn tally(&mut self, figure: &'static str) {
        *self.figures.entry(figure).or_default() += 1;
    }

    pub fn breaks(&self, promise: Promise) -> bool {
        self.violations.iter().any(|violation| violation.promise == promise)
    }

    pub(super) fn count(&mut self, event: &Event) {
        if let Ok(Answer::Lake { files, .. }) = event.outcome {
            self.files_in_use = files;
        }
        let kind = match &event.call {
            Call::Write(write) if write.over_socket => "socket write",
            Call::Write(_) => "write",
            Call::Read { .. } => "read",
            Call::Rollout { .. } => "rollout",
            Call::Look(look) if look.via == Via::Export => "export",
            Call::Look(look) if matches!(look.via, Via::Sync { .. }) => "sync",
            Call::Look(look) if look.via == Via::Postgres => "postgres",
            Call::Look(look) if look.via == Via::Iceberg => "iceberg",
            Call::Look(look) if look.db.is_none() => "lake query",
            Call::Look(look) if look.at == Moment::Now => "read",
            Call::Look(_) => "past read",
            Call::Feed { .. } => "feed",
            Call::Listen(listen) if listen.db.is_some() => "listen",
            Call::Listen(_) => "app's stream",
            Call::LakeStatus => "lake status",
            Call::Name { .. } => "name",
            Call::Bulk(_) => "bulk",
            Call::Token(TokenStep::Revoke(_)) => "revoke",
            Call::Token(_) => "token",
            Call::Fork { step: ForkStep::Make, fork } if fork.import.is_some() => "import",
            Call::Fork { step: ForkStep::Make, .. } => "fork",
            Call::Fork { step: ForkStep::Restore(_), .. } => "restore",
            Call::Fork { .. } => "use of fork",
            Call::Publish { .. } => "publish",
            Call::Manage { path } => {
                let verbs = ["move", "evacuate", "reopen", "drain", "add", "compact", "balanced"];
                verbs.into_iter().find(|verb| path.ends_with(verb)).unwrap_or("manage")
            }
            Call::Note(Note::Fault { kind, .. }) => {
                return *self.faults.entry(kind.clone()).or_default() += 1;
            }
            Call::Note(Note::Resources(used)) => {
                return self.resources.push((event.sent, used.clone(), self.files_in_use));
            }
            Call::Note(_) => return,
        };
        let outcome = event.outcome.as_ref().map_or_else(|failure| failure.code.as_str(), |_| "ok");
        *self.requests.entry(kind).or_default().entry(outcome.into()).or_default() += 1;
    }

    /// Shows the most of each resource in equal stretches of the run.
    fn show_resources(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Some((start, ..)) = self.resources.first() else { return Ok(()) };
        writeln!(
            f,
            "second  edge MiB  lake MiB  open files  edge disk MiB  lake files  objects  store MiB"
        )?;
        for stretch in self.resources.chunks(self.resources.len().div_ceil(SAMPLES_SHOWN)) {
            let most =
                |of: fn(&Resources) -> u64| stretch.iter().map(|it| of(&it.1)).max().unwrap_or(0);
            writeln!(
                f,
                "{:>6}{:>10}{:>10}{:>12}{:>15}{:>12}{:>9}{:>11}",
                (stretch[0].0 - start) / SECOND,
                most(|it| it.edge_memory_bytes) >> 20,
                most(|it| it.lake_memory_bytes) >> 20,
                most(|it| it.open_files),
                most(|it| it.edge_disk_bytes) >> 20,
                stretch.iter().map(|it| it.2).max().unwrap_or(0),
                most(|it| it.store_objects),
                most(|it| it.store_bytes) >> 20,
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (kind, outcomes) in &self.requests {
            writeln!(f, "{kind:<12} {}", list(outcomes))?;
        }
        writeln!(f, "{:<12} {}", "faults", list(&self.faults))?;
        writeln!(f, "{:<12} {}", "checked", list(&self.figures))?;
        self.show_resources(f)?;
        let mut counts = BTreeMap::new();
        for Violation { promise, line, text } in &self.violations {
            let count = counts.entry(format!("{promise:?}")).or_insert(0);
            *count += 1;
            if *count <= VIOLATIONS_SHOWN {
                writeln!(f, "{promise:?}, line {line}: {text}")?;
            }
        }
        match counts.is_empty() {
            true => write!(f, "every promise held"),
            false => write!(f, "VIOLATIONS: {}", list(&counts)),
        }
    }
}

fn list(counts: &BTreeMap<impl fmt::Display, impl fmt::Display>) -> String {
    let counts: Vec<_> = counts.iter().map(|(name, count)| format!("{count} {name}")).collect();
    counts.join(", ")
}
