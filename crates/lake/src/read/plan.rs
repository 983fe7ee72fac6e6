//! Choosing the files that hold one lane's rows at a cut.

use super::{Cut, Horizon, Rows};

use crate::manifest::{Defaults, File, Head, Lane, LaneFiles, Mixed, Run, ShardManifest, Span};
use crate::objects::{CONCURRENCY, Objects, Outcome};
use futures::{StreamExt, TryStreamExt};
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_model::{Code, DbId, Error, ShardId, SnapshotId, Timestamp};

/// Which rows a read is about.
#[derive(Clone, Debug)]
pub(crate) struct Target {
    pub shard: ShardId,
    pub lane: Lane,
    pub cut: Cut,
    pub rows: Rows,
    pub databases: RangeInclusive<DbId>,
}

/// Rows in order. Of two sources in a plan, the later has the later changes of any key.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Source {
    pub files: Vec<File>,
    pub span: Span,
    pub form: Form,
    /// If the target's shard has been split, the part of it whose rows count.
    pub heir: Option<ShardId>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Form {
    /// Several lanes, and the snapshot is the span's.
    Fresh,
    /// One lane's parts of a large upgrade. The snapshot and the time are the span's.
    Parts,
    /// Several lanes.
    Quiet,
    Run(Defaults),
}

impl Source {
    pub fn run(run: &Run) -> Self {
        let form = Form::Run(run.defaults.clone());
        Self { files: run.files.clone(), span: run.span, form, heir: None }
    }

    pub fn mixed(mixed: &Mixed, form: Form) -> Self {
        Self { files: vec![mixed.file.clone()], span: mixed.span, form, heir: None }
    }

    /// One for each fresh file, but parts are read one after another, so memory doesn't grow with them.
    pub fn fresh(files: &[Mixed]) -> impl Iterator<Item = Self> {
        files.chunk_by(Mixed::leads_into).map(|run| Self {
            files: run.iter().map(|mixed| mixed.file.clone()).collect(),
            span: run[0].span,
            form: if run[0].is_part() { Form::Parts } else { Form::Fresh },
            heir: None,
        })
    }
}

impl Horizon {
    pub(crate) fn check(self, cut: Cut) -> Result<(), Error> {
        let asked = match cut.time {
            Some(time) if time < self.time => time.to_string(),
            _ if cut.last_unsplit() < self.snapshot => format!("snapshot {}", cut.snapshot),
            _ => return Ok(()),
        };
        Err(Code::PastRetention.error(format!(
            "{asked} is past retention: the lake keeps snapshots from {} and times from {}",
            self.snapshot, self.time
        )))
    }

    /// An earlier bound may do for one lane, but a query also reads other shards, and the log.
    pub(super) fn refusal_of_changes(self) -> Error {
        Code::PastRetention.error(format!(
            "the oldest changes are past retention: ask only for those with \
             _snapshot > {} or _time > '{}'",
            self.snapshot, self.time
        ))
    }
}

impl Rows {
    pub const ALL: Self = Self::Changes { after_snapshot: None, after_time: None };

    /// The snapshot and the time that the rows must come after.
    pub(crate) fn bounds(self) -> (SnapshotId, Timestamp) {
        let (snapshot, time) = match self {
            Self::Live => (None, None),
            Self::Changes { after_snapshot, after_time } => (after_snapshot, after_time),
        };
        (snapshot.unwrap_or_default(), time.unwrap_or(Timestamp(i64::MIN)))
    }

    /// Whether changes up to this snapshot and this time may be among the rows.
    fn reach_back_to(self, snapshot: SnapshotId, time: Timestamp) -> bool {
        let (after_snapshot, after_time) = self.bounds();
        after_snapshot < snapshot && after_time < time
    }
}

impl Target {
    pub(super) fn needs(&self, span: Span) -> bool {
        span.touches(self.cut) && self.rows.reach_back_to(span.last, span.latest)
    }

