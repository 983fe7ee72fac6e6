//! Fails a statement whose text Python's client would read wrongly.
//!
//! That client skips the exact bytes of text that isn't UTF-8, so different values would read alike.
//! It is the only one that both names itself and reads rows from one statement at a time.

use crate::stray::is_python;
use tidewater_model::sql::{Output, Rows, SqlError};
use tidewater_model::{Code, Error, ValueRef};

/// `client` is the client's name for itself.
pub fn refuse_unreadable(client: &[u8], results: &mut [Result<Output, SqlError>]) {
    if is_python(client)
        && let [Ok(Output::Batch(steps)), ..] = results
        && let [Some(only)] = &mut steps[..]
        && let Some(error) = only.as_ref().ok().and_then(why_unreadable)
    {
        *only = Err(error.into());
    }
}

fn why_unreadable(rows: &Rows) -> Option<Error> {
    let is_invalid = |value| matches!(value, ValueRef::Text(text) if str::from_utf8(text).is_err());
    let column = rows.values().position(is_invalid)? % rows.columns.len().max(1) + 1;
    let why = format!(
        "column {column} of the result has text that isn't UTF-8, which this client can't read: \
         select it with CAST(x AS BLOB)"
    );
    Some(match rows.affected {
        0 => Code::BadRequest.error(why),
        // Any other code would say that nothing was applied.
        _ => Code::OutcomeUnknown.error(format!("the statement has made its changes, but {why}")),
    })
}
