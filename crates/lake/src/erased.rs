//! Keeps erased databases out of every read, while each snapshot keeps its answer or is refused.
//!
//! An erasure is committed like any change, so every node agrees on the snapshots that lack the
//! database. A scan leaves out the databases that had been erased when its query began. Before that,
//! [`Lake::check_erased`] refuses one whose answer would differ for it. The bytes go later, in
//! [`crate::compact`].

mod catalog_sql;
mod uncommitted;

pub use catalog_sql::CATALOG_SQL;
pub(crate) use catalog_sql::has_restores_sql;
pub(crate) use uncommitted::Uncommitted;
pub use uncommitted::is_uncommitted;

use crate::files::Columns;
use crate::layout::Envelope;
use crate::manifest::{Erasing, Erasure, Erasures, Head, Lane, Span};
use crate::objects::{CONCURRENCY, Fault, Objects, Outcome};
use crate::protocol::Offer;
use crate::read::plan::Target;
use crate::read::scan::read;
use crate::read::source::{Values, Want};
use crate::{ALL_DATABASES, Cut, Focus, Lake, Rows, Scan};
use arrow::buffer::BooleanBuffer;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::{AppId, Code, DbId, Error, Result, ShardId, SnapshotId, Timestamp};
use tokio::time::Instant;

const RETRY_TIME: Duration = Duration::from_millis(200);
/// `head` holds one commit's erasures until the next comes.
pub(crate) const ERASURES_AT_ONCE: usize = 1024;

/// Every erasure of some `head`.
#[derive(Clone, Debug, Default)]
pub struct Register {
    reseeded_at: Timestamp,
    pages: u64,
    /// In order of snapshot, without those that say nothing new.
    list: Vec<Erasure>,
    firsts: FxHashMap<DbId, Erasure>,
    ends: FxHashMap<DbId, SnapshotId>,
    unended: BTreeSet<DbId>,
}

impl Register {
    fn last(&self) -> SnapshotId {
        self.list.last().map_or(SnapshotId(0), |erasure| erasure.snapshot)
    }

    fn add(&mut self, erasure: Erasure) {
        let is_first = !self.firsts.contains_key(&erasure.db);
        if is_first {
            self.firsts.insert(erasure.db, erasure);
            self.unended.insert(erasure.db);
        }
        let has_ended = erasure.has_ended && self.unended.remove(&erasure.db);
        self.ends.extend(has_ended.then_some((erasure.db, erasure.snapshot)));
        // The last snapshot must be there, so that no `head` is read twice.
        if is_first || has_ended || self.last() < erasure.snapshot {
            self.list.push(Erasure { has_ended, ..erasure });
        }
    }

    /// The one that hid it.
    pub fn of(&self, db: DbId) -> Option<Erasure> {
        self.firsts.get(&db).copied()
    }

    /// The one that hid each database, in no order.
    pub fn all(&self) -> impl ExactSizeIterator<Item = &Erasure> {
        self.firsts.values()
    }

    pub fn had_ended_by(&self, db: DbId, snapshot: SnapshotId) -> bool {
        self.ends.get(&db).is_some_and(|end| *end <= snapshot)
    }

    /// Whether a `head` with these erasures says that no object has the database's bytes.
    pub fn is_cleared(&self, db: DbId, erasures: &Erasures) -> bool {
        self.had_ended_by(db, erasures.cleared_to) && erasures.held().binary_search(&db).is_err()
    }

    /// Those after one snapshot, up to another.
    pub fn between(&self, after: SnapshotId, to: SnapshotId) -> &[Erasure] {
        let place = |snapshot| self.list.partition_point(|it| it.snapshot <= snapshot);
        &self.list[place(after.min(to))..place(to)]
    }

    /// The databases that were hidden then.
    pub fn hidden_between(&self, after: SnapshotId, to: SnapshotId) -> impl Iterator<Item = DbId> {
        let all = self.between(after, to).iter();
        all.filter(|it| self.firsts[&it.db].snapshot == it.snapshot).map(|it| it.db)
    }

    /// Those of which more rows may yet arrive.
    pub fn unended(&self) -> &BTreeSet<DbId> {
        &self.unended
    }
}

