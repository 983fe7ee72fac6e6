//! Finalizing an update of Tidewater, after which the cluster has a newer [`ClusterVersion`].
//!
//! Each [`Step`] follows from what the cluster is [`Seen`] to be, and only raises a number. So anybody may
//! take the next one, again or late. Nothing new is written until every node that is needed has noted in
//! its folder that it can't go back.

use crate::planted::planted;
use crate::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
pub use tidewater_formats::cluster::{ClusterVersion, OLDEST_SERVED, Since, Spoken, TIDEWATER};

/// What a node says of its versions, in every greeting.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeVersion {
    /// Such as `0.4.0`.
    pub tidewater: String,
    pub speaks: Spoken,
    /// The cluster's version as far as it knows, which any build that runs it must speak.
    pub bound_to: Option<ClusterVersion>,
}

impl NodeVersion {
    pub fn ours(bound_to: Option<ClusterVersion>) -> Self {
        Self { tidewater: TIDEWATER.into(), speaks: Spoken::ours(), bound_to }
    }
}

/// The catalog's word. The two differ while an update is being finalized.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Listed {
    pub decided: ClusterVersion,
    pub in_force: ClusterVersion,
}

/// The cluster at about one moment. Whatever did not answer is `None`.
#[derive(Clone, Debug, Default)]
pub struct Seen {
    pub listed: Listed,
    /// Those that the cluster still needs.
    pub nodes: BTreeMap<NodeId, Option<NodeVersion>>,
    pub head: Option<ClusterVersion>,
    pub groups: BTreeMap<GroupId, Option<ClusterVersion>>,
}

/// Where a version is to be written. They come in this order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// In the catalog, as decided. There is then no way back.
    Decide,
    /// In a node's folder.
    Bind(NodeId),
    Head,
    Group(GroupId),
    /// In the catalog, as in force.
    Enforce,
}

impl Seen {
    /// The version that an operator may finalize now, or the nodes that are silent or too old for it.
    pub fn finalizable(&self) -> Result<ClusterVersion, Vec<NodeId>> {
        let newest = self.nodes.values().flatten().map(|node| node.speaks.newest);
        let newest = newest.fold(self.reached(), Ord::max);
        let lacking = self.nodes_without(|node| node.speaks.has(newest));
        if lacking.is_empty() || newest == self.listed.in_force { Ok(newest) } else { Err(lacking) }
    }

    /// What has been decided. The catalog may have been put back from before that.
    pub fn reached(&self) -> ClusterVersion {
        let bound = self.nodes.values().flatten().map(|node| node.bound_to);
        let all = bound.chain(self.groups.values().copied()).chain([self.head]);
        all.flatten().fold(self.listed.decided, Ord::max)
    }

    /// Where [`Seen::reached`] is to be written next, in any order. Once it is in force, that is only in a
    /// group or a lake that is new or was put back.
    pub fn next_steps(&self) -> Vec<Step> {
        let version = self.reached();
        let is_under_way = self.listed.in_force < version;
        let lags = |has: Option<ClusterVersion>| has.map_or(is_under_way, |has| has < version);
        let binds = is_under_way && !planted("finalize-without-binding");
        let unbound = self.nodes_without(|node| node.bound_to == Some(version));
        let groups = self.groups.iter().filter(|(_, has)| lags(**has));
        let stages = [
            Vec::from_iter((self.listed.decided < version).then_some(Step::Decide)),
            unbound.into_iter().filter(|_| binds).map(Step::Bind).collect(),
            Vec::from_iter(lags(self.head).then_some(Step::Head)),
            groups.map(|(id, _)| Step::Group(*id)).collect(),
            Vec::from_iter(is_under_way.then_some(Step::Enforce)),
        ];
        stages.into_iter().find(|steps| !steps.is_empty()).unwrap_or_default()
    }

    /// For a new catalog: the version that its cluster has had, or else the newest that all speak.
    pub fn founding_version(&self) -> ClusterVersion {
        let nodes = self.nodes.values().flatten();
        let had = nodes.clone().filter_map(|node| node.bound_to).max();
        had.or(nodes.map(|node| node.speaks.newest).min()).unwrap_or(OLDEST_SERVED)
    }

    fn nodes_without(&self, has: impl Fn(&NodeVersion) -> bool) -> Vec<NodeId> {
        let lacking = self.nodes.iter().filter(|(_, node)| !node.as_ref().is_some_and(&has));
        lacking.map(|(id, _)| *id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: ClusterVersion = ClusterVersion(1);
    const NEW: ClusterVersion = ClusterVersion(2);

    fn node(newest: ClusterVersion, bound_to: Option<ClusterVersion>) -> Option<NodeVersion> {
        Some(NodeVersion { speaks: Spoken { oldest: OLD, newest }, ..NodeVersion::ours(bound_to) })
    }

    fn cluster<const N: usize>(nodes: [Option<NodeVersion>; N]) -> Seen {
        let (nodes, groups) = ((1..).map(NodeId).zip(nodes).collect(), [(GroupId(1), Some(OLD))]);
        Seen { listed: Listed::default(), nodes, head: Some(OLD), groups: groups.into() }
    }

    #[test]
    fn a_node_that_is_old_or_silent_prevents_finalizing_and_none_begins_by_itself() {
        let mixed = cluster([node(NEW, Some(OLD)), node(OLD, Some(OLD)), None]);
        assert_eq!(mixed.finalizable(), Err(vec![NodeId(2), NodeId(3)]));
        assert_eq!(
            cluster([node(OLD, Some(OLD)), None]).finalizable(),
            Ok(OLD),
            "a repeat needs nobody"
        );
        let updated = cluster([node(NEW, Some(OLD))]);
        assert_eq!((updated.finalizable(), updated.next_steps()), (Ok(NEW), Vec::new()));
    }

    #[test]
    fn a_catalog_that_was_put_back_goes_through_the_steps_again_in_order() {
        let mut seen = cluster([node(NEW, Some(NEW)), None]);
        assert_eq!(seen.next_steps(), [Step::Decide]);
        seen.listed.decided = NEW;
        assert_eq!(seen.next_steps(), [Step::Bind(NodeId(2))]);
        seen.nodes.insert(NodeId(2), node(NEW, Some(NEW)));
        assert_eq!(seen.next_steps(), [Step::Head]);
        seen.head = Some(NEW);
        assert_eq!(seen.next_steps(), [Step::Group(GroupId(1))]);
        seen.groups.insert(GroupId(1), Some(NEW));
        assert_eq!(seen.next_steps(), [Step::Enforce]);
        (seen.listed.in_force, seen.head) = (NEW, None);
        assert_eq!(seen.next_steps(), []);
    }

    #[test]
    fn founding_a_catalog_again_finalizes_nothing() {
        assert_eq!(cluster([node(NEW, None), None]).founding_version(), NEW);
        assert_eq!(cluster([node(NEW, None), node(OLD, None)]).founding_version(), OLD);
        assert_eq!(cluster([node(NEW, None), node(NEW, Some(OLD))]).founding_version(), OLD);
    }
}
