//! What a query's filter lets through of one column, and whether a row group may hold any of it.

use crate::layout::Shred;
use parquet::file::statistics::Statistics;
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::ops::Bound;
use tidewater_model::Value;

/// NULL is in no range. Text is in the order of its bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueRange {
    pub shred: Shred,
    pub from: Bound<Value>,
    pub to: Bound<Value>,
}

impl ValueRange {
    /// `held` is of its column in a row group of so many rows.
    pub(crate) fn may_meet(&self, held: &Statistics, rows: u64) -> bool {
        let lies_beyond = |side: Ordering, bound: &Bound<Value>| match bound {
            Bound::Included(value) => compare_nearest(held, side, value) == Some(side),
            Bound::Excluded(value) => {
                compare_nearest(held, side, value).is_some_and(|order| order != side.reverse())
            }
            Bound::Unbounded => false,
        };
        held.null_count_opt() != Some(rows)
            && !lies_beyond(Ordering::Less, &self.from)
            && !lies_beyond(Ordering::Greater, &self.to)
    }
}

/// Compares a value with the end of `held` that would be nearest, were all of them on that `side` of it.
fn compare_nearest(held: &Statistics, side: Ordering, value: &Value) -> Option<Ordering> {
    let end = usize::from(side.is_lt());
    match (held, value) {
        (Statistics::Int64(held), Value::Integer(number)) => {
            Some([held.min_opt()?, held.max_opt()?][end].cmp(number))
        }
        // Statistics don't tell the two zeros apart, and a filter may.
        (Statistics::Double(held), Value::Real(number)) => {
            let order = [held.min_opt()?, held.max_opt()?][end].partial_cmp(number);
            order.filter(|order| order.is_ne() || *number != 0.0)
        }
        (Statistics::ByteArray(held), Value::Text(text)) => {
            Some([held.min_opt()?, held.max_opt()?][end].data().cmp(text))
        }
        _ => None,
    }
}
