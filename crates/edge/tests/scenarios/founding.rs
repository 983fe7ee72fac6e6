//! When the catalog's founders may start its group. These edges have real sockets and folders.

use std::time::Duration;
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_model::home::{NodeCall, NodeStatus};
use tidewater_model::{GroupId, NodeId, Result};
use tidewater_net::{Net, Service, loopback};

const OTHER: NodeId = NodeId(4);

async fn start(config: &ClusterConfig, node: NodeId) -> Net {
    let net = Net::start(config.clone(), node, None).await.unwrap();
    tidewater_edge::start(net.clone()).unwrap();
    net
}

async fn has_catalog_after(net: &Net, wait: Duration) -> bool {
    tokio::time::sleep(wait).await;
    let status = net.call::<_, Result<NodeStatus>>(
        net.me(),
        Service::Node,
        &NodeCall::Status,
        Duration::MAX,
    );
    status.await.unwrap().unwrap().groups.contains(&GroupId::CATALOG)
}

/// Starts three empty founders, and later a fourth edge, which has a group if `used` says so.
async fn founds_a_catalog(used: bool) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let nodes = ["a", "b", "c", "d"].map(|name| (name.into(), Role::Edge, "here"));
    let (config, _ports) = loopback::cluster(folder.path(), nodes).unwrap();
    let first = start(&config, NodeId(1)).await;
    let _others = [start(&config, NodeId(2)).await, start(&config, NodeId(3)).await];
    assert!(!has_catalog_after(&first, Duration::from_secs(3)).await, "silence proves nothing");

    let other = Net::start(config, OTHER, None).await.unwrap();
    let groups = Vec::from_iter(used.then_some(GroupId(7)));
    other.answer(Service::Node, 8, move |_, _: NodeCall| {
        std::future::ready(Result::<_>::Ok(NodeStatus {
            groups: groups.clone(),
            ..NodeStatus::default()
        }))
    });
    for _ in 0..if used { 30 } else { 300 } {
        if has_catalog_after(&first, Duration::from_millis(100)).await {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn a_new_cluster_gets_its_catalog_once_every_edge_answers() {
    assert!(founds_a_catalog(false).await);
}

#[tokio::test]
async fn emptied_founders_never_start_a_second_catalog() {
    assert!(!founds_a_catalog(true).await);
}
