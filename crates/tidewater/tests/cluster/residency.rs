//! Jurisdictions: no copy of a database reaches an edge outside its own.

use crate::one_history::wait_for_problem;
use crate::support::{cluster_with, complaint, eventually, now, rows_at, tidewater};
use crate::write_off::{declare_dead, edges};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use tidewater_dev::{Client, Cluster, Failure};
use tidewater_model::config::Role;

const SECRET: &str = "q7Zk2Lw9Xv4Tb8Rn1Hc6Ym3D";
const TWO_REGIONS: &str = "jurisdictions = { eu = ['eu-west', 'ap-south'] }";
const ONE_REGION: &str = "jurisdictions = { eu = ['eu-west'] }";

/// A cluster with the database `acme` in eu-west.
fn start(options: &[&str]) -> (Cluster, Client) {
    let cluster = cluster_with(&[&["--latency", "0"], options].concat());
    let client = cluster.client();
    client.create("acme", "eu-west", None).unwrap();
    client
        .script("acme", &format!("CREATE TABLE t(v); INSERT INTO t VALUES ('{SECRET}')"))
        .unwrap();
    (cluster, client)
}

fn regions_with_the_row(cluster: &Cluster) -> Vec<String> {
    let edges = cluster.nodes().into_iter().filter(|node| node.role == Role::Edge);
    let holders = edges.filter(|edge| !tidewater_faults::traces(&edge.dir, SECRET).is_empty());
    Vec::from_iter(BTreeSet::from_iter(holders.map(|edge| edge.region)))
}

fn members_of_eu_west(client: &Client) -> Option<String> {
    let status = client.get("/v1/status").ok()?;
    let groups = status["groups"].as_array()?.iter().filter(|it| it["region"] == "eu-west");
    let members = String::from_iter(groups.map(|it| it["members"].to_string()));
    (status["healthy"] == true).then_some(members)
}

#[track_caller]
fn assert_refused(outcome: Result<Value, Failure>, why: &str) {
    let failure = outcome.unwrap_err();
    assert!(failure.code == "CONFLICT" && failure.message.contains(why), "{failure}");
}

fn bury(cluster: &Cluster, edge: &str) {
    cluster.kill(edge).unwrap();
    let path = format!("/v1/nodes/{edge}/declare-dead");
    eventually("it is declared dead", || cluster.client().post(&path, json!({})).ok());
}

fn edit_file(cluster: &Cluster, edit: impl Fn(String) -> String) {
    let (file, staged) = (cluster.dir().join("cluster.toml"), cluster.dir().join("staged.toml"));
    std::fs::write(&staged, edit(std::fs::read_to_string(&file).unwrap())).unwrap();
    std::fs::rename(staged, file).unwrap();
}

#[test]
fn moves_forks_and_evacuations_stay_inside() {
    let (cluster, client) = start(&["--set", TWO_REGIONS]);
    let outside = "must stay in jurisdiction eu (ap-south, eu-west), and us-east is outside it";
    let evacuate = |region: &str, to: Value| {
        client.persistently(|it| {
            it.post(&format!("/v1/regions/{region}/evacuate"), json!({"to": to}))
        })
    };
    let fork = |db: &str, region: &str, at: &str| {
        let body = json!({"name": format!("{db}-copy"), "region": region, "at": at});
        client.patiently(|it| it.post(&format!("/v1/history/{db}/fork"), body.clone()))
    };
    assert!(complaint(&cluster, &["db", "move", "acme", "us-east"]).contains(outside));
    assert_refused(fork("acme", "us-east", "now"), outside);
    assert_refused(evacuate("eu-west", json!(["ap-south", "us-east"])), outside);
    assert_refused(evacuate("us-east", Value::Null), "could never leave again");
    assert_eq!(regions_with_the_row(&cluster), ["eu-west"]);

    // One that moves in is bound from then on, with all of its past, even once it is deleted.
    client.create("guest", "us-east", None).unwrap();
    let abroad = now();
    client.persistently(|it| it.move_to("guest", "ap-south")).unwrap();
    assert_refused(client.move_to("guest", "us-east"), outside);
    client.delete("/v1/databases/guest").unwrap();
    assert_refused(fork("guest", "us-east", &abroad), outside);

    fork("acme", "ap-south", "now").unwrap();
    assert_eq!(evacuate("eu-west", Value::Null).unwrap()["moved"], 1);
    assert_eq!(client.get("/v1/regions/eu-west").unwrap()["to"], json!(["ap-south"]));
    assert_refused(evacuate("ap-south", Value::Null), "which has none of us-east");
    assert_refused(client.post("/v1/nodes/ap-south-1/drain", json!({})), "leave jurisdiction eu");
    assert!(!regions_with_the_row(&cluster).contains(&"us-east".into()));
}

