//! Names, and the route from a name to its home.

use crate::support::{REGIONS, cluster, counted, eventually, now, rows_at};
use crate::tallies::{Tallies, status};
use serde_json::{Value, json};
use std::sync::atomic::Ordering::Relaxed;
use tidewater_dev::{Client, Failure};

const JOBS: &str = "CREATE TABLE jobs (title TEXT)";

#[test]
fn management_calls_repeat_safely_and_refuse_bad_input_with_its_cause() {
    let cluster = cluster(2);
    let (client, lake) = (cluster.client(), cluster.client_of("lake-1").unwrap());
    let published = client.publish("field", 1, JOBS).unwrap();
    assert_eq!(lake.publish("field", 1, JOBS).unwrap(), published);
    let made = client.create("acme", "us-east", Some("field")).unwrap();
    assert_eq!([&made["app"], &made["epoch"]], [&json!("field"), &json!(1)]);
    assert_eq!(lake.create("acme", "us-east", Some("field")).unwrap(), made);
    client.move_to("acme", "eu-west").unwrap();
    assert_eq!(client.move_to("acme", "eu-west").unwrap()["epoch"], 2);
    assert_eq!(client.create("acme", "us-east", Some("field")).unwrap()["region"], "eu-west");

    for (refused, code, cause) in [
        (client.create("acme", "us-east", None), "CONFLICT", "already exists"),
        (client.create("Acme", "us-east", None), "BAD_REQUEST", "not a valid"),
        (client.create("new", "mars", None), "NOT_FOUND", "eu-west, us-east"),
        (client.create("new", "us-east", Some("nope")), "NOT_FOUND", "no app called nope"),
        (client.put("/v1/databases/new", json!({})), "BAD_REQUEST", "region"),
        (client.get("/v1/databases/new"), "NOT_FOUND", "no database called new"),
        (client.delete("/v1/databases/new"), "NOT_FOUND", "no database called new"),
        (client.get("/v1/databases?limit=many"), "BAD_REQUEST", "limit"),
        (client.publish("field", 1, "CREATE TABLE b (c)"), "CONFLICT", "different text"),
        (client.publish("field", 3, ""), "CONFLICT", "next version of field is 2"),
        (client.publish("field", 0, ""), "BAD_REQUEST", "from 1"),
        (client.publish("other", 1, "CREATE TABEL"), "BAD_REQUEST", "line 1"),
        (client.get("/v1/apps/other"), "NOT_FOUND", "no app called other"),
        (client.post("/v1/nodes/nobody/drain", json!({})), "NOT_FOUND", "nobody"),
    ] {
        let failure = refused.unwrap_err();
        assert!(failure.code == code && failure.message.contains(cause), "{failure}");
    }

    let wanted = |n: usize| json!({"name": format!("w-{n:04}"), "region": REGIONS[n % 2]});
    let mut wanted: Vec<_> = (0..1500).chain([7]).map(wanted).collect();
    wanted.push(json!({"name": "lost", "region": "mars"}));
    for _ in 0..2 {
        let reply = client.post("/v1/databases", json!({"databases": wanted})).unwrap();
        assert_eq!(reply["databases"].as_array().unwrap().len(), 1501);
        assert_eq!(reply["databases"][1500], reply["databases"][7]);
        assert_eq!(reply["failed"][0]["name"], "lost");
    }
    let page = client.get("/v1/databases?prefix=w-14&region=eu-west&after=w-1401&limit=2").unwrap();
    assert_eq!([&page["databases"][0]["name"], &page["next"]], ["w-1403", "w-1405"]);
    let counts = status(&client)["regions"].as_array().cloned().unwrap();
    assert_eq!(counts.iter().map(|region| &region["databases"]).collect::<Vec<_>>(), [751, 750]);
}

#[test]
fn a_batch_is_dealt_evenly_and_a_small_region_is_listed_without_a_pass_over_all_names() {
    let cluster = cluster(2);
    let client = cluster.client();
    let region = |n: usize| REGIONS[usize::from(n % 2000 == 1999)];
    let wanted = (0..6000).map(|n| json!({"name": format!("w-{n:04}"), "region": region(n)}));
    let made =
        client.post("/v1/databases", json!({"databases": Value::from_iter(wanted)})).unwrap();
    let made = made["databases"].as_array().unwrap();
    let beside_the_first = made.iter().filter(|it| it["group"] == made[0]["group"]).count();
    // Each thousand is dealt from a start of its own.
    assert!((6 * 166..=6 * 167).contains(&beside_the_first), "{beside_the_first}");

    let page = eventually("a page fits the small budget", || {
        let slow = || counted(&cluster, "tidewater_slow_requests_total");
        let before = slow();
        let page = client.get("/v1/databases?region=eu-west&after=w-0000&limit=3").unwrap();
        (slow() == before).then_some(page)
    });
    assert_eq!([&page["databases"][0]["name"], &page["next"]], ["w-1999", "w-5999"]);
}