impl Objects {
    /// It may have later ones too.
    pub async fn register(&self, head: &Head) -> Outcome<Arc<Register>> {
        let (erasures, reseeded_at) = (&head.erasures, head.reseeded_at());
        if erasures.recent.is_empty() {
            return Ok(Arc::default());
        }
        let known = Some(self.register.lock().clone()).filter(|it| it.reseeded_at == reseeded_at);
        let known = known.unwrap_or_default();
        if known.last() >= erasures.last() {
            return Ok(known);
        }
        let page = |page| self.get_numbered::<Vec<Erasure>>(head, Erasures::page_path(page));
        let reads = Vec::from_iter((known.pages..erasures.pages).map(page));
        let pages: Vec<_> = match stream::iter(reads).buffered(CONCURRENCY).try_collect().await {
            Err(Fault::Gone(path)) => return Err(self.damage.note_missing(&path).into()),
            pages => pages?,
        };
        let mut register =
            Register { reseeded_at, pages: erasures.pages, ..Register::clone(&known) };
        let all = pages.iter().flat_map(|page| page.iter()).chain(&erasures.recent);
        all.filter(|it| it.snapshot > known.last()).for_each(|erasure| register.add(*erasure));
        let register = Arc::new(register);
        *self.register.lock() = register.clone();
        Ok(register)
    }
}

/// The databases that a read leaves out.
#[derive(Clone, Debug)]
pub(crate) struct Hidden(Arc<Register>, SnapshotId);

impl Hidden {
    pub fn kept_of(&self, databases: &[u64]) -> BooleanBuffer {
        let is_kept = |db| self.0.of(DbId(db)).is_none_or(|it| it.snapshot > self.1);
        let mut kept = arrow::array::BooleanBufferBuilder::new(databases.len());
        databases.chunk_by(u64::eq).for_each(|same| kept.append_n(same.len(), is_kept(same[0])));
        kept.finish()
    }

    pub fn after(&self, snapshot: SnapshotId) -> impl Iterator<Item = DbId> {
        self.0.hidden_between(snapshot, self.1)
    }
}

impl Want {
    /// Readies it to be planned from `head`. Planned again, it hides the same databases or fails.
    pub async fn hide_erased(&mut self, objects: &Arc<Objects>, head: &Head) -> Outcome<()> {
        if !self.target.lane.is_data() || planted("show-the-erased") {
            return Ok(());
        }
        if self.is_of_one_database {
            let erasure = objects.register(head).await?.of(*self.target.databases.start());
            return erasure.map_or(Ok(()), |_| Err(was_erased("the database").into()));
        }
        let to = *self.focus.erased_to.get_or_insert(head.erasures.last());
        let purged = objects.register(head).await?;
        if to > SnapshotId(0) {
            self.hidden = Some(Hidden(objects.register_to(to).await?, to));
        }
        let heeded = self.hidden.as_ref().map_or(to, |it| it.0.committed_to(to));
        let Target { shard, lane, cut, ref databases, .. } = self.target;
        let is_wanted = |db: &DbId| self.focus.has_any(&(*db..=*db));
        let purged =
            Focus::on(purged.hidden_between(heeded, head.erasures.batch.to).filter(is_wanted));
        let purged = purged.within(shard, databases);
        let may_lack_rows = match lane {
            Lane::Table(app, _) => {
                !marks(objects, Lane::Created, (app, cut), shard, &purged).await?.is_empty()
            }
            _ => purged.extent().is_some(),
        };
        if may_lack_rows { Err(erased_meanwhile().into()) } else { Ok(()) }
    }
}

fn erased_meanwhile() -> Error {
    Code::Unavailable.error("a database was erased while this was being read: try again")
}

pub fn was_erased(name: &str) -> Error {
    Code::Erased.error(format!("{name} has been erased, with all its past"))
}

impl Lake {
    /// As far as this node has heard. It makes no request for a newer `head`.
    pub async fn is_erased(&self, db: DbId) -> Result<bool> {
        let head = self.objects.latest();
        let has_any = !head.erasures.recent.is_empty();
        Ok(self.net.erased().contains(db)
            || has_any && self.objects.register(&head).await?.of(db).is_some())
    }

    pub async fn erasures(&self, head: &Head) -> Result<Arc<Register>> {
        Ok(self.objects.register(head).await?)
    }

    /// Gives the lake each erasure that this node has heard of, and that it lacks or has lost. A read
    /// across databases calls this first, and then takes [`Lake::erased_to`].
    pub async fn commit_erasures(&self) -> Result<()> {
        let give_up = Instant::now() + self.options.patience;
        let (mut head, mut is_newest) = (self.objects.latest(), false);
        loop {
            let checked =
                Some(*self.erasures_checked.lock()).filter(|it| it.0 == head.reseeded_at());
            let checked = checked.map_or(0, |it| it.1);
            let mut lacking = self.net.erased().after(checked);
            if lacking.is_empty() {
                return Ok(());
            }
            let (count, register) = (checked + lacking.len(), self.objects.register(&head).await?);
            lacking.retain(|db| register.of(*db).is_none());
            lacking.truncate(ERASURES_AT_ONCE);
            if lacking.is_empty() {
                *self.erasures_checked.lock() = (head.reseeded_at(), count);
                return Ok(());
            } else if Instant::now() >= give_up {
                return Err(
                    Code::Unavailable.error("the lake has yet to take an erasure: try again")
                );
            } else if is_newest && self.offer_erasing(Erasing::Hide(lacking)).await.is_err() {
                tokio::time::sleep(RETRY_TIME).await;
            }
            (head, is_newest) = (self.objects.newest().await?, true);
        }
    }

