//! Calls to a node whose link is cut, by way of a third node that reaches it.
//!
//! The third node only passes bytes on. TLS, the greeting and leases are all between the two ends, so
//! a call means just what it would on the direct link. Only clients' calls and the searches for
//! their leaders take a detour, and the messages of [`Net::send_and_follow`]. The rest of Raft doesn't: a
//! majority can do without one link.

use crate::frame::Traffic;
use crate::{Net, Service};
use parking_lot::{Mutex, RwLock};
use rand::seq::IndexedRandom;
use rustc_hash::{FxHashMap, FxHashSet};
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::config::Role;
use tokio::time::Instant;

/// A detour ends once the direct link has been answering for this long, and has carried a [probe](crate::probing).
const SOUND_FOR: Duration = Duration::from_secs(1);
/// The node may well be down, and each try costs a handshake.
const TRY_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Detours {
    ways: RwLock<FxHashMap<NodeId, Detour>>,
    /// When one was last tried on the off chance.
    tried: Mutex<FxHashMap<NodeId, Instant>>,
    /// The nodes whose links are being probed.
    pub doubted: Mutex<FxHashSet<NodeId>>,
}

#[derive(Clone, Copy)]
struct Detour {
    through: NodeId,
    last_trouble: Instant,
    /// The direct link has carried a probe since then.
    is_probed: bool,
}

impl Net {
    /// For a node that doesn't answer, though `through` says that it hears from it. Calls go that
    /// way from when the node has greeted this one there, so one that is dead changes nothing.
    pub fn seek_detour(&self, to: NodeId, through: NodeId) {
        if to != through && ![to, through].contains(&self.me()) {
            let detour = Detour { through, last_trouble: Instant::now(), is_probed: false };
            let through = self.0.detours.ways.write().entry(to).or_insert(detour).through;
            self.connection(to, Traffic::Through(through));
        }
    }

    /// The same, through any of some nodes that may or may not reach it.
    pub(crate) fn try_a_detour(&self, to: NodeId, mut go_betweens: Vec<NodeId>) {
        go_betweens.retain(|node| ![to, self.me()].contains(node));
        let mut tried = self.0.detours.tried.lock();
        if tried.get(&to).is_none_or(|at| at.elapsed() >= TRY_EVERY)
            && let Some(through) = go_betweens.choose(&mut rand::rng())
        {
            tried.insert(to, Instant::now());
            self.seek_detour(to, *through);
        }
    }

    /// The kind of connection that carries a service's calls to a node now.
    pub(crate) fn way_to(&self, to: NodeId, service: Service) -> Traffic {
        let detour =
            matches!(service, Service::Group | Service::Groups | Service::Names | Service::Node)
                .then(|| self.open_detour(to));
        detour.flatten().unwrap_or_else(|| service.traffic())
    }

    /// The same for messages that are followed. Copies get a tunnel of their own, so that no call waits
    /// behind them. It opens after the calls' tunnel, so the other end sends its own calls on that one.
    pub(crate) fn way_of_messages(&self, to: NodeId, service: Service) -> Traffic {
        match (self.open_detour(to), service.traffic()) {
            (Some(Traffic::Through(node)), Traffic::Copy) => Traffic::CopyThrough(node),
            (detour, direct) => detour.unwrap_or(direct),
        }
    }

    fn open_detour(&self, to: NodeId) -> Option<Traffic> {
        let way = Traffic::Through(self.0.detours.ways.read().get(&to)?.through);
        self.existing(to, way)?.is_open().then_some(way)
    }

    /// Ends the detours that have failed or are no longer needed.
    pub(crate) fn review_detours(&self) {
        self.0.detours.ways.write().retain(|to, detour| {
            let direct = self.connection(*to, Traffic::Fast);
            if !direct.is_open()
                || direct.silence() > self.round_trip(*to) + 3 * crate::upkeep::TICK
            {
                (detour.last_trouble, detour.is_probed) = (Instant::now(), false);
            } else if !detour.is_probed {
                self.doubt_link(*to);
            }
            direct.ping();
            let tunnel = self.existing(*to, Traffic::Through(detour.through));
            let is_mended = detour.is_probed && detour.last_trouble.elapsed() >= SOUND_FOR;
            tunnel.is_some_and(|it| !it.is_closed()) && !is_mended
        });
    }

    pub(crate) fn note_sound_link(&self, to: NodeId) {
        self.0.detours.ways.write().entry(to).and_modify(|detour| detour.is_probed = true);
    }

    /// The edges of this node's region and of the other's, so that a database passes through no third.
    pub fn neighbours(&self, other: NodeId) -> Vec<NodeId> {
        let config = self.config();
        let regions = [self.me(), other].map(|id| config.node(id).map(|node| &node.region));
        let near = config.with_role(Role::Edge).filter(|it| regions.contains(&Some(&it.region)));
        near.map(|edge| edge.id).collect()
    }
}
