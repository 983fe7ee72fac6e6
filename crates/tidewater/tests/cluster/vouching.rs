//! A group whose members have all restarted serves only once somebody has vouched for it.

use crate::one_history::wait_for_problem;
use crate::support::{cluster, eventually, now, printed, rows_at, tidewater};
use serde_json::json;
use tidewater_dev::{Cluster, copy_folder};

const EDGES: [&str; 3] = ["us-east-1", "us-east-2", "us-east-3"];

fn with_a_row() -> Cluster {
    let cluster = cluster(1);
    let client = cluster.client();
    client.create("acme", "us-east", None).unwrap();
    client
        .persistently(|it| it.sql("acme", "CREATE TABLE IF NOT EXISTS jobs AS SELECT 1"))
        .unwrap();
    cluster
}

fn serves(cluster: &Cluster) {
    let rows = eventually("it serves", || cluster.client().sql("acme", "SELECT * FROM jobs").ok());
    assert_eq!(rows, json!([[1]]));
}

fn status(cluster: &Cluster) -> String {
    String::from_utf8(tidewater(cluster, &["status"]).stdout).unwrap()
}

fn restart(cluster: &Cluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| cluster.kill(node).unwrap());
    nodes.iter().for_each(|node| cluster.start_node(node).unwrap());
}

#[test]
fn a_region_that_restarts_without_the_lake_waits_for_an_operator() {
    let cluster = with_a_row();
    cluster.cut("us-east", "lake").unwrap();
    restart(&cluster, &EDGES);
    let is_waiting = |text: &str| text.contains("6 of the groups in us-east has restarted");
    let said =
        eventually("status names the wait", || Some(status(&cluster)).filter(|it| is_waiting(it)));
    assert!(said.contains("tidewater cluster vouch us-east"), "{said}");
    for _ in 0..2 {
        let refusal = cluster.client().sql("acme", "SELECT * FROM jobs").unwrap_err();
        assert_eq!(refusal.code, "UNAVAILABLE");
    }
    let is_ready = |edge| cluster.client_of(edge).unwrap().get("/ready").is_ok();
    assert_eq!(EDGES.map(is_ready), [false; 3]);
    eventually("the wait ends", || {
        printed(&cluster, &["cluster", "vouch", "us-east"]);
        cluster.client().sql("acme", "SELECT * FROM jobs").ok()
    });
    let said = status(&cluster);
    assert!(said.contains("every member of the catalog has restarted"), "{said}");
    assert!(!said.contains("bring back two"), "{said}");
    eventually("the edges are ready", || (EDGES.map(is_ready) == [true; 3]).then_some(()));
}

#[test]
fn a_running_lake_node_vouches_without_the_store() {
    let cluster = with_a_row();
    cluster.kill("store").unwrap();
    restart(&cluster, &EDGES);
    serves(&cluster);
}

#[test]
fn a_rolling_restart_without_the_lake_goes_on_serving() {
    let cluster = with_a_row();
    cluster.cut("us-east", "lake").unwrap();
    for edge in EDGES {
        restart(&cluster, &[edge]);
        eventually("it has caught up", || cluster.client_of(edge).ok()?.get("/ready").ok());
        serves(&cluster);
    }
}

#[test]
fn a_group_that_lost_writes_which_the_lake_never_had_stops_until_it_is_reseeded() {
    let cluster = cluster(3);
    let client = cluster.client();
    client.create("acme", "eu-west", None).unwrap();
    client
        .persistently(|it| it.sql("acme", "CREATE TABLE IF NOT EXISTS jobs AS SELECT 1"))
        .unwrap();
    rows_at(&client, "acme", &now(), "SELECT 1");
    cluster.back_up(&["eu-west"]).unwrap();
    cluster.cut("eu-west", "lake").unwrap();
    client.persistently(|it| it.sql("acme", "UPDATE jobs SET rowid = 2")).unwrap();
    // A mark is due within 5 s.
    eventually("the lake is late", || {
        let status = client.get("/v1/status").ok()?;
        let lags = status["groups"].as_array()?.iter().filter_map(|it| it["lag_seconds"].as_f64());
        (lags.fold(0.0, f64::max) > 20.0).then_some(())
    });
    cluster.put_back(&["eu-west"]).unwrap();
    eventually("it stops", || status(&cluster).contains("lacks writes that it took").then_some(()));
    cluster.heal().unwrap();
    assert_eq!(client.sql("acme", "SELECT * FROM jobs").unwrap_err().code, "UNAVAILABLE");
    eventually("it is reseeded", || {
        tidewater(&cluster, &["lake", "reseed", "--yes"]).status.success().then_some(())
    });
    serves(&cluster);
    restart(&cluster, &["eu-west-1", "eu-west-2", "eu-west-3"]);
    serves(&cluster);
}

#[test]
fn two_members_that_restart_without_the_lake_serve_on_the_word_of_the_third() {
    let cluster = with_a_row();
    cluster.cut("us-east", "lake").unwrap();
    restart(&cluster, &EDGES[1..]);
    serves(&cluster);
}

