//! Founds the catalog's group on the nodes that the configuration names.
//!
//! A founder does so at every start, and Raft ignores that as long as any of them remembers the
//! group. But the catalog may have moved away, and all its founders come back with empty disks. So
//! each first asks the other edges, and founds nothing if the group goes on without it.

use futures::future::join_all;
use std::time::Duration;
use tidewater_model::config::Role;
use tidewater_model::home::{GroupRoute, NodeCall, NodeStatus};
use tidewater_model::{GroupId, NodeId, Result};
use tidewater_net::{Net, Service};

const PATIENCE: Duration = Duration::from_secs(2);

async fn call(net: &Net, node: NodeId, call: &NodeCall) -> Option<NodeStatus> {
    net.call::<_, Result<NodeStatus>>(node, Service::Node, call, PATIENCE).await.ok()?.ok()
}

pub async fn found_catalog(net: Net) {
    let config = net.config();
    let others = config.with_role(Role::Edge).filter(|node| !config.catalog.contains(&node.id));
    let locate = NodeCall::Locate { names: Vec::new(), groups: vec![GroupId::CATALOG] };
    let answers = join_all(others.map(|node| call(&net, node.id, &locate))).await;
    let mut views = answers.iter().flatten().flat_map(|status| &status.views);
    if views.any(|view| !view.members.is_empty() && !view.members.contains(&net.me())) {
        return tracing::info!("the catalog has moved to other nodes");
    }
    let (region, members) = (net.my_config().region.clone(), config.catalog.clone());
    let found = NodeCall::FoundGroup(GroupRoute { group: GroupId::CATALOG, region, members });
    while call(&net, net.me(), &found).await.is_none() {
        tokio::time::sleep(PATIENCE).await;
    }
}
