//! The gauges that alerts rest on. An alert takes the worst over all nodes, and none needs the catalog.
//!
//! Each edge reports its own buffer, disk and lag. What is down can't report itself, so the driver
//! counts that. While the catalog is away, its voters and the lake nodes all do, by the last layout
//! that they read.

use crate::Control;
use crate::layout::Layout;
use metrics::gauge;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_catalog::Timeouts;
use tidewater_model::GroupId;
use tidewater_model::config::Role;
use tidewater_model::home::NodeCall;

const PERIOD: Duration = Duration::from_secs(3);

impl Control {
    pub(crate) async fn keep_own_gauges(self) {
        while self.net().my_config().role == Role::Edge {
            self.note_effort();
            if let Ok(own) =
                self.call_node(self.net().me(), &NodeCall::Status, Timeouts::STATUS).await
            {
                let ratio = own.buffer_bytes as f64 / own.buffer_cap_bytes.max(1) as f64;
                gauge!("tidewater_fullest_buffer_ratio").set(ratio);
                gauge!("tidewater_least_disk_free_bytes").set(own.disk_free_bytes as f64);
                gauge!("tidewater_driving").set(u8::from(own.leading.contains(&GroupId::CATALOG)));
                let led = self.survey(Vec::new(), own.leading).await;
                let lag = led.groups.values().map(|it| led.lag_seconds(it)).fold(0.0, f64::max);
                gauge!("tidewater_oldest_unconfirmed_seconds").set(lag);
            }
            tokio::time::sleep(PERIOD).await;
        }
    }

    pub(crate) async fn keep_counting_outages(self) {
        let mut layout = Layout::default();
        loop {
            let mut counts = self.router().leads(GroupId::CATALOG);
            if self.net().my_config().role == Role::Lake || self.router().votes_in(GroupId::CATALOG)
            {
                match self.layout_within(Timeouts::STATUS).await {
                    Ok(read) => layout = read,
                    Err(_) => counts = true,
                }
            }
            let (edges, groups) = if counts { self.count_outages(&layout).await } else { (0, 0) };
            gauge!("tidewater_edges_down").set(edges as f64);
            gauge!("tidewater_groups_without_leader").set(groups as f64);
            tokio::time::sleep(PERIOD).await;
        }
    }

    /// With no layout, it goes by the configuration and by the groups that the edges say they have.
    async fn count_outages(&self, layout: &Layout) -> (usize, usize) {
        let (config, is_unknown) = (self.net().config(), layout.nodes.is_empty());
        let edges = config.with_role(Role::Edge).map(|edge| edge.id);
        let edges = edges.filter(|id| is_unknown || layout.nodes.contains_key(id));
        let edges: Vec<_> = edges.filter(|id| layout.is_needed(*id)).collect();
        let up = self.survey(edges.clone(), Vec::new()).await.nodes;
        let held = up.values().filter(|_| is_unknown).flat_map(|edge| &edge.groups);
        let groups = BTreeSet::from_iter(
            held.chain(layout.groups.keys()).copied().chain([GroupId::CATALOG]),
        );
        let led = self.survey(Vec::new(), groups.iter().copied().collect()).await.groups;
        (edges.len() - up.len(), groups.len() - led.len())
    }
}
