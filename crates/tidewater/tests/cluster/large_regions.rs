//! What a region of many edges and groups sends, counted by its nodes' metrics.

use crate::support::{REGIONS, cluster_with, eventually, query_now};
use crate::tallies::status;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tidewater_catalog::Keepers;
use tidewater_dev::{Client, Cluster, Node};
use tidewater_model::config::Role;

const EDGES: u64 = 15;
const DATABASES: u64 = 90;
const QUESTIONS: &str = "tidewater_name_questions_total";
const CATALOG_LOOKUPS: &str = "tidewater_name_lookups_total{in=\"catalog\"}";

fn edges(cluster: &Cluster) -> Vec<Node> {
    cluster
        .nodes()
        .into_iter()
        .filter(|node| node.role == Role::Edge && node.pid.is_some())
        .collect()
}

fn sum(cluster: &Cluster, metric: &str) -> u64 {
    let of = |edge: &Node| {
        let text = Client::new(&edge.url).get("/metrics").unwrap();
        let mut lines = text.as_str().unwrap().lines();
        lines.find_map(|line| line.strip_prefix(metric)?.trim().parse().ok()).unwrap_or(0)
    };
    edges(cluster).iter().map(of).sum()
}

/// How much each of the metrics grows by, over all edges.
fn growth<const N: usize>(cluster: &Cluster, metrics: [&str; N], work: impl FnOnce()) -> [u64; N] {
    let before = metrics.map(|metric| sum(cluster, metric));
    work();
    std::array::from_fn(|at| sum(cluster, metrics[at]) - before[at])
}

fn read_at_every_edge(cluster: &Cluster, names: &[String]) {
    for edge in edges(cluster).iter().map(|edge| Client::new(&edge.url)) {
        for name in names {
            assert_eq!(edge.patiently(|it| it.sql(name, "SELECT 1")).unwrap(), json!([[1]]));
        }
    }
}

#[test]
fn a_large_region_finds_names_ships_and_publishes_with_few_messages() {
    let options =
        ["--regions", "1", "--latency", "0", "--lakes", "1", "--edges", &EDGES.to_string()];
    let cluster = cluster_with(&options);
    let client = cluster.client();
    let groups = eventually("each edge leads six groups or more", || {
        let status = status(&client);
        let groups = status["groups"].as_array()?.len() as u64 - 1;
        (status["healthy"] == true && groups >= 6 * EDGES).then_some(groups)
    });

    let publish = || drop(client.publish("field", 1, "CREATE TABLE jobs (title TEXT)").unwrap());
    let [joined] = growth(&cluster, ["tidewater_joined_group_calls_total"], publish);
    assert!(joined >= groups * 3 / 4, "only {joined} groups got the release by way of their edge");

    let names = |prefix| Vec::from_iter((0..DATABASES).map(|number| format!("{prefix}-{number}")));
    let wanted = |name| json!({"name": name, "region": REGIONS[0], "app": "field"});
    let kept = names("kept");
    client.create_all(&Vec::from_iter(kept.iter().map(wanted))).unwrap();
    let config = tidewater_net::read_config(&cluster.dir().join("cluster.toml")).unwrap();
    let keepers = Keepers::of(&config, REGIONS[0]);
    let keeper =
        |name: &str| &config.node(keepers.first_for(name, |_| true).unwrap()).unwrap().name;
    let is_at_keeper = |name: &String| cluster.leader_of(name).unwrap().name == *keeper(name);
    eventually("keepers lead", || kept.iter().all(is_at_keeper).then_some(()));
    let [questions, in_catalog] =
        growth(&cluster, [QUESTIONS, CATALOG_LOOKUPS], || read_at_every_edge(&cluster, &kept));
    // Asking every neighbour would take 168 for each name.
    assert!(questions <= 2 * EDGES * DATABASES, "{questions} questions");
    assert_eq!(in_catalog, 0);

    let began = Instant::now();
    let [calls] = growth(&cluster, ["tidewater_shipping_calls_total"], || {
        std::thread::sleep(Duration::from_secs(5));
    });
    let of_each_group = groups as f64 * began.elapsed().as_secs_f64();
    assert!(
        (calls as f64) < of_each_group / 2.0,
        "{calls} calls to the lake from {groups} idle groups"
    );
    kept.iter().for_each(|name| drop(client.sql(name, "INSERT INTO jobs VALUES ('a')").unwrap()));
    assert_eq!(query_now(&client, "field", "SELECT count(*) FROM jobs"), json!([[DATABASES]]));

    // The next in line for a name may not have it. It then asks the others once, and remembers.
    let lost = keeper(&kept[0]);
    let orphans = Vec::from_iter(names("orphan").into_iter().filter(|name| keeper(name) == lost));
    client.create_all(&Vec::from_iter(orphans.iter().map(wanted))).unwrap();
    cluster.kill(lost).unwrap();
    let survivor = Client::new(&edges(&cluster)[0].url);
    eventually("six edges or more have taken over its groups", || {
        let status = status(&survivor);
        let groups = status["groups"].as_array()?.iter().filter(|it| it["region"].is_string());
        let was_its =
            |it: &&Value| it["leaders"].as_array().unwrap().iter().any(|it| it["name"] == *lost);
        let heirs =
            BTreeSet::from_iter(groups.filter(was_its).filter_map(|it| it["leader"].as_str()));
        (heirs.len() >= 6).then_some(())
    });
    let [questions] = growth(&cluster, [QUESTIONS], || read_at_every_edge(&cluster, &orphans));
    assert!((1..=5 * EDGES * orphans.len() as u64).contains(&questions), "{questions} questions");
}
