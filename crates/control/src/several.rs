//! Lets an operator's job deal with many groups side by side, within a bound.

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_model::Result;

pub const GROUPS_AT_ONCE: usize = 32;

/// Runs one job for each group, and gives their results in order. The first failure ends the rest.
pub async fn several_at_once<T>(jobs: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(jobs).buffered(GROUPS_AT_ONCE).try_collect().await
}
