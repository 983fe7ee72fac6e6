//! A state that only earlier versions of Tidewater wrote has had no examination, so its rows don't
//! say which of its full-text indexes are in doubt. A home that is made from it must find that out.
//! A read of the past needn't, as it answers what the home did then.

use crate::copy::find_last_write;
use crate::{Shared, failed};
use rusqlite::Connection;
use tidewater_lake::Database;
use tidewater_model::{Code, Result, Timestamp};
use tidewater_schema::index_doubts;

pub fn is_unexamined(shared: &Shared, state: &Database) -> Result<bool> {
    let updated_at = shared.lake.updated_at();
    if updated_at == Timestamp::default() {
        return Ok(false);
    }
    let mut written = Timestamp::default();
    match find_last_write(shared, state, Some(updated_at), &mut written) {
        Err(error) if error.code == Code::PastRetention => Ok(true),
        found => found.map(|()| written <= updated_at),
    }
}

/// `rows` are those of `state`, on their way to a home.
pub fn doubt_indexes(shared: &Shared, state: &Database, rows: &Connection) -> Result<()> {
    if index_doubts::may_arise(rows).map_err(failed)? && is_unexamined(shared, state)? {
        index_doubts::raising(rows).and_then(|sql| rows.execute_batch(&sql)).map_err(failed)?;
    }
    Ok(())
}
