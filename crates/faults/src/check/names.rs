//! A name leads to the database that was last created under it, at every node, and to nothing once
//! that is deleted. From cluster version 4 on, no two of its databases are read at the same LSN.

use super::{Promise, Report};
use crate::record::{Answer, Call, Event, Micros, NameStep, Note};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Names {
    names: BTreeMap<String, Name>,
    /// When the update was finalized. A database that follows a later delete must skip its name's LSNs.
    finalized_at: Micros,
}

#[derive(Default)]
struct Name {
    /// What its database holds, from its filling until its delete returns.
    tag: Option<i64>,
    /// A create with an unknown outcome may take effect at any later time.
    may_come_back: bool,
    may_be_deleted: bool,
    /// The highest LSN at which its present database has been read, and that of the earlier ones.
    read_at: i64,
    floor: i64,
}

impl Name {
    fn end(&mut self, is_finalized: bool) {
        (self.tag, self.floor) = (None, if is_finalized { self.read_at } else { 0 });
    }
}

impl Names {
    pub fn check(&mut self, line: usize, event: &Event, report: &mut Report) {
        if let Call::Note(Note::Finalized(is_so)) = event.call {
            self.finalized_at = if is_so { event.sent } else { Micros::MAX };
        }
        let Call::Name { db, step } = &event.call else { return };
        let is_finalized = event.sent >= self.finalized_at;
        let name = self.names.entry(db.clone()).or_default();
        let outcome = event.outcome.as_ref().map_err(|failure| failure.code.as_str());
        match (step, outcome) {
            (NameStep::Create, Err("OUTCOME_UNKNOWN")) => name.may_come_back = true,
            (NameStep::Delete, Err("OUTCOME_UNKNOWN")) => name.may_be_deleted = true,
            (_, Err("OUTCOME_UNKNOWN" | "UNAVAILABLE" | "BUFFER_FULL")) => {}
            (NameStep::Create | NameStep::Move, Ok(_) | Err("CONFLICT")) => {}
            (NameStep::Fill(tag), Ok(_)) => name.tag = Some(*tag),
            (NameStep::Delete, Ok(_)) => name.end(is_finalized),
            (NameStep::Delete, Err("NOT_FOUND")) if name.may_be_deleted => name.end(is_finalized),
            (NameStep::Read, Ok(Answer::RowsAt(table, lsn)))
                if name.tag.is_some_and(|tag| table.rows == [[tag]])
                    && lsn.is_none_or(|lsn| lsn > name.floor) =>
            {
                name.read_at = name.read_at.max(lsn.unwrap_or_default());
                report.tally("reads of a reused name");
            }
            (NameStep::Read, Err("NOT_FOUND")) if name.tag.is_none() => {}
            (NameStep::Read, Err("SQLITE_UNKNOWN")) if name.tag.is_none() && name.may_come_back => {
            }
            _ => {
                let (node, outcome, tag) = (&event.node, &event.outcome, name.tag);
                let text = format!(
                    "{step:?} of {db}, which holds {tag:?} and was at LSN {} before its last delete, at \
                     {node}: {outcome:?}",
                    name.floor
                );
                report.add(Promise::Linearizable, line, text);
            }
        }
    }
}
