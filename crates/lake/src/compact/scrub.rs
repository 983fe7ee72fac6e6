//! Reads every object once in each period, so that damage is found while a backup still has a sound copy.
//!
//! The period has a slot for each shard, and an object's name gives it a fixed turn in its slot. So one
//! time says how far scrubbing has come, whatever files come and go, and whichever node goes on with it.

use crate::Lake;
use crate::backup::stamp_pages;
use crate::files::OpenFile;
use crate::manifest::{Head, Kind, Object, Scrub};
use crate::needed::known_in_shard;
use crate::objects::{Fault, Outcome};
use crate::protocol::Offer;
use futures::{StreamExt, stream};
use std::ops::Range;
use std::time::Duration;
use tidewater_model::{Code, ShardId, Timestamp};

/// Progress is committed this often in a period, or after about this many bytes if that is sooner.
const PASSES: u32 = 2048;
const PASS_BYTES: u64 = 16 << 30;
const READS_AT_ONCE: usize = 8;
/// They are kept in `head`.
const MOST_SUSPECTS: usize = 32;

/// A stretch of time that lies within one shard's slot.
struct Pass {
    shard: ShardId,
    to: Timestamp,
    /// As fractions of the slot, and of the period.
    of_slot: Range<f64>,
    of_period: Range<f64>,
}

impl Pass {
    fn next(head: &Head, period: Duration, now: Timestamp) -> Option<Self> {
        let from = head.scrub.to.max(now.minus(period));
        if head.scrub.to == Timestamp(0) || now.since(from) < period / PASSES {
            return None;
        }
        let shards = head.shards.len() as i64;
        let slot = period.as_micros() as i64 / shards;
        let (place, start) = ((from.0 / slot % shards) as usize, from.0 % slot);
        let most = slot / (1 + head.shards[place].totals.bytes / PASS_BYTES) as i64;
        let length = (now.0 - from.0).min(slot - start).min(most.max(1));
        let of_slot = start as f64 / slot as f64..(start + length) as f64 / slot as f64;
        let of_period = |share| (place as f64 + share) / shards as f64;
        let of_period = of_period(of_slot.start)..of_period(of_slot.end);
        let shard = head.shard_ids().nth(place)?;
        Some(Self { shard, to: Timestamp(from.0 + length), of_slot, of_period })
    }
}

fn turn(object: &Object) -> f64 {
    f64::from(crc32fast::hash(object.path().as_ref().as_bytes())) / 2f64.powi(32)
}

impl Lake {
    fn scrub_period(&self) -> Duration {
        Duration::from_secs(self.options.config.scrub_seconds.get().into())
    }

    /// How long the next pass has been due.
    pub(crate) fn scrub_lag(&self, head: &Head) -> Duration {
        let to = Some(head.scrub.to).filter(|to| *to > Timestamp(0));
        to.map_or(Duration::ZERO, |to| self.now().since(to.plus(self.scrub_period() / PASSES)))
    }

    /// Makes the next pass, if it is due and is this node's. Says whether it did.
    pub(super) async fn scrub_next(&self) -> Outcome<bool> {
        let head = self.objects.latest();
        metrics::gauge!("tidewater_lake_scrub_lag_seconds").set(self.scrub_lag(&head));
        // A node that has just started lists the known damage without waiting for a pass of its own.
        let recall = async || drop(self.unsound(head.scrub.suspects.clone()).await);
        self.compactor.recalled.get_or_init(recall).await;
        let Some(pass) = Pass::next(&head, self.scrub_period(), self.now()) else {
            return Ok(false);
        };
        if !self.looks_after(pass.shard) {
            return Ok(false);
        }
        let mut due = self.due_in(&pass, &head).await?;
        due.retain(|object| !head.scrub.suspects.contains(object));
        let suspects = self.unsound([head.scrub.suspects.clone(), due].concat()).await?;
        let offer =
            Offer { scrub: Some(Scrub { to: pass.to, suspects }.into()), ..Offer::default() };
        let Some(bulletin) = self.offer(self.objects.latest().committer, offer).await else {
            return Err(Code::Unavailable.error("the lake's committer is not answering").into());
        };
        Ok(self.objects.at_least(bulletin.snapshot).await?.scrub.to >= pass.to)
    }

    async fn due_in(&self, pass: &Pass, head: &Head) -> Outcome<Vec<Object>> {
        let shard = pass.shard;
        let needed = known_in_shard(&self.objects, head, shard).await?;
        let other = |path: object_store::path::Path| Object::Other(path.into());
        let manifests = needed.manifests.iter().map(|id| id.path(Some(shard), Kind::Manifest));
        let own = needed.files.into_iter().map(|file| Object::Parquet(shard, file));
        let own = own.chain(manifests.map(other)).filter(|it| pass.of_slot.contains(&turn(it)));

        let apps = self.objects.apps(head).await?;
        let indexes = apps.0.values().map(|index| index.id).chain(head.apps);
        let common = (indexes.map(|id| id.path(None, Kind::Manifest)))
            .chain(apps.0.iter().flat_map(|(app, index)| index.paths(*app)))
            .chain(head.erasures.page_paths())
            .chain(stamp_pages(head));
        Ok(own.chain(common.map(other).filter(|it| pass.of_period.contains(&turn(it)))).collect())
    }

    /// Those to check again. It fails if the store has left more in doubt than can be listed.
    /// Damage past that is only logged, and is found again in the next period.
    async fn unsound(&self, objects: Vec<Object>) -> Outcome<Vec<Object>> {
        let check = async |object| (self.check(&object).await, object);
        let checks = Vec::from_iter(objects.into_iter().map(check));
        let (mut checks, mut suspects) = (stream::iter(checks).buffered(READS_AT_ONCE), Vec::new());
        while let Some((checked, object)) = checks.next().await {
            match checked {
                Ok(()) => {}
                Err(_) if suspects.len() < MOST_SUSPECTS => suspects.push(object),
                Err(fault) if fault.is_damage() => tracing::error!("{fault}"),
                Err(fault) => return Err(fault),
            }
        }
        Ok(suspects)
    }

    /// Reading it is what lists it as damaged.
    async fn check(&self, object: &Object) -> Outcome<()> {
        let read = match object {
            Object::Parquet(shard, file) => {
                OpenFile::check(&self.objects, *shard, file).await.map(|()| file.bytes)
            }
            Object::Other(_) => {
                self.objects.whole(&object.path()).await.map(|it| it.0.len() as u64)
            }
        };
        match read {
            Ok(bytes) => metrics::counter!("tidewater_lake_scrubbed_bytes_total").increment(bytes),
            Err(Fault::Gone(path)) if self.is_needed(&path).await? => {
                return Err(self.objects.damage.note_missing(&path).into());
            }
            Err(Fault::Gone(_)) => {}
            Err(fault) => return Err(fault),
        }
        Ok(())
    }
}
