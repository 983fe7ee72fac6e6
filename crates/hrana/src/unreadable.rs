//! Fails a statement whose text Python's client would read wrongly.
//!
//! That client skips the exact bytes of text that isn't UTF-8, so different values would read alike.
//! It is the only one that both names itself and reads rows from one statement at a time.

use crate::in_vain::{has, starts_with_any, texts};
use crate::stray::is_python;
use tidewater_model::sql::{Output, Rows, SqlError, SqlRequest};
use tidewater_model::{Code, Error, ValueRef};

#[derive(Clone, Copy)]
pub struct TextGuard {
    may_write: bool,
}

impl TextGuard {
    /// `client` is the client's name for itself.
    pub fn of(client: &[u8], request: &SqlRequest) -> Option<Self> {
        // No other write gives rows. Its count of changes would lack those of a view's trigger.
        let may_write = |sql| has(sql, "RETURNING") && !starts_with_any(sql, &["SELECT"]);
        is_python(client)
            .then(|| Self { may_write: request.commands.iter().flat_map(texts).any(may_write) })
    }

    pub fn refuse_unreadable(self, results: &mut [Result<Output, SqlError>]) {
        if let [Ok(Output::Batch(steps)), ..] = results
            && let [Some(only)] = &mut steps[..]
            && let Some(error) = only.as_ref().ok().and_then(|rows| self.why_unreadable(rows))
        {
            *only = Err(error.into());
        }
    }

    fn why_unreadable(self, rows: &Rows) -> Option<Error> {
        let is_invalid =
            |value| matches!(value, ValueRef::Text(text) if str::from_utf8(text).is_err());
        let column = rows.values().position(is_invalid)? % rows.columns.len().max(1) + 1;
        let why = format!(
            "column {column} of the result has text that isn't UTF-8, which this client can't read: \
             select it with CAST(x AS BLOB)"
        );
        Some(match self.may_write {
            false => Code::BadRequest.error(why),
            // Any other code would say that nothing was applied.
            true => {
                Code::OutcomeUnknown.error(format!("the statement has made its changes, but {why}"))
            }
        })
    }
}