    /// For [`Focus::erased_to`].
    pub fn erased_to(&self) -> SnapshotId {
        self.objects.latest().erasures.last()
    }

    pub(crate) async fn offer_erasing(&self, step: Erasing) -> Outcome<()> {
        let offer = Offer { erasing: Some(step), ..Offer::default() };
        let silent = || Code::Unavailable.error("the lake's committer is not answering: try again");
        let bulletin =
            self.offer(self.objects.latest().committer, offer).await.ok_or_else(silent)?;
        self.objects.at_least(bulletin.snapshot).await.map(drop)
    }

    /// The snapshot up to which erasures came before a cut. They are committed without waiting for
    /// any group, so the first snapshot in which a time is complete may have later ones.
    pub async fn erased_before(&self, cut: Cut) -> Result<SnapshotId> {
        let Some(time) = cut.time else { return Ok(cut.snapshot) };
        let register = self.objects.register(&self.objects.latest()).await?;
        let newest_first = register.between(SnapshotId(0), cut.snapshot).iter().rev();
        let next = newest_first.take_while(|it| it.time > time).last();
        Ok(next.map_or(cut.snapshot, |it| SnapshotId(it.snapshot.0 - 1)))
    }

    /// Fails with `ERASED` if a scan, in any of so many shards, leaves out a database that it would
    /// have read, and that was erased after a snapshot.
    pub async fn check_erased(&self, scan: &Scan, shards: u32, after: SnapshotId) -> Result<()> {
        let to = scan.focus.erased_to.unwrap_or_else(|| self.erased_to());
        if to <= after || !Lane::of(Some(scan.app), scan.table).is_data() {
            return Ok(());
        }
        let register = self.objects.register_to(to).await?;
        let is_wanted = |db: &DbId| scan.focus.has_any(&(*db..=*db));
        let erased = Focus::on(register.hidden_between(after, to).filter(is_wanted));
        let looks = ShardId::all(shards).map(|shard| self.first_read(scan, shard, &erased));
        let found = futures::future::try_join_all(Vec::from_iter(looks)).await?;
        found.into_iter().flatten().next().map_or(Ok(()), |name| {
            Err(Code::Erased.error(format!(
                "this would read {name}, which has since been erased: ask for a later moment, or leave \
                 erased databases out with --without-erased, `\"without_erased\": true` or \
                 `SET tidewater.without_erased = on`. A token can carry that too"
            )))
        })
    }

    /// The name of one of these databases that may have rows in a scan.
    async fn first_read(
        &self,
        scan: &Scan,
        shard: ShardId,
        among: &Focus,
    ) -> Outcome<Option<String>> {
        let among = among.within(shard, &ALL_DATABASES);
        let (created, deleted) = futures::try_join!(
            marks(&self.objects, Lane::Created, (scan.app, scan.cut), shard, &among),
            marks(&self.objects, Lane::Deleted, (scan.app, scan.cut), shard, &among)
        )?;
        let until = scan.focus.changes_until.filter(|_| scan.rows != Rows::Live);
        let (after_snapshot, after_time) = scan.rows.bounds();
        let has_rows = |(db, (born, _)): &(DbId, (Span, String))| {
            until.is_none_or(|until| born.touches(until))
                && deleted.get(db).is_none_or(|(end, _)| {
                    scan.rows != Rows::Live && end.last > after_snapshot && end.latest > after_time
                })
        };
        Ok(created.into_iter().find(has_rows).map(|(_, (_, name))| name))
    }
}

/// When each of the app's databases got its row in one of the lake's own lanes, and its name.
async fn marks(
    objects: &Arc<Objects>,
    lane: Lane,
    (app, cut): (AppId, Cut),
    shard: ShardId,
    among: &Focus,
) -> Outcome<BTreeMap<DbId, (Span, String)>> {
    let mut found = BTreeMap::new();
    let Some(databases) = among.extent() else { return Ok(found) };
    let target = Target { shard, lane, cut, rows: Rows::Live, databases };
    let want =
        Want::new(target, &[Envelope::DbName, Envelope::Snapshot, Envelope::Time], Values::NONE);
    let want = Want { app: Some(app), focus: among.clone(), ..want };
    let mut batches = read(objects.clone(), want);
    while let Some(batch) = batches.try_next().await? {
        for (row, db) in batch.databases().iter().enumerate() {
            let snapshot = SnapshotId(batch.longs(Envelope::Snapshot)[row] as u64);
            let span = Span::at(snapshot, Timestamp(batch.times()[row]));
            found.insert(DbId(*db), (span, batch.names().value(row).into()));
        }
    }
    Ok(found)
}
