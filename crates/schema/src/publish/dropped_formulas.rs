//! A generated column that is kept for older versions must not fail the writes of those that dropped it.

use crate::names::INTERNAL;
use crate::sql::json_reads::guarded;

/// The template of a formula that reads NULL from each value which should be JSON, and isn't.
pub fn lenient(formula: &str) -> String {
    // With these flags it takes all that the functions do: JSON5 and JSONB.
    guarded(formula, |name| name.starts_with(INTERNAL), |value| format!("json_valid({value}, 6)"))
}
