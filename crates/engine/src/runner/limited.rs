//! Holds a statement to the limits from the start of its planning, and logs one that they stop.

use super::{Failure, Runner};
use tidewater_model::Code;
use tidewater_schema::sql::Tokens;

const LOGGED_BYTES: usize = 1000;

impl Runner<'_, '_> {
    pub(super) fn limited<T>(
        &mut self,
        sql: &str,
        work: impl FnOnce(&mut Self) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let meter = &self.host.meter;
        meter.start_statement();
        let mut result = work(self);
        if let Some(excess) = meter.end_statement() {
            // A statement that has run has been told already. This one was stopped before or after.
            result = Err(match result {
                Err(Failure::Statement(_)) => excess.into(),
                _ => {
                    meter.stop(excess.clone().into());
                    Failure::Request(excess.into())
                }
            });
        }
        let cause = match &result {
            Ok(_) => None,
            Err(Failure::Statement(error)) => {
                let is_limit = error.is(Code::TooLarge) || error.code == "SQLITE_TOOBIG";
                is_limit.then(|| error.message.clone())
            }
            Err(Failure::Request(_)) => meter.refusal().map(|error| error.message),
        };
        if let Some(cause) = cause
            && !std::mem::replace(&mut self.has_logged, true)
        {
            metrics::counter!("tidewater_statements_stopped_total").increment(1);
            let database =
                meter.client().map_or(self.host.db.to_string(), |it| it.database.to_string());
            tracing::warn!(
                database,
                statement = without_values(sql),
                cause,
                "a statement was stopped"
            );
        }
        result
    }
}

/// The start of a statement, with `?` for each literal, as those may be a customer's data.
fn without_values(sql: &str) -> String {
    let tokens = Tokens::new(&sql[..sql.floor_char_boundary(LOGGED_BYTES)]);
    // A literal that was cut short has lost its closing quote.
    let is_value = |at| tokens.is_literal(at) || tokens.word(at).contains('\'');
    let words = tokens.all().map(|at| if is_value(at) { "?" } else { tokens.word(at) });
    words.collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_logged_statement_has_no_values() {
        let sql =
            "UPDATE jobs SET note = 'it''s', cost = 1.5 /* Ann */ WHERE key = x'00' OR id = ?";
        let logged = "UPDATE jobs SET note = ? , cost = ? WHERE key = ? OR id = ?";
        assert_eq!(super::without_values(sql), logged);
        assert_eq!(super::without_values(&format!("SELECT '{}'", "é ".repeat(900))), "SELECT ?");
    }
}
