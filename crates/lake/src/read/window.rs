//! Every change that some snapshots brought, whatever its table.
//!
//! A file that tables share is read once for all of them, and a table that has no such changes is
//! passed over by its manifest. So the cost doesn't grow with the number of tables.

use super::database::stored_rows;
use super::plan::{Form, Source, Target, fresh_files};
use super::source::{Batches, Purpose, SourceReader, Values, Want};
use super::{ALL_DATABASES, App, Cut, LoggedRecord, Rows, StoredRow};
use crate::Lake;
use crate::files::{Columns, log};
use crate::layout::Envelope;
use crate::manifest::{Head, Lane, Mixed, ShardManifest};
use crate::objects::Outcome;
use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::UInt32Type;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::changes::{Change, Row};
use tidewater_model::record::Event;
use tidewater_model::schema::Schema;
use tidewater_model::{AppId, Code, DbId, Result, ShardId, SnapshotId};

/// Each holds a few row groups.
const SOURCES_AT_ONCE: usize = 8;

#[derive(Clone, Copy)]
pub struct Window {
    pub after: SnapshotId,
    pub to: SnapshotId,
    pub app: Option<AppId>,
    /// With its own tables too. `None` is all of the app's databases, without theirs.
    pub db: Option<DbId>,
}

/// Something that a record did.
pub struct Found<'a> {
    pub db: DbId,
    pub name: &'a str,
    pub app: Option<AppId>,
    pub row: &'a StoredRow,
    pub what: Finding<'a>,
}

pub enum Finding<'a> {
    Record(LoggedRecord),
    OwnSchema(Arc<Schema>),
    Change(Change<'a>),
}

impl Found<'_> {
    fn may_be_upgrade(&self) -> bool {
        let Finding::Record(record) = &self.what else { return false };
        matches!(record.event, Event::Upgrade | Event::Reseed(_))
    }

    fn is_reseed(&self) -> bool {
        matches!(&self.what, Finding::Record(record) if matches!(record.event, Event::Reseed(_)))
    }
}

impl Window {
    fn has(&self, lane: Lane) -> bool {
        match lane {
            Lane::Log => true,
            Lane::Own => self.db.is_some(),
            Lane::Table(app, _) => self.app == Some(app),
            Lane::Created | Lane::Deleted => false,
        }
    }
}

impl Lake {
    /// Fails unless every change after this snapshot can be read, as far as there are any yet.
    pub async fn check_has_changes_after(&self, after: SnapshotId) -> Result<()> {
        let head = self.objects.at_least(after).await?;
        let (oldest, newest) = (head.horizon.snapshot, head.snapshot);
        if after > newest {
            let message = format!("there is no snapshot {after} yet: the newest is {newest}");
            return Err(Code::NotYet.error(message));
        }
        if after < oldest {
            return Err(Code::PastRetention.error(format!(
                "the changes after snapshot {after} are past retention, which begins at {oldest}: \
                 load the live tables afresh"
            )));
        }
        Rows::Changes { after_snapshot: Some(after), after_time: None }.check_bound(&head)
    }

    /// Adds all that a window has to a `T`, in no order. With `restating`, which is the app at its end,
    /// that includes restated rows. If a file is compacted away meanwhile, it starts again with a new `T`.
    pub async fn gather<T: Default>(
        &self,
        window: Window,
        restating: Option<&App>,
        add: impl Fn(&mut T, Found<'_>) -> Result<()>,
    ) -> Result<T> {
        let add = &add;
        let gather = |head: Arc<Head>| async move {
            head.horizon.check(Cut::at(window.after))?;
            let shards = head.shard_ids().filter(|it| window.db.is_none_or(|db| it.holds(db)));
            let readers = Vec::from_iter(shards.map(|shard| self.readers(&head, shard, window)));
            let readers = try_join_all(readers).await?.into_iter().flatten();
            let sources = Vec::from_iter(readers.map(|it| it.batches(self.objects.clone())));
            let (mut all, mut upgraded, mut has_reseed) = (T::default(), BTreeSet::new(), false);
            let note_and_add = |found: Found<'_>| {
                upgraded.extend(found.may_be_upgrade().then_some(found.db));
                has_reseed |= found.is_reseed();
                add(&mut all, found)
            };
            visit_all(sources, window, note_and_add).await?;
            if let Some(app) = restating {
                let mut sources =
                    self.restated_in(&head, (window, app), upgraded, has_reseed).await?;
                sources.extend(self.revealed_in(&head, window, app).await?);
                visit_all(sources, window, |found| add(&mut all, found)).await?;
            }
            Ok(all)
        };
        Ok(self.objects.planned(window.to, gather).await?)
    }