    pub async fn plan(&self, objects: &Objects, head: &Head) -> Outcome<Vec<Source>> {
        head.horizon.check(self.cut)?;
        if head.shards.is_empty() || self.cut.snapshot > head.snapshot {
            let message = format!("shard {} has no snapshot {}", self.shard, self.cut.snapshot);
            return Err(Code::NotYet.error(message).into());
        }
        match self.shard.of == head.shard_count() {
            true => self.plan_in_shard(objects, head).await,
            false => self.plan_in_heirs(objects, head).await,
        }
    }

    pub(super) async fn plan_in_shard(
        &self,
        objects: &Objects,
        head: &Head,
    ) -> Outcome<Vec<Source>> {
        let shard = head.shard(self.shard)?;
        let (manifest, fresh) = futures::try_join!(
            objects.manifest::<ShardManifest>(Some(self.shard), shard.manifest),
            fresh_files(objects, head, self.shard, |span| self.needs(span)),
        )?;
        let mut sources = match manifest.lanes.get(&self.lane) {
            Some(files) => self.compacted(objects, files, head.horizon).await?,
            None => Vec::new(),
        };
        let is_needed = |mixed: &Mixed| {
            mixed.may_hold(self.lane)
                && self.needs(mixed.span)
                && mixed.file.may_hold(&self.databases)
        };
        let quiet = manifest.shared_files().filter(|mixed| is_needed(mixed));
        sources.extend(quiet.map(|mixed| Source::mixed(mixed, Form::Quiet)));
        sources.extend(Source::fresh(&Vec::from_iter(fresh.into_iter().filter(is_needed))));
        for source in &mut sources {
            source.files.retain(|file| file.may_hold(&self.databases));
        }
        Ok(sources)
    }

    pub(super) async fn compacted(
        &self,
        objects: &Objects,
        files: &LaneFiles,
        horizon: Horizon,
    ) -> Outcome<Vec<Source>> {
        if let Some(Horizon { snapshot, time }) = files.expired
            && self.rows != Rows::Live
            && self.rows.reach_back_to(snapshot, time)
        {
            return Err(horizon.refusal_of_changes().into());
        }
        let first = files.bases.first().map(|base| base.span);
        let needs_archive = match self.rows {
            Rows::Live => first.is_none_or(|first| !first.within(self.cut)),
            Rows::Changes { .. } => (files.archive.as_ref().and_then(|it| it.span).or(first))
                .is_some_and(|span| self.rows.reach_back_to(span.last, span.latest)),
        };
        let archive = files.archive.as_ref().filter(|_| needs_archive).map(|archive| archive.id);
        let archive: Arc<LaneFiles> = objects.manifest(Some(self.shard), archive).await?;

        let mut bases = archive.bases.iter().chain(&files.bases);
        let base = bases.rfind(|base| self.rows == Rows::Live && base.span.within(self.cut));
        assert!(
            base.is_some() || self.rows != Rows::Live || files.expired.is_none(),
            "retention keeps a base for every cut within the horizon"
        );
        let after = base.map_or(SnapshotId(0), |base| base.span.last);
        let runs = archive.runs.iter().chain(&files.runs);
        let runs = runs.filter(|run| run.span.last > after && self.needs(run.span));
        Ok(base.into_iter().chain(runs).map(Source::run).collect())
    }
}

/// A shard's fresh files, oldest first, leaving out the pages that aren't `wanted`.
pub(crate) async fn fresh_files(
    objects: &Objects,
    head: &Head,
    id: ShardId,
    mut wanted: impl FnMut(Span) -> bool,
) -> Outcome<Vec<Mixed>> {
    let shard = head.shard(id)?;
    let pages = shard.pages.iter().filter(|page| wanted(page.span));
    let pages: Vec<_> = pages.map(|page| objects.manifest(Some(id), Some(page.id))).collect();
    let pages: Vec<Arc<Vec<Mixed>>> =
        futures::stream::iter(pages).buffered(CONCURRENCY).try_collect().await?;
    let all = pages.iter().flat_map(|page| page.iter()).chain(&shard.fresh);
    Ok(all.filter(|mixed| mixed.span.last > shard.taken_to).cloned().collect())
}
