//! The HTTP interface itself: headers, errors, limits, and the way through to the lake.

use crate::support::{REGIONS, cluster, now, rows_at};
use reqwest::Method;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use tidewater_dev::Client;
use tidewater_model::limits::REQUEST_BYTES;

fn execute(sql: &str) -> Value {
    json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]})
}

fn with_table(client: &Client, region: &str) {
    client.create("acme", region, None).unwrap();
    client.script("acme", "CREATE TABLE t (v); INSERT INTO t VALUES (1)").unwrap();
}

/// Sends bytes that a well-behaved client wouldn't, and returns the reply's status line.
fn raw(client: &Client, request: &str) -> String {
    let mut socket = TcpStream::connect(client.url.strip_prefix("http://").unwrap()).unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    BufReader::new(socket).lines().next().unwrap().unwrap()
}

#[test]
fn bad_requests_get_their_errors_and_change_nothing() {
    let cluster = cluster(1);
    let client = cluster.client();
    with_table(&client, REGIONS[0]);
    let delete = execute("DELETE FROM t");
    let half_valid = json!({"requests": [delete["requests"][0], {"type": "explode"}]});
    let header = |name, value| client.with_header(name, value);
    let pipeline = "/db/acme/v2/pipeline";
    for (client, path, body, status, code) in [
        (&client, pipeline, &half_valid, 400, "BAD_REQUEST"),
        (&client, pipeline, &json!("text"), 400, "BAD_REQUEST"),
        (&client, "/db/nobody/v2/pipeline", &delete, 404, "NOT_FOUND"),
        (&client, "/db/ACME/v2/pipeline", &delete, 400, "BAD_REQUEST"),
        (&client, "/db/acme/at/tuesday/v2/pipeline", &delete, 400, "BAD_REQUEST"),
        (&client, "/db/acme/at/v2/pipeline", &delete, 400, "BAD_REQUEST"),
        (&client, "/db/acme/v4/pipeline", &delete, 404, "NOT_FOUND"),
        (&client, "/v1/nothing", &delete, 404, "NOT_FOUND"),
        (&client, "/v1/lake/nothing", &delete, 404, "NOT_FOUND"),
        (&client, "/health", &delete, 400, "BAD_REQUEST"),
        (&header("tidewater-schema", "new"), pipeline, &delete, 400, "BAD_REQUEST"),
        (&header("tidewater-forward", "no"), pipeline, &delete, 400, "BAD_REQUEST"),
        (&header("host", "example.test"), pipeline, &delete, 403, "FORBIDDEN"),
        (&header("origin", "http://example.test"), pipeline, &delete, 403, "FORBIDDEN"),
        (&header("origin", "http://example.test"), "/v1/tokens", &delete, 403, "FORBIDDEN"),
    ] {
        let failure = client.post(path, body.clone()).unwrap_err();
        assert_eq!((failure.status, &*failure.code), (status, code), "{path}: {failure}");
    }

    let head = format!("POST {pipeline} HTTP/1.1\r\nhost: localhost\r\ncontent-length:");
    assert!(raw(&client, &format!("{head} {}\r\n\r\n", REQUEST_BYTES + 1)).contains("413"));
    assert!(raw(&client, &format!("{head} 999\r\n\r\n{delete}")).contains("400"), "it stalled");
    assert_eq!(client.sql("acme", "SELECT v FROM t").unwrap(), json!([[1]]));
    let metrics = client.get("/metrics").unwrap();
    assert!(
        metrics.as_str().unwrap().contains(r#"tidewater_http_errors_total{code="TOO_LARGE"} 1"#)
    );
}

#[test]
fn any_node_resumes_a_stream_and_none_ties_it_to_a_region() {
    let cluster = cluster(2);
    let client = cluster.client();
    with_table(&client, REGIONS[1]);
    let home = cluster.leader_of("acme").unwrap();
    let (mut baton, mut positions) = (Value::Null, Vec::new());
    for (node, sql) in [
        ("us-east-1", "SELECT 1"),
        ("us-east-2", "BEGIN"),
        ("lake-1", "INSERT INTO t VALUES (2)"),
        (&home.name, "COMMIT"),
    ] {
        let mut body = execute(sql);
        body["baton"] = baton;
        let client = cluster.client_of(node).unwrap();
        let mut reply = client.request(Method::POST, "/db/acme/v3/pipeline", Some(&body)).unwrap();
        assert_eq!(reply.body["results"][0]["type"], "ok", "{}", reply.body);
        assert_eq!(reply.headers["content-type"], "application/json");
        assert_eq!(reply.body["base_url"], Value::Null);
        positions.push(reply.headers["tidewater-position"].to_str().unwrap().to_owned());
        baton = reply.body["baton"].take();
    }
    let lsn = client.get("/v1/databases/acme").unwrap()["lsn"].as_u64().unwrap();
    assert_eq!([&positions[0], &positions[3]], [&format!("1.{}", lsn - 1), &format!("1.{lsn}")]);

    let refused = client.with_header("tidewater-forward", "never").sql("acme", "SELECT 1");
    assert_eq!(refused.unwrap_err().status, 421);
    let once = client.with_header("idempotency-key", "k");
    for _ in 0..2 {
        assert_eq!(once.sql("acme", "INSERT INTO t VALUES (3) RETURNING rowid"), Ok(json!([[3]])));
    }
    let quoted = client.with_header("idempotency-key", "\"k\"");
    assert_eq!(quoted.sql("acme", "INSERT INTO t VALUES (3) RETURNING rowid"), Ok(json!([[3]])));
    assert_eq!(once.sql("acme", "INSERT INTO t VALUES (4)").unwrap_err().status, 422);
    let v1 = client.post("/db/acme/v1/execute", json!({"stmt": {"sql": "SELECT v FROM t"}}));
    assert_eq!(v1.unwrap()["result"]["rows"].as_array().unwrap().len(), 3);
}

#[test]
fn an_edge_reaches_the_lake_through_whichever_node_it_can() {
    let cluster = cluster(1);
    let client = cluster.client();
    with_table(&client, REGIONS[0]);
    let then = now();
    let works = || {
        client.get("/v1/lake").unwrap();
        assert_eq!(client.sql(&format!("acme/at/{then}"), "SELECT v FROM t"), Ok(json!([[1]])));
    };
    rows_at(&client, "acme", &then, "SELECT 1");
    for node in ["lake-1", "lake-2"] {
        cluster.pause(node).unwrap();
        works();
        cluster.resume(node).unwrap();
    }
    cluster.kill("lake-1").unwrap();
    works();
    cluster.cut(REGIONS[0], "lake").unwrap();
    assert_eq!(client.get("/v1/lake").unwrap_err().status, 503);
    assert_eq!(client.sql(&format!("acme/at/{then}"), "SELECT 1").unwrap_err().status, 503);
}
