//! Turning a moment into a cut, and what the lake knows of apps there.
//!
//! A moment is answered only once nothing more can arrive for it. Until then the read waits, and
//! then says what it waits for.

use super::{AddedDefault, App, Cut, Status, View};
use crate::Lake;
use crate::files::is_wide;
use crate::manifest::{Head, Held, STAMPS_IN_PAGE, Stamp};
use crate::objects::{Fault, Objects, Outcome};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Code, Error, GroupId, Moment, Result, SnapshotId, Timestamp};
use tokio::time::Instant;

const POLL_TIME: Duration = Duration::from_millis(100);
/// A moment this far inside retention can't have expired, so any `head` that has it will do.
const RETENTION_MARGIN: Duration = Duration::from_secs(60);
/// Twice as long as a fresh file waits to be shredded.
const SHREDDING_TIME: Duration = Duration::from_secs(60);

impl Lake {
    /// Resolves a moment for a read across databases. `None` is the newest snapshot.
    /// Waits a few seconds for history to be complete, then fails with `NOT_YET`.
    pub async fn view(&self, moment: Option<Moment>) -> Result<View> {
        let resolve = |head: Arc<Head>| async move {
            let snapshot = match moment {
                None => head.snapshot,
                Some(Moment::Snapshot(snapshot)) => snapshot,
                Some(Moment::Time(time)) => return self.view_at_time(&head, time).await,
                Some(record @ Moment::Record { .. }) => {
                    let message = format!(
                        "{record} is a record of one database: \
                         to read across databases, give a snapshot id or a time"
                    );
                    return Err(Code::BadRequest.error(message).into());
                }
            };
            view_of(&self.objects, &head, snapshot).await
        };
        match moment {
            Some(_) => self.once_complete(moment, resolve).await,
            None => self.resolve_from(self.confirmed_head().await?, None, resolve).await,
        }
    }

    /// Its snapshot is the first in which that time was complete, which never changes.
    async fn view_at_time(&self, head: &Head, time: Timestamp) -> Outcome<View> {
        head.horizon.check(Cut { snapshot: head.snapshot, time: Some(time), lsn: None })?;
        if head.lost_until(time).is_some() {
            return Err(crate::reseed::lost(time).into());
        }
        if head.stamp().complete_to < time {
            let late = head.completeness().filter(|(_, to)| *to < time).map(|(group, _)| group);
            let (mut error, latest) = (incomplete(head, time, late), head.stamp().complete_to);
            if latest > head.horizon.time && head.lost_until(latest).is_none() {
                error.message += &format!(". The latest time that can be asked is {latest}");
            }
            return Err(error.into());
        }
        let snapshot =
            first_snapshot(&self.objects, head, time, |stamp| stamp.complete_to >= time).await?;
        Ok(View {
            cut: Cut { snapshot, time: Some(time), lsn: None },
            time,
            shards: head.shards_at(snapshot),
        })
    }

    /// Runs `resolve` on newer and newer heads, until it says something other than `NOT_YET`.
    pub(super) async fn once_complete<T, Resolve: Future<Output = Outcome<T>>>(
        &self,
        moment: Option<Moment>,
        resolve: impl Fn(Arc<Head>) -> Resolve,
    ) -> Result<T> {
        let mut head = self.objects.latest();
        if !self.is_settled(&head, moment).await {
            head = match self.objects.newest().await {
                // That read may have been this node's first, and have shown the moment to be sound.
                Err(_) if self.is_settled(&self.objects.latest(), moment).await => {
                    self.objects.latest()
                }
                newest => newest?,
            };
        }
        self.resolve_from(head, moment, resolve).await
    }

    async fn resolve_from<T, Resolve: Future<Output = Outcome<T>>>(
        &self,
        mut head: Arc<Head>,
        moment: Option<Moment>,
        resolve: impl Fn(Arc<Head>) -> Resolve,
    ) -> Result<T> {
        let hopeless = match moment {
            Some(Moment::Time(time)) => time > self.options.now().plus(self.options.patience),
            // Any snapshot whose number has been given out is in the newest `head`.
            Some(Moment::Snapshot(_)) => true,
            Some(Moment::Record { .. }) | None => false,
        };
        let deadline = Instant::now() + self.options.patience;
        loop {
            let outcome = match head.shards.is_empty() {
                true => Err(Code::NotYet.error("the lake has no snapshot yet: try again").into()),
                false => self.objects.planned(head.snapshot, &resolve).await,
            };
            match outcome {
                Err(Fault::Failed(error))
                    if error.code == Code::NotYet && !hopeless && Instant::now() < deadline => {}
                outcome => return Ok(outcome?),
            }
            self.wake(&head);
            tokio::time::sleep(POLL_TIME).await;
            head = self.objects.newest().await?;
        }
    }

