//! `tidewater dev` and its subcommands.

use crate::support::*;
use serde_json::json;

#[test]
fn a_restart_keeps_everything() {
    let mut cluster = cluster(2);
    let client = cluster.client();
    client.create("acme", REGIONS[1], None).unwrap();
    client.script("acme", "CREATE TABLE t(v); INSERT INTO t VALUES ('first')").unwrap();
    let before = now();
    client.sql("acme", "UPDATE t SET v = 'second'").unwrap();

    cluster.stop();
    assert!(cluster.nodes().iter().all(|node| node.pid.is_none()));
    cluster.start_again().unwrap();

    let client = cluster.client();
    assert_eq!(client.sql("acme", "SELECT v FROM t").unwrap(), json!([["second"]]));
    assert_eq!(rows_at(&client, "acme", &before, "SELECT v FROM t"), json!([["first"]]));
}

#[test]
fn a_lake_node_that_has_been_started_listens_unless_it_waits_for_the_store() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--store-latency", "200"]);
    let restart = || {
        cluster.kill("lake-1").unwrap();
        printed(&cluster, &["dev", "start", "lake-1", "--dir", cluster.dir().to_str().unwrap()]);
    };
    let door = cluster.manifest().node("lake-1").unwrap().url.replace("http://", "");
    let listens = || std::net::TcpStream::connect(door.trim_end_matches('/')).is_ok();
    restart();
    assert!(listens());
    cluster.cut("lake-1", "store").unwrap();
    restart();
    assert!(!listens());
    cluster.pause("store").and_then(|()| cluster.heal()).unwrap();
    restart();
    assert!(!listens());
}

#[test]
fn a_node_that_is_started_just_after_it_was_killed_gets_a_new_process() {
    let cluster = cluster(1);
    let pid = || cluster.manifest().node("us-east-2").unwrap().pid;
    for _ in 0..20 {
        let killed = pid();
        cluster.signal("us-east-2", rustix::process::Signal::KILL).unwrap();
        cluster.start_node("us-east-2").unwrap();
        assert!(pid().is_some() && pid() != killed);
    }
}

#[test]
fn a_dead_node_stays_down_until_it_is_asked_for() {
    let cluster = cluster(1);
    let dir = cluster.dir().to_str().unwrap();
    let node = || cluster.manifest().node("us-east-2").unwrap().clone();
    cluster.client().create("acme", REGIONS[0], None).unwrap();
    cluster.kill("us-east-2").unwrap();
    std::fs::remove_dir_all(node().dir).unwrap();
    assert_eq!(node().pid, None);

    assert!(tidewater(&cluster, &["dev", "start", "us-east-2", "--dir", dir]).status.success());
    assert!(node().pid.is_some());
    let client = cluster.client_of("us-east-2").unwrap();
    assert_eq!(client.patiently(|client| client.sql("acme", "SELECT 7")).unwrap(), json!([[7]]));

    for (arguments, complaint) in [
        (&["dev", "start", "nobody", "--dir", dir][..], "there is no node \"nobody\""),
        (&["dev", "cut", "lake", "mars", "--dir", dir], "\"mars\" is not a node"),
        (&["dev", "--port", "0", "--dir", dir], "a cluster is running"),
    ] {
        let output = tidewater(&cluster, arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(complaint), "{message}");
    }
}

#[test]
fn a_changed_number_of_shards_is_refused_unless_a_resharding_could_give_it() {
    let mut cluster = cluster(1);
    cluster.stop();
    let file = cluster.dir().join("cluster.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, text.replace("shards = 8", "shards = 12")).unwrap();
    let refusal = cluster.start_again().unwrap_err().to_string();
    assert!(refusal.contains("set it back to 8"), "{refusal}");
    cluster.stop();
    std::fs::write(&file, text.replace("shards = 8", "shards = 16")).unwrap();
    cluster.start_again().unwrap();
    assert_eq!(cluster.client().patiently(|it| it.get("/v1/lake")).unwrap()["shards"], 8);
}

#[test]
fn any_setting_can_be_given_and_a_wrong_one_is_named() {
    let cluster = cluster_with(&["--regions", "1", "--set", "lake.shards = 3"]);
    let settings = std::fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let lake = &settings.parse::<toml::Table>().unwrap()["lake"];
    assert_eq!((&lake["shards"], &lake["grace_seconds"]), (&3.into(), &5400.into()));

    let dir = cluster.dir().join("another");
    for (setting, cause) in
        [("lake.shard = 3", "unknown field"), ("edge.idempotency_key_seconds = 5", "at least 300")]
    {
        let arguments = ["dev", "--port", "0", "--dir", dir.to_str().unwrap(), "--set", setting];
        assert!(complaint(&cluster, &arguments).contains(cause));
    }
}
