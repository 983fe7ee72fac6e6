//! Turns Turso's sync clients away before anything of theirs is applied.
//!
//! They rebuild each push from a lossy replay, and so lose writes in ways that no server can see.

use tidewater_model::schema::SYNC_CURSORS;
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_model::{Code, Error, Result};

pub fn refusal() -> Error {
    Code::BadRequest.error(
        "Tidewater doesn't serve @tursodatabase/sync or pyturso, since they can lose writes: use \
         @tidewater/sync. Nothing was applied, so keep the local file, whose unpushed writes that \
         package's adopt() carries over",
    )
}

/// A push is Hrana: one batch that reads the file's cursor, and then batches that each end by moving it.
/// An import or a dump may still insert cursors.
pub fn refuse_push(request: &SqlRequest) -> Result<()> {
    let is_of_push = |sql: &str| {
        let after = |start| sql.strip_prefix(start)?.strip_prefix(SYNC_CURSORS);
        after("SELECT pull_gen, change_id FROM ") == Some(" WHERE client_id = ?")
            || after("INSERT INTO ").is_some_and(|rest| rest.contains("ON CONFLICT"))
    };
    let has_one = |command: &Command| matches!(command, Command::Batch(steps) if steps.iter().any(|it| is_of_push(&it.statement.sql)));
    if request.commands.iter().any(has_one) { Err(refusal()) } else { Ok(()) }
}