    /// Whether no later `head` can give another answer for the moment than this one.
    async fn is_settled(&self, head: &Head, moment: Option<Moment>) -> bool {
        let time = match moment {
            Some(Moment::Time(time)) if time <= head.stamp().complete_to => time,
            Some(Moment::Snapshot(snapshot)) if snapshot <= head.snapshot => {
                stamp_of(&self.objects, head, snapshot).await.unwrap_or_default().time
            }
            _ => return false,
        };
        self.is_surely_retained(time) && self.objects.is_sound_at(time)
    }

    pub(super) fn is_surely_retained(&self, time: Timestamp) -> bool {
        time > self.options.oldest_retained(self.options.now()).plus(RETENTION_MARGIN)
    }

    /// The snapshot before this one, if there is one.
    pub async fn view_before(&self, view: &View) -> Result<Option<View>> {
        let head = self.objects.at_least(view.cut.snapshot).await?;
        match head.at_or_before(SnapshotId(view.cut.snapshot.0.saturating_sub(1))) {
            earlier if earlier == SnapshotId(0) || head.has_lost(earlier) => Ok(None),
            earlier => self.view(Some(Moment::Snapshot(earlier))).await.map(Some),
        }
    }

    /// The newest snapshot that has no rows in fresh files.
    pub async fn shredded_view(&self) -> Result<View> {
        let resolve = |head: Arc<Head>| async move {
            view_of(&self.objects, &head, head.shredded_snapshot()).await
        };
        self.resolve_from(self.confirmed_head().await?, None, resolve).await
    }

    /// The error for its readers, if the newest shredded snapshot lacks rows that have long been in the lake.
    pub async fn shredding_delay(&self) -> Result<Option<Error>> {
        let head = self.objects.newest().await?;
        let Some(first) = head.first_unshredded() else { return Ok(None) };
        let since = match first < head.horizon.snapshot {
            true => head.horizon.time,
            false => stamp_of(&self.objects, &head, first).await?.time,
        };
        if self.now().since(since) <= SHREDDING_TIME {
            return Ok(None);
        }
        let damaged = self.objects.damage.all().into_keys().next();
        let cause = (damaged.map(|path| format!("the lake's object {path} is damaged or missing")))
            .or_else(|| self.objects.put_error())
            .unwrap_or_else(|| "see `tidewater status`, and try again".into());
        Ok(Some(Code::Unavailable.error(format!(
            "compaction has not taken in the rows since {since}, so only Tidewater's SQL has them: {cause}"
        ))))
    }

    /// The names of the apps that have a version at the cut.
    pub async fn apps(&self, cut: Cut) -> Result<Vec<String>> {
        let apps = self.app_index(cut.snapshot).await?;
        let present = apps.0.values().filter(|index| index.version_at(cut).is_some());
        Ok(present.map(|index| index.name.clone()).collect())
    }

    /// `None` if the app had no version at the cut.
    pub async fn app(&self, name: &str, cut: Cut) -> Result<Option<App>> {
        let apps = self.app_index(cut.snapshot).await?;
        let mut named = apps.0.iter().rev().filter(|(_, index)| index.name == name);
        let found = named.find_map(|(id, index)| Some((*id, index, index.version_at(cut)?)));
        let Some((id, index, version)) = found else { return Ok(None) };
        let staged = match index.versions.get(version.0 as usize) {
            Some(arrival) if arrival.holds_at(cut) => Some(self.version(id, version.next()).await?),
            _ => None,
        };
        let version = self.version(id, version).await?;

        let written = index.held.iter().filter(|(_, since)| since.holds_at(cut));
        let mut held: Vec<_> = written.map(|(held, _)| *held).collect();
        for table in &version.schema.tables {
            for default in table.columns.iter().filter_map(AddedDefault::of) {
                held.push((table.id, Held::Class(default.shred)));
                if is_wide(default.value.as_ref()) {
                    held.push((table.id, Held::Wide(default.shred.column)));
                }
            }
        }
        let unended = index.staged.range(..version.version).filter(|(_, end)| end.is_none());
        let never_released = unended.map(|(version, _)| *version).collect();
        let once_staged = index.staged.range(..=version.version).map(|it| *it.0).collect();
        let holds = index.holds().filter(|(_, since)| since.holds_at(cut));
        let mut app = App {
            version,
            staged,
            never_released,
            once_staged,
            held_back: holds.map(|it| it.0).max().unwrap_or_default(),
            shreds: <_>::default(),
            wide_columns: <_>::default(),
        };
        for (table, held) in held {
            match held {
                Held::Class(shred) => app.shreds.entry(table).or_default().insert(shred),
                Held::Wide(column) => app.wide_columns.insert((table, column)),
            };
        }
        Ok(Some(app))
    }

