//! Carries leases from the lake and the catalog to the edges. See [`tidewater_model::lease`].
//!
//! An edge asks each source on its own, so that one which hangs holds up no other. It takes a lease only
//! once it has the revocations of the node that gave it.

use futures::future::join_all;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tidewater_control::Control;
use tidewater_edge::Edge;
use tidewater_gateway::Revocations;
use tidewater_lake::Lake;
use tidewater_model::config::Role;
use tidewater_model::lease::{self, Leases, Renewal};
use tidewater_model::{GroupId, NodeId, Timestamp};
use tidewater_net::{Net, Service, boot_clock};
use tokio::time::{sleep, timeout};

const CALLS_AT_ONCE: usize = 256;
/// How long a lake node tries the store, before it answers with the leases that it remembers.
const STORE_TIME: Duration = Duration::from_secs(3);
const ANSWER_TIME: Duration = Duration::from_secs(1);
/// Lake nodes look for silent edges this many times in a lease's length.
const LOOKS: u32 = 20;
/// An edge that is asked for a lease of this length only says which length it uses itself.
const NO_LEASE: Duration = Duration::ZERO;

#[derive(Clone, Copy)]
enum Source {
    Lake,
    Catalog,
    Peers,
}

#[derive(Clone)]
struct Renewer {
    net: Net,
    edge: Edge,
    control: Control,
    revocations: Revocations,
}

pub fn start_on_edge(net: Net, edge: Edge, control: Control, revocations: Revocations) {
    let (known, own) = (edge.clone(), net.clone());
    net.answer(Service::Lease, CALLS_AT_ONCE, move |_, length: Duration| {
        let (known, own) = (known.clone(), own.clone());
        async move {
            let mut renewal = known.pass_on_leases().await;
            if length == NO_LEASE {
                renewal.left = [(own.me(), (NO_LEASE, own.config().lease))].into();
            }
            renewal
        }
    });
    let leased = edge.clone();
    revocations.authority().tell_lease_with(move || !leased.lease_left().is_zero());
    let renewer = Renewer { net, edge, control, revocations };
    for source in [Source::Lake, Source::Catalog, Source::Peers] {
        tokio::spawn(renewer.clone().keep_asking(source));
    }
}

impl Renewer {
    async fn keep_asking(self, source: Source) {
        let mut failures = 0;
        loop {
            let config = self.net.config();
            let lakes = config.with_role(Role::Lake).map(|node| node.id);
            let has_answered = match source {
                Source::Lake => self.ask_nodes(lakes.collect()).await,
                Source::Catalog => self.edge.renew_lease(self.ask_catalog()).await,
                Source::Peers => {
                    let peers = self.edge.peers_to_ask_for_leases().await;
                    self.ask_nodes(Vec::from_iter(peers)).await
                }
            };
            failures = if has_answered { 0 } else { u32::saturating_add(failures, 1) };
            sleep(lease::pause(self.edge.lease_left(), config.lease, failures)).await;
        }
    }

    async fn ask_nodes(&self, nodes: Vec<NodeId>) -> bool {
        let asks = nodes.into_iter().map(|node| self.edge.renew_lease(self.ask_node(node)));
        join_all(asks.collect::<Vec<_>>()).await.contains(&true)
    }

    async fn ask_node(&self, node: NodeId) -> Option<Renewal> {
        let length = self.net.config().lease;
        let time = store_time(length) + ANSWER_TIME + 4 * self.net.round_trip(node);
        let renewal = self.net.call(node, Service::Lease, &length, time).await.ok()?;
        self.revocations.learn_from(node).await.then_some(renewal)
    }

    async fn ask_catalog(&self) -> Option<Renewal> {
        let renewal = self.control.lease_from_catalog().await.ok()?;
        learn_from_catalog(&self.control, &self.revocations).await.then_some(renewal)
    }
}

/// For a node that has just read the catalog, and so knows who leads it.
async fn learn_from_catalog(control: &Control, revocations: &Revocations) -> bool {
    let Some(leader) = control.router().leader(GroupId::CATALOG) else { return false };
    revocations.learn_from(leader).await
}

