//! What all of a loop's groups share.

use crate::fitness::Fitness;
use crate::peers::Peers;
use crate::shared_log::Wanted;
use crate::watch::{Watch, Watched};
use crate::{Config, Event};
use rand::rngs::SmallRng;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tidewater_model::NodeId;

pub(crate) struct Context {
    pub config: Config,
    /// The steady clock, less the time that the node was paused.
    pub now: Duration,
    pub rng: SmallRng,
    pub peers: Peers,
    pub events: VecDeque<Event>,
    /// Entries that are to be read back from the disk.
    pub recalls: Vec<Wanted>,
    pub dead: BTreeSet<NodeId>,
    pub abdicated: bool,
    pub avoids_leading: bool,
    pub watch: Watch,
    /// A copy of the node's, with the time by the node's clock and the count of changes at which it was made.
    pub fitness: Fitness,
    pub fitness_at: Duration,
    pub changes_seen: u64,
    /// When every group's timers are next looked at.
    pub scan_at: Duration,
}

impl Context {
    /// Whether this node leads only the groups that no other member is able to take.
    pub fn avoids_leading(&self) -> bool {
        self.avoids_leading || self.is_slow() || self.fitness.is_ailing(self.fitness_at)
    }

    pub fn is_slow(&self) -> bool {
        self.fitness.is_slow(self.fitness_at)
    }

    /// Renews this loop's copies of what the node knows, if a verdict has changed.
    pub fn follow_watch(&mut self) {
        let changes = self.watch.changes();
        if std::mem::replace(&mut self.changes_seen, changes) != changes {
            let watched = self.watch.lock();
            self.peers.contacts.clone_from(&watched.contacts);
            (self.fitness, self.fitness_at) = (watched.fitness.clone(), watched.now);
        }
    }

    /// Changes what the node knows, in a way that every loop must hear of.
    pub fn change_watch(&mut self, change: impl FnOnce(&mut Watched)) {
        change(&mut self.watch.lock());
        self.watch.note_change();
        self.follow_watch();
    }

    pub fn note_ousted(&mut self) {
        self.change_watch(|it| it.fitness.stalls.note_ousted(it.now));
    }

    pub fn wake_by(&mut self, time: Duration) {
        self.scan_at = self.scan_at.min(time);
    }
}
