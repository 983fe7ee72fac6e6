//! Keeps Go's client from applying a write twice.
//!
//! It takes a reply that is lost for a bad connection, and outside a transaction `database/sql`
//! then sends the statement again, unasked. No server can tell that from a second write. The client
//! is known by offering only `hrana1`, so on such a socket a statement by itself may only read.

use tidewater_hrana::starts_with_any;
use tidewater_model::Code;
use tidewater_model::sql::{Command, Output, SqlError, SqlRequest};

pub const SUBPROTOCOL: &str = "hrana1";

/// Whether what the request writes would commit by itself, and so again if it were sent again.
pub fn is_lone_statement(request: &SqlRequest) -> bool {
    request.session.transaction.is_none()
        && matches!(&request.commands[..],
            [Command::Execute(only)] if !starts_with_any(&only.sql, &["BEGIN", "SAVEPOINT"]))
}

/// For the results of a lone statement that was run with read-only access.
pub fn explain_refusals(results: &mut [Result<Output, SqlError>]) {
    let errors = results.iter_mut().filter_map(|result| result.as_mut().err());
    for error in errors.filter(|error| error.code == SqlError::from(refusal()).code) {
        *error = refusal().into();
    }
}

fn refusal() -> tidewater_model::Error {
    Code::ReadOnly.error(
        "over a WebSocket this client sends a statement again if its reply is lost, so it may write \
         only in a transaction: connect with an https:// URL, or send BEGIN first. A client that \
         never does that can offer the subprotocol hrana2",
    )
}