fn store_time(length: Duration) -> Duration {
    STORE_TIME.min(length / 4)
}

async fn uses_length(net: &Net, edge: NodeId, length: Duration) -> bool {
    let answer: Option<Renewal> =
        net.call(edge, Service::Lease, &NO_LEASE, store_time(length) / 2).await.ok();
    answer.is_some_and(|it| it.left.get(&edge).is_some_and(|(_, used)| *used == length))
}

/// A store that was put back may lack fences, which a reseed gives back to it only at its end.
struct Fences {
    lake: Lake,
    control: Control,
    /// The catalog's, and the reseed after which they were read.
    known: Mutex<(Vec<GroupId>, Timestamp)>,
}

impl Fences {
    /// `None` if a reseed is unfinished and the catalog doesn't answer.
    async fn that_the_store_may_lack(&self) -> Option<Vec<GroupId>> {
        let head = self.lake.last_seen_head();
        if self.known.lock().1 != head.reseeded_at() {
            if let Ok(Ok(groups)) = timeout(ANSWER_TIME, self.control.written_off()).await {
                *self.known.lock() = (groups, head.reseeded_at());
            } else if head.completeness().any(|(group, _)| head.is_reseeding(group)) {
                return None;
            }
        }
        Some(self.known.lock().0.clone())
    }
}

pub fn start_on_lake(net: Net, lake: Lake, control: Control, revocations: Revocations) {
    if revocations.authority().needs_tokens() {
        tokio::spawn(refuse_tokens_when_cut_off(lake.clone(), control.clone(), revocations));
    }
    tokio::spawn(keep_noting_silence(net.clone(), lake.clone(), control.clone()));
    let fences = Arc::new(Fences { lake: lake.clone(), control, known: Mutex::default() });
    let granted = Arc::new(Mutex::new(Leases::default()));
    let to_edges = net.clone();
    net.answer(Service::Lease, CALLS_AT_ONCE, move |edge, length: Duration| {
        let (net, lake, granted) = (to_edges.clone(), lake.clone(), granted.clone());
        let fences = fences.clone();
        async move {
            let asked = boot_clock();
            let grant = lake.lease_for(edge, length, uses_length(&net, edge, length));
            if let Ok(Ok(mut whole)) = timeout(store_time(length), grant).await
                && let Some(forgotten) = fences.that_the_store_may_lack().await
            {
                whole.fenced.extend(forgotten);
                granted.lock().take(asked, whole);
            }
            granted.lock().pass_on(boot_clock())
        }
    });
}

/// A lake node answers for the past from its caches, so a revoked token would work there for as long as it
/// was cut off. The store has the revocations too.
async fn refuse_tokens_when_cut_off(lake: Lake, control: Control, revocations: Revocations) {
    let length = control.router().net().config().lease;
    let mut ends = boot_clock() + length;
    loop {
        let (asked, time) = (boot_clock(), store_time(length));
        let catalog = async {
            control.router().catalog().now().await.is_ok()
                && learn_from_catalog(&control, &revocations).await
        };
        let is_renewed = timeout(time, lake.owns_store()).await == Ok(Ok(true))
            || timeout(time + ANSWER_TIME, catalog).await == Ok(true);
        if is_renewed {
            ends = asked + length;
        }
        let left = ends.saturating_sub(boot_clock());
        revocations.authority().set_has_lease_ended(left.is_zero());
        sleep(lease::pause(left, length, 0)).await;
    }
}

/// So that a write-off need not wait for a region that has long been silent. A note about an edge that
/// is alive does no harm, as its next renewal clears it.
async fn keep_noting_silence(net: Net, lake: Lake, control: Control) {
    loop {
        sleep((net.config().lease / LOOKS).max(ANSWER_TIME)).await;
        let silent = control.silent_edges().await;
        if silent.is_empty() {
            continue;
        }
        let noted = futures::join!(lake.note_silence(&silent), control.note_silence(&silent));
        if let Err(error) = noted.0.and(noted.1) {
            tracing::debug!(%error, "the edges' silence will be noted later");
        }
    }
}
