//! What Python's `libsql` may still do at a database that refuses it.
//!
//! That client hides every error of a script, so a script that was refused would be lost in silence.
//! Its scripts are therefore run. After one has failed, the client is told that it is in a transaction,
//! so that its `commit()` sends a `COMMIT`, and that fails. All its other requests are refused.

use crate::Ending;
use crate::in_vain::starts_with_any;
use crate::standing::Results;
use tidewater_model::sql::{Command, Output, SqlError};
use tidewater_model::{Code, Error};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Shape {
    /// It runs no statement.
    Harmless,
    Ending(Ending),
    /// The client sends this before a write. A script of nothing else looks the same.
    Begin,
    Script {
        steps: usize,
        has_begin: bool,
    },
    Other,
}

impl Shape {
    pub fn of(commands: &[Command]) -> Self {
        let steps = match commands {
            [] | [Command::GetAutocommit] => return Self::Harmless,
            [Command::Describe(sql)] if Ending::of_sql(sql).is_some() => return Self::Harmless,
            [Command::Batch(steps), Command::GetAutocommit] => steps,
            _ => return Self::Other,
        };
        if let [only] = &steps[..]
            && let Some(ending) = Ending::of_sql(&only.statement.sql)
        {
            return Self::Ending(ending);
        }
        if steps.iter().any(|it| it.statement.want_rows) {
            return Self::Other;
        }
        match (steps.len(), steps.iter().any(|it| starts_with_any(&it.statement.sql, &["BEGIN"]))) {
            (1, true) => Self::Begin,
            (steps, has_begin) => Self::Script { steps, has_begin },
        }
    }
}

/// A script whose failure must reach the client's next `commit()`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Watched {
    pub steps: usize,
    /// This script has failed, or an earlier one since the client last ended a transaction.
    pub has_failed: bool,
}

impl Watched {
    /// Says whether this script itself has failed.
    pub fn take_in(&mut self, results: &mut Results) -> bool {
        let [.., batch, state] = &mut results[..] else { return false };
        // At a command's error the client would stop, and not read whether it is in a transaction.
        if let Err(error) = batch {
            *batch = Ok(failed_at_once(self.steps, error.clone()));
        }
        let has_failed =
            matches!(batch, Ok(Output::Batch(steps)) if steps.iter().flatten().any(Result::is_err));
        self.has_failed |= has_failed;
        if self.has_failed {
            *state = Ok(Output::Autocommit(false));
        }
        has_failed
    }
}

/// A request that may be a script, and that begins a stream. If it gets an HTTP error, the client hides that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UnreadScript {
    pub(crate) closes: bool,
}

impl UnreadScript {
    /// Goes by the client's own spelling, since the `opening` of a refused body may be only its start.
    pub fn in_body(opening: &[u8]) -> Option<Self> {
        let text = String::from_utf8_lossy(opening);
        let is_batch = text.starts_with(r#"{"baton":null,"requests":[{"type":"batch""#);
        // Only a script that leaves a transaction open keeps its stream.
        let closes = !text.ends_with(r#"{"type":"get_autocommit"}]}"#);
        (is_batch && !text.contains(r#""want_rows":true"#)).then_some(Self { closes })
    }
}

/// The result of a batch whose first step fails.
pub(crate) fn failed_at_once(steps: usize, error: SqlError) -> Output {
    let mut results = vec![None; steps];
    results.iter_mut().take(1).for_each(|first| *first = Some(Err(error.clone())));
    Output::Batch(results)
}

pub(crate) fn nothing_to_commit() -> Error {
    Code::Conflict.error(
        "an earlier statement or script of this connection has failed, and Python's libsql hides the \
         errors of scripts. What a script did before it failed stays applied, unless that was in a \
         transaction: use the Python package `tidewater`, which raises every error",
    )
}

/// The library under an embedded replica names only its own version. Python's `libsql` 0.1.10 and
/// 0.1.11 have this one, and of Node's only 0.5.21. Earlier ones of each share theirs.
pub fn is_pythons_replica(client: &[u8]) -> bool {
    client == b"libsql-remote-0.9.22"
}
