//! Founds the catalog's group on the nodes that the configuration names, in a new cluster only.
//!
//! The catalog may have moved away, and all its founders come back with empty disks. A second
//! catalog would then hand out ids that are in use. So a founder that lacks the group founds it only
//! once every other edge has said that it has no sign of one. Silence proves nothing. In a cluster
//! that has a catalog, its leader calls whoever should be a member.

use futures::future::join_all;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::config::Role;
use tidewater_model::home::{GroupRoute, NodeCall, NodeStatus};
use tidewater_model::{GroupId, NodeId, Result};
use tidewater_net::{Net, Service};

const ANSWER_TIME: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(100);
const COMPLAIN_EVERY: u64 = 100;
const COPIES: usize = 3;

async fn call(net: &Net, node: NodeId, call: &NodeCall) -> Option<NodeStatus> {
    net.call::<_, Result<NodeStatus>>(node, Service::Node, call, ANSWER_TIME).await.ok()?.ok()
}

pub async fn found_catalog(net: Net) {
    if !is_new_cluster(&net).await {
        return;
    }
    let config = net.config();
    // Only `tidewater dev` makes smaller clusters on purpose.
    let least = if config.dev.is_some() { config.catalog.len() } else { COPIES };
    if config.with_role(Role::Edge).count() < least {
        return tracing::error!(
            "no cluster is founded, as too few edges are left in the configuration to keep three \
             copies of each write: add edges, and restart this node"
        );
    }
    let (region, members) = (net.my_config().region.clone(), config.founders());
    let found = NodeCall::FoundGroup(GroupRoute { group: GroupId::CATALOG, region, members });
    while call(&net, net.me(), &found).await.is_none() {
        tokio::time::sleep(ASK_EVERY).await;
    }
}

async fn is_new_cluster(net: &Net) -> bool {
    let config = net.config();
    let mut silent: BTreeSet<_> = config.with_role(Role::Edge).map(|node| node.id).collect();
    for round in 1.. {
        let ask = async |node: NodeId| Some((node, call(net, node, &NodeCall::Status).await?));
        for (node, status) in join_all(silent.iter().copied().map(ask)).await.into_iter().flatten()
        {
            // Another founder may be a moment ahead. Any other group is a catalog's doing.
            let is_founder = config.catalog.contains(&node);
            let has_left = is_founder && status.left.contains_key(&GroupId::CATALOG);
            if has_left || status.groups.iter().any(|it| *it != GroupId::CATALOG || !is_founder) {
                tracing::info!("this cluster has had a catalog, so this node founds none");
                return false;
            }
            silent.remove(&node);
        }
        if silent.is_empty() {
            break;
        }
        if round % COMPLAIN_EVERY == 0 {
            let names: Vec<_> =
                silent.iter().filter_map(|id| Some(&config.node(*id)?.name)).collect();
            tracing::warn!(
                ?names,
                "a new cluster starts once every edge answers: start these, or take them out of the configuration"
            );
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
    true
}
