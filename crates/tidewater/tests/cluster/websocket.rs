//! Hrana's WebSocket, frame by frame, where the clients in `tests/clients` never go.

use crate::support::{REGIONS, cluster_with};
use serde_json::{Value, json};
use std::net::TcpStream;
use tidewater_dev::Cluster;
use tokio_tungstenite::tungstenite::client::ClientRequestBuilder;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::stream::MaybeTlsStream;
use tokio_tungstenite::tungstenite::{Message, WebSocket, connect};

struct Socket(WebSocket<MaybeTlsStream<TcpStream>>);

impl Socket {
    /// As Go's client does.
    fn open(cluster: &Cluster) -> Self {
        Self::offering("hrana1", cluster)
    }

    /// Connects as if behind a proxy that adds the token, and opens stream 0.
    fn offering(protocol: &str, cluster: &Cluster) -> Self {
        let manifest = cluster.manifest();
        let url = format!("{}/db/a/", manifest.url.replacen("http", "ws", 1));
        let request = ClientRequestBuilder::new(url.parse().unwrap())
            .with_sub_protocol(protocol)
            .with_header("authorization", format!("Bearer {}", manifest.token.unwrap()));
        let mut socket = Self(connect(request).unwrap().0);
        assert_eq!(socket.ask(json!({"type": "hello", "jwt": ""}))["type"], "hello_ok");
        assert_eq!(socket.ask(opening())["type"], "response_ok");
        socket
    }

    fn ask(&mut self, message: Value) -> Value {
        self.0.send(Message::text(message.to_string())).unwrap();
        let reply = std::iter::repeat_with(|| self.0.read().unwrap()).find(Message::is_text);
        reply.unwrap().to_text().unwrap().parse().unwrap()
    }

    fn execute(&mut self, sql: &str) -> Value {
        self.ask(request(json!({"type": "execute", "stream_id": 0, "stmt": {"sql": sql}})))
    }

    fn closing_code(mut self, message: Message) -> u16 {
        self.0.send(message).unwrap();
        loop {
            if let Message::Close(frame) = self.0.read().unwrap() {
                return frame.expect("a reason").code.into();
            }
        }
    }
}

fn request(request: Value) -> Value {
    json!({"type": "request", "request_id": 0, "request": request})
}

fn opening() -> Value {
    request(json!({"type": "open_stream", "stream_id": 0}))
}

fn cluster() -> Cluster {
    let cluster = cluster_with(&["--regions", "1", "--auth"]);
    cluster.client().patiently(|client| client.create("a", REGIONS[0], None)).unwrap();
    cluster.client().patiently(|client| client.sql("a", "CREATE TABLE t (n)")).unwrap();
    cluster
}

/// Leaves one row, 2, which another connection wrote.
fn commit_too_late(socket: &mut Socket, cluster: &Cluster) {
    for sql in ["BEGIN", "INSERT INTO t VALUES (1)"] {
        assert_eq!(socket.execute(sql)["type"], "response_ok");
    }
    // This waits until the idle transaction is dropped.
    cluster.client().patiently(|client| client.sql("a", "INSERT INTO t VALUES (2)")).unwrap();
    for sql in ["INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (4)", "COMMIT"] {
        assert_eq!(socket.execute(sql)["error"]["code"], "CONFLICT");
    }
}

#[test]
fn gos_pooled_connection_serves_again_after_its_commit_came_too_late() {
    let cluster = cluster();
    let mut socket = Socket::open(&cluster);
    commit_too_late(&mut socket, &cluster);
    assert_eq!(socket.execute("INSERT INTO t VALUES (0)")["error"]["code"], "READ_ONLY");
    for sql in ["BEGIN", "INSERT INTO t VALUES (5)", "COMMIT"] {
        assert_eq!(socket.execute(sql)["type"], "response_ok", "{sql}");
    }
    assert_eq!(cluster.client().sql("a", "SELECT n FROM t").unwrap(), json!([[2], [5]]));
}

#[test]
fn a_pooled_connection_serves_again_after_its_commit_came_too_late() {
    let cluster = cluster();
    let mut socket = Socket::offering("hrana2", &cluster);
    commit_too_late(&mut socket, &cluster);
    assert_eq!(socket.execute("INSERT INTO t VALUES (5)")["type"], "response_ok");
    assert_eq!(cluster.client().sql("a", "SELECT n FROM t").unwrap(), json!([[2], [5]]));
}

/// It offers only `hrana1`, and sends a statement again if its reply is lost.
#[test]
fn gos_client_writes_only_in_a_transaction() {
    let cluster = cluster();
    let mut socket = Socket::open(&cluster);
    for sql in [
        "INSERT INTO t VALUES (0)",
        "/* BEGIN */ WITH x AS (SELECT 0) INSERT INTO t SELECT * FROM x RETURNING n",
        "DROP TABLE t",
        "PRAGMA user_version = 3",
    ] {
        let message = socket.execute(sql)["error"]["message"].to_string();
        assert!(message.contains("https://"), "{sql}: {message}");
    }
    assert_eq!(socket.execute("SELECT x")["error"]["code"], "SQL_INPUT_ERROR");
    for sql in [
        "PRAGMA foreign_keys = OFF",
        "-- one\n begin immediate",
        "INSERT INTO t SELECT 1 + foreign_keys FROM pragma_foreign_keys",
        "COMMIT",
        "SELECT * FROM t",
        "SAVEPOINT s",
        "INSERT INTO t VALUES (2)",
        "RELEASE s",
    ] {
        assert_eq!(socket.execute(sql)["type"], "response_ok", "{sql}");
    }
    assert_eq!(cluster.client().sql("a", "SELECT n FROM t").unwrap(), json!([[1], [2]]));
}

#[test]
fn text_that_is_not_utf8_comes_with_its_bytes() {
    let reply = Socket::open(&cluster()).execute("SELECT CAST(x'61ff' AS TEXT)");
    let exact = json!({"type": "text", "value": "a\u{fffd}", "base64": "Yf8"});
    assert_eq!(reply["response"]["result"]["rows"], json!([[exact]]));
}

#[test]
fn a_nul_does_not_cut_a_statement_short_on_either_transport() {
    let (cluster, cut) = (cluster(), "DELETE FROM t\0 WHERE n = 2");
    let client = cluster.client();
    client.execute("a", "INSERT INTO t VALUES (?)", &[json!("a\0b")]).unwrap();
    assert_eq!(Socket::open(&cluster).execute(cut)["error"]["code"], "BAD_REQUEST");
    assert_eq!(client.sql("a", cut).unwrap_err().code, "BAD_REQUEST");
    assert_eq!(client.script("a", cut).unwrap_err().code, "BAD_REQUEST");
    assert_eq!(client.sql("a", "SELECT n FROM t").unwrap(), json!([["a\0b"]]));
}

#[test]
fn each_breach_closes_with_its_own_code() {
    let cluster = cluster();
    let frame = |bytes, data| Message::Frame(Frame::message(bytes, OpCode::Data(data), true));
    for (message, code) in [
        (frame(&b"{}"[..], Data::Continue), 1002),
        (Message::binary(&b"{}"[..]), 1003),
        (frame(b"\xff", Data::Text), 1007),
        (Message::text("{"), 1007),
        (Message::text(opening().to_string()), 1007),
        (Message::text(json!({"type": "hello", "jwt": "forged"}).to_string()), 1008),
        (Message::text(" ".repeat(33 << 20)), 1009),
    ] {
        assert_eq!(Socket::open(&cluster).closing_code(message), code);
    }
}
