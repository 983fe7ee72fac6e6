//! The migrations that one database has run. An app's own path leaves out a withdrawn version, but a
//! database that took it keeps what it did to rows.

use crate::{Shared, items};
use tidewater_engine::App;
use tidewater_lake::Database;
use tidewater_model::record::Event;
use tidewater_model::{Result, Version};

/// The versions that may have changed rows between two states of a database, in order.
pub fn changing_rows(
    shared: &Shared,
    app: &App,
    [from, to]: [&Database; 2],
) -> Result<Vec<Version>> {
    let between = |from: Version, to: Version| (from.0 + 1..=to.0).map(Version);
    let mut all = Vec::from_iter(between(from.version, to.version));
    all.retain(|it| app.changes_rows(*it));
    let mut taken = Vec::from_iter(app.path(from.version, to.version));
    // A reseed may have taken the version back, and then no records lead from one to the other.
    if all.iter().all(|it| taken.contains(it)) || from.position().lsn > to.position().lsn {
        return Ok(all);
    }
    let mut last = from.version;
    for record in items(shared.lake.records(Some(from), to)) {
        let record = record?;
        match record.event {
            // It stands for records that may have stopped at any version.
            Event::Reseed(_) => taken.extend(between(last, record.version)),
            _ => taken.extend(app.path(last, record.version)),
        }
        last = record.version;
    }
    all.retain(|it| taken.contains(it));
    Ok(all)
}
