//! Refuses a statement that its client takes for part of a transaction, when none is open.
//!
//! Python's client closes its stream with a script that has opened a savepoint or ends in `COMMIT`. That
//! rolls back what is still open, and it then believes that it is in a transaction. So it sends no `BEGIN`, and a write would
//! commit alone. That belief shows: outside a transaction it closes its stream with every
//! statement but `BEGIN`. A write with `RETURNING` goes by a cursor, and looks the same either way. So
//! after such a script the client gets a URL that says so, until it has learnt better. If
//! earlier requests' writes were rolled back too, its scripts are refused there, or they would commit alone.

use crate::Ending;
use crate::in_vain::starts_with_any;
use crate::standing::Results;
use tidewater_model::sql::{Command, Output, SqlError, SqlRequest, Statement};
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

pub fn is_python(client: &[u8]) -> bool {
    client.starts_with(b"libsql-remote-libsql-python")
}

/// Whether that client would have sent `BEGIN` first, had it known that it has no transaction.
pub(crate) fn needs_begin(request: &SqlRequest) -> bool {
    let writes = |sql| starts_with_any(sql, &["INSERT", "UPDATE", "DELETE", "REPLACE"]);
    request.session.transaction.is_none()
        && matches!(&request.commands[..], [Command::Batch(steps)] if steps.iter().any(|it| writes(&it.statement.sql)))
}

/// How many statements it has, if it is a script that does more than end a transaction.
pub(crate) fn script_length(request: &SqlRequest) -> Option<usize> {
    let [Command::Batch(steps), Command::GetAutocommit] = &request.commands[..] else {
        return None;
    };
    let is_ending = match &steps[..] {
        [only] => Ending::of_sql(&only.statement.sql).is_some(),
        _ => Ending::of(&request.commands[0]) == Some(Ending::Rollback),
    };
    (!is_ending && steps.iter().all(|it| !it.statement.want_rows)).then_some(steps.len())
}

/// A query after a script that closes its stream in a transaction. It fails if the transaction has
/// already been rolled back, and so tells that from one which the close takes with it.
pub struct Probe;

impl Probe {
    pub fn add(request: &mut SqlRequest) -> Option<Self> {
        script_length(request)
            .filter(|_| request.close && request.session.transaction.is_some())?;
        request.commands.push(Command::Execute(Statement::new("SELECT 1", Vec::new())));
        Some(Self)
    }

    /// Takes its result out, and says whether a conflict clause or a trigger rolled the transaction
    /// back, as it would have on a file.
    pub fn finds_rollback(self, results: &mut Results) -> bool {
        let is_over = results.pop().is_some_and(|it| it.is_err_and(|it| it.is(Code::Conflict)));
        let is_constraint = |it: &Result<_, SqlError>| {
            it.as_ref().is_err_and(|it| it.code.starts_with("SQLITE_CONSTRAINT"))
        };
        is_over
            && matches!(&results[..], [Ok(Output::Batch(steps)), _] if steps.iter().flatten().any(is_constraint))
    }
}

pub(crate) fn cannot_steer() -> Error {
    Code::BadRequest.error(
        "this was not run, as a proxy hides this database's URL, and without that a write with \
         RETURNING could commit where this client means to roll it back: send BEGIN first, or use \
         the Python package `tidewater`",
    )
}

pub(crate) fn rolled_back() -> Error {
    Code::Conflict.error(
        "this was not run, as the connection's transaction has been rolled back. That happens \
         if a script leaves a savepoint open or fails before its COMMIT: call rollback(), and run \
         the transaction again from BEGIN",
    )
}
