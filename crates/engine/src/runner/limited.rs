//! Holds a statement to the limits from the start of its planning, and logs one that they stop.

use super::{Failure, Runner};
use crate::crashes::{self, Work};
use crate::meter::Stop;
use tidewater_model::Code;
use tidewater_schema::sql::without_values;

impl Runner<'_, '_> {
    pub(super) fn limited<T>(
        &mut self,
        sql: &str,
        work: impl FnOnce(&mut Self) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let meter = &self.host.meter;
        meter.start_statement();
        let ran = Work::Statement(self.host.db, sql).run(|| {
            crashes::plant_in(sql);
            work(self)
        });
        let mut result = ran.map_err(Stop::from)?;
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
