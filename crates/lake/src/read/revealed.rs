//! The updates at the end of a rollout.
//!
//! While a version is staged, analysts have the columns of the one before. A consumer of the feed has
//! then passed over what the stage's databases hold in the new columns and tables. So the snapshot that
//! ends the rollout has an update of each such row. Like [restatements](super::restated), these are made
//! as they are read. They count as the last changes of their database's last record before that snapshot.
//!
//! Withdrawing a version that analysts have had reveals what it dropped, in every database. A window
//! has updates for that too. A scan has none, as a query that would need them is refused.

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
use std::sync::Arc;
use tidewater_model::record::{Cause, Event};
use tidewater_model::schema::Table;
use tidewater_model::{AppId, DbId, SnapshotId, Version};

/// These updates follow any that restate the same record.
const FIRST_SEQUENCE: i32 = 7 << 28;

impl Lake {
    /// Those of the rollouts that ended within a scan's bounds, in the scan's schema.
    pub(super) fn revealed(&self, scan: Scan) -> Batches {
        let (lake, schema) = (self.clone(), scan.schema());
        let batches = stream::once(async move {
            let ends = lake.ends_within(scan.app, scan.rows, scan.cut).await?;
            let of_end = move |(version, end)| {
                let (lake, scan) = (lake.clone(), scan.clone());
                async move { lake.revealed_by(&scan, version, end).await }
            };
            Outcome::Ok(stream::iter(ends).then(of_end).try_flatten())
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
        let mut ends = self.ends_within(app.version.app, rows, Cut::at(window.to)).await?;
        ends.extend(self.withdrawals_within(app.version.app, window).await?);
        for (version, end) in ends {
            let reached = self.first_to_store(app.version.app, version).await?;
            for shard in head.shard_ids() {
                let mut records = None;
                for table in &app.version.schema.tables {
                    let scan = whole_rows(window, app, shard, table);
                    if self.oldest_with_hidden_values(&scan, version).await?.is_some() {
                        let rows = self.revealed_by(&scan, version, end).await?;
                        sources.push(rows.map_ok(|batch| shred::unshred(&batch)).boxed());
                        records.get_or_insert_with(|| self.last_records(&scan, reached, end));
                    }
                }
                sources.extend(records);
            }
        }
        Ok(sources)
    }

    async fn ends_within(
        &self,
        app: AppId,
        rows: Rows,
        cut: Cut,
    ) -> Outcome<Vec<(Version, SnapshotId)>> {
        let apps = self.app_index(cut.snapshot).await?;
        let staged =
            apps.0.get(&app).filter(|_| rows != Rows::Live).into_iter().flat_map(|it| &it.staged);
        let is_within = |end: &Since| end.snapshot > rows.bounds().0 && end.holds_at(cut);
        Ok(staged
            .filter_map(|(version, end)| Some((*version, end.filter(is_within)?.snapshot)))
            .collect())
    }

    /// The versions that withdrew the one that analysts had, each with the snapshot that brought it.
    async fn withdrawals_within(
        &self,
        app: AppId,
        window: Window,
    ) -> Outcome<Vec<(Version, SnapshotId)>> {
        let apps = self.app_index(window.to).await?;
        let Some(index) = apps.0.get(&app) else { return Ok(Vec::new()) };
        let withdrawal = |withdrawn: &Version| {
            let end = index.versions.get(withdrawn.0 as usize)?.snapshot;
            let was_shown = || index.version_at(Cut::at(SnapshotId(end.0 - 1))) == Some(*withdrawn);
            (window.after < end && end <= window.to && was_shown()).then(|| (withdrawn.next(), end))
        };
        Ok(index.withdrawn.iter().filter_map(withdrawal).collect())
    }

    /// The first version at which a database may store what `version` shows, and the one before doesn't.
    async fn first_to_store(&self, app: AppId, version: Version) -> Outcome<Version> {
        Ok(if self.version(app, version).await?.withdraws { Version(0) } else { version })
    }

    async fn revealed_by(
        &self,
        scan: &Scan,
        version: Version,
        end: SnapshotId,
    ) -> Outcome<Batches> {
        let (before, horizon) = (SnapshotId(end.0 - 1), self.objects.latest().horizon);
        let Some(oldest) = self.oldest_with_hidden_values(scan, version).await? else {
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
        let reached = self.first_to_store(scan.app, version).await?;
        let (mut batches, mut records) = (self.last_records(scan, reached, end), BTreeMap::new());
        while let Some(batch) = batches.try_next().await? {
            let found = Restatement::all_in(&batch);
            records.extend(
                found.map(|(db, it)| (db, Restatement { next_sequence: FIRST_SEQUENCE, ..it })),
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
                let record =
                    records.get_mut(&DbId(*db)).filter(|_| *written_in as u32 >= oldest.0)?;
                Some((row, record.take_next()))
            });
            as_updates(&batch, &Vec::from_iter(picked))
        });
        Ok(updates.boxed())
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
        let first = self.first_to_store(scan.app, version).await?;
        Ok(staged.schema.table(scan.table).filter(has_more).map(|_| first))
    }

    /// From the log, the last record before `end` of each database that had reached `version`, as if
    /// an upgrade had made it in that snapshot. It leaves out those that the scan's times do.
    fn last_records(&self, scan: &Scan, version: Version, end: SnapshotId) -> Batches {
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
                it.version >= version && is_in_time && it.logged_record()?.event != Event::Delete,
            )
        };
        let restate = move |batch: RecordBatch| {
            let wanted = stored_rows(&batch).iter().map(is_wanted).collect::<Outcome<Vec<_>>>()?;
            let batch = filter_record_batch(&batch, &wanted.into()).expect("each row has a flag");
            let rows = batch.num_rows();
            let envelope: [(_, ArrayRef); 2] = [
                (Envelope::Snapshot, Arc::new(Int64Array::from_value(end.0 as i64, rows))),
                (Envelope::Cause, Arc::new(Int32Array::from_value(Cause::Upgrade as i32, rows))),
            ];
            Ok(shred::replace(&batch, envelope.map(|(it, values)| (it.field().into(), values))))
        };
        batches.map(move |batch| batch.and_then(restate)).boxed()
    }
}