    pub(super) async fn app_index(
        &self,
        snapshot: SnapshotId,
    ) -> Outcome<Arc<crate::manifest::Apps>> {
        let read = |head: Arc<Head>| async move { self.objects.apps(&head).await };
        self.objects.planned(snapshot, read).await
    }

    /// When the lake was last reseeded, as far as this node has seen. What was read before that may
    /// be of a lost history, whose records' and versions' numbers are given out again.
    pub fn reseeded_at(&self) -> Timestamp {
        self.objects.latest().reseeded_at()
    }

    /// The stretches of time whose records a reseed had replaced by this view.
    pub async fn lost_times(&self, view: View) -> Result<Vec<Range<Timestamp>>> {
        let head = self.objects.at_least(view.cut.snapshot).await?;
        let lost = head.lineage.iter().flat_map(|it| &it.lost).map(|it| it.1.clone());
        Ok(lost
            .filter(|it| {
                it.end <= view.time
                    || (view.cut.time.is_none() && view.cut.snapshot == head.snapshot)
            })
            .collect())
    }

    /// Reads `head`. It doesn't wait for a committer, so that it can report on a lake that has none.
    pub async fn status(&self) -> Result<Status> {
        let head = self.objects.newest().await?;
        let (totals, slowest) = (head.totals(), self.slowest_group(&head).await);
        let lag = slowest.map(|(since, _)| self.options.now().since(since));
        let config = self.net.config();
        let slow_nodes = head.relieved(self.now()).filter_map(|id| config.node(id));
        Ok(Status {
            snapshot: head.snapshot,
            oldest_snapshot: head.horizon.snapshot,
            lost_snapshots: head.lost_snapshots(),
            lag_seconds: lag.unwrap_or_default().as_secs_f64(),
            files: totals.files,
            bytes: totals.bytes,
            base_bytes: totals.base_bytes,
            complete_to: head.stamp().complete_to.to_string(),
            slowest_group: slowest.map(|(_, group)| group),
            damaged: self.objects.damage.all().into_keys().map(String::from).collect(),
            write_error: self.objects.put_error(),
            shards: head.shard_count(),
            scrub_lag_seconds: self.scrub_lag(&head).as_secs(),
            stale_regions: self.stale_regions(),
            retention_waits_for: self.net.unheard_settings(),
            slow_nodes: slow_nodes.map(|node| node.name.clone()).collect(),
            has_hung_disk: self.disk_watch.is_hung(),
        })
    }
}

impl Head {
    /// It never falls from one `head` to the next.
    pub fn shredded_snapshot(&self) -> SnapshotId {
        self.at_or_before(self.first_unshredded().map_or(self.snapshot, |it| SnapshotId(it.0 - 1)))
    }

    fn first_unshredded(&self) -> Option<SnapshotId> {
        let firsts = self.shards.iter().flat_map(|shard| {
            let paged = shard.pages.first().map(|page| page.span.first.max(shard.taken_to.next()));
            paged.into_iter().chain(shard.fresh.first().map(|mixed| mixed.span.first))
        });
        firsts.min()
    }
}

pub(super) async fn view_of(objects: &Objects, head: &Head, snapshot: SnapshotId) -> Outcome<View> {
    let cut = snapshot_cut(head, snapshot)?;
    let time = stamp_of(objects, head, snapshot).await?.time;
    Ok(View { cut, time, shards: head.shards_at(snapshot) })
}

