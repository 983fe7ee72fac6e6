//! Moves and evacuations, with clients writing throughout.

use crate::support::{cluster, cluster_with, eventually};
use crate::tallies::{Tallies, await_health, groups};
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tidewater_dev::{Client, Failure};

fn evacuate(client: &Client, region: &str, to: &[&str]) -> Result<Value, Failure> {
    client.post(&format!("/v1/regions/{region}/evacuate"), json!({"to": to}))
}

fn names_in(client: &Client, region: &str) -> usize {
    let page = client.get(&format!("/v1/databases?region={region}")).unwrap();
    page["databases"].as_array().unwrap().len()
}

/// A group's list of former leaders doesn't count.
fn names_us_east(mut groups: serde_json::Value) -> bool {
    groups.as_array_mut().unwrap().iter_mut().for_each(|group| drop(group["leaders"].take()));
    groups.to_string().contains("us-east")
}

#[test]
fn an_emptied_region_can_be_destroyed_the_moment_its_evacuation_returns() {
    let mut cluster = cluster(3);
    let (client, inside) = (cluster.client_of("eu-west-2").unwrap(), cluster.client());
    let tallies = Tallies::create(&client, "us-east", 60);
    // This node is left with routes into the dead region.
    let bystander = cluster.client_of("ap-south-3").unwrap();
    tallies.check(&bystander);
    tallies.written_during(&client, || {
        assert_eq!(evacuate(&inside, "us-east", &[]).unwrap(), json!({"moved": 60}));
        for node in cluster.nodes().iter().filter(|node| node.region == "us-east") {
            cluster.kill(&node.name).unwrap();
            std::fs::remove_dir_all(&node.dir).unwrap();
        }
    });
    assert_eq!(tallies.failures.load(Relaxed), 0);
    tallies.check(&bystander);
    assert!(names_in(&client, "eu-west") > 0 && names_in(&client, "ap-south") > 0);
    assert_eq!(evacuate(&client, "us-east", &[]).unwrap(), json!({"moved": 60}));
    assert!(!names_us_east(await_health(&client)["groups"].take()));
    for refused in [client.create("new", "us-east", None), client.move_to("tally-0", "us-east")] {
        assert!(refused.unwrap_err().message.contains("region reopen us-east"));
    }

    // The catalog is found again with its first members gone or empty, and new groups get the app.
    cluster.stop();
    cluster.start_again().unwrap();
    let client = cluster.client();
    client.post("/v1/regions/us-east/reopen", json!({})).unwrap();
    assert_eq!(client.move_to("tally-0", "us-east").unwrap()["epoch"], 3);
    client.create("new", "us-east", Some("tallies")).unwrap();
    tallies.check(&client);
}

#[test]
fn an_evacuation_outlives_its_driver_and_its_caller() {
    let cluster = cluster_with(&["--regions", "3", "--latency", "20-40"]);
    let client = cluster.client_of("ap-south-2").unwrap();
    let tallies = Tallies::create(&client, "eu-west", 30);
    let driver = groups(&client)[0]["leader"].as_str().unwrap().to_owned();
    let caller = cluster.client_of(&driver).unwrap();
    let state = || client.patiently(|client| client.get("/v1/regions/eu-west")).unwrap();
    tallies.written_during(&client, || {
        std::thread::scope(|threads| {
            let call = threads.spawn(|| evacuate(&caller, "eu-west", &["ap-south"]));
            eventually("it has begun", || (state()["state"] == "evacuating").then_some(()));
            cluster.kill(&driver).unwrap();
            assert_eq!(call.join().unwrap().unwrap_err().status, 0);
        });
        cluster.start_node(&driver).unwrap();
        eventually("it finishes by itself", || (state()["state"] == "evacuated").then_some(()));
    });
    assert_eq!(evacuate(&client, "eu-west", &[]).unwrap(), json!({"moved": 30}));
    assert_eq!(names_in(&client, "ap-south"), 30);
    tallies.check(&client);
}

