//! Homes under load, while their nodes are killed, emptied, cut off and moved away from.

use crate::support::*;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tidewater_dev::{Client, Cluster};

const SCHEMA: &str = "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER, body BLOB)";

fn with_database(cluster: &Cluster) -> Client {
    let client = cluster.client();
    client.persistently(|client| client.publish("app", 1, SCHEMA)).unwrap();
    client.persistently(|client| client.create("acme", REGIONS[0], Some("app"))).unwrap();
    client
}

/// Counts writes, each sent with its own idempotency key until it is acknowledged.
#[derive(Default)]
struct Writers {
    sent: AtomicU64,
    done: AtomicBool,
}

impl Writers {
    /// Writes through `client` while `faults` runs, and returns how many writes that made.
    fn around(client: &Client, faults: impl FnOnce(&Self)) -> u64 {
        let writers = Self::default();
        std::thread::scope(|scope| {
            (0..4).for_each(|_| drop(scope.spawn(|| writers.write(client))));
            writers.let_some_pass();
            let faults =
                std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| faults(&writers)));
            writers.done.store(true, Relaxed);
            faults.unwrap();
        });
        writers.sent.into_inner()
    }

    fn write(&self, client: &Client) {
        while !self.done.load(Relaxed) {
            let n = self.sent.fetch_add(1, Relaxed);
            let (keyed, insert) = (
                client.with_header("idempotency-key", &n.to_string()),
                "INSERT INTO counts (n, body) VALUES (?, randomblob(200))",
            );
            keyed.persistently(|client| client.execute("acme", insert, &[json!(n)])).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
    }

    fn let_some_pass(&self) {
        let goal = self.sent.load(Relaxed) + 40;
        eventually("writes go through", || (self.sent.load(Relaxed) > goal).then_some(()));
    }
}

fn check_each_write_is_there_once(client: &Client, writes: u64) {
    let count = |table| format!("SELECT count(*), count(DISTINCT n) FROM {table}");
    let expected = json!([[writes, writes]]);
    assert_eq!(
        client.persistently(|client| client.sql("acme", &count("counts"))).unwrap(),
        expected
    );
    assert_eq!(query_now(client, "app", &count("history.counts")), expected);
}

#[test]
fn p1_p2_no_write_is_lost_or_doubled_as_leaders_are_killed_emptied_and_paused() {
    let mut cluster = cluster(1);
    with_database(&cluster);
    let client = cluster.client_of("lake-1").unwrap();
    let writes = Writers::around(&client, |writers| {
        for emptied in [false, true] {
            let leader = cluster.leader_of("acme").unwrap();
            cluster.kill(&leader.name).unwrap();
            writers.let_some_pass();
            if emptied {
                std::fs::remove_dir_all(&leader.dir).unwrap();
            }
            cluster.start_node(&leader.name).unwrap();
            let leads = || cluster.leader_of("acme").ok().filter(|node| node.name == leader.name);
            eventually("the node has caught up and leads again", leads);
        }
        let leader = cluster.leader_of("acme").unwrap();
        cluster.pause(&leader.name).unwrap();
        writers.let_some_pass();
        cluster.resume(&leader.name).unwrap();
        writers.let_some_pass();
    });
    check_each_write_is_there_once(&client, writes);
    cluster.stop();
    cluster.start_again().unwrap();
    check_each_write_is_there_once(&cluster.client(), writes);
}

#[test]
fn p2_moves_with_the_store_cut_off_lose_nothing_when_the_old_home_dies() {
    let cluster = cluster(3);
    with_database(&cluster);
    let client = cluster.client_of(&format!("{}-1", REGIONS[2])).unwrap();
    cluster.cut("lake", "store").unwrap();
    let writes = Writers::around(&client, |writers| {
        for region in [REGIONS[1], REGIONS[0], REGIONS[2]] {
            client.persistently(|client| client.move_to("acme", region)).unwrap();
            writers.let_some_pass();
        }
    });
    let home = client.get("/v1/databases/acme").unwrap();
    assert_eq!((&home["region"], &home["epoch"]), (&json!(REGIONS[2]), &json!(4)));
    (1..=3).for_each(|n| cluster.kill(&format!("{}-{n}", REGIONS[0])).unwrap());
    cluster.heal().unwrap();

    let count = "SELECT count(*), count(DISTINCT n) FROM history.counts";
    let has_all = |reply: &Value| reply["rows"] == json!([[writes, writes]]);
    eventually("the lake has each write once", || {
        client.query("app", count, Value::Null).ok().filter(has_all)
    });
}

#[test]
fn p9_with_the_store_cut_off_writes_are_refused_only_once_the_buffer_is_full() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--buffer", "2MiB"]);
    let client = with_database(&cluster);
    cluster.cut("lake", "store").unwrap();
    let insert = "INSERT INTO counts (n, body) VALUES (?, randomblob(20000))";
    let refused =
        (0..200).find_map(|n| Some((n, client.execute("acme", insert, &[json!(n)]).err()?)));
    let (taken, failure) = refused.expect("4 MB don't fit");
    assert_eq!(failure.code, "BUFFER_FULL", "{failure:?}");
    assert!(taken > 70, "only {taken} writes fitted");
    assert_eq!(client.sql("acme", "SELECT count(*) FROM counts").unwrap(), json!([[taken]]));

    cluster.heal().unwrap();
    client.patiently(|client| client.execute("acme", insert, &[json!(taken)])).unwrap();
    check_each_write_is_there_once(&client, taken + 1);
}
