//! Compares what nodes have in their configuration files.
//!
//! The driver and the lake nodes act on settings that all must agree on, so they ask every node for
//! its own. The safest value holds, and `status` names those that differ.

use crate::Control;
use crate::layout::Layout;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::updates::{ClusterVersion, NodeVersion, Since};
use tidewater_model::{NodeId, Result, Timestamp};
use tidewater_net::OwnFile;

const ASK_EVERY: Duration = Duration::from_secs(2);

/// What a node says of itself.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Profile {
    pub node: NodeConfig,
    pub file: OwnFile,
    /// Or it has just been told that it may.
    #[serde(default)]
    pub is_stopping: bool,
    pub version: NodeVersion,
    /// From a lake node that has read `head`.
    pub head_version: Option<ClusterVersion>,
    /// How many loops an edge has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loops: Option<Since<4, u16>>,
    /// How many cores an edge has kept busy in the last minute.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub busy_cores: Option<Since<4, f32>>,
}

impl Control {
    pub(crate) fn own_profile(&self) -> Profile {
        Profile {
            node: self.net().my_config().clone(),
            file: self.net().own_file(),
            is_stopping: self.is_stopping() || self.0.readiness.leave_to_stop.is_claimed(),
            version: self.net().own_version(),
            head_version: self.head_version(),
            loops: self.net().since(self.0.loops),
            busy_cores: self.busy_cores().and_then(|cores| self.net().since(cores)),
        }
    }

    pub(crate) async fn keep_comparing_settings(self) {
        let mut layout = Layout::default();
        while self.net().my_config().role == Role::Lake {
            self.compare_settings(&layout).await;
            metrics::gauge!("tidewater_retention_waiting")
                .set(u8::from(!self.net().has_heard_all_settings()));
            let read = self.layout_within(Timeouts::STATUS);
            let (read, ()) = futures::join!(read, tokio::time::sleep(ASK_EVERY));
            layout = read.unwrap_or(layout);
        }
    }

    /// Puts the safest settings in force on this node. Returns the profiles of those that answered.
    pub(crate) async fn compare_settings(&self, layout: &Layout) -> Vec<Profile> {
        let (config, me) = (self.net().config(), self.net().me());
        let others = config.nodes.iter().filter(|node| layout.has_say(node)).map(|node| node.id);
        let others: Vec<_> = others.filter(|id| *id != me && layout.is_needed(*id)).collect();
        let profiles = join_all(others.iter().map(|id| self.profile_of(*id))).await;
        let said = profiles.iter().map(|it| it.as_ref().map(|it| it.file.settings.clone()));
        self.net().hear_settings(others.into_iter().zip(said).collect());
        profiles.into_iter().flatten().chain([self.own_profile()]).collect()
    }

    /// Placement goes by the catalog's hosts and zones, so they follow what the nodes were started with.
    pub(crate) async fn correct_hosts(&self, layout: &Layout, profiles: &[Profile]) -> Result<()> {
        for Profile { node, .. } in profiles {
            let listed = layout.nodes.get(&node.id).map(|listed| &listed.config);
            let place = |node: &NodeConfig| (node.machine(), node.zone.clone());
            if let Some(listed) = listed.filter(|listed| place(listed) != place(node)) {
                let moved =
                    NodeConfig { role: listed.role, region: listed.region.clone(), ..node.clone() };
                let sql = Sql::new("UPDATE nodes SET config = ? WHERE id = ?");
                self.catalog().write([sql.bind(json(&moved)).bind(node.id)]).await?;
            }
        }
        Ok(())
    }
}

/// What an operator should know of the nodes' files, each with what to do about it.
pub(crate) fn remarks(profiles: &BTreeMap<NodeId, &Profile>) -> Vec<(String, &'static str)> {
    let mut remarks = Vec::new();
    let all = profiles.values().map(|profile| profile.file.settings.clone());
    // Own clock: this only words a remark. Each node puts settings in force by the cluster's time.
    let safest = all.reduce(|safest, other| safest.or_safer(&other, Timestamp::now()));
    for (place, (name, holds)) in safest.iter().flat_map(|it| it.described()).enumerate() {
        let values = grouped(profiles, |file| [file.settings.described()[place].1.clone()]);
        if values.len() > 1 {
            let values: Vec<_> =
                values.iter().map(|(it, nodes)| format!("{it} on {nodes}")).collect();
            let what = format!("`{name}` is {}. Meanwhile, {holds} holds", values.join(", but "));
            remarks.push((what, "give every node the same configuration file"));
        }
    }
    for (edit, nodes) in grouped(profiles, |file| file.waiting.clone()) {
        let what = format!("the edit to {edit} is not yet in force on {nodes}");
        remarks.push((what, "restart those nodes, one at a time"));
    }
    for (error, nodes) in grouped(profiles, |file| file.error.clone()) {
        remarks.push((format!("{nodes} {error}"), "mend the file, or they won't start again"));
    }
    for (why, nodes) in grouped(profiles, |file| file.refused_certificates.clone()) {
        let what = format!("earlier certificates are still in use on {nodes}, as {why}");
        remarks.push((what, "mend those files before the nodes restart"));
    }
    remarks
}

/// Each text that some node's file gives, with the names of those nodes.
fn grouped<Texts: IntoIterator<Item = String>>(
    profiles: &BTreeMap<NodeId, &Profile>,
    texts: impl Fn(&OwnFile) -> Texts,
) -> Vec<(String, String)> {
    let mut groups = BTreeMap::<_, Vec<&str>>::new();
    for Profile { node, file, .. } in profiles.values() {
        texts(file).into_iter().for_each(|text| groups.entry(text).or_default().push(&node.name));
    }
    groups.into_iter().map(|(text, nodes)| (text, nodes.join(", "))).collect()
}
