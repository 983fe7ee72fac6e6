//! Whatever is kept in the bucket has a rule for each recovery, as the catalog's tables have.

use crate::support::{REGIONS, cluster_with, eventually, printed, query_now};
use std::collections::BTreeSet;
use tidewater_faults::iceberg_rows;

const MANUAL: &str = include_str!("../../../../docs/formats.md");

/// The top folders in the table under a heading, each of whose rows must have so many cells filled.
fn folders_under(heading: &str, cells: usize) -> BTreeSet<&'static str> {
    let section = MANUAL.split_once(&format!("# {heading}\n")).unwrap().1;
    let lines = section.lines().skip_while(|it| !it.starts_with('|'));
    let keys = lines.take_while(|it| it.starts_with('|')).skip(2).flat_map(|row| {
        let filled = Vec::from_iter(row.split('|').filter(|it| !it.trim().is_empty()));
        assert_eq!(filled.len(), cells, "{row}");
        filled[0].split('`').skip(1).step_by(2)
    });
    keys.filter_map(|key| key.split('/').next()).collect()
}

fn folders_with_rules() -> BTreeSet<&'static str> {
    folders_under("The bucket in a recovery", 4)
}

#[test]
fn every_key_of_the_buckets_format_has_a_rule_for_each_recovery() {
    assert_eq!(folders_under("The bucket", 2), folders_with_rules());
}

#[test]
fn every_object_of_a_working_cluster_has_a_rule_for_each_recovery() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--auth"]);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)").unwrap();
    for db in ["acme", "zenith"] {
        client.create(db, REGIONS[0], Some("field")).unwrap();
        client.sql(db, "INSERT INTO jobs VALUES (1)").unwrap();
    }
    printed(&cluster, &["db", "erase", "acme", "--yes"]);
    query_now(&client, "field", "SELECT id FROM jobs");
    eventually("Iceberg has the table", || iceberg_rows(&client, "field", "jobs").ok());

    let stored = eventually("the bucket has its registers", || {
        let objects = std::fs::read_dir(cluster.dir().join("store/objects")).unwrap().flatten();
        let names = objects.map(|it| it.file_name().into_string().unwrap());
        let top = BTreeSet::from_iter(names.map(|it| it.split("%2F").next().unwrap().to_owned()));
        ["iceberg", "revoked"].iter().all(|it| top.contains(*it)).then_some(top)
    });
    let ruled = folders_with_rules();
    let unruled = Vec::from_iter(stored.iter().filter(|it| !ruled.contains(it.as_str())));
    assert!(unruled.is_empty(), "give {unruled:?} their rules in docs/formats.md");
}
