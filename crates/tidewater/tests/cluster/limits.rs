//! What one database's clients can't do to a node: keep it working after they have gone, or fill
//! its memory.

#[cfg(debug_assertions)]
mod crashes;

use crate::support::{
    REGIONS, cluster, cluster_with, eventually, now, printed_json, query_now, rows_at,
};
use reqwest::Method;
use serde_json::{Value, json};
use std::io::Write;
use std::net::TcpStream;
use tidewater_dev::hrana::Request;
use tidewater_dev::{Client, Cluster};
use tidewater_model::Code;

const USED_UP: &str = "memory for requests is used up";
const COUNT: &str = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n)";

/// Sends a request, and never reads the reply. Dropping the socket hangs up.
fn send(url: &str, path: &str, body: &Value) -> TcpStream {
    let (mut socket, body) =
        (TcpStream::connect(&url["http://".len()..]).unwrap(), body.to_string());
    let head = format!("POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}", body.len());
    write!(socket, "{head}\r\n\r\n{body}").unwrap();
    socket
}

fn execute(sql: &str) -> Value {
    json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]})
}

fn metric_at(url: &str, name: &str) -> Option<f64> {
    let text = Client::new(url).get("/metrics").ok()?;
    text.as_str()?.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

fn held_by(url: &str) -> Option<f64> {
    metric_at(url, "tidewater_query_memory_bytes")
}

/// The sum over all nodes that have it.
fn metric(cluster: &Cluster, name: &str) -> f64 {
    let nodes = cluster.nodes().into_iter().filter(|node| node.name != "store");
    nodes.filter_map(|node| metric_at(&node.url, name)).sum()
}

fn wait_until_memory_is(cluster: &Cluster, wanted: impl Fn(f64) -> bool) {
    let held = || metric(cluster, "tidewater_query_memory_bytes");
    eventually("the memory of requests is as it should be", || wanted(held()).then_some(()));
}

fn log_lines(cluster: &Cluster, words: &str) -> Vec<String> {
    let files = std::fs::read_dir(cluster.dir().join("logs")).unwrap();
    let logs: String =
        files.map(|it| std::fs::read_to_string(it.unwrap().path()).unwrap()).collect();
    logs.lines().filter(|line| line.contains(words)).map(String::from).collect()
}

#[test]
fn work_stops_when_its_client_has_gone() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    // In parts, since one large write would hold memory until the next checkpoint.
    for _ in 0..5 {
        let insert = format!("{COUNT} INSERT INTO jobs SELECT NULL FROM n LIMIT 10000");
        client.sql("acme", &insert).unwrap();
    }
    let moment = now();
    assert_eq!(rows_at(&client, "acme", &moment, "SELECT count(*) FROM jobs"), json!([[50_000]]));
    let home = cluster.leader_of("acme").unwrap().url;
    let mut edges = cluster.nodes().into_iter().filter(|node| node.region == REGIONS[0]);
    let other =
        edges.find(|node| node.url != home && node.name.starts_with(REGIONS[0])).unwrap().url;

    // Each holds some memory for as long as it runs, and a write holds the lock.
    let endless = format!("{COUNT} SELECT max(i + length(hex(zeroblob(1000000)) || i)) FROM n");
    let write = format!("INSERT INTO jobs {endless}");
    let past = format!("/db/acme/at/{moment}/v2/pipeline");
    let at_home = "/db/acme/v2/pipeline";
    let cases = [(&home, at_home, &write), (&other, at_home, &write), (&other, &past, &endless)];
    for (earlier, (url, path, sql)) in cases.into_iter().enumerate() {
        let socket = send(url, path, &execute(sql));
        wait_until_memory_is(&cluster, |bytes| bytes > 0.0);
        drop(socket);
        let stopped = || log_lines(&cluster, "its client had gone").len() > earlier;
        eventually("the statement is stopped", || stopped().then_some(()));
        wait_until_memory_is(&cluster, |bytes| bytes == 0.0);
    }

    for join in ["jobs b, jobs c", "jobs b JOIN jobs c ON b._db = c._db AND b.id * c.id > 1"] {
        let sql = format!("SELECT count(*) FROM jobs a, {join} WHERE a.id * b.id + c.id = -1");
        let socket = send(&other, "/v1/lake/query", &json!({"app": "field", "sql": sql}));
        wait_until_memory_is(&cluster, |bytes| bytes > 0.0);
        drop(socket);
        wait_until_memory_is(&cluster, |bytes| bytes == 0.0);
    }

    // Those that wait for the lock never get it, so none of their transactions has to time out.
    let holder = send(&home, at_home, &execute(&write));
    wait_until_memory_is(&cluster, |bytes| bytes > 0.0);
    let left = || metric(&cluster, "tidewater_abandoned_requests_total");
    let (earlier, waiting) =
        (left(), [&home, &other].map(|url| send(url, at_home, &execute("BEGIN"))));
    client.sql("acme", "SELECT 1").unwrap();
    std::thread::sleep(std::time::Duration::from_millis(500));
    drop(waiting);
    eventually("the home hears that they left", || (left() >= earlier + 2.0).then_some(()));
    drop(holder);
    client.sql("acme", "INSERT INTO jobs VALUES (0)").unwrap();
    assert_eq!(metric(&cluster, "tidewater_transactions_timed_out_total"), 0.0);
    assert_eq!(client.sql("acme", "SELECT count(*) FROM jobs").unwrap(), json!([[50_001]]));
}

