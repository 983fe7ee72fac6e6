//! What `/ready` says, and what becomes of the work in hand when an edge is told to stop.

use crate::support::{REGIONS, cluster, eventually};
use crate::tallies::groups;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::TcpStream;
use tidewater_dev::{Cluster, Node};
use tokio_tungstenite::tungstenite::{Message, connect};

/// Waits until `/ready` succeeds, or fails for this reason.
fn await_readiness(cluster: &Cluster, node: &str, reason: Option<&str>) {
    let client = cluster.client_of(node).unwrap();
    eventually(&format!("{node}'s readiness is {reason:?}"), || {
        let is_so = match (client.get("/ready"), reason) {
            (Err(failure), Some(reason)) => failure.to_string().contains(reason),
            (answer, _) => answer.is_ok() && reason.is_none(),
        };
        is_so.then_some(())
    });
}

fn await_end(cluster: &Cluster, node: &str) {
    let is_down = || cluster.manifest().node(node).unwrap().pid.is_none();
    eventually("it has stopped", || is_down().then_some(()));
}

/// Sends all of an insert but its last byte. A chunked body keeps a request off the short path.
fn begin_insert(edge: &Node, is_chunked: bool) -> TcpStream {
    let body = r#"{"stmt": {"sql": "INSERT INTO t VALUES ('http')"}}"#;
    let rest = match is_chunked {
        true => format!("transfer-encoding: chunked\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r", body.len()),
        false => format!("content-length: {}\r\n\r\n{body}", body.len() + 1),
    };
    let mut socket = TcpStream::connect(edge.url.trim_start_matches("http://")).unwrap();
    write!(socket, "POST /db/a/v1/execute HTTP/1.1\r\nhost: localhost\r\n{rest}").unwrap();
    socket
}

#[test]
fn a_stopping_edge_answers_all_that_it_has_begun_to_receive() {
    let cluster = cluster(1);
    let client = cluster.client_of("lake-1").unwrap();
    client.patiently(|client| client.create("a", REGIONS[0], None)).unwrap();
    client.patiently(|client| client.sql("a", "CREATE TABLE t (way)")).unwrap();
    let edge = cluster.leader_of("a").unwrap();
    let (mut socket, _) = connect(format!("{}/db/a/", edge.url.replacen("http", "ws", 1))).unwrap();
    let mut ask = |message: Value| {
        socket.send(Message::text(message.to_string())).unwrap();
        let mut frames = std::iter::repeat_with(|| socket.read().unwrap());
        let reply = frames.find(|frame| !frame.is_ping()).unwrap().to_string();
        assert!(reply.contains("_ok"), "{message}: {reply}");
    };
    let request = |request| json!({"type": "request", "request_id": 0, "request": request});
    let sql = |sql| request(json!({"type": "execute", "stream_id": 0, "stmt": {"sql": sql}}));
    ask(json!({"type": "hello"}));
    ask(request(json!({"type": "open_stream", "stream_id": 0})));
    let halves = [false, true].map(|is_chunked| begin_insert(&edge, is_chunked));
    let mut idle = TcpStream::connect(edge.url.trim_start_matches("http://")).unwrap();
    ask(sql("BEGIN IMMEDIATE"));
    ask(sql("INSERT INTO t VALUES ('socket')"));

    cluster.signal(&edge.name, Signal::TERM).unwrap();
    await_readiness(&cluster, &edge.name, Some("stopping"));
    assert_eq!(idle.read(&mut [0]).unwrap(), 0, "an idle connection is closed");
    ask(sql("COMMIT"));
    let Message::Close(Some(frame)) = socket.read().unwrap() else { panic!("it isn't closed") };
    assert_eq!(u16::from(frame.code), 1012);
    drop(socket);
    for mut half in halves {
        half.write_all(b"\n").unwrap();
        let reply = std::io::read_to_string(half).unwrap();
        assert!(
            reply.starts_with("HTTP/1.1 200") && reply.contains("connection: close"),
            "{reply}"
        );
    }
    await_end(&cluster, &edge.name);
    let rows = client.sql("a", "SELECT way FROM t").unwrap();
    assert_eq!(rows, json!([["socket"], ["http"], ["http"]]));
}

#[test]
fn an_edge_is_ready_without_the_catalog_and_the_lake_but_not_without_its_peers() {
    let cluster = cluster(3);
    let edges = ["us-east-1", "us-east-2", "us-east-3"];
    edges.iter().for_each(|edge| await_readiness(&cluster, edge, None));
    cluster.cut_from("us-east", &["eu-west", "ap-south", "lake", "store"]).unwrap();
    cluster.kill(edges[0]).unwrap();
    cluster.start_node(edges[0]).unwrap();
    edges.iter().for_each(|edge| await_readiness(&cluster, edge, None));
    assert!(cluster.client().get("/ready?cluster").is_err());

    cluster.cut_from(edges[2], &edges[..2]).unwrap();
    await_readiness(&cluster, edges[2], Some("has a leader"));
    edges[..2].iter().for_each(|edge| await_readiness(&cluster, edge, None));
    cluster.heal().unwrap();
    await_readiness(&cluster, edges[2], None);
}

#[test]
fn a_starved_edge_gives_up_its_group_and_its_clients() {
    let (cluster, slow) = (cluster(1), "us-east-2");
    await_readiness(&cluster, slow, None);
    std::thread::scope(|scope| {
        let watching = scope.spawn(|| {
            await_readiness(&cluster, slow, Some("slower than its peers"));
            let is_relieved = |group: &Value| group["leader"].as_str().is_some_and(|it| it != slow);
            eventually("it leads nothing", || {
                groups(&cluster.client()).iter().all(is_relieved).then_some(())
            });
        });
        while !watching.is_finished() {
            cluster.pause(slow).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(180));
            cluster.resume(slow).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
}
