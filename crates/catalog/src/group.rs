//! What this node believes about one group, and how it finds the group's leader.
//!
//! A belief is only a hint, so a wrong one costs a hop and never a wrong answer. However many
//! requests wait for a group, one search runs at a time, and they go on a few at a time.

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use tidewater_model::config::Role;
use tidewater_model::home::{GroupCall, LocalGroups, NodeCall, NodeStatus};
use tidewater_model::{GroupId, NodeId, Result};
use tidewater_net::{Net, Service};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until};

const ANSWER_TIME: Duration = Duration::from_secs(1);
/// Between searches during an election. A handover takes only a few milliseconds, so the gap grows from the least.
const LEAST_SEARCH_GAP: Duration = Duration::from_millis(1);
const SEARCH_GAP: Duration = Duration::from_millis(25);
/// How long a group may seem leaderless before every edge is asked, and between such searches.
const WIDE_SEARCH_GAP: Duration = Duration::from_secs(2);
/// A new leader's cache is cold, and all that waited for it would hold up its other groups.
const RETRIES_AT_ONCE: usize = 16;

pub(crate) struct Group {
    pub id: GroupId,
    belief: Mutex<Belief>,
    search: tokio::sync::Mutex<Search>,
    found: Notify,
    retries: Semaphore,
    /// No request for a database goes to it, even if it answers.
    pub is_written_off: AtomicBool,
}

#[derive(Default)]
struct Belief {
    leader: Option<NodeId>,
    members: Vec<NodeId>,
    /// The last node that a search heard call itself leader, and when.
    claim: Option<(NodeId, Instant)>,
}

#[derive(Default)]
struct Search {
    ended: Option<Instant>,
    /// Whether any member answered the last search.
    in_sight: bool,
    /// When the group last had a leader, or every edge was last asked.
    calm_since: Option<Instant>,
    wide: Option<Instant>,
}

impl Group {
    pub fn new(id: GroupId, members: &[NodeId]) -> Self {
        let belief =
            Belief { leader: members.first().copied(), members: members.into(), claim: None };
        let (search, found) = Default::default();
        Self {
            id,
            belief: Mutex::new(belief),
            search,
            found,
            retries: Semaphore::new(RETRIES_AT_ONCE),
            is_written_off: AtomicBool::new(false),
        }
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.belief.lock().leader
    }

    pub fn leader_and_members(&self) -> Vec<NodeId> {
        let Belief { leader, members, .. } = &*self.belief.lock();
        leader.iter().chain(members.iter().filter(|it| Some(**it) != *leader)).copied().collect()
    }

    /// The node to send a call to, unless none is in sight. It also gives the call its witness.
    pub fn choose_leader(
        &self,
        net: &Net,
        local: &LocalGroups,
        call: &mut GroupCall,
        is_retry: bool,
    ) -> Option<NodeId> {
        let view = local.get(self.id);
        if let GroupCall::Sql { witness, .. } = call {
            *witness = view.map(|view| view.term);
        }
        // A member knows best who leads, until that proves wrong.
        let known = view.filter(|_| !is_retry).and_then(|view| view.leader);
        known.or_else(|| self.leader()).filter(|node| *node == net.me() || !net.is_silent(*node))
    }

    /// An older belief doesn't count: a member that asks its own replica never updates that.
    pub fn has_replaced(&self, leader: NodeId, since: Instant) -> bool {
        self.belief.lock().claim.is_some_and(|(node, at)| node != leader && at >= since)
    }

    /// Replaces the leader, unless another request has already found a better one than `wrong`.
    pub fn correct(&self, wrong: NodeId, leader: Option<NodeId>) {
        let mut belief = self.belief.lock();
        if belief.leader == Some(wrong) {
            belief.leader = leader.filter(|leader| *leader != wrong);
        }
    }

    /// Adds nodes to ask. The list is cut back when the leader next says who the members are.
    pub fn hint(&self, members: &[NodeId]) {
        let mut belief = self.belief.lock();
        for member in members {
            if !belief.members.contains(member) {
                belief.members.push(*member);
            }
        }
    }

