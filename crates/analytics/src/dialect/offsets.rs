//! A column's timestamps are in UTC, so an offset in a quoted time beside them counts. PostgreSQL would
//! drop it, and the text that a row was written with would then not find that row.

use super::binder::{Call, Value};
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
        if self.binder.rules == Rules::Values || !values.iter().any(is_of_rows) {
            return Ok(values);
        }
        for (_, value) in values.iter_mut().enumerate().filter(|it| take_times(it.0)) {
            let Some(text) = value.text().filter(|_| value.of == Type::Unknown) else { continue };
            if !time::parse::timestamp(text).is_ok_and(|(clock, instant)| clock != instant) {
                continue;
            }
            if self.binder.rules == Rules::First {
                return plan_err!(
                    "the offset of '{text}' would be dropped here, since the snapshot is from before \
                     the update to 0.5.1 was finalized: cast it, as in '{text}'::timestamptz"
                );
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
        let heeded = |it: Value| match it.of == Type::Unknown && it.text().is_some() {
            true => self.in_utc(it),
            false => Ok(it),
        };
        values.into_iter().map(heeded).collect()
    }

    fn in_utc(&self, quoted: Value) -> Result<Value> {
        self.passed_as(self.passed_as(quoted, Type::Timestamptz)?, Type::Timestamp)
    }
}
