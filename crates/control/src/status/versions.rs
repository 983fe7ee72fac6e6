//! What `status` says of an update of Tidewater.

use super::{Findings, Problem};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use tidewater_model::NodeId;
use tidewater_model::config::ClusterConfig;
use tidewater_model::updates::{NodeVersion, Seen};

/// Adds the versions to a report whose `nodes` are those of `config`. It needs no catalog.
pub(super) fn add_versions(
    report: &mut Json,
    config: &ClusterConfig,
    versions: &BTreeMap<NodeId, Option<NodeVersion>>,
) {
    report["version"] = json!(versions.values().flatten().filter_map(|it| it.bound_to).max());
    for (place, node) in config.nodes.iter().enumerate() {
        let (report, version) = (&mut report["nodes"][place], versions[&node.id].as_ref());
        report["version"] = json!(version.map(|it| &it.tidewater));
        let spoken = version.map(|it| Vec::from_iter(it.speaks.oldest.0..=it.speaks.newest.0));
        report["cluster_versions"] = json!(spoken);
    }
}

impl Findings<'_> {
    /// An update is only a warning, so that `status --wait` passes between its steps.
    pub(super) fn check_versions(&mut self, seen: &Seen) {
        let mut builds = BTreeMap::<_, Vec<_>>::new();
        for (id, node) in &seen.nodes {
            node.iter()
                .for_each(|it| builds.entry((it.speaks, &it.tidewater)).or_default().push(id));
        }
        let reached = seen.reached();
        let (what, remedy) = if seen.listed.in_force < reached {
            (
                format!("cluster version {reached} is being finalized"),
                "see that every node is updated and running, and it ends by itself",
            )
        } else if builds.len() > 1 {
            let builds = builds.into_iter().map(|((speaks, tidewater), nodes)| {
                format!(
                    "{tidewater}, of cluster version {speaks}, on {}",
                    self.names(nodes).join(", ")
                )
            });
            (
                format!("Tidewater is {}", Vec::from_iter(builds).join(", but ")),
                "finish the update, or roll it back",
            )
        } else if let Some(newer) = seen.finalizable().ok().filter(|it| *it > reached) {
            (
                format!(
                    "every node speaks cluster version {newer}, and the cluster is at {reached}"
                ),
                "once you won't need to roll back, run `tidewater cluster finalize`",
            )
        } else {
            return;
        };
        self.warnings.push(Problem { what, remedy: remedy.into() });
    }

    /// Those versions know nothing of the cluster's, so a lake node of theirs stays up in vain.
    pub(super) fn check_outdated(&mut self, is_outdated: impl Fn(NodeId) -> bool) {
        for node in &self.config.nodes {
            if !self.up.contains(&node.id) && is_outdated(node.id) {
                self.problem(
                    format!(
                        "{} runs Tidewater 0.3.1 or earlier, which no other node talks to",
                        node.name
                    ),
                    "install the version that the others run, and restart it",
                );
            }
        }
    }
}
