//! Which of a table's columns a retained moment can still show.
//!
//! A live row outlasts retention, but its values in a column that was dropped and retired must not.

use crate::files::Columns;
use crate::layout::Envelope;
use crate::manifest::{Head, Lane};
use crate::objects::{CONCURRENCY, Outcome};
use crate::read::plan::Target;
use crate::read::scan::{deleted, read};
use crate::read::source::{Purpose, Values, Want};
use crate::{ALL_DATABASES, Cut, Lake, Rows};
use arrow::array::AsArray;
use arrow::datatypes::UInt32Type;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use tidewater_model::{AppId, ColumnId, DbId, ShardId, TableId, Version};

impl Lake {
    /// Those of every version that is live at the horizon or later, in any database of the shard.
    pub(super) async fn shown_columns(
        &self,
        head: &Head,
        shard: ShardId,
        (app, table): (AppId, TableId),
    ) -> Outcome<BTreeSet<ColumnId>> {
        let apps = self.objects.apps(head).await?;
        // Outside engines are shown an older version until the newer ones' defaults are written.
        let time = head.horizon.time.min(self.options.now().minus(self.options.public_grace));
        let cut = Cut { time: Some(time), ..head.horizon.cut() };
        let mut oldest = apps.0[&app].version_at(cut).unwrap_or(Version(1));
        if oldest > Version(1) {
            oldest = self.versions_in_use(shard, app).await?.fold(oldest, Version::min);
        }
        let first = self.version(app, oldest.max(Version(1))).await?.oldest_live.0.max(1);
        let versions =
            (first..=apps.newest(app).0).map(|number| self.version(app, Version(number)));
        let mut versions = stream::iter(versions.collect::<Vec<_>>()).buffered(CONCURRENCY);
        let mut shown = BTreeSet::new();
        while let Some(version) = versions.try_next().await? {
            let columns = version.schema.table(table).into_iter().flat_map(|table| &table.columns);
            shown.extend(columns.map(|column| column.id));
        }
        Ok(shown)
    }

    /// The version that each of an app's databases had at the horizon, or was made with after it.
    async fn versions_in_use(
        &self,
        shard: ShardId,
        app: AppId,
    ) -> Outcome<impl Iterator<Item = Version> + use<>> {
        let head = self.objects.latest();
        let target =
            |lane, cut| Target { shard, lane, cut, rows: Rows::Live, databases: ALL_DATABASES };
        let created = target(Lane::Created, Cut::at(head.snapshot));
        let log = target(Lane::Log, head.horizon.cut());
        let gone = deleted(&self.objects, &head, &log).await?;
        let mut versions = FxHashMap::default();
        for target in [created, log] {
            let want = Want::new(target, &[Envelope::App, Envelope::Version], Values::NONE);
            let mut batches =
                read(self.objects.clone(), Want { purpose: Purpose::Compact, ..want });
            while let Some(batch) = batches.try_next().await? {
                let apps = batch.envelope(Envelope::App).as_primitive::<UInt32Type>();
                let rows = apps.iter().zip(batch.databases()).zip(batch.ints(Envelope::Version));
                for ((_, db), version) in rows.filter(|((of, _), _)| *of == Some(app.0)) {
                    let known = versions.entry(DbId(*db)).or_insert(Version(0));
                    *known = Version(*version as u32).max(*known);
                }
            }
        }
        versions.retain(|db, _| !gone.contains(db));
        Ok(versions.into_values())
    }
}
