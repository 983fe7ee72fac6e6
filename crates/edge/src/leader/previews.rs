//! The upgrades that a leader has run only so that reads can go on, and those that it is running.

use crate::env::Env;
use crate::pages::{Overlay, View};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_model::{DbId, Error, Lsn, Position, Version};

const MADE_AT_ONCE: usize = 4;
/// What a group keeps in memory, unless one preview is larger.
const KEPT_BYTES: usize = 16 << 20;
const LEAST_BYTES: usize = 64 << 10;
/// One that nobody reads is kept for this long, and for so many times as long as it took to make.
const KEPT_FOR: Duration = Duration::from_secs(10);
const KEPT_FACTOR: u32 = 10;
/// After a try that came to nothing, the next waits this many times as long as it took, or a second.
const REST_FACTOR: u32 = 4;

/// A database, and the version that it is shown at.
pub type PreviewKey = (DbId, Version);

pub struct Preview {
    /// The database as it was when the upgrade began to run, and where its log then ended.
    pub view: View,
    pub position: Position,
    pub overlay: Overlay,
}

/// What a read waits for.
#[derive(Clone)]
pub struct WantedPreview {
    pub version: Version,
    /// It must see every write up to here, and need see no later one.
    pub lsn: Lsn,
    /// What it is told if no preview can answer it.
    pub refusal: Error,
    /// It then waits for the upgrade instead, which only lacks the lock.
    pub may_wait: bool,
}

pub enum Found {
    Ready(Arc<Preview>),
    /// None could be made a moment ago.
    Impossible,
    /// One is being made, or must wait its turn.
    Later,
    /// It is for the caller to make one.
    Missing,
}

struct Made {
    preview: Option<Arc<Preview>>,
    took: Duration,
    at: Duration,
    used_at: Duration,
}

impl Made {
    fn bytes(&self) -> usize {
        LEAST_BYTES + self.preview.as_ref().map_or(0, |it| it.overlay.memory_bytes())
    }
}

#[derive(Default)]
pub struct Previews {
    made: BTreeMap<PreviewKey, Made>,
    /// Each with the time at which it began. It is called off once its handle is dropped.
    making: BTreeMap<PreviewKey, (Duration, Arc<()>)>,
}

impl Previews {
    pub fn find(&mut self, key: PreviewKey, lsn: Lsn, now: Duration) -> Found {
        if let Some(Made { preview, took, at, used_at }) = self.made.get_mut(&key) {
            *used_at = now;
            match preview {
                Some(preview) if preview.position.lsn >= lsn => {
                    return Found::Ready(preview.clone());
                }
                // A database that is written all the time must not keep a core busy.
                Some(_) if now < *at + *took => return Found::Later,
                None if now < *at + (REST_FACTOR * *took).max(Duration::from_secs(1)) => {
                    return Found::Impossible;
                }
                _ => {}
            }
        }
        match self.making.contains_key(&key) || self.making.len() >= MADE_AT_ONCE {
            true => Found::Later,
            false => Found::Missing,
        }
    }

    /// Gives a handle that dies when the work is called off.
    pub fn start(&mut self, key: PreviewKey, now: Duration) -> Weak<()> {
        Arc::downgrade(&self.making.entry(key).or_insert((now, Arc::new(()))).1)
    }

    /// Ends a try that says nothing about the next.
    pub fn give_up(&mut self, key: PreviewKey) {
        self.making.remove(&key);
    }

    pub fn finish(&mut self, env: &mut Env, key: PreviewKey, preview: Option<Preview>) {
        let Some((began, _)) = self.making.remove(&key) else { return env.discard(preview) };
        let (at, took) = (env.now.steady, env.since(began));
        let made = Made { preview: preview.map(Arc::new), took, at, used_at: at };
        self.forget(env, key);
        while self.made.values().chain([&made]).map(Made::bytes).sum::<usize>() > KEPT_BYTES {
            let least_used = self.made.iter().min_by_key(|(_, it)| it.used_at);
            let Some((&other, _)) = least_used else { break };
            self.forget(env, other);
        }
        self.made.insert(key, made);
    }

    pub fn forget(&mut self, env: &mut Env, key: PreviewKey) {
        self.made.remove(&key).into_iter().for_each(|made| env.discard(made));
    }

    /// For a group that has stopped, whose positions a reseed may give to other records.
    pub fn forget_all(&mut self, env: &mut Env) {
        if !(self.made.is_empty() && self.making.is_empty()) {
            self.making.clear();
            env.discard(std::mem::take(&mut self.made));
        }
    }

    pub fn forget_unused(&mut self, env: &mut Env) {
        let is_unused = |it: &Made| env.since(it.used_at) > KEPT_FOR + KEPT_FACTOR * it.took;
        let unused = Vec::from_iter(self.made.extract_if(.., |_, it| is_unused(it)));
        if !unused.is_empty() {
            env.discard(unused);
        }
    }
}
