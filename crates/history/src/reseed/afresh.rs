//! Starts a lost database again that the lake never had, past every epoch and LSN that it has had.
//!
//! A home makes a database only at the first of each. Groups that it has left would refuse that epoch, and
//! listeners would resume among new records. So the lake is given a new database's rows, and it is then
//! recovered like any other.

use super::home::HomeCopy;
use super::rows::Sides;
use crate::pages::Store;
use crate::{Shared, failed, wait};
use tidewater_control::Listing;
use tidewater_engine::{Context, MemoryPages};
use tidewater_lake::Standing;
use tidewater_model::home::DatabaseInfo;
use tidewater_model::record::Record;
use tidewater_model::{GroupId, Position, Result, Version};

/// Until it is adopted, the lake has the database in the `lost` group.
pub(crate) fn first_record(shared: &Shared, listing: &Listing, lost: GroupId) -> Result<Record> {
    let (lake, now) = (&shared.lake, shared.lake.now());
    let newest = wait(lake.newest_versions())?.into_iter().find(|it| Some(it.0) == listing.app);
    let version = match newest {
        Some((app, _, it)) if wait(lake.standing(app, it))? == Standing::Staged => {
            Version(it.0 - 1)
        }
        newest => newest.map(|it| it.2).unwrap_or_default(),
    };
    let release = shared.release(listing.app, version)?;
    let (app, mut pages, mut store) =
        (release.app.as_ref(), MemoryPages::default(), Store::default());
    let context = Context { now, seed: rand::random(), ..Context::new(&mut pages, app) };
    store.apply(&shared.engine.create(context)?.delta, &shared.folder).map_err(failed)?;
    let lost_after = wait(lake.head())?.lost_after(lost, lost);
    let info = DatabaseInfo {
        db: listing.db,
        name: listing.name.clone(),
        app: listing.app,
        position: Position { epoch: listing.epoch, ..Position::default() },
        version,
        written_at: lost_after,
        ..DatabaseInfo::default()
    };
    let home = &HomeCopy::of(shared, lost, &info, &store)?;
    let region = wait(shared.control.listed_route(lost)).map(|it| it.region).unwrap_or_default();
    let sides = Sides { shared, lake, app, home, in_lake: None };
    Ok(sides.record(&region, listing.epoch, lost_after, now)?.0)
}
