//! An edge serves only under a lease, and a write-off waits for the last one to end.

use crate::support::{cluster, cluster_with, eventually, now, printed, printed_json, rows_at};
use crate::write_off::{declare_dead, edges};
use serde_json::json;
use std::thread::sleep;
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Cluster};

const WRITE_OFF: &str = "/v1/lake/write-off";
const WRITE: &str = "REPLACE INTO jobs(rowid) VALUES (1)";

/// Returns a client of the region, which is home to `acme`.
fn create_in_the_south(cluster: &Cluster) -> Client {
    let client = cluster.client_of("ap-south-1").unwrap();
    client.persistently(|it| it.create("acme", "ap-south", None)).unwrap();
    client.persistently(|it| it.sql("acme", "CREATE TABLE IF NOT EXISTS jobs(n)")).unwrap();
    client
}

fn with_lease(length: &str) -> Cluster {
    cluster_with(&["--regions", "3", "--latency", "0", "--lease", length])
}

fn cut_off_the_south(cluster: &Cluster) {
    cluster.cut_from("ap-south", &["us-east", "eu-west", "lake"]).unwrap();
}

fn wait_seconds(client: &Client) -> u64 {
    client.persistently(|it| it.get(WRITE_OFF)).unwrap()["wait_seconds"].as_u64().unwrap()
}

#[test]
fn p9_the_lake_alone_renews_a_lease_and_so_does_the_catalog() {
    let cluster = with_lease("5s");
    let south = create_in_the_south(&cluster);
    cluster.kill("store").unwrap();
    sleep(Duration::from_secs(7));
    south.persistently(|it| it.sql("acme", WRITE)).unwrap();
    cluster.cut_from("ap-south", &["us-east", "eu-west"]).unwrap();
    cluster.start_node("store").unwrap();
    sleep(Duration::from_secs(7));
    south.persistently(|it| it.sql("acme", WRITE)).unwrap();
}

#[test]
fn a_region_that_reaches_neither_stops_and_says_why_until_an_operator_vouches() {
    let cluster = with_lease("8s");
    let south = create_in_the_south(&cluster);
    cut_off_the_south(&cluster);
    sleep(Duration::from_secs(8));
    let (status, refusal) = std::thread::scope(|threads| {
        let read = threads.spawn(|| south.sql("acme", "SELECT * FROM jobs"));
        (south.get("/v1/status").unwrap(), read.join().unwrap().unwrap_err())
    });
    assert!(refusal.code == "UNAVAILABLE" && refusal.message.contains("no lease"), "{refusal}");
    assert!(status["problems"].to_string().contains("cluster vouch ap-south"), "{status}");
    assert!(south.get("/ready").is_err());
    assert!(south.get("/metrics").unwrap().as_str().unwrap().contains("_lease_seconds 0\n"));

    let said = printed(&cluster, &["cluster", "vouch", "ap-south", "--url", &south.url]);
    assert!(said.contains("lease of 8s to ap-south-1, ap-south-2, ap-south-3"), "{said}");
    south.persistently(|it| it.sql("acme", WRITE)).unwrap();
}

#[test]
fn a_token_whose_revocation_missed_some_nodes_reads_nothing_there_after_their_lease() {
    let cluster = cluster_with(&["--regions", "3", "--latency", "0", "--lease", "6s", "--auth"]);
    let (client, south) = (cluster.client(), create_in_the_south(&cluster));
    let made = printed_json(&cluster, &["token", "create", "--db", "acme"]);
    let holder = |client: Client| client.with_token(made["token"].as_str().unwrap());
    let (south, lake) = (holder(south), holder(cluster.client_of("lake-2").unwrap()));
    let (moment, read) = (now(), "SELECT * FROM jobs");
    rows_at(&lake, "acme", &moment, read);
    cut_off_the_south(&cluster);
    cluster.cut_from("lake-2", &["us-east", "eu-west", "lake-1", "store"]).unwrap();
    let cut = Instant::now();
    declare_dead(&client, "ap-south");
    eventually("it is declared dead", || {
        client.post("/v1/nodes/lake-2/declare-dead", json!({})).ok()
    });
    client.persistently(|it| it.post("/v1/tokens/revoke", json!({"id": made["id"]}))).unwrap();
    sleep(Duration::from_secs(6).saturating_sub(cut.elapsed()));
    assert_eq!(south.sql("acme", read).unwrap_err().code, "UNAVAILABLE");
    let refusal = lake.sql(&format!("acme/at/{moment}"), read).unwrap_err();
    assert!(refusal.message.contains("within its lease"), "{refusal}");

    cluster.heal().unwrap();
    for node in [south, lake] {
        eventually("it has heard", || node.sql("acme", read).err().filter(|it| it.status == 401));
    }
}

