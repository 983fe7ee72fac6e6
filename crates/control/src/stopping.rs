//! Whether an edge can stop without stopping a group, and how one that must stop makes that so.
//!
//! A member that restarts can't vote until it has heard from the others, as its disk may be old. So
//! beside a member that is down, its group stays down, and can't take on a spare any more.

use crate::Control;
use crate::distances::Distances;
use crate::layout::Layout;
use crate::placement::{Change, Placement};
use crate::survey::LeaderReport;
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_catalog::Timeouts;
use tidewater_model::config::Role;
use tidewater_model::home::{GroupStatus, NodeCall};
use tidewater_model::{Code, GroupId, NodeId, Result};
use tokio::time::{Instant, sleep, sleep_until};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Once a wait has begun, it outlasts this long with no sign of help, as during an election.
const PATIENCE: Duration = Duration::from_secs(4);
/// A leader takes a member that has died for healthy for less than this.
const DEATH_NOTICED_WITHIN: Duration = Duration::from_secs(1);
/// The time that an operator has to signal a node, once it has said that it may stop.
const LEAVE_LASTS: Duration = Duration::from_secs(15);
/// A node that has had its leave for longer than that gives its peers this long to claim theirs.
const PEERS_TURN: Duration = Duration::from_secs(5);
/// How often a node looks for the claims that were made with its own to be withdrawn.
const LOOKS_AT_RIVALS: usize = 3;

/// Those of a node's `groups` that are not known to keep a working majority without it.
pub(crate) fn groups_needing(
    node: NodeId,
    groups: &[GroupId],
    led: &BTreeMap<GroupId, LeaderReport>,
    stays: impl Fn(&NodeId) -> bool,
) -> Vec<GroupId> {
    let needs = |GroupStatus { members, healthy, .. }: &GroupStatus| {
        let others = members.iter().filter(|it| **it != node && healthy.contains(it) && stays(it));
        members.contains(&node) && 2 * others.count() <= members.len()
    };
    groups.iter().copied().filter(|id| led.get(id).is_none_or(|led| needs(&led.status))).collect()
}

/// This node's groups, just now.
struct Duties {
    needing: Vec<GroupId>,
    led: BTreeMap<GroupId, LeaderReport>,
    /// Of each of their members that answers, whether it is stopping.
    stopping: BTreeMap<NodeId, bool>,
}

impl Duties {
    fn check_none_needs(&self) -> Result<()> {
        match self.needing.len() {
            0 => Ok(()),
            groups => Err(Code::Unavailable.error(format!(
                "{groups} groups would have no majority without this node, as other members are \
                 down, stopping, or have just been told that they may stop: see `tidewater status`"
            ))),
        }
    }
}

#[derive(PartialEq)]
enum Outlook {
    Safe,
    HelpIsComing,
    NoHelp,
}

/// A node's claim to be the next to stop. Its peers count it as stopping meanwhile.
#[derive(Default)]
pub(crate) struct Leave {
    ends: parking_lot::Mutex<Option<Instant>>,
    /// When it was first granted, before any renewals. Locked while the node decides.
    began: tokio::sync::Mutex<Option<Instant>>,
}

impl Leave {
    pub fn is_claimed(&self) -> bool {
        self.ends.lock().is_some_and(|ends| Instant::now() < ends)
    }
}

impl Control {
    /// It claims before it looks for the last time, so of two that ask at once, at least one sees the other.
    pub(crate) async fn check_safe_to_stop(&self) -> Result<()> {
        let leave = &self.0.readiness.leave_to_stop;
        let mut began = leave.began.lock().await;
        let ends = *leave.ends.lock();
        if let Some(ends) = ends.filter(|_| began.is_some_and(|it| it.elapsed() > LEAVE_LASTS)) {
            sleep_until(ends + PEERS_TURN).await;
            *began = None;
        }
        self.duties().await?.check_none_needs()?;
        let earlier = leave.ends.lock().replace(Instant::now() + LEAVE_LASTS);
        let verdict = self.duties_after_rivals().await.and_then(|it| it.check_none_needs());
        *leave.ends.lock() =
            if verdict.is_ok() { Some(Instant::now() + LEAVE_LASTS) } else { earlier };
        verdict.map(|()| _ = began.get_or_insert_with(Instant::now))
    }

    /// Of those that claim at once, the one with the lowest id waits for the others to withdraw.
    async fn duties_after_rivals(&self) -> Result<Duties> {
        let mut duties = self.duties().await?;
        for _ in 0..LOOKS_AT_RIVALS {
            if duties.needing.is_empty() || duties.stopping.range(..self.net().me()).any(|it| *it.1)
            {
                break;
            }
            sleep(LOOK_EVERY).await;
            duties = self.duties().await?;
        }
        Ok(duties)
    }