#[test]
fn a_name_that_is_taken_again_means_the_new_database_at_every_node() {
    let cluster = cluster(2);
    let client = cluster.client();
    let nodes = ["us-east-1", "us-east-2", "eu-west-3", "lake-2"];
    let clients = nodes.map(|node| cluster.client_of(node).unwrap());
    let mut moments = Vec::new();
    for (life, region) in ["us-east", "eu-west", "eu-west"].into_iter().enumerate() {
        let racing = std::thread::scope(|threads| {
            let create =
                |client| threads.spawn(move || Client::create(client, "acme", region, None));
            clients
                .each_ref()
                .map(create)
                .map(|thread| thread.join().unwrap().unwrap()["id"].take())
        });
        assert!(racing.iter().all(|id| *id == racing[0]), "one database has the name");
        client
            .script("acme", &format!("CREATE TABLE t (life); INSERT INTO t VALUES ({life})"))
            .unwrap();
        for client in &clients {
            assert_eq!(client.sql("acme", "SELECT * FROM t").unwrap(), json!([[life]]));
        }
        moments.push(now());
        client.delete("/v1/databases/acme").unwrap();
        client.delete("/v1/databases/acme").unwrap();
        assert_eq!(clients[life].sql("acme", "SELECT 1").unwrap_err().code, "NOT_FOUND");
    }
    for (life, moment) in moments.iter().enumerate() {
        assert_eq!(rows_at(&client, "acme", moment, "SELECT * FROM t"), json!([[life]]));
    }
}

#[test]
fn a_region_serves_without_the_catalog_and_catches_up_on_what_it_missed() {
    let cluster = cluster(3);
    let (client, outside) = (cluster.client(), cluster.client_of("eu-west-2").unwrap());
    client.publish("field", 1, JOBS).unwrap();
    client.create("acme", "us-east", Some("field")).unwrap();
    client.create("doomed", "us-east", None).unwrap();
    for other in ["eu-west", "ap-south"] {
        cluster.cut("us-east", other).unwrap();
    }
    cluster.kill("us-east-2").unwrap();
    cluster.start_node("us-east-2").unwrap();
    let restarted = cluster.client_of("us-east-2").unwrap();
    restarted.patiently(|client| client.sql("acme", "INSERT INTO jobs VALUES ('a')")).unwrap();

    let unknown = |outcome: Result<Value, _>| outcome.map_err(|f: Failure| (f.code, f.message));
    let [publish, create, delete, stranger] = std::thread::scope(|threads| {
        [
            threads.spawn(|| outside.publish("field", 2, "ALTER TABLE jobs ADD done INTEGER")),
            threads.spawn(|| outside.create("late", "us-east", Some("field"))),
            threads.spawn(|| outside.delete("/v1/databases/doomed")),
            threads.spawn(|| restarted.sql("stranger", "SELECT 1")),
        ]
        .map(|thread| unknown(thread.join().unwrap()))
    });
    let [create, delete, stranger] = [create, delete, stranger].map(Result::unwrap_err);
    assert_eq!([&create.0, &delete.0], ["OUTCOME_UNKNOWN"; 2]);
    let behind = publish.unwrap()["groups_behind"].to_string();
    assert!(behind.contains("in us-east") && !behind.contains("eu-west"), "{behind}");
    assert_eq!(stranger.0, "UNAVAILABLE", "only the catalog can say that a name is unused");

    cluster.heal().unwrap();
    for db in ["acme", "late"] {
        eventually("the driver finishes", || client.sql(db, "SELECT done FROM jobs").ok());
    }
    eventually("the name is free", || client.create("doomed", "eu-west", None).ok());
}

#[test]
fn writes_find_the_next_leader_when_one_falls_silent() {
    let cluster = cluster(1);
    let tallies = Tallies::create(&cluster.client(), "us-east", 6);
    let client = cluster.client_of("lake-1").unwrap();
    let leader = cluster.leader_of("tally-0").unwrap().name;
    tallies.written_during(&client, || {
        cluster.pause(&leader).unwrap();
        for db in &tallies.names {
            client.sql(db, "SELECT count(*) FROM marks").unwrap();
        }
    });
    cluster.resume(&leader).unwrap();
    assert_eq!(tallies.failures.load(Relaxed), 0, "reads and keyed writes are sent again");
    tallies.check(&client);
}