#[test]
fn a_catalog_that_lost_writes_which_the_lake_never_had_stops_until_it_is_reseeded() {
    let cluster = cluster(3);
    let client = cluster.client_of("us-east-2").unwrap();
    let catalog = || Some(client.get("/v1/status").ok()?["groups"][0].take());
    let members = eventually("status answers", catalog)["members"].take();
    let members: Vec<_> = members.as_array().unwrap().iter().flat_map(|it| it.as_str()).collect();
    cluster.back_up(&members).unwrap();
    cluster.kill("store").unwrap();
    client.persistently(|it| it.create("born", "eu-west", None)).unwrap();
    client.persistently(|it| it.sql("born", "CREATE TABLE IF NOT EXISTS t AS SELECT 1")).unwrap();
    // A mark is due within 5 s. No lake node is left to remember the writes.
    eventually("the lake is late", || (catalog()?["lag_seconds"].as_f64()? > 20.0).then_some(()));
    ["lake-1", "lake-2"].into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.put_back(&members).unwrap();
    ["store", "lake-1", "lake-2"].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait_for_problem(&cluster, "the catalog has stopped");
    eventually("it is reseeded", || {
        tidewater(&cluster, &["lake", "reseed", "--yes"]).status.success().then_some(())
    });
    client.persistently(|it| it.get("/v1/databases/born")).unwrap();
    assert_eq!(client.persistently(|it| it.sql("born", "SELECT * FROM t")).unwrap(), json!([[1]]));
}

#[test]
fn a_group_that_lost_writes_which_no_other_node_heard_of_serves_no_old_rows() {
    crate::open_bug::fails_with("it served old rows", || {
        let cluster = with_a_row();
        rows_at(&cluster.client(), "acme", &now(), "SELECT 1");
        cluster.back_up(&["us-east"]).unwrap();
        ["lake-1", "lake-2"].into_iter().for_each(|node| cluster.kill(node).unwrap());
        cluster.client().persistently(|it| it.sql("acme", "UPDATE jobs SET rowid = 2")).unwrap();
        cluster.put_back(&["us-east"]).unwrap();
        ["lake-1", "lake-2"].into_iter().for_each(|node| cluster.start_node(node).unwrap());
        let read = eventually("it serves or stops", || {
            let read = cluster.client().sql("acme", "SELECT rowid FROM jobs");
            let is_final = read.as_ref().err().is_none_or(|it| it.message.contains("has stopped"));
            is_final.then(|| read.ok())
        });
        assert!(read != Some(json!([[1]])), "it served old rows");
    });
}

const ON_COPIES: &str = "have started on copies of their folders";

fn waits_for_an_operator(cluster: &Cluster) {
    wait_for_problem(cluster, ON_COPIES);
    let refusal = eventually("the home says why it waits", || {
        let refusal = cluster.client().sql("acme", "SELECT rowid FROM jobs").unwrap_err();
        refusal.message.contains("tidewater lake reseed").then_some(refusal)
    });
    assert_eq!(refusal.code, "UNAVAILABLE");
}

/// Stops the nodes together, and starts them on copies of what they had then.
fn move_folders(cluster: &Cluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| cluster.kill(node).unwrap());
    for dir in nodes.iter().map(|node| cluster.dir().join(node)) {
        copy_folder(&dir, &dir.with_extension("old")).unwrap();
        std::fs::remove_dir_all(&dir).unwrap();
        std::fs::rename(dir.with_extension("old"), dir).unwrap();
    }
    nodes.iter().for_each(|node| cluster.start_node(node).unwrap());
}

#[test]
fn a_group_that_was_put_back_from_files_serves_no_old_rows_though_nobody_heard_of_the_rest() {
    // In the second, one member's copy is all that is left.
    for copied in ["us-east", "us-east-2"] {
        let cluster = with_a_row();
        let (client, held) = (cluster.client(), now());
        rows_at(&client, "acme", &held, "SELECT 1");
        cluster.back_up(&[copied]).unwrap();
        ["lake-1", "lake-2"].into_iter().for_each(|node| cluster.kill(node).unwrap());
        client.persistently(|it| it.sql("acme", "UPDATE jobs SET rowid = 2")).unwrap();
        let lost = now();
        cluster.put_back_files(&["us-east"]).unwrap();
        ["lake-1", "lake-2"].into_iter().for_each(|node| cluster.start_node(node).unwrap());
        waits_for_an_operator(&cluster);
        if copied == "us-east" {
            restart(&cluster, &EDGES);
            waits_for_an_operator(&cluster);
        }

        eventually("it is reseeded", || {
            tidewater(&cluster, &["lake", "reseed", "--yes"]).status.success().then_some(())
        });
        serves(&cluster);
        assert_eq!(rows_at(&client, "acme", &held, "SELECT rowid FROM jobs"), json!([[1]]));
        let read = client.patiently(|it| it.sql(&format!("acme/at/{lost}"), "SELECT * FROM jobs"));
        assert_eq!(read.unwrap_err().code, "PAST_RETENTION");
    }
}

#[test]
fn folders_that_are_moved_need_an_operators_word_only_if_most_move_at_once() {
    let cluster = with_a_row();
    // Only a node whose groups have all been vouched for lists none after the time.
    let is_vouched = |edge: &str| {
        let origin = std::fs::read_to_string(cluster.dir().join(edge).join("origin")).ok()?;
        let born = cluster.dir().join(edge).join("origin").metadata().ok()?.created().ok()?;
        let born = born.duration_since(std::time::UNIX_EPOCH).ok()?.as_nanos().to_string();
        (origin.rsplit_once(' ')?.0 == born).then_some(())
    };
    for edge in EDGES {
        move_folders(&cluster, &[edge]);
        eventually("it is vouched for", || is_vouched(edge));
        serves(&cluster);
    }
    cluster.kill(EDGES[0]).and_then(|()| cluster.kill(EDGES[1])).unwrap();
    move_folders(&cluster, &EDGES[2..]);
    EDGES.iter().for_each(|edge| cluster.start_node(edge).unwrap());
    eventually("it is vouched for", || is_vouched(EDGES[2]));
    serves(&cluster);

    move_folders(&cluster, &EDGES);
    waits_for_an_operator(&cluster);
    eventually("the wait ends", || {
        printed(&cluster, &["cluster", "vouch"]);
        EDGES.into_iter().try_for_each(is_vouched)
    });
    serves(&cluster);
    restart(&cluster, &EDGES);
    serves(&cluster);
}