#[test]
fn a_dead_edge_is_replaced_inside_and_a_lost_region_is_recovered_inside() {
    let (cluster, client) = start(&["--regions", "4", "--set", TWO_REGIONS]);
    bury(&cluster, "eu-west-3");
    let members = eventually("the dead edge is replaced", || {
        members_of_eu_west(&client).filter(|it| !it.contains("eu-west-3"))
    });
    assert!(!members.contains("us-east") && !members.contains("us-west"), "{members}");

    rows_at(&client, "acme", &now(), "SELECT v FROM t");
    edges("eu-west").take(2).for_each(|edge| cluster.kill(&edge).unwrap());
    declare_dead(&client, "eu-west");
    let write_off = |to: &[&str]| {
        let body = json!({"recover_to": to, "switched_off": true});
        client.persistently(|it| it.post("/v1/lake/write-off", body.clone()))
    };
    assert_refused(write_off(&["us-east"]), "must stay in jurisdiction eu");
    let reply = write_off(&["us-east", "us-west", "ap-south"]).unwrap();
    assert_eq!(reply["losses"][0]["region"], "ap-south");
    let rows = client.persistently(|it| it.sql("acme", "SELECT v FROM t")).unwrap();
    assert_eq!(rows, json!([[SECRET]]));
    assert_eq!(regions_with_the_row(&cluster), ["ap-south", "eu-west"]);
}

#[test]
fn a_reseed_rebuilds_a_database_only_once_a_group_inside_can_take_it() {
    let (cluster, client) = start(&["--regions", "2", "--edges", "2"]);
    rows_at(&client, "acme", &now(), "SELECT v FROM t");
    edit_file(&cluster, |text| format!("{ONE_REGION}\n{text}"));
    wait_for_problem(&cluster, "is outside jurisdiction eu");
    cluster.put_back(&["eu-west", "us-east"]).unwrap();
    let reseed = || tidewater(&cluster, &["lake", "reseed", "--yes"]);
    eventually("the reseed says why it can't", || {
        let complaint = String::from_utf8(reseed().stderr).unwrap();
        (complaint.contains("acme") && complaint.contains("stay in jurisdiction eu")).then_some(())
    });
    assert_eq!(regions_with_the_row(&cluster), [""; 0]);

    cluster.add_node("eu-west-3", "eu-west").unwrap();
    eventually("it joins", || client.post("/v1/nodes/eu-west-3/add", json!({})).ok());
    eventually("the reseed ends", || reseed().status.success().then_some(()));
    let rows = client.persistently(|it| it.sql("acme", "SELECT v FROM t")).unwrap();
    assert_eq!(rows, json!([[SECRET]]));
    assert_eq!(regions_with_the_row(&cluster), ["eu-west"]);
}

#[test]
fn a_spanning_region_spans_inside() {
    let (cluster, client) = start(&["--spanning", "eu-west", "--set", TWO_REGIONS]);
    let members = eventually("the cluster is healthy", || members_of_eu_west(&client));
    assert_eq!(members.matches("ap-south").count(), 6, "{members}");
    assert_eq!(regions_with_the_row(&cluster), ["ap-south", "eu-west"]);
}

#[test]
fn a_group_with_no_spare_inside_waits_and_status_says_why() {
    let (cluster, client) = start(&["--set", ONE_REGION]);
    bury(&cluster, "eu-west-3");
    wait_for_problem(&cluster, "jurisdiction eu has too few edges for the groups of eu-west");
    // The driver replaces an edge that died later, so it has had its chance with the first.
    bury(&cluster, "ap-south-3");
    eventually("the other region has borrowed", || {
        let groups = client.get("/v1/status").ok()?["groups"].take();
        let members =
            String::from_iter(groups.as_array()?.iter().map(|it| it["members"].to_string()));
        (members.contains("eu-west-3") && !members.contains("ap-south-3")).then_some(())
    });
    client.persistently(|it| it.sql("acme", "INSERT INTO t SELECT v FROM t")).unwrap();
    assert_eq!(regions_with_the_row(&cluster), ["eu-west"]);
}

#[test]
fn copies_that_are_outside_when_the_setting_is_added_are_named_and_move_in() {
    let (cluster, client) = start(&["--regions", "2", "--edges", "2"]);
    client.create("guest", "us-east", None).unwrap();
    edit_file(&cluster, |text| format!("{ONE_REGION}\n{text}"));
    wait_for_problem(&cluster, "is outside jurisdiction eu, and holds copies of these groups");
    assert_refused(client.create("new", "eu-west", None), "eu has fewer than three edges");
    assert_refused(client.move_to("guest", "eu-west"), "eu has fewer than three edges");
    client.sql("acme", "INSERT INTO t VALUES (2)").unwrap();

    edit_file(&cluster, |text| text.replace(ONE_REGION, ""));
    eventually("it binds no more", || client.create("new", "eu-west", None).ok());
    edit_file(&cluster, |text| format!("{ONE_REGION}\n{text}"));
    wait_for_problem(&cluster, "is outside jurisdiction eu");

    cluster.add_node("eu-west-3", "eu-west").unwrap();
    eventually("it joins", || client.post("/v1/nodes/eu-west-3/add", json!({})).ok());
    eventually("all is inside", || {
        members_of_eu_west(&client).filter(|it| !it.contains("us-east"))
    });
    client.persistently(|it| it.move_to("guest", "eu-west")).unwrap();
    assert_eq!(client.sql("acme", "SELECT v FROM t").unwrap(), json!([[SECRET], [2]]));
}