/// A cluster whose edges have this much memory for requests.
fn with_budget(mib: u32) -> Cluster {
    let budget = format!("edge.query_memory = '{mib} MiB'");
    cluster_with(&["--regions", "1", "--latency", "0", "--set", &budget])
}

/// Each request is answered before the next is sent, so none waits in a queue, where it could time out.
#[test]
fn unread_replies_give_way_to_another_databases_sort() {
    let cluster = with_budget(64);
    let client = cluster.client();
    client.create("greedy", REGIONS[0], None).unwrap();
    let direct = client.with_header("tidewater-forward", "never");

    // Four of these fit, and none fits in a socket's buffers.
    let large = execute(&format!("{COUNT} SELECT zeroblob(1000000) FROM n LIMIT 15"));
    let mut unread = Vec::new();
    let (full, logged) = eventually("the heaviest user is refused", || {
        let home = direct.at(&cluster.leader_of("greedy").unwrap().url);
        let request = home.prepare(Method::POST, "/db/greedy/v2/pipeline").json(&large);
        let refusal = tidewater_dev::send(request).map(|reply| unread.push(reply)).err();
        refusal.filter(|it| it.message.contains(USED_UP))?;
        Some((home, log_lines(&cluster, USED_UP).pop()?))
    });
    assert!(unread.len() >= 3, "it was refused with only {} replies unread", unread.len());
    assert!(logged.contains("greedy") && logged.contains("SELECT zeroblob(?)"), "{logged}");

    let sort = format!(
        "{COUNT} SELECT count(*) FROM (SELECT DISTINCT randomblob(100000) FROM n LIMIT 200)"
    );
    let mut names = (0..).map(|n| format!("modest-{n}"));
    let sorted = eventually("another database sorts on that node", || {
        let name = names.next().unwrap();
        client.persistently(|client| client.create(&name, REGIONS[0], None)).unwrap();
        full.sql(&name, &sort).inspect_err(|it| assert!(it.is_transient(), "{it}")).ok()
    });
    assert_eq!(sorted, json!([[200]]));
    assert!(held_by(&full.url).unwrap() <= 1.25 * f64::from(64 << 20));
    let cut_short = unread.into_iter().filter_map(|reply| reply.bytes().err());
    assert_ne!(cut_short.count(), 0, "the sort had the room of some replies");
}

