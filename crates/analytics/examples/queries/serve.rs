//! Lake nodes that only read, each a process on cores of its own, with the default configuration.

use object_store::local::LocalFileSystem;
use serde_json::json;
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use tidewater_analytics::{Engine, Resources};
use tidewater_auth::Grant;
use tidewater_model::NodeId;
use tidewater_model::config::{ClusterConfig, LAKE_REGION, Role};
use tidewater_net::{Net, loopback};

const CONFIG_FILE: &str = "cluster.json";

pub fn cluster(folder: &Path, cores: &[&str]) {
    let nodes = (1..=cores.len()).map(|id| (format!("lake-{id}"), Role::Lake, LAKE_REGION));
    let (config, _ports) = loopback::cluster(folder, nodes).unwrap();
    std::fs::write(folder.join(CONFIG_FILE), serde_json::to_vec(&config).unwrap()).unwrap();
    let start = |(id, cores): (u32, &&str)| {
        let mut node = Command::new("taskset");
        node.args(["-c", cores]).arg(std::env::current_exe().unwrap());
        node.arg("node").arg(folder).arg(id.to_string());
        let mut node = node.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        BufReader::new(node.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
        node
    };
    let nodes: Vec<_> = (1..).zip(cores).map(start).collect();
    let url = format!("http://127.0.0.1:{}", config.nodes[0].port);
    let pids: Vec<_> = nodes.iter().map(|node| node.id()).collect();
    println!("{}", json!({"url": url, "pids": pids}));
    io::copy(&mut io::stdin(), &mut io::sink()).unwrap();
    nodes.into_iter().for_each(|mut node| drop(node.wait()));
}

pub async fn node(folder: &Path, id: u32) {
    let config = std::fs::read(folder.join(CONFIG_FILE)).unwrap();
    let config: ClusterConfig = serde_json::from_slice(&config).unwrap();
    let net = Net::start(config, NodeId(id), None).await.unwrap();
    let store = LocalFileSystem::new_with_prefix(folder.join("store")).unwrap();
    let lake = tidewater_lake::start(net.clone(), Arc::new(store));
    lake.stop();
    let engine = Engine::new(lake, Some(net.clone()), &Resources::of(&net).unwrap()).unwrap();
    let routes = engine.routes().layer(axum::Extension(Grant::UNCHECKED));
    tokio::spawn(axum::serve(net.listen(net.my_config().port).unwrap(), routes).into_future());
    println!("ready");
    tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await.unwrap();
}