#[test]
fn edges_that_restart_one_by_one_while_cut_off_serve_under_their_peers_leases() {
    let cluster = cluster(3);
    let south = create_in_the_south(&cluster);
    cut_off_the_south(&cluster);
    for edge in edges("ap-south") {
        cluster.kill(&edge).and_then(|()| cluster.start_node(&edge)).unwrap();
        eventually("it has caught up", || cluster.client_of(&edge).ok()?.get("/ready").ok());
        south.persistently(|it| it.sql("acme", WRITE)).unwrap();
    }
}

#[test]
fn a_write_off_fences_at_once_and_recovers_nothing_while_a_lease_may_run() {
    let cluster = cluster(3);
    let (client, south) = (cluster.client(), create_in_the_south(&cluster));
    cut_off_the_south(&cluster);
    declare_dead(&client, "ap-south");
    let begin = || {
        let refusal = client.post(WRITE_OFF, json!({"recover_to": ["us-east"]})).unwrap_err();
        (refusal.code == "OUTCOME_UNKNOWN" && refusal.message.contains("leases end")).then_some(())
    };
    eventually("it says that it must wait", begin);
    let first = wait_seconds(&client);
    assert!((3900..4100).contains(&first), "{first}");
    sleep(Duration::from_secs(2));
    eventually("it says so again", begin);
    assert!(wait_seconds(&client) < first, "a repeat began the wait again");
    assert_eq!(client.get(WRITE_OFF).unwrap()["done"], 0);
    south.persistently(|it| it.sql("acme", WRITE)).unwrap();

    edges("ap-south").for_each(|edge| cluster.kill(&edge).unwrap());
    let words = ["cluster", "write-off", "--switched-off", "--recover-to", "us-east"];
    assert_eq!(printed_json(&cluster, &words)["recovered"], json!(["acme"]));
}

#[test]
fn a_repeated_word_that_a_second_region_is_off_does_not_end_the_wait_for_the_first() {
    add_a_second_region(&[true, true, false, true]);
}

#[test]
fn a_later_word_that_a_second_region_is_off_does_not_end_the_wait_for_the_first() {
    add_a_second_region(&[false, true, true]);
}

/// Each of the `words` says whether one more call has `switched_off`.
fn add_a_second_region(words: &[bool]) {
    let cluster = cluster_with(&["--regions", "4", "--latency", "0", "--lakes", "1"]);
    let client = cluster.client();
    create_in_the_south(&cluster);
    cluster.cut_from("ap-south", &["us-east", "eu-west", "us-west", "lake"]).unwrap();
    declare_dead(&client, "ap-south");
    let must_wait = |switched_off: bool| {
        let body = json!({"recover_to": ["us-east"], "switched_off": switched_off});
        eventually("it says that it must wait", || {
            let refusal = client.post(WRITE_OFF, body.clone()).unwrap_err();
            refusal.message.contains("leases end").then_some(())
        });
        assert!(wait_seconds(&client) > 3000);
    };
    must_wait(false);
    edges("us-west").for_each(|edge| cluster.kill(&edge).unwrap());
    declare_dead(&client, "us-west");
    for &switched_off in words {
        must_wait(switched_off);
    }
}

#[test]
fn a_write_off_does_not_wait_again_for_a_region_that_has_long_been_silent() {
    let cluster = with_lease("20s");
    let (client, patient) = (cluster.client(), cluster.client());
    create_in_the_south(&cluster);
    edges("ap-south").for_each(|edge| cluster.kill(&edge).unwrap());
    let killed = Instant::now();
    declare_dead(&client, "ap-south");
    sleep(Duration::from_secs(18).saturating_sub(killed.elapsed()));
    let longest_wait = std::thread::scope(|threads| {
        let post = |it: &Client| it.post(WRITE_OFF, json!({"recover_to": ["us-east"]}));
        let call = threads.spawn(move || patient.persistently(post));
        let waits = std::iter::from_fn(|| (!call.is_finished()).then(|| wait_seconds(&client)));
        let longest = waits.inspect(|_| sleep(Duration::from_millis(100))).max();
        assert_eq!(call.join().unwrap().unwrap()["recovered"], json!(["acme"]));
        longest
    });
    assert!(longest_wait < Some(15), "it waited for {longest_wait:?} s");
}
