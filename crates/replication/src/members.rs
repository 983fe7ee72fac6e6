//! Who is in a group, and which of them make a majority.

use crate::Incarnation;
use serde::{Deserialize, Serialize};
use tidewater_model::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    pub voters: Vec<NodeId>,
    /// They get the log, and count towards nothing.
    pub learners: Vec<NodeId>,
    /// The voters that any leader works towards, a step at a time. The first should lead.
    pub wanted: Vec<NodeId>,
    /// Two voters of which one is taking the other's place. A majority must then be one both
    /// without the first and without the second, as in Raft's joint consensus. So the members that
    /// stay can do without both, who are often in one region.
    pub swap: Option<[NodeId; 2]>,
    /// The history that they are members of. It changes with an entry, as they do.
    #[serde(default)]
    pub incarnation: Incarnation,
}

impl Members {
    pub fn all(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.all().any(|member| member == node)
    }

    /// The voters of a new group.
    pub(crate) fn founders(nodes: &[NodeId]) -> Self {
        Self { voters: nodes.into(), wanted: nodes.into(), ..Self::default() }
    }

    /// Whether more than half of the voters pass the test.
    pub fn is_majority(&self, test: impl Fn(NodeId) -> bool) -> bool {
        let holds_without = |absent: Option<NodeId>| {
            let voters = self.voters.iter().filter(|&&voter| Some(voter) != absent);
            voters.clone().filter(|&&voter| test(voter)).count() > voters.count() / 2
        };
        match self.swap {
            Some(pair) => pair.into_iter().map(Some).all(holds_without),
            None => holds_without(None),
        }
    }

    /// The sets of voters in each of which a leader needs a majority: two in a swap, or else one.
    pub fn electorates(&self) -> impl Iterator<Item = Vec<NodeId>> {
        let absent = self.swap.map_or(vec![None], |pair| pair.map(Some).into());
        let without = |absent| self.voters.iter().copied().filter(move |it| Some(*it) != absent);
        absent.into_iter().map(move |absent| without(absent).collect())
    }

    /// The highest value that a majority has reached.
    pub(crate) fn majority_reach<T: Ord + Default>(&self, value: impl Fn(NodeId) -> T) -> T {
        let values = self.voters.iter().map(|&voter| value(voter));
        values.filter(|it| self.is_majority(|voter| value(voter) >= *it)).max().unwrap_or_default()
    }

    /// Whether no change is under way.
    pub fn is_as_wanted(&self) -> bool {
        self.learners.is_empty()
            && self.swap.is_none()
            && self.voters.len() == self.wanted.len()
            && self.wanted.iter().all(|node| self.voters.contains(node))
    }
}
