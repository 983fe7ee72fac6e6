//! The updates at the end of a rollout, and at a release that is held back.
//!
//! While a version is staged, analysts have the columns of the one before. A consumer of the feed has
//! then passed over what the stage's databases hold in the new columns and tables. So the snapshot that
//! ends the rollout has an update of each such row. Like [restatements](super::restated), these are made
//! as they are read. They count as the last changes of their database's last record before that snapshot.
//!
//! A table shows a new column's default in all databases from its release on, and each upgrade restates
//! the rows. If a failure or a pause holds the release back, some upgrades may never come. So the
//! snapshot that learns of that has such updates for each database that has yet to take it.

use super::database::stored_rows;
use super::plan::Target;
use super::restated::{Restatement, as_updates, stretches};
use super::scan::read;
use super::source::{Batches, Values, Want};
use super::window_restated::whole_rows;
use super::{App, Cut, Rows, Scan, StoredRow, Window};
use crate::Lake;
use crate::files::{Columns, conform, log, shred};
use crate::layout::Envelope;
use crate::manifest::{Head, Lane, Since};
use crate::objects::Outcome;
use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::stream;
use futures::{StreamExt, TryStreamExt};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_model::record::{Cause, Event};
use tidewater_model::schema::Table;
use tidewater_model::{AppId, DbId, SnapshotId, Version};

/// These updates follow any that restate the same record.
const FIRST_SEQUENCE: i32 = 7 << 28;
/// A database that nobody writes may be held back from one release after another. The updates of so
/// many in turn have other places in its last record.
const HOLDS_APART: usize = 8;
const PLACES_OF_HOLD: i32 = 1 << 24;

/// A snapshot that has such updates for a version.
#[derive(Clone, Copy)]
struct Occasion {
    version: Version,
    snapshot: SnapshotId,
    is_hold: bool,
}

/// Which of a table's rows an [`Occasion`] updates.
struct Reach {
    databases_at: RangeInclusive<Version>,
    written_from: Version,
    first_sequence: i32,
}

impl Lake {
    /// Those within a scan's bounds, in the scan's schema.
    pub(super) fn revealed(&self, scan: Scan) -> Batches {
        let (lake, schema) = (self.clone(), scan.schema());
        let batches = stream::once(async move {
            let occasions = match scan.focus.wants(Some(Cause::Upgrade)) {
                true => lake.occasions_within(scan.app, scan.rows, scan.cut).await?,
                false => Vec::new(),
            };
            let of_one = move |occasion| {
                let (lake, scan) = (lake.clone(), scan.clone());
                async move { lake.revealed_by(&scan, occasion).await }
            };
            Outcome::Ok(stream::iter(occasions).then(of_one).try_flatten())
        });
        batches.try_flatten().map_ok(move |batch| conform(&batch, &schema)).boxed()
    }

    /// Those of a window, with the records that they count as part of.
    pub(super) async fn revealed_in(
        &self,
        head: &Head,
        window: Window,
        app: &App,
    ) -> Outcome<Vec<Batches>> {
        let rows = Rows::Changes { after_snapshot: Some(window.after), after_time: None };
        let mut sources = Vec::new();
        for occasion in self.occasions_within(app.version.app, rows, Cut::at(window.to)).await? {
            for shard in head.shard_ids() {
                let mut reaches = Vec::new();
                for table in &app.version.schema.tables {
                    let scan = whole_rows(window, app, shard, table);
                    if let Some(reach) = self.reach(&scan, occasion).await? {
                        let rows = self.revealed_by(&scan, occasion).await?;
                        sources.push(rows.map_ok(|batch| shred::unshred(&batch)).boxed());
                        reaches.push((scan, reach.databases_at));
                    }
                }
                let widest = reaches.into_iter().max_by_key(|it| *it.1.end());
                sources.extend(
                    widest.map(|(scan, at)| self.last_records(&scan, at, occasion.snapshot)),
                );
            }
        }
        Ok(sources)
    }

    async fn occasions_within(&self, app: AppId, rows: Rows, cut: Cut) -> Outcome<Vec<Occasion>> {
        let apps = self.app_index(cut.snapshot).await?;
        let Some(index) = apps.0.get(&app).filter(|_| rows != Rows::Live) else {
            return Ok(Vec::new());
        };
        let within = |version, since: Since, is_hold| {
            let is_within = since.snapshot > rows.bounds().0 && since.holds_at(cut);
            is_within.then_some(Occasion { version, snapshot: since.snapshot, is_hold })
        };
        let ends = index.staged.iter().filter_map(|(it, end)| within(*it, (*end)?, false));
        Ok(ends.chain(index.holds().filter_map(|(it, since)| within(it, since, true))).collect())
    }

