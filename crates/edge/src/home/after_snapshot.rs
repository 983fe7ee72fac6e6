//! A request that ends a read-only transaction and goes on, after its database has moved on.
//!
//! What follows the end must see the newest state. If the end comes first, nothing needs the old snapshot. So that
//! is dropped, and the request ends an empty transaction on the newest state instead.

use super::Home;
use super::sql::Setting;
use crate::leader::{Call, Snapshot};
use std::sync::Arc;
use tidewater_engine::{Budget, Client, Context, Done, Outcome, Pages, Writes, only_reads};
use tidewater_model::Code;
use tidewater_model::sql::{Command, SqlRequest, Statement, Step};

/// A longer text is no such statement, and isn't read.
const LONGEST_ENDING: usize = 64;

/// Whether its first statement is sure to end its transaction.
pub fn begins_with_ending(request: &SqlRequest) -> bool {
    let ends = |it: &Statement| {
        it.args.is_empty()
            && it.named_args.is_empty()
            && is_ending(it.sql.strip_suffix(';').unwrap_or(&it.sql))
    };
    match request.commands.first() {
        Some(Command::Execute(first)) => ends(first),
        Some(Command::Batch(steps)) => {
            matches!(steps.first(), Some(Step { condition: None, statement }) if ends(statement))
        }
        Some(Command::Sequence(script)) => script.split(';').next().is_some_and(is_ending),
        _ => false,
    }
}

/// Whether it has any statement after its first.
pub fn goes_on(request: &SqlRequest) -> bool {
    let statements = request.commands.iter().map(|command| match command {
        Command::Execute(_) => 1,
        Command::Batch(steps) => steps.len(),
        Command::Sequence(script) => {
            script.split(';').filter(|it| !it.trim().is_empty()).take(2).count()
        }
        Command::Describe(_) | Command::GetAutocommit => 0,
    });
    statements.sum::<usize>() > 1
}

fn is_ending(sql: &str) -> bool {
    let text = if sql.len() <= LONGEST_ENDING { sql.to_ascii_uppercase() } else { return false };
    let words = Vec::from_iter(text.split([' ', '\t', '\r', '\n']).filter(|it| !it.is_empty()));
    matches!(
        words[..],
        ["COMMIT" | "END" | "ROLLBACK"] | ["COMMIT" | "END" | "ROLLBACK", "TRANSACTION"]
    )
}

impl Home<'_> {
    /// A write keeps its snapshot until it has the lock, so that a repeat of it is never told too early that it failed.
    pub(super) fn leave_snapshot(&mut self, mut call: Call, snapshot: Snapshot) {
        let (db, request) = call.sql();
        let may_write = !only_reads(request);
        if may_write && self.lock(db).is_held() {
            self.lock(db).keep_snapshot(snapshot);
            return self.enqueue(db, call);
        }
        (call.has_left_snapshot, call.keeps_its_place) = (true, true);
        if may_write { self.write_slowly(call, 0) } else { self.read_slowly(call) }
    }
}

/// Runs a call that has left its snapshot. With [`Writes::Locked`], it is known only to read.
pub fn run(
    setting: &Setting,
    request: &SqlRequest,
    pages: &mut dyn Pages,
    writes: Writes,
    client: &Arc<Client>,
) -> Outcome {
    let commands = vec![Command::Sequence("BEGIN TRANSACTION READONLY".into())];
    let mut opening =
        SqlRequest { commands, idempotency_key: None, close: false, ..request.clone() };
    opening.session.transaction = None;
    let open =
        match setting.engine.run(&opening, setting.context(pages, Writes::Locked, Budget::Full)) {
            Outcome::Done(Done { transaction: Some(open), .. }) => open,
            Outcome::Done(_) => {
                return Outcome::Refused(
                    Code::Conflict.error("the transaction was rolled back: run it again"),
                );
            }
            other => return other,
        };
    let writes = match writes {
        Writes::Locked => Writes::Refused(Code::ReadOnly.error("this transaction is read-only")),
        other => other,
    };
    let context = Context { client: Some(client), ..setting.context(pages, writes, Budget::Full) };
    setting.engine.resume(open, request, context).map_or_else(Outcome::Refused, Outcome::Done)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sure_ending_counts() {
        assert!(["commit", " END\n", "Rollback  Transaction"].into_iter().all(is_ending));
        assert!(
            !["ROLLBACK TO a", "COMMIT; x", "-- COMMIT", "COMMIT\u{b}", ""]
                .into_iter()
                .any(is_ending)
        );
    }
}