    async fn readers(&self, head: &Head, shard: ShardId, of: Window) -> Outcome<Vec<SourceReader>> {
        let rows = Rows::Changes { after_snapshot: Some(of.after), after_time: None };
        let databases = of.db.map_or(ALL_DATABASES, |db| db..=db);
        let target = Target { shard, lane: Lane::Log, cut: Cut::at(of.to), rows, databases };
        let (manifest, fresh) = futures::try_join!(
            self.objects.manifest::<ShardManifest>(Some(shard), head.shard(shard)?.manifest),
            fresh_files(&self.objects, head, shard, |span| target.needs(span)),
        )?;
        let of_lane = async |(lane, files): (&Lane, _)| {
            let target = Target { lane: *lane, ..target.clone() };
            target.compacted(&self.objects, files, head.horizon).await
        };
        let runs = Vec::from_iter(manifest.lanes.iter().filter(|it| of.has(*it.0)).map(&of_lane));
        let mut sources = try_join_all(runs).await?.concat();
        let is_needed = |mixed: &Mixed| {
            target.needs(mixed.span)
                && (mixed.lanes.is_empty() || mixed.lanes.iter().any(|lane| of.has(*lane)))
        };
        let quiet = manifest.shared_files().filter(|mixed| is_needed(mixed));
        sources.extend(quiet.map(|mixed| Source::mixed(mixed, Form::Quiet)));
        sources.extend(Source::fresh(&Vec::from_iter(fresh.into_iter().filter(is_needed))));
        let want = Want::new(target.clone(), &Envelope::ALL, Values::Encoded);
        let want = Arc::new(Want { purpose: Purpose::Gather, ..want });
        let schema = want.merge_schema();
        let reader = |mut source: Source| {
            source.files.retain(|file| file.may_hold(&target.databases));
            metrics::counter!("tidewater_lake_gathered_files_total")
                .increment(source.files.len() as u64);
            SourceReader::new(want.clone(), schema.clone(), source)
        };
        Ok(sources.into_iter().map(reader).collect())
    }
}

async fn visit_all(
    sources: Vec<Batches>,
    window: Window,
    mut add: impl FnMut(Found<'_>) -> Result<()>,
) -> Outcome<()> {
    let mut batches = stream::iter(sources).flatten_unordered(SOURCES_AT_ONCE);
    while let Some(batch) = batches.try_next().await? {
        visit(&batch, window, &mut add)?;
    }
    Ok(())
}

fn visit(
    batch: &RecordBatch,
    window: Window,
    mut add: impl FnMut(Found<'_>) -> Result<()>,
) -> Outcome<()> {
    let apps = batch.envelope(Envelope::App).as_primitive::<UInt32Type>();
    let (databases, names) = (batch.databases(), batch.names());
    for (at, row) in stored_rows(batch).iter().enumerate() {
        let app = apps.is_valid(at).then(|| AppId(apps.value(at)));
        let what = match (Lane::of(app, row.table), row.rowid) {
            (lane, _) if !window.has(lane) || window.db.is_none() && app != window.app => None,
            (Lane::Log, log::POSITION_ROW) => Some(Finding::Record(row.logged_record()?)),
            (Lane::Log, log::OWN_SCHEMA_ROW) if window.has(Lane::Own) => {
                row.detail()?.map(Finding::OwnSchema)
            }
            (Lane::Log, _) => None,
            _ => {
                let (table, op, key) = (row.table, row.op, row.key());
                Some(Finding::Change(Change { table, op, key, row: Row(&row.fields) }))
            }
        };
        if let Some(what) = what {
            add(Found { db: DbId(databases[at]), name: names.value(at), app, row, what })?;
        }
    }
    Ok(())
}
