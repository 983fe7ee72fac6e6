//! `@libsql/client` behind HAProxy, with the configuration that is shipped, while edges come and go.

use crate::clients::tests;
use crate::support::{PROGRAM, eventually, repository};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use tidewater_dev::Client;
use tidewater_model::config::{ClusterConfig, LAKE_REGION, NodeConfig, Role};
use tidewater_net::loopback;

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn start_node(folder: &Path, node: &NodeConfig) -> Process {
    let mut command = Command::new(PROGRAM);
    command.args(["node", tidewater_dev::END_WITH_PARENT, "--name", &node.name, "--config"]);
    command.arg(folder.join("cluster.toml")).env("TIDEWATER_LOG", "error");
    Process(command.stdin(Stdio::piped()).spawn().unwrap())
}

fn start_haproxy(config: &ClusterConfig, port: u16) -> Process {
    let key = |name: &str| std::fs::read(config.keys.join(name)).unwrap();
    let certificate = config.keys.join("balancer.pem");
    std::fs::write(&certificate, [key("node-1.pem"), key("node-1.key")].concat()).unwrap();
    // Debian keeps it where only root's PATH looks.
    let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap());
    let mut haproxy = Command::new("haproxy");
    haproxy.env("PATH", path).arg("-f").arg(repository().join("deploy/haproxy.cfg"));
    haproxy.env("TIDEWATER_LISTEN", format!("127.0.0.1:{port}"));
    haproxy
        .env("TIDEWATER_CERTIFICATE", certificate)
        .env("TIDEWATER_CA", config.keys.join("ca.pem"));
    for (number, edge) in (1..).zip(config.with_role(Role::Edge)) {
        haproxy.env(format!("TIDEWATER_EDGE_{number}"), format!("127.0.0.1:{}", edge.port));
    }
    Process(haproxy.spawn().expect("haproxy is installed, as scripts/test does"))
}

#[test]
fn a_rolling_restart_fails_no_request_and_a_kill_loses_or_doubles_none() {
    let folder = tempfile::tempdir().unwrap();
    let edges = (1..=3).map(|n| (format!("edge-{n}"), Role::Edge, "east"));
    let central = [("lake", Role::Lake), ("store", Role::Store)];
    let central = central.map(|(name, role)| (name.into(), role, LAKE_REGION));
    let (config, mut ports) = loopback::cluster(folder.path(), edges.chain(central)).unwrap();
    let mut config = ClusterConfig::of_nodes(config.nodes, config.keys, None);
    let port = ports.take().unwrap();
    let url = format!("https://127.0.0.1:{port}");
    for edge in &mut config.nodes[..3] {
        (edge.url, edge.bind) = (Some(url.clone()), Some(Ipv4Addr::LOCALHOST.into()));
    }
    std::fs::write(folder.path().join("cluster.toml"), toml::to_string(&config).unwrap()).unwrap();
    tidewater_dev::make_keys(&config).unwrap();
    let authority = tidewater_auth::Authority::from_folder(&config.keys).unwrap();
    let (token, ca) =
        (authority.issue(tidewater_auth::Scope::Admin, None).0, config.keys.join("ca.pem"));
    let client = Client::trusting(&url, Some(&ca)).unwrap().with_token(&token);
    let await_ready = |edge: &NodeConfig| {
        let direct = client.at(&format!("https://127.0.0.1:{}", edge.port));
        eventually("the edge is ready", || direct.get("/ready").ok());
    };

    let mut nodes: Vec<_> = config.nodes.iter().map(|it| start_node(folder.path(), it)).collect();
    config.with_role(Role::Edge).for_each(await_ready);
    let _haproxy = start_haproxy(&config, port);
    let listed = eventually("HAProxy answers", || client.get("/v1/cluster").ok());
    assert_eq!(listed["nodes"][1]["url"], url);

    for (way, signal, edges) in [("stock", Signal::TERM, 0..3), ("retrying", Signal::KILL, 1..2)] {
        let mut writer = tests("js", &["node", "js/keep-writing.js", way]);
        writer.current_dir(repository().join("tests/clients")).env("NODE_EXTRA_CA_CERTS", &ca);
        writer.env("TIDEWATER_URL", &url).env("TIDEWATER_TOKEN", &token);
        let mut writer = writer.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        BufReader::new(writer.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        for edge in edges {
            kill_process(Pid::from_child(&nodes[edge].0), signal).unwrap();
            let end = eventually("the edge has stopped", || nodes[edge].0.try_wait().unwrap());
            assert_eq!(end.success(), signal == Signal::TERM);
            eventually("other edges lead", || {
                let (status, name) = (client.get("/v1/status").ok()?, &config.nodes[edge].name);
                let is_led = |group: &Value| group["leader"].as_str().is_some_and(|it| it != name);
                status["groups"]
                    .as_array()
                    .filter(|all| !all.is_empty())?
                    .iter()
                    .all(is_led)
                    .then_some(())
            });
            nodes[edge] = start_node(folder.path(), &config.nodes[edge]);
            await_ready(&config.nodes[edge]);
        }
        assert!(writer.wait().unwrap().success(), "the {way} client failed");
    }
}