#[test]
fn a_move_that_cannot_work_is_refused_with_its_cause_and_the_database_keeps_serving() {
    let cluster = cluster(3);
    let client = cluster.client();
    let tallies = Tallies::create(&client, "us-east", 1);
    for other in ["us-east", "eu-west"] {
        cluster.cut("ap-south", other).unwrap();
    }
    tallies.written_during(&client, || {
        for (refused, code, cause) in [
            (client.move_to("tally-0", "mars"), "NOT_FOUND", "no region called mars"),
            (client.move_to("tally-0", "ap-south"), "UNAVAILABLE", "ap-south is unreachable"),
            (evacuate(&client, "us-east", &["ap-south"]), "UNAVAILABLE", "ap-south is unreachable"),
            (evacuate(&client, "us-east", &["us-east"]), "BAD_REQUEST", "its own target"),
            (evacuate(&client, "ap-south", &[]), "UNAVAILABLE", "ap-south is unreachable"),
        ] {
            let failure = refused.unwrap_err();
            assert!(failure.code == code && failure.message.contains(cause), "{failure}");
        }
    });
    cluster.heal().unwrap();
    assert_eq!(tallies.failures.load(Relaxed), 0);
    assert_eq!(client.get("/v1/databases/tally-0").unwrap()["epoch"], 1);
    assert_eq!(client.get("/v1/regions/us-east").unwrap()["state"], "open");
    tallies.check(&client);
}

#[test]
fn rival_moves_a_publish_and_a_delete_leave_one_home_and_one_history() {
    let cluster = cluster_with(&["--regions", "3", "--latency", "10-20"]);
    let client = cluster.client();
    let tallies = Tallies::create(&client, "us-east", 2);
    client.create("doomed", "us-east", None).unwrap();
    cluster.cut("lake", "store").unwrap();
    let elsewhere = cluster.client_of("eu-west-3").unwrap();
    tallies.written_during(&client, || {
        std::thread::scope(|threads| {
            for db in &tallies.names {
                threads.spawn(|| client.move_to(db, "eu-west").unwrap());
                threads.spawn(|| elsewhere.move_to(db, "ap-south").unwrap());
            }
            threads.spawn(|| client.publish("tallies", 2, "CREATE TABLE notes (a)").unwrap());
            threads.spawn(|| elsewhere.delete("/v1/databases/doomed").unwrap());
            threads.spawn(|| drop(client.move_to("doomed", "eu-west")));
        });
        assert_eq!(client.move_to("tally-0", "us-east").unwrap()["epoch"], 4);
    });
    cluster.heal().unwrap();
    assert_eq!(tallies.failures.load(Relaxed), 0);
    let nodes = cluster.nodes();
    for db in &tallies.names {
        assert_eq!(nodes.iter().filter(|node| node.leads(&client, db)).count(), 1);
        client.sql(db, "SELECT * FROM notes").unwrap();
    }
    assert_eq!(client.sql("doomed", "SELECT 1").unwrap_err().code, "NOT_FOUND");
    tallies.check(&client);
}

#[test]
fn the_catalog_is_found_after_all_its_first_members_have_been_evacuated_and_emptied() {
    let cluster = cluster(1);
    let tallies = Tallies::create(&cluster.client(), "us-east", 3);
    for node in ["oslo-1", "oslo-2", "oslo-3"] {
        cluster.add_node(node, "oslo").unwrap();
        let add = || cluster.client().post(&format!("/v1/nodes/{node}/add"), json!({})).ok();
        eventually("the node is known", add);
    }
    let client = cluster.client_of("oslo-2").unwrap();
    tallies.written_during(&client, || evacuate(&client, "us-east", &[]).unwrap());
    let emptied = ["us-east-1", "us-east-2", "us-east-3", "lake-1"];
    for node in emptied {
        cluster.kill(node).unwrap();
        std::fs::remove_dir_all(cluster.dir().join(node)).unwrap();
    }
    emptied.iter().for_each(|node| cluster.start_node(node).unwrap());
    // Long enough for them to found a second catalog, if they were going to.
    std::thread::sleep(std::time::Duration::from_secs(2));
    for node in ["us-east-1", "lake-1", "oslo-3"] {
        let client = cluster.client_of(node).unwrap();
        assert_eq!(names_in(&client, "oslo"), 3, "{node} has found the one catalog");
        tallies.check(&client);
    }
}

#[test]
fn an_evacuation_takes_other_regions_members_along() {
    let cluster = cluster_with(&["--regions", "3", "--latency", "0", "--spanning", "eu-west"]);
    let client = cluster.client_of("eu-west-2").unwrap();
    let tallies = Tallies::create(&client, "eu-west", 6);
    tallies.written_during(&client, || {
        assert_eq!(evacuate(&client, "us-east", &[]).unwrap(), json!({"moved": 0}));
        assert!(!names_us_east(json!(groups(&client))));
        for node in ["us-east-1", "us-east-2", "us-east-3", "ap-south-1"] {
            cluster.kill(node).unwrap();
        }
    });
    tallies.check(&client);
}

