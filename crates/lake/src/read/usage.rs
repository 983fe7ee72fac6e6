//! An app's usage, from the history of the catalog's table that it has passed through.

use super::plan::Target;
use super::scan::read;
use super::source::{Values, Want};
use super::{ALL_DATABASES, Cut, Rows, StoredRow, View};
use crate::Lake;
use crate::files::Columns;
use crate::layout::Envelope;
use crate::manifest::Lane;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use std::ops::RangeInclusive;
use std::time::Duration;
use tidewater_model::changes::Row;
use tidewater_model::usage::{Batch, Hour};
use tidewater_model::{AppId, Code, DbId, Error, Result, ShardId, ValueRef};

/// Far more than an edge's clock can be ahead of the catalog's.
const EARLY_BY: Duration = Duration::from_secs(60);

impl Rows {
    /// All changes that an hour or a later one can have.
    pub fn since(hour: Hour) -> Self {
        Self::Changes { after_snapshot: None, after_time: Some(hour.start().minus(EARLY_BY)) }
    }
}

impl Lake {
    /// In order of hour. A batch may come more than once.
    pub async fn usage(
        &self,
        app: AppId,
        cut: Cut,
        hours: RangeInclusive<Hour>,
    ) -> Result<BoxStream<'static, Result<Batch>>> {
        let found = self.database_at(DbId::CATALOG, cut).await?;
        let table = found.as_ref().and_then(|it| it.own_schema.as_ref()?.table_named("usage"));
        let Some((catalog, table)) = found.as_ref().zip(table) else {
            return Ok(stream::empty().boxed());
        };
        let rowids = [hours.start().rowid(app)..=hours.end().rowid(app)];
        let rows = self.stored_in(
            catalog,
            Some(table.id),
            Rows::since(*hours.start()),
            Some(rowids.into()),
        );
        let lake = self.clone();
        let rows = rows.map_err(move |error| match error.code {
            Code::PastRetention => lake.usage_has_expired(),
            _ => error,
        });
        Ok(rows
            .map_ok(|rows| stream::iter(rows.into_iter().filter_map(|it| batch_in(&it))))
            .try_flatten()
            .boxed())
    }

    /// For an hour with counts of a database that has no name. Either that had yet to reach the lake, or
    /// it has expired, and leaving it out would change an answer.
    pub fn check_names_are_kept(&self, hour: Hour) -> Result<()> {
        let horizon = self.objects.latest().horizon;
        if hour.start() < horizon.time { Err(self.usage_has_expired()) } else { Ok(()) }
    }

    fn usage_has_expired(&self) -> Error {
        let kept = self.objects.latest().horizon.time.plus(EARLY_BY);
        Code::PastRetention.error(format!(
            "the oldest usage is past retention: ask only for that with hour > '{kept}'"
        ))
    }

    /// The ids and names of all the databases that an app has had, deleted ones included.
    pub fn names_in(
        &self,
        app: AppId,
        view: View,
    ) -> BoxStream<'static, Result<Vec<(DbId, String)>>> {
        let of_shard = |shard| {
            let (lane, cut, databases) = (Lane::Created, view.cut, ALL_DATABASES);
            let target = Target { shard, lane, cut, rows: Rows::Live, databases };
            let want = Want::new(target, &[Envelope::DbName], Values::NONE);
            read(self.objects.clone(), Want { app: Some(app), ..want })
        };
        let batches = stream::select_all(ShardId::all(view.shards).map(of_shard));
        let names = batches.map_ok(|batch| {
            let rows = batch.databases().iter().enumerate();
            rows.map(|(row, db)| (DbId(*db), batch.names().value(row).into())).collect()
        });
        names.err_into().boxed()
    }
}

/// A delete has none.
fn batch_in(row: &StoredRow) -> Option<Result<Batch>> {
    let unreadable = |error| Code::Unavailable.error(format!("usage can't be read: {error}"));
    Row(&row.fields).fields().find_map(|(_, value)| match value {
        ValueRef::Blob(bytes) => Some(Batch::decode(bytes).map_err(unreadable)),
        _ => None,
    })
}