    /// Returns once no group needs this node, or waiting would not change that.
    pub async fn wait_until_not_needed(&self) {
        let (began, mut hoped_at) = (Instant::now(), None::<Instant>);
        loop {
            let looked_at = Instant::now();
            match self.outlook().await.unwrap_or(Outlook::NoHelp) {
                Outlook::HelpIsComing => {
                    if hoped_at.replace(Instant::now()).is_none() {
                        tracing::warn!("groups need this node, so it waits for other members");
                    }
                }
                Outlook::Safe if looked_at >= began + DEATH_NOTICED_WITHIN => return,
                Outlook::Safe => {}
                Outlook::NoHelp => {
                    let end = hoped_at.map_or(began + DEATH_NOTICED_WITHIN, |at| at + PATIENCE);
                    if Instant::now() >= end {
                        return tracing::warn!("groups need this node, but no spare can be had");
                    }
                }
            }
            sleep(LOOK_EVERY.saturating_sub(looked_at.elapsed())).await;
        }
    }

    async fn duties(&self) -> Result<Duties> {
        let me = self.net().me();
        let mut groups = match self.net().my_config().role {
            Role::Edge => self.call_node(me, &NodeCall::Status, Timeouts::STATUS).await?.groups,
            Role::Lake | Role::Store => Vec::new(),
        };
        groups.retain(|id| !self.router().is_written_off(*id));
        let led = self.survey(Vec::new(), groups.clone()).await.groups;
        let members = led.values().flat_map(|led| led.status.members.iter().copied());
        let stopping = self.which_are_stopping(members.collect()).await;
        let needing = groups_needing(me, &groups, &led, |id| stopping.get(id) == Some(&false));
        Ok(Duties { needing, led, stopping })
    }

    async fn which_are_stopping(&self, nodes: BTreeSet<NodeId>) -> BTreeMap<NodeId, bool> {
        let ask = |id| async move { Some((id, self.profile_of(id).await?.is_stopping)) };
        join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Also has the driver replace the members that are missed, without its usual wait.
    async fn outlook(&self) -> Result<Outlook> {
        let Duties { needing, led, stopping } = self.duties().await?;
        if needing.is_empty() {
            return Ok(Outlook::Safe);
        }
        let (mut voters, mut missed) = (BTreeMap::new(), BTreeSet::new());
        for (id, LeaderReport { status, .. }) in led.iter().filter(|it| needing.contains(it.0)) {
            // One that is stopping too will be back, or else the whole cluster is being stopped.
            missed.extend(status.members.iter().filter(|it| match stopping.get(it) {
                Some(is_stopping) => !is_stopping && !status.healthy.contains(it),
                None => true,
            }));
            voters.insert(*id, status.members.clone());
        }
        if missed.is_empty() {
            return Ok(Outlook::NoHelp);
        }
        self.ask_for_spares(&missed);
        let is_catching_up = missed.iter().any(|id| stopping.contains_key(id));
        if is_catching_up || self.has_spare(&voters, &missed).await? {
            return Ok(Outlook::HelpIsComing);
        }
        Ok(Outlook::NoHelp)
    }

    /// Whether placement has given, or would give, the seat of one of the `gone` to another edge.
    async fn has_spare(
        &self,
        led: &BTreeMap<GroupId, Vec<NodeId>>,
        gone: &BTreeSet<NodeId>,
    ) -> Result<bool> {
        let (layout, config) = (&self.layout_within(Timeouts::STATUS).await?, &self.net().config());
        let edges = layout.active_edges().map(|it| it.id).filter(|id| !gone.contains(id));
        let stopping = self.which_are_stopping(edges.collect()).await;
        let up = &stopping.into_iter().filter_map(|(id, is_so)| (!is_so).then_some(id)).collect();
        let (distances, loops) = (&Distances::default(), &BTreeMap::new());
        let placement =
            Placement { layout, config, is_agreed: true, up, led, gone, distances, loops };
        let changes = placement.changes();
        Ok(led.iter().any(|(id, voters)| {
            wanted_in(*id, layout, &changes)
                .iter()
                .any(|it| !voters.contains(it) && up.contains(it))
                || layout.groups.get(id).is_some_and(|it| voters.len() > it.route.members.len())
        }))
    }
}

fn wanted_in<'a>(id: GroupId, layout: &'a Layout, changes: &'a [Change]) -> &'a [NodeId] {
    let changed = changes.iter().find_map(|change| match change {
        Change::Members { group, to, .. } if *group == id => Some(to),
        _ => None,
    });
    changed.or(layout.groups.get(&id).map(|it| &it.route.members)).map_or(&[], Vec::as_slice)
}
