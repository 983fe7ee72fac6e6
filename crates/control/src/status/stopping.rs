//! Which edges can't be stopped just now.

use super::{Findings, Problem};
use crate::stopping::groups_needing;
use tidewater_model::NodeId;
use tidewater_model::config::{NodeConfig, Role};

impl Findings<'_> {
    /// `None` for a node that is down, or while the catalog is.
    pub(super) fn is_safe_to_stop(&self, node: &NodeConfig) -> Option<bool> {
        if node.role != Role::Edge {
            return self.up.contains(&node.id).then_some(true);
        }
        let status = self.survey.nodes.get(&node.id).filter(|_| !self.layout.groups.is_empty())?;
        let stays = |id: &NodeId| {
            let profile = self.checkups.get(id).and_then(|it| it.profile.as_ref());
            self.up.contains(id) && profile.is_none_or(|it| !it.is_stopping)
        };
        Some(groups_needing(node.id, &status.groups, &self.survey.groups, stays).is_empty())
    }

    pub(super) fn check_stopping(&mut self) {
        let needed = self.config.nodes.iter().filter(|it| self.is_safe_to_stop(it) == Some(false));
        let needed = Vec::from_iter(needed.map(|node| &*node.name)).join(", ");
        if !needed.is_empty() {
            self.warnings.push(Problem {
                what: format!("it is not safe to stop {needed}: a group would have no majority"),
                remedy: "first bring back the members that are missing, or wait for spares".into(),
            });
        }
    }
}
