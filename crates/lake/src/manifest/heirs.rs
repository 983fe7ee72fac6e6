//! Splitting the shards. The heirs of a shard name its objects until they have rewritten them.
//!
//! A split changes only `head`: it marks the ids there as [`Inherited`]. A manifest that is read by
//! such an id passes the mark on to every id in it. So an id always says where its object lies, and
//! whether it has other shards' rows.

use super::{
    Archive, FreshPage, Head, LaneFiles, Mixed, ObjectId, Run, ShardHead, ShardManifest, Totals,
};
use serde::{Deserialize, Serialize};
use tidewater_model::{Code, Result, ShardId, SnapshotId};

/// Each shard takes about a kilobyte of `head`, which every commit writes.
pub const MOST_SHARDS: u32 = 1024;

/// Says that an object was written for a larger shard than the one that names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Inherited {
    /// The number of that shard.
    pub folder: u32,
    /// How many shards were given it.
    pub heirs: u32,
}

/// One resharding.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Split {
    /// The first snapshot with more shards.
    pub at: SnapshotId,
    pub shards_before: u32,
}

/// What names objects of a shard.
pub trait Heritage {
    fn pass_on(&mut self, to: Inherited);
}

impl Head {
    pub fn shard_count(&self) -> u32 {
        self.shards.len() as u32
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        ShardId::all(self.shard_count())
    }

    /// Fails once the shard has been split, which ends any work that was begun for it.
    pub fn shard(&self, id: ShardId) -> Result<&ShardHead> {
        let split = || Code::Unavailable.error("the lake has just been resharded: try again");
        id.place_in(&self.shards).map(|place| &self.shards[place]).ok_or_else(split)
    }

    /// Each number of shards that the lake has had, from the first to the present one.
    pub fn shard_counts(&self) -> impl Iterator<Item = u32> {
        self.splits.iter().map(|split| split.shards_before).chain([self.shard_count()])
    }

    /// A query reads a snapshot by the shards that it had, so that its rows keep their order.
    pub fn shards_at(&self, snapshot: SnapshotId) -> u32 {
        let next = self.splits.iter().find(|split| snapshot < split.at);
        next.map_or(self.shard_count(), |split| split.shards_before)
    }

    pub fn founding_shards(&self) -> u32 {
        self.shards_at(SnapshotId(0))
    }

    /// The other shards that may name objects in this one's folder: the heirs of those that had its
    /// number.
    pub fn sharing_folder_of(&self, shard: ShardId) -> Vec<ShardId> {
        let earlier = self.shard_counts().filter(|of| shard.number < *of);
        let heirs = earlier.flat_map(|of| ShardId { of, ..shard }.among(self.shard_count()));
        let mut others = Vec::from_iter(heirs.filter(|heir| *heir != shard));
        others.sort_unstable();
        others.dedup();
        others
    }

    /// The present number passes too, so that asking again does no harm.
    pub fn check_split(&self, shards: u32) -> Result<()> {
        let now = self.shard_count();
        let doubles = shards.checked_rem(now) == Some(0) && (shards / now).is_power_of_two();
        if shards == now || (doubles && shards <= MOST_SHARDS) {
            return Ok(());
        }
        Err(Code::BadRequest.error(format!(
            "the lake has {now} shards, and can't have {shards}: their number can only be doubled, \
             once or several times, up to {MOST_SHARDS}"
        )))
    }

    /// Does nothing unless the shards can be split into so many.
    pub(crate) fn split(&mut self, shards: u32) {
        let shards_before = self.shard_count();
        if shards == shards_before || self.check_split(shards).is_err() {
            return;
        }
        let heirs = shards / shards_before;
        for (folder, mut shard) in (0..).zip(std::mem::take(&mut self.shards)) {
            shard.pass_on(Inherited { folder, heirs });
            self.shards.extend(std::iter::repeat_n(shard, heirs as usize));
        }
        self.splits.push(Split { at: self.snapshot, shards_before });
    }
}

impl ObjectId {
    /// How many shards have named it. Each counts an equal part of its size as its own.
    pub fn heirs(self) -> u64 {
        self.inherited.map_or(1, |inherited| inherited.heirs.into())
    }
}

impl Heritage for ObjectId {
    fn pass_on(&mut self, to: Inherited) {
        let again = |first: Inherited| Inherited { heirs: first.heirs * to.heirs, ..first };
        self.inherited = Some(self.inherited.map_or(to, again));
    }
}

impl Heritage for Totals {
    fn pass_on(&mut self, to: Inherited) {
        self.bytes /= u64::from(to.heirs);
        self.base_bytes /= u64::from(to.heirs);
    }
}

impl<T: Heritage> Heritage for Option<T> {
    fn pass_on(&mut self, to: Inherited) {
        self.iter_mut().for_each(|it| it.pass_on(to));
    }
}

impl<T: Heritage> Heritage for Vec<T> {
    fn pass_on(&mut self, to: Inherited) {
        self.iter_mut().for_each(|it| it.pass_on(to));
    }
}

// These name every field, so that a new one can't be forgotten.

impl Heritage for ShardHead {
    fn pass_on(&mut self, to: Inherited) {
        let Self { pages, fresh, manifest, totals, ingester: _, mark: _, taken_to: _ } = self;
        for FreshPage { id, totals, span: _, oldest_bundle: _ } in pages {
            id.pass_on(to);
            totals.pass_on(to);
        }
        fresh.pass_on(to);
        manifest.pass_on(to);
        totals.pass_on(to);
    }
}

impl Heritage for ShardManifest {
    fn pass_on(&mut self, to: Inherited) {
        let Self { lanes, quiet, replaced, layers } = self;
        lanes.values_mut().for_each(|lane| lane.pass_on(to));
        quiet.pass_on(to);
        layers.pass_on(to);
        replaced.iter_mut().for_each(|object| object.id.pass_on(to));
    }
}

impl Heritage for LaneFiles {
    fn pass_on(&mut self, to: Inherited) {
        let Self { bases, runs, archive, underway, expired: _, purged_to: _ } = self;
        bases.pass_on(to);
        runs.pass_on(to);
        underway.iter_mut().flat_map(|job| &mut job.steps).for_each(|step| step.made.pass_on(to));
        if let Some(Archive { id, totals, span: _ }) = archive {
            id.pass_on(to);
            totals.pass_on(to);
        }
    }
}

impl Heritage for Run {
    fn pass_on(&mut self, to: Inherited) {
        let Self { files, growth, span: _, shreds: _, defaults: _, group_bytes: _, is_plain: _ } =
            self;
        files.iter_mut().for_each(|file| file.id.pass_on(to));
        *growth /= i64::from(to.heirs);
    }
}

impl Heritage for Mixed {
    fn pass_on(&mut self, to: Inherited) {
        let Self { file, span: _, lanes: _, raw_bytes: _ } = self;
        file.id.pass_on(to);
    }
}