#[test]
fn retired_groups_leave_their_nodes_even_one_that_was_down() {
    let cluster = cluster(2);
    let (client, old) = (cluster.client(), cluster.client_of("eu-west-1").unwrap());
    client.create("acme", "eu-west", None).unwrap();
    old.script("acme", "CREATE TABLE t (v); INSERT INTO t VALUES (7)").unwrap();
    cluster.kill("eu-west-3").unwrap();
    client.post("/v1/regions/eu-west/evacuate", json!({})).unwrap();
    cluster.start_node("eu-west-3").unwrap();
    let is_bare = |node: &&Value| {
        let folder = cluster.dir().join(node["name"].as_str().unwrap()).join("groups");
        node["groups"] == 0 && folder.read_dir().into_iter().flatten().count() == 0
    };
    let all_are_bare = || {
        let status = client.get("/v1/status").ok()?;
        (status["nodes"].as_array()?.iter().filter(is_bare).count() == 3).then_some(())
    };
    eventually("the region's edges have no groups", all_are_bare);
    assert_eq!(old.sql("acme", "SELECT v FROM t").unwrap(), json!([[7]]));

    cluster.kill("eu-west-2").unwrap();
    cluster.start_node("eu-west-2").unwrap();
    eventually("a restart brings none back", all_are_bare);
    client.post("/v1/regions/eu-west/reopen", json!({})).unwrap();
    client.move_to("acme", "eu-west").unwrap();
    assert_eq!(old.sql("acme", "SELECT v FROM t").unwrap(), json!([[7]]));
}

#[test]
fn a_rollout_counts_each_database_once_during_an_evacuation() {
    const DATABASES: u64 = 300;
    let cluster = cluster_with(&["--regions", "3", "--latency", "60-120"]);
    let client = cluster.client_of("eu-west-2").unwrap();
    client.publish("field", 1, "CREATE TABLE jobs(title)").unwrap();
    let wanted = |n| json!({"name": format!("acme-{n}"), "region": "us-east", "app": "field"});
    client.create_all(&Vec::from_iter((0..DATABASES).map(wanted))).unwrap();
    let is_done = AtomicBool::new(false);
    let watch = || {
        while !is_done.load(Relaxed) {
            let rollout = client.patiently(|it| it.get("/v1/apps/field")).unwrap();
            if rollout["groups_not_answering"] == json!([]) {
                assert_eq!(rollout["versions"][0]["databases"], DATABASES);
            }
        }
    };
    std::thread::scope(|scope| {
        // Both ends hold a database for only a round trip or two.
        (0..16).for_each(|_| _ = scope.spawn(watch));
        let evacuated = client.patiently(|it| evacuate(it, "us-east", &[]));
        is_done.store(true, Relaxed);
        evacuated.unwrap();
    });
}

#[test]
fn a_region_reopens_while_releases_go_on() {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    let cluster = crate::support::cluster_with(&["--regions", "2", "--latency", "60-60"]);
    let (client, is_open) = (cluster.client(), AtomicBool::new(false));
    let publish = |app: u32, version: u32| {
        let sql = format!("CREATE TABLE t{version}(a)");
        client.persistently(|it| it.publish(&format!("app{app}"), version, &sql)).unwrap();
    };
    std::thread::scope(|threads| {
        for first in 0..10 {
            threads.spawn(move || (first..200).step_by(10).for_each(|app| publish(app, 1)));
        }
    });
    client.persistently(|it| it.post("/v1/regions/eu-west/evacuate", json!({}))).unwrap();
    std::thread::scope(|threads| {
        threads.spawn(|| {
            client.persistently(|it| it.post("/v1/regions/eu-west/reopen", json!({}))).unwrap();
            is_open.store(true, Relaxed);
        });
        // Giving a group every app in turn takes 12 s.
        for version in 2.. {
            assert!(version < 14, "the region has not reopened");
            for _ in 0..50 {
                if is_open.load(Relaxed) {
                    return;
                }
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
            publish(0, version);
        }
    });
}
