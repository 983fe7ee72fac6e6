//! A name leads to the database that was last created under it, at every node, and to nothing once
//! that is deleted.

use super::{Promise, Report};
use crate::record::{Answer, Call, Event, NameStep};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Names(BTreeMap<String, Name>);

#[derive(Default)]
struct Name {
    /// What its database holds, from its filling until its delete returns.
    tag: Option<i64>,
    /// A create with an unknown outcome may take effect at any later time.
    may_come_back: bool,
    may_be_deleted: bool,
}

impl Names {
    pub fn check(&mut self, line: usize, event: &Event, report: &mut Report) {
        let Call::Name { db, step } = &event.call else { return };
        let name = self.0.entry(db.clone()).or_default();
        let outcome = event.outcome.as_ref().map_err(|failure| failure.code.as_str());
        match (step, outcome) {
            (NameStep::Create, Err("OUTCOME_UNKNOWN")) => name.may_come_back = true,
            (NameStep::Delete, Err("OUTCOME_UNKNOWN")) => name.may_be_deleted = true,
            (_, Err("OUTCOME_UNKNOWN" | "UNAVAILABLE" | "BUFFER_FULL")) => {}
            (NameStep::Create | NameStep::Move, Ok(_) | Err("CONFLICT")) => {}
            (NameStep::Fill(tag), Ok(_)) => name.tag = Some(*tag),
            (NameStep::Delete, Ok(_)) => name.tag = None,
            (NameStep::Delete, Err("NOT_FOUND")) if name.may_be_deleted => name.tag = None,
            (NameStep::Read, Ok(Answer::Rows(table)))
                if name.tag.is_some_and(|tag| table.rows == [[tag]]) =>
            {
                report.tally("reads of a reused name");
            }
            (NameStep::Read, Err("NOT_FOUND")) if name.tag.is_none() => {}
            (NameStep::Read, Err("SQLITE_UNKNOWN")) if name.tag.is_none() && name.may_come_back => {
            }
            _ => {
                let (node, outcome, tag) = (&event.node, &event.outcome, name.tag);
                let text = format!("{step:?} of {db}, which holds {tag:?}, at {node}: {outcome:?}");
                report.add(Promise::Linearizable, line, text);
            }
        }
    }
}
