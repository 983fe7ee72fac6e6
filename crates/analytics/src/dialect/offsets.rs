//! A column's timestamps are in UTC, so an offset in a quoted time beside them counts. PostgreSQL would
//! drop it, and the text that a row was written with would then not find that row.

use super::binder::{Call, Value};
use super::local_times::Clocks;
use super::time;
use super::types::Type;
use crate::declared::Rules;
use crate::subqueries::has_subquery;
use datafusion::common::{Result, plan_err};

impl Call<'_> {
    /// Turns the quoted times at the places that `take_times` into UTC, unless they stand beside constants alone.
    pub fn with_offsets(
        &self,
        mut values: Vec<Value>,
        take_times: impl Fn(usize) -> bool,
    ) -> Result<Vec<Value>> {
        let is_of_rows = |Value { expr, of, .. }: &Value| {
            *of == Type::Timestamp
                && (expr.any_column_refs() || expr.contains_outer() || has_subquery(expr))
        };
        if self.binder.rules == Rules::Values
            || !values.iter().any(is_of_rows)
            || self.is_beside_local_time(&values, &take_times)?
        {
            return Ok(values);
        }
        for (_, value) in values.iter_mut().enumerate().filter(|it| take_times(it.0)) {
            let Some(text) = with_offset(value) else { continue };
            if self.binder.rules == Rules::First {
                return refuse(text, "would be dropped", "timestamptz");
            }
            *value = self.in_utc(value.clone())?;
        }
        Ok(values)
    }

    /// The same for the operands of a comparison. The first rules heeded the offset beside one of the query's own columns.
    pub fn compared_with_offsets(&self, values: Vec<Value>) -> Result<Vec<Value>> {
        if self.binder.rules == Rules::Values
            || !values.iter().any(|it| it.of == Type::Timestamp && it.expr.any_column_refs())
        {
            return self.with_offsets(values, |_| true);
        }
        let is_local = self.is_beside_local_time(&values, |_| true)?;
        if self.binder.rules == Rules::Revised && is_local {
            return Ok(values);
        }
        if let Some(text) = values.iter().find_map(with_offset).filter(|_| is_local) {
            return refuse(text, "would shift a local time", "timestamp");
        }
        let heeded = |it: Value| match it.of == Type::Unknown && it.text().is_some() {
            true => self.in_utc(it),
            false => Ok(it),
        };
        values.into_iter().map(heeded).collect()
    }

    /// Whether one of the values is a timestamp that `AT TIME ZONE` has taken out of UTC.
    fn is_beside_local_time(
        &self,
        values: &[Value],
        take_times: impl Fn(usize) -> bool,
    ) -> Result<bool> {
        let mut quoted = values.iter().enumerate().filter(|it| take_times(it.0));
        let Some(text) = quoted.find_map(|it| with_offset(it.1)) else { return Ok(false) };
        let times = values.iter().filter(|it| it.of == Type::Timestamp);
        let clocks = times.map(|it| self.binder.local_times.clocks_of(&it.expr));
        match clocks.fold(Clocks::default(), Clocks::with) {
            Clocks { is_unsure: true, .. } => plan_err!(
                "'{text}' stands beside a column that may hold local times or times in UTC: write \
                 '{text}'::timestamp to drop its offset, or '{text}'::timestamptz to heed it"
            ),
            Clocks { is_local, .. } => Ok(is_local),
        }
    }

    fn in_utc(&self, quoted: Value) -> Result<Value> {
        self.passed_as(self.passed_as(quoted, Type::Timestamptz)?, Type::Timestamp)
    }
}

/// Its text, if it is a quoted time that isn't in UTC.
fn with_offset(value: &Value) -> Option<&str> {
    let text = value.text().filter(|_| value.of == Type::Unknown)?;
    time::parse::timestamp(text).is_ok_and(|(clock, instant)| clock != instant).then_some(text)
}

fn refuse<T>(text: &str, harm: &str, cast: &str) -> Result<T> {
    plan_err!(
        "the offset of '{text}' {harm} here, since the snapshot is from before the update to 0.5.1 was \
         finalized: cast it, as in '{text}'::{cast}"
    )
}
