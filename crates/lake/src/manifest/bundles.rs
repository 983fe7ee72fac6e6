//! Says when a bundle may be deleted: the one object that holds a round's fresh files of many shards.
//!
//! Each shard drops its file when it has shredded it, and the bundle's grace runs from when the last
//! did. Bundles fall out of use in about the order of their birth. So `head` lists none of them, but
//! records how the birth of the oldest that is still in use has risen.

use super::{Head, Mixed, ObjectId};
use serde::{Deserialize, Serialize};
use tidewater_model::Timestamp;

/// Steps are dropped as they age, so that a grace may end late by this fraction of itself.
const SLACK_DIVISOR: u32 = 4;

/// No `head` from `since` on has named a bundle that was `born_before` that time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unused {
    pub born_before: Timestamp,
    pub since: Timestamp,
}

pub(crate) fn oldest_bundle(fresh: &[Mixed]) -> Option<Timestamp> {
    fresh.iter().filter_map(|mixed| mixed.file.id.offset.and(Some(mixed.file.id.born))).min()
}

impl Head {
    /// Whether no shard has named a bundle after that time. It may still be waiting for its commit.
    pub fn is_unused_since(&self, bundle: ObjectId, time: Timestamp) -> bool {
        self.unused.iter().any(|step| bundle.born < step.born_before && step.since <= time)
    }

    pub(crate) fn note_unused_bundles(&mut self, now: Timestamp) {
        let oldest = self.shards.iter().flat_map(|shard| {
            shard
                .pages
                .iter()
                .filter_map(|page| page.oldest_bundle)
                .chain(oldest_bundle(&shard.fresh))
        });
        add_step(&mut self.unused, oldest.min().unwrap_or(Timestamp(i64::MAX)), now);
    }
}

fn add_step(steps: &mut Vec<Unused>, born_before: Timestamp, now: Timestamp) {
    // A slow writer's bundle may be older than some that have already come and gone.
    let mut since = now;
    while let Some(step) = steps.pop_if(|step| step.born_before >= born_before) {
        since = step.since;
    }
    steps.push(Unused { born_before, since });
    let is_crowded = |[before, _, after]: &[Unused; 3]| {
        after.since.since(before.since) <= now.since(after.since) / SLACK_DIVISOR
    };
    while let Some(before) = steps.array_windows().position(is_crowded) {
        steps.remove(before + 1);
    }
}

#[test]
fn a_grace_never_ends_early_nor_much_too_late_and_takes_few_steps() {
    const GRACE: i64 = 5400;
    let (mut head, at) = (Head::default(), |seconds: i64| Timestamp(seconds * 1_000_000));
    // A bundle is born each second, and is in use for the next twenty.
    for now in 0..200_000 {
        add_step(&mut head.unused, at(now - 20), at(now));
        let is_due = |age| head.is_unused_since(ObjectId::new(at(now - age), 0), at(now - GRACE));
        assert!(!is_due(GRACE + 20) && (now < 2 * GRACE || is_due(GRACE * 5 / 4 + 21)), "at {now}");
    }
    assert!(head.unused.len() < 100, "{}", head.unused.len());
    add_step(&mut head.unused, at(7), at(200_000));
    assert!(!head.is_unused_since(ObjectId::new(at(7), 0), at(i32::MAX.into())));
}