pub(super) fn snapshot_cut(head: &Head, snapshot: SnapshotId) -> Result<Cut> {
    if snapshot > head.snapshot {
        let newest = head.snapshot;
        return Err(Code::NotYet
            .error(format!("there is no snapshot {snapshot} yet: the newest is {newest}")));
    }
    if head.has_lost(snapshot) {
        return Err(Code::PastRetention.error(format!(
            "snapshot {snapshot} was skipped when the lake restarted, or lost when the store was put \
             back from an older copy: ask for a time, or for a snapshot that the lake has given since"
        )));
    }
    let cut = Cut::at(snapshot);
    head.horizon.check(cut).map(|()| cut)
}

pub(super) fn incomplete(
    head: &Head,
    time: Timestamp,
    late: impl Iterator<Item = GroupId>,
) -> Error {
    let late: Vec<_> = late.collect();
    let progress = |group: &GroupId| match head.completeness().find(|(id, _)| id == group) {
        Some((_, to)) if to > Timestamp(0) => format!("group {group}, which has reached {to}"),
        _ => format!("group {group}, which has not reported yet"),
    };
    let mut names: Vec<_> = late.iter().take(3).map(progress).collect();
    names.extend((late.len() > 3).then(|| format!("{} more groups", late.len() - 3)));
    names.extend(late.is_empty().then(|| "the first group to register".into()));
    Code::NotYet.error(format!(
        "history is not yet complete up to {time}: the lake is waiting for {}. \
         Try again, or ask for an earlier moment",
        names.join(", and ")
    ))
}

pub(crate) async fn stamp_of(
    objects: &Objects,
    head: &Head,
    snapshot: SnapshotId,
) -> Outcome<Stamp> {
    let Some(number) = head.at_or_before(snapshot).0.checked_sub(1) else {
        return Ok(Stamp::default());
    };
    let (page, place) = (number / STAMPS_IN_PAGE, (number % STAMPS_IN_PAGE) as usize);
    if page == (head.snapshot.0 - 1) / STAMPS_IN_PAGE {
        return Ok(head.stamps[place]);
    }
    Ok(objects.get_numbered::<Vec<Stamp>>(head, head.stamp_page(page)).await?[place])
}

/// The first retained snapshot whose stamp has `reached` a point, or else the one after `head`.
/// That is expected `near` some time, which only guides the search.
pub(crate) async fn first_snapshot(
    objects: &Objects,
    head: &Head,
    near: Timestamp,
    reached: impl Fn(Stamp) -> bool,
) -> Outcome<SnapshotId> {
    search_stamps(head, |id| stamp_of(objects, head, id), near, reached).await
}

/// As [`first_snapshot`], by the stamps that `read` gives.
pub(crate) async fn search_stamps<Read: Future<Output = Outcome<Stamp>>>(
    head: &Head,
    read: impl Fn(SnapshotId) -> Read,
    near: Timestamp,
    reached: impl Fn(Stamp) -> bool,
) -> Outcome<SnapshotId> {
    let (mut low, mut high) = (head.horizon.snapshot.0, head.snapshot.0 + 1);
    // Most reads are of the last few minutes, whose stamps are in `head` itself.
    let mut probes = vec![(high - head.stamps.len() as u64).max(low)];
    let mut seen = vec![(head.snapshot.0, head.stamp().time)];
    while low < high {
        let stamps = Vec::from_iter(probes.iter().map(|id| read(SnapshotId(*id))));
        for (id, stamp) in probes.into_iter().zip(futures::future::try_join_all(stamps).await?) {
            match reached(stamp) {
                true => high = high.min(id),
                false => low = low.max(id + 1),
            }
            seen.push((id, stamp.time));
        }
        seen.sort_by_key(|(_, time)| time.0.abs_diff(near.0));
        // Commits come at a fairly even pace. The midpoint bounds the search where they don't.
        probes = Vec::from_iter(guesses(seen[0], seen[1], near).chain([low.midpoint(high)]));
        probes.retain(|id| (low..high).contains(id));
    }
    Ok(SnapshotId(low))
}

/// The id that a line through two snapshots gives for a time, and one to either side.
fn guesses(a: (u64, Timestamp), b: (u64, Timestamp), time: Timestamp) -> impl Iterator<Item = u64> {
    let pace = (b.0 as f64 - a.0 as f64) / (b.1.0 as f64 - a.1.0 as f64);
    let distance = pace * (time.0 as f64 - a.1.0 as f64);
    let margin = distance.abs() / 10.0 + 16.0;
    [-margin, 0.0, margin].into_iter().map(move |off| (a.0 as f64 + distance + off) as u64)
}
