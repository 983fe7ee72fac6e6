//! Clients behind HAProxy, with the configuration that is shipped.

use crate::clients::tests;
use crate::direct::client::{Direct, dial};
use crate::support::{PROGRAM, eventually, repository};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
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

/// One region with TLS and tokens, behind HAProxy.
struct Balanced {
    _haproxy: Process,
    nodes: Vec<Process>,
    config: ClusterConfig,
    url: String,
    token: String,
    client: Client,
    _ports: loopback::Ports,
    folder: tempfile::TempDir,
}

fn own_url(edge: &NodeConfig) -> String {
    format!("https://127.0.0.1:{}", edge.port)
}

fn await_ready(client: &Client, edge: &NodeConfig) {
    eventually("the edge is ready", || client.at(&own_url(edge)).get("/ready").ok());
}

fn start() -> Balanced {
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

    let nodes = config.nodes.iter().map(|it| start_node(folder.path(), it)).collect();
    config.with_role(Role::Edge).for_each(|edge| await_ready(&client, edge));
    let _haproxy = start_haproxy(&config, port);
    let listed = eventually("HAProxy answers", || client.get("/v1/cluster").ok());
    assert_eq!(listed["nodes"][1]["url"], url);

    Balanced { _haproxy, nodes, config, url, token, client, _ports: ports, folder }
}

/// A connection that is used with TLS on the loop must go on with it in a task.
#[test]
fn direct_connections_pass_it_and_one_of_http_outlives_its_time_on_the_loop() {
    let Balanced { config, url, token, client, .. } = &start();
    client.patiently(|it| it.create("acme", "east", None)).unwrap();
    let secure = |url| {
        let trusting = tidewater_net::tls::trusting(&config.keys.join("ca.pem")).unwrap();
        let session = rustls::ClientConnection::new(trusting, "127.0.0.1".try_into().unwrap());
        rustls::StreamOwned::new(session.unwrap(), dial(url))
    };
    let edge = &own_url(&config.nodes[0]);
    for url in [url, edge] {
        let mut direct = Direct::over(secure(url), url, None).ok().unwrap();
        direct.use_token(1, token);
        for length in [1, 3_000_000, 1] {
            let reply = direct.run("acme", &format!("SELECT zeroblob({length})"));
            assert!(reply.values() == [tidewater_model::Value::Blob(vec![0; length])]);
        }
        direct.unsent.push(0);
        assert_eq!(direct.end().0, 1002);
    }

    let post = |sql: &str| {
        let body = json!({"stmt": {"sql": sql}}).to_string();
        let head = format!("authorization: Bearer {token}\r\ncontent-length: {}", body.len());
        format!("POST /db/acme/v1/execute HTTP/1.1\r\nhost: edge\r\n{head}\r\n\r\n{body}")
    };
    let plain = [post("SELECT 'first'"), post("SELECT hex(zeroblob(500000))")].concat();
    let others = [&post(&format!("SELECT 'third' -- {}", "x".repeat(100_000))), "GET /health"];
    let mut socket = secure(edge);
    write!(socket, "{plain}{} HTTP/1.1\r\nconnection: close\r\n\r\n", others.concat()).unwrap();
    let replies = std::io::read_to_string(socket).unwrap();
    let replies = Vec::from_iter(replies.split("HTTP/1.1 200 OK").skip(1));
    assert_eq!(replies.len(), 4);
    for (reply, wanted) in replies.iter().zip(["first", "}\r\n0\r\n\r\n", "third", "ok"]) {
        assert!(reply.contains(wanted), "{wanted}");
    }
}

#[test]
fn a_rolling_restart_fails_no_request_and_a_kill_loses_or_doubles_none() {
    let Balanced { nodes, config, url, token, client, folder, .. } = &mut start();
    let ca = config.keys.join("ca.pem");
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
            await_ready(client, &config.nodes[edge]);
        }
        assert!(writer.wait().unwrap().success(), "the {way} client failed");
    }
}