#[test]
fn a_burst_of_unread_replies_gives_way_too() {
    let cluster = with_budget(64);
    let client = cluster.client();
    client.create("greedy", REGIONS[0], None).unwrap();
    let large = execute(&format!("{COUNT} SELECT zeroblob(1000000) FROM n LIMIT 15"));
    let home = cluster.leader_of("greedy").unwrap().url;
    let unread: Vec<_> = (0..50).map(|_| send(&home, "/db/greedy/v2/pipeline", &large)).collect();
    let logged = eventually("the heaviest user is refused", || log_lines(&cluster, USED_UP).pop());
    assert!(logged.contains("greedy") && logged.contains("SELECT zeroblob(?)"), "{logged}");

    let sort = format!(
        "{COUNT} SELECT count(*) FROM (SELECT DISTINCT randomblob(100000) FROM n LIMIT 200)"
    );
    let (direct, mut names) =
        (client.with_header("tidewater-forward", "never"), (0..).map(|n| format!("modest-{n}")));
    let sorted = eventually("another database sorts on that node", || {
        let name = names.next().unwrap();
        client.persistently(|client| client.create(&name, REGIONS[0], None)).unwrap();
        let home = direct.at(&cluster.leader_of("greedy").unwrap().url);
        home.sql(&name, &sort).inspect_err(|it| assert!(it.is_transient(), "{it}")).ok()
    });
    assert_eq!(sorted, json!([[200]]));
    assert!(held_by(&home).unwrap() <= 1.25 * f64::from(64 << 20));
    drop(unread);
    wait_until_memory_is(&cluster, |bytes| bytes == 0.0);
}

#[test]
fn transactions_count_against_the_budget_while_open_and_then_on_every_member() {
    let cluster = with_budget(64);
    let (client, edges) = (cluster.client(), &cluster.nodes()[..3]);
    let all = ["a", "b", "c", "d"];
    for db in all {
        client.create(db, REGIONS[0], None).unwrap();
        client.sql(db, "CREATE TABLE t(id INTEGER PRIMARY KEY, v)").unwrap();
    }
    for edge in edges {
        eventually("the node has set its gauge", || held_by(&edge.url));
    }
    let held = || edges.iter().map(|edge| held_by(&edge.url).unwrap() / 1e6);
    let fill =
        |rows| format!("{COUNT} REPLACE INTO t SELECT i, randomblob(100000) FROM n LIMIT {rows}");

    eventually("a small transaction counts while it is open", || {
        let mut stream = client.stream("a");
        let _ = stream.run(Request::Sequence { sql: &format!("BEGIN; {}", fill(1)) });
        // The gauge is set once a second, and each request keeps the transaction from timing out.
        let mut looks = (0..30).take_while(|_| stream.execute("SELECT 1", Vec::new()).is_ok());
        let is_counted = looks.any(|_| {
            std::thread::sleep(std::time::Duration::from_millis(100));
            held().any(|mb| mb >= 0.1)
        });
        stream.close();
        is_counted.then_some(())
    });
    eventually("a committed one counts on every member", || {
        client.persistently(|client| client.sql("a", &fill(10))).unwrap();
        held().all(|mb| mb >= 2.0).then_some(())
    });

    // Together these need the budget twice over, so checkpoints must give it back.
    std::thread::scope(|threads| {
        for db in all.iter().chain(&all) {
            threads.spawn(|| client.persistently(|client| client.sql(db, &fill(40))).unwrap());
        }
    });
    for db in all {
        let size = client.patiently(|client| client.sql(db, "SELECT sum(length(v)) FROM t"));
        assert_eq!(size.unwrap(), json!([[4_000_000]]));
    }
    eventually("the memory is back", || held().all(|mb| mb < 17.0).then_some(()));
    let too_large = client.patiently(|client| client.sql("a", &fill(200))).unwrap_err();
    assert!(too_large.is(Code::TooLarge) && too_large.message.contains("64 MiB"), "{too_large}");
}

#[test]
fn the_tokens_of_long_sql_count_against_the_budget() {
    let cluster = with_budget(64);
    let client = cluster.client();
    client.create("acme", REGIONS[0], None).unwrap();
    let many_tokens = format!("{}SELECT 1", ";".repeat(2 << 20));
    let statement = client.patiently(|client| client.sql("acme", &many_tokens)).unwrap_err();
    let script = client.patiently(|client| client.script("acme", &many_tokens)).unwrap_err();
    for refusal in [statement, script] {
        assert!(refusal.is(Code::TooLarge) && refusal.message.contains("64 MiB"), "{refusal}");
    }
    let few_tokens = format!("SELECT length('{}')", ";".repeat(2 << 20));
    let length = client.patiently(|client| client.sql("acme", &few_tokens));
    assert_eq!(length.unwrap(), json!([[2 << 20]]));
}