    /// Looks for the leader, or shares a search that ends after this call began. Returns whether
    /// any member answered. Those who share it hear of a leader one by one, unless they are urgent.
    pub async fn search(&self, net: &Net, is_urgent: bool) -> bool {
        let asked = Instant::now();
        let mut search = tokio::select! {
            biased;
            () = self.found.notified(), if is_urgent => return true,
            search = self.search.lock() => search,
        };
        let lasted = search.calm_since.map_or(Duration::ZERO, |since| since.elapsed());
        match search.ended {
            Some(ended) if ended > asked => return search.in_sight,
            Some(ended) => {
                sleep_until(ended + (lasted / 4).clamp(LEAST_SEARCH_GAP, SEARCH_GAP)).await
            }
            None => {}
        }
        metrics::counter!("tidewater_leader_searches_total").increment(1);
        let members = self.belief.lock().members.iter().copied().collect();
        let mut seen = self.ask(net, members).await;
        let is_old = |then: Instant| then.elapsed() > WIDE_SEARCH_GAP;
        let overdue = is_old(*search.calm_since.get_or_insert(asked));
        let lost = seen == Seen::Nothing || seen == Seen::Members && overdue;
        if lost && search.wide.is_none_or(is_old) {
            let edges = net.config().with_role(Role::Edge).map(|node| node.id).collect();
            seen = self.ask(net, edges).await;
            search.wide = Some(Instant::now());
        }
        if seen == Seen::Leader {
            search.calm_since = None;
            self.found.notify_waiters();
        }
        search.in_sight = seen != Seen::Nothing;
        search.ended = Some(Instant::now());
        search.in_sight
    }

    pub async fn turn_to_retry(&self) -> SemaphorePermit<'_> {
        self.retries.acquire().await.expect("it is never closed")
    }

    /// Only a node's word about itself counts: followers go on naming a leader that is dead.
    async fn ask(&self, net: &Net, nodes: BTreeSet<NodeId>) -> Seen {
        let call = NodeCall::Locate { names: Vec::new(), groups: vec![self.id] };
        let (mut seen, mut newest) = (Seen::Nothing, None);
        let (mut answered, mut followers) = (Vec::new(), Vec::new());
        canvass(net, nodes, &call, |node, status| {
            answered.push(node);
            let Some(view) = status.views.into_iter().find(|view| view.group == self.id) else {
                return false;
            };
            newest = newest.max(Some(view.term));
            if view.leader == Some(node) && Some(view.term) == newest {
                let claim = Some((node, Instant::now()));
                *self.belief.lock() = Belief { leader: view.leader, members: view.members, claim };
                seen = Seen::Leader;
                return true;
            }
            self.hint(&view.members);
            self.hint(view.leader.as_slice());
            followers.extend(view.leader.map(|leader| (node, leader)));
            seen = Seen::Members;
            false
        })
        .await;
        // The leader may be alive, and only the link to it cut.
        for (follower, leader) in followers {
            if seen != Seen::Leader && !answered.contains(&leader) {
                net.seek_detour(leader, follower);
            }
        }
        seen
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Seen {
    Nothing,
    Members,
    Leader,
}

/// Asks all `nodes` at once, until `enough` says so or all that are left have fallen silent.
pub(crate) async fn canvass(
    net: &Net,
    mut nodes: BTreeSet<NodeId>,
    call: &NodeCall,
    mut enough: impl FnMut(NodeId, NodeStatus) -> bool,
) {
    let ask = |node| async move {
        let time = ANSWER_TIME + 3 * net.round_trip(node);
        (node, net.call::<_, Result<NodeStatus>>(node, Service::Node, call, time).await)
    };
    let mut answers: FuturesUnordered<_> = nodes.iter().copied().map(ask).collect();
    loop {
        tokio::select! {
            answer = answers.next() => {
                let Some((node, answer)) = answer else { return };
                nodes.remove(&node);
                if let Ok(Ok(status)) = answer && enough(node, status) {
                    return;
                }
            }
            () = sleep(SEARCH_GAP) => {
                if nodes.iter().all(|node| net.is_silent(*node)) {
                    return;
                }
            }
        }
    }
}

/// Gives up on a call as soon as its node has fallen silent.
pub(crate) async fn unless_silent<T>(
    net: &Net,
    node: NodeId,
    call: impl Future<Output = T>,
) -> Option<T> {
    let silence = async {
        while !net.is_silent(node) {
            sleep(4 * SEARCH_GAP).await;
        }
    };
    tokio::select! {
        biased;
        reply = call => Some(reply),
        () = silence => None,
    }
}
