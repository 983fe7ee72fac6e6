//! Refuses a statement that its client takes for part of a transaction, when none is open.
//!
//! Python's client closes its stream with a script that has opened a savepoint, which rolls that
//! back, and then believes that it is in a transaction. So it sends no `BEGIN`, and a write would
//! commit alone. That belief shows: outside a transaction it closes its stream with every
//! statement but `BEGIN`.

use crate::in_vain::starts_with_any;
use crate::standing::Results;
use tidewater_model::Code;
use tidewater_model::sql::{Command, Output, SqlRequest};

/// The results for such a request, which must not be run. `client` is its name for itself.
///
/// The Rust library under that client is not judged, as a statement that it prepares in a
/// transaction leaves its stream open ever after.
pub fn refuse_stray(client: &[u8], request: &SqlRequest) -> Option<Results> {
    let [Command::Batch(steps), Command::GetAutocommit] = &request.commands[..] else {
        return None;
    };
    let [only] = &steps[..] else { return None };
    let is_stray = client.starts_with(b"libsql-remote-libsql-python")
        && request.session.transaction.is_none()
        && !request.close
        // A script wants no rows. Its errors are hidden, so it would be dropped in silence.
        && only.statement.want_rows
        && !starts_with_any(&only.statement.sql, &["BEGIN"]);
    // The step fails, not the batch, so that the client goes on to read that it is in autocommit.
    is_stray.then(|| {
        let error = Code::Conflict.error(
            "this was not run, as the connection's transaction has been rolled back. That happens \
             if a script leaves a savepoint open: start the script with BEGIN, and run it again",
        );
        vec![Ok(Output::Batch(vec![Some(Err(error.into()))])), Ok(Output::Autocommit(true))]
    })
}