#[test]
fn many_short_statements_count_against_the_budget() {
    let cluster = with_budget(64);
    let client = cluster.client();
    client.create("acme", REGIONS[0], None).unwrap();
    let run = |count| {
        let steps = vec![json!({"stmt": {"sql": "SELECT 1"}}); count];
        let batch = json!({"requests": [{"type": "batch", "batch": {"steps": steps}}]});
        client.patiently(|client| client.post("/db/acme/v2/pipeline", batch.clone()))
    };
    assert_eq!(run(1000).unwrap()["results"][0]["type"], "ok");
    let refusal = run(100_000).unwrap_err();
    assert!(refusal.is(Code::TooLarge) && refusal.message.contains("64 MiB"), "{refusal}");
}

#[test]
fn planning_an_analysts_long_query_counts_against_the_budget() {
    let budget = "lake.query_memory = '64 MiB'";
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--set", budget]);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.sql("acme", "INSERT INTO jobs VALUES (1)").unwrap();
    let sql = |values| format!("SELECT id FROM jobs WHERE id IN ({}1)", "0,".repeat(values));
    assert_eq!(query_now(&client, "field", &sql(1000)), json!([[1]]));
    let refusal = client.patiently(|it| it.query("field", &sql(50_000), Value::Null)).unwrap_err();
    assert!(refusal.is(Code::TooLarge) && refusal.message.contains("64 MiB"), "{refusal}");
}

#[test]
fn reindex_rebuilds_only_the_full_text_indexes_that_are_damaged() {
    let cluster = cluster(1);
    let client = cluster.client();
    for db in ["sound", "damaged"] {
        client.create(db, REGIONS[0], None).unwrap();
        let script = "CREATE TABLE jobs(body); INSERT INTO jobs VALUES ('boiler');
            CREATE VIRTUAL TABLE \"job notes\" USING fts4(content=jobs, body);
            INSERT INTO \"job notes\"(docid, body) VALUES (1, 'boiler')";
        client.script(db, script).unwrap();
    }
    client.sql("damaged", "INSERT INTO jobs VALUES ('boiler, not indexed')").unwrap();
    let report = |state| json!({"sound": 1, "indexes": [{"db": "damaged", "table": "job notes", "state": state}]});
    let search = "SELECT count(*) FROM \"job notes\" WHERE body MATCH 'boiler'";
    let unasked = printed_json(&cluster, &["db", "reindex", "--all"]);
    assert_eq!(unasked["indexes"][0]["state"], "differs");
    assert_eq!(client.sql("damaged", search).unwrap(), json!([[1]]));
    let words = ["db", "reindex", "--all", "--from-content", "--dry-run"];
    assert_eq!(printed_json(&cluster, &words), report("damaged"));
    assert_eq!(printed_json(&cluster, &words[..4]), report("rebuilt"));
    assert_eq!(client.sql("damaged", search).unwrap(), json!([[2]]));
}

#[test]
fn text_that_an_analysts_function_makes_counts_against_the_budget() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.sql("acme", &format!("{COUNT} INSERT INTO jobs SELECT i, i FROM n LIMIT 999")).unwrap();
    let sql = |width| format!("SELECT max(length(rpad(title, {width}, '.'))) FROM jobs");
    assert_eq!(query_now(&client, "field", &sql(10_000)), json!([[10_000]]));

    let file = cluster.dir().join("cluster.toml");
    let config = std::fs::read_to_string(&file).unwrap();
    let smaller = config.replace(r#"query_memory = "2.0 GiB""#, r#"query_memory = "64 MiB""#);
    assert_ne!(smaller, config);
    std::fs::write(file, smaller).unwrap();
    for node in ["lake-1", "lake-2"] {
        cluster.kill(node).unwrap();
        cluster.start_node(node).unwrap();
    }
    assert_eq!(query_now(&client, "field", &sql(10_000)), json!([[10_000]]));
    // Smaller batches make room for this, but not for a single value that outgrows the budget.
    assert_eq!(query_now(&client, "field", &sql(200_000)), json!([[200_000]]));
    let split =
        "SELECT max(cardinality(string_to_array(rpad(title, 8000000, '.'), '.'))) FROM jobs";
    let refusal = client.patiently(|it| it.query("field", split, json!(now()))).unwrap_err();
    assert_eq!(refusal.code, "TOO_LARGE");
    assert!(refusal.message.contains("the text that a function makes"), "{}", refusal.message);
}