    async fn revealed_by(&self, scan: &Scan, occasion: Occasion) -> Outcome<Batches> {
        let end = occasion.snapshot;
        let (before, horizon) = (SnapshotId(end.0 - 1), self.objects.latest().horizon);
        let Some(reach) = self.reach(scan, occasion).await? else {
            return Ok(stream::empty().boxed());
        };
        if before < horizon.snapshot {
            let is_wanted = scan.rows.bounds().1 < horizon.time
                && self.has_changes_by(scan, horizon.snapshot).await?;
            return match is_wanted {
                true => Err(horizon.refusal_of_changes().into()),
                false => Ok(stream::empty().boxed()),
            };
        }
        let mut want = scan.want();
        (want.target.cut, want.target.rows) = (Cut::at(before), Rows::Live);
        if !want.envelope.contains(&Envelope::Version) {
            want.envelope.push(Envelope::Version);
        }
        let (mut batches, mut records) =
            (self.last_records(scan, reach.databases_at, end), BTreeMap::new());
        while let Some(batch) = batches.try_next().await? {
            let found = Restatement::all_in(&batch);
            records.extend(
                found.map(|(db, it)| {
                    (db, Restatement { next_sequence: reach.first_sequence, ..it })
                }),
            );
        }
        let ranges = stretches(&records.keys().map(|db| (*db, end)).collect());
        let objects = self.objects.clone();
        let rows = stream::iter(ranges).flat_map(move |stretch| {
            want.target.databases = stretch.databases;
            read(objects.clone(), want.clone())
        });
        let updates = rows.map_ok(move |batch| {
            let rows = (0..).zip(batch.databases().iter().zip(batch.ints(Envelope::Version)));
            let picked = rows.filter_map(|(row, (db, written_in))| {
                let record = records
                    .get_mut(&DbId(*db))
                    .filter(|_| *written_in as u32 >= reach.written_from.0)?;
                Some((row, record.take_next()))
            });
            as_updates(&batch, &Vec::from_iter(picked))
        });
        Ok(updates.boxed())
    }

    async fn reach(&self, scan: &Scan, occasion: Occasion) -> Outcome<Option<Reach>> {
        let Occasion { version, snapshot, is_hold } = occasion;
        if !is_hold {
            let (databases_at, first_sequence) = (version..=Version(u32::MAX), FIRST_SEQUENCE);
            let oldest = self.oldest_with_hidden_values(scan, version).await?;
            return Ok(oldest.map(|written_from| Reach {
                databases_at,
                written_from,
                first_sequence,
            }));
        }
        let apps = self.app_index(snapshot).await?;
        let index = &apps.0[&scan.app];
        let earlier = index.holds().filter(|it| it.0 < version && it.1.snapshot <= snapshot);
        let earlier = Vec::from_iter(earlier.map(|it| it.0));
        let is_untold = |it: &Version| {
            Some(it) > earlier.last()
                && *it <= version
                && (*it == version || !index.withdrawn.contains(it))
        };
        let last = index.restating(scan.table).map(|it| it.0).filter(is_untold).max();
        Ok(last.map(|last| Reach {
            databases_at: Version(1)..=Version(last.0 - 1),
            written_from: Version(0),
            first_sequence: FIRST_SEQUENCE
                + (1 + earlier.len() % HOLDS_APART) as i32 * PLACES_OF_HOLD,
        }))
    }

    /// The first version whose rows may have a value that only `version` shows, if any may.
    async fn oldest_with_hidden_values(
        &self,
        scan: &Scan,
        version: Version,
    ) -> Outcome<Option<Version>> {
        let shown = self.version(scan.app, Version(version.0 - 1)).await?;
        let staged = self.version(scan.app, version).await?;
        if staged.restated.contains(&scan.table) {
            return Ok(Some(Version(0)));
        }
        let old = shown.schema.table(scan.table).map_or(&[][..], |table| &table.columns);
        let has_more =
            |new: &&Table| new.columns.iter().any(|it| old.iter().all(|old| old.id != it.id));
        Ok(staged.schema.table(scan.table).filter(has_more).map(|_| version))
    }

    /// From the log, the last record before `end` of each database that was at one of `versions`, as if
    /// an upgrade had made it in that snapshot. It leaves out those that the scan's times do.
    fn last_records(
        &self,
        scan: &Scan,
        versions: RangeInclusive<Version>,
        end: SnapshotId,
    ) -> Batches {
        let (Want { target, focus, .. }, cut) = (scan.want(), Cut::at(SnapshotId(end.0 - 1)));
        let target = Target { lane: Lane::Log, cut, rows: Rows::Live, ..target };
        let log = Want::new(target, &Envelope::ALL, Values::Encoded);
        let rowids = Some([log::POSITION_ROW..=log::POSITION_ROW].into());
        let batches =
            read(self.objects.clone(), Want { app: Some(scan.app), rowids, focus, ..log });
        let (after, until) = (scan.rows.bounds().1, scan.cut.time);
        let is_wanted = move |it: &StoredRow| {
            let is_in_time = it.time > after && until.is_none_or(|until| it.time <= until);
            Outcome::Ok(
                versions.contains(&it.version)
                    && is_in_time
                    && it.logged_record()?.event != Event::Delete,
            )
        };
        let restate = move |batch: RecordBatch| {
            let wanted = stored_rows(&batch).iter().map(&is_wanted).collect::<Outcome<Vec<_>>>()?;
            let batch = filter_record_batch(&batch, &wanted.into()).expect("each row has a flag");
            let rows = batch.num_rows();
            let envelope: [(_, ArrayRef); 2] = [
                (Envelope::Snapshot, Arc::new(Int64Array::from_value(end.0 as i64, rows))),
                (Envelope::Cause, Arc::new(Int32Array::from_value(Cause::Upgrade as i32, rows))),
            ];
            Ok(shred::replace(&batch, envelope.map(|(it, values)| (it.field().into(), values))))
        };
        batches.map(move |batch| batch.and_then(&restate)).boxed()
    }
}
