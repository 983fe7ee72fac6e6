//! Refuses a statement that its client takes for part of a transaction, when none is open.
//!
//! Python's client closes its stream with a script that has opened a savepoint or ends in `COMMIT`. That
//! rolls back what is still open, and it then believes that it is in a transaction. So it sends no `BEGIN`, and a write would
//! commit alone. That belief shows: outside a transaction it closes its stream with every
//! statement but `BEGIN`. A write with `RETURNING` goes by a cursor, and looks the same either way. So
//! after such a script the client gets a URL that says so, until it has learnt better.

use crate::in_vain::starts_with_any;
use crate::standing::Results;
use tidewater_model::sql::{Command, Output, SqlRequest};
use tidewater_model::{Code, Error};

/// The results for such a request, which must not be run. `client` is its name for itself.
///
/// The Rust library under that client is not judged, as a statement that it prepares in a
/// transaction leaves its stream open ever after.
pub fn refuse_stray(client: &[u8], request: &SqlRequest) -> Option<Results> {
    let [Command::Batch(steps), Command::GetAutocommit] = &request.commands[..] else {
        return None;
    };
    let [only] = &steps[..] else { return None };
    let is_stray = is_python(client)
        && request.session.transaction.is_none()
        && !request.close
        // A script wants no rows. Its errors are hidden, so it would be dropped in silence.
        && only.statement.want_rows
        && !starts_with_any(&only.statement.sql, &["BEGIN"]);
    // The step fails, not the batch, so that the client goes on to read that it is in autocommit.
    is_stray.then(|| {
        vec![Ok(Output::Batch(vec![Some(Err(rolled_back().into()))])), Ok(Output::Autocommit(true))]
    })
}

pub(crate) fn is_python(client: &[u8]) -> bool {
    client.starts_with(b"libsql-remote-libsql-python")
}

/// Whether that client would have sent `BEGIN` first, had it known that it has no transaction.
pub(crate) fn needs_begin(request: &SqlRequest) -> bool {
    let writes = |sql| starts_with_any(sql, &["INSERT", "UPDATE", "DELETE", "REPLACE"]);
    request.session.transaction.is_none()
        && matches!(&request.commands[..], [Command::Batch(steps)] if steps.iter().any(|it| writes(&it.statement.sql)))
}

pub(crate) fn rolled_back() -> Error {
    Code::Conflict.error(
        "this was not run, as the connection's transaction has been rolled back. That happens \
         if a script leaves a savepoint open or fails before its COMMIT: run the transaction again \
         from BEGIN",
    )
}
