//! Each change in history says why it was made.

use crate::support::*;
use serde_json::json;

const PARTS: &str = "tidewater_lake_upgrade_parts_total";

/// Each of `rows` rows takes 400 bytes.
fn check_causes(rows: u32) -> u64 {
    let cluster = cluster_with(&["--regions", "2", "--latency", "0", "--buffer", "4MiB"]);
    let client = &cluster.client();
    let write = |sql: &str| eventually("the buffer has room", || client.sql("acme", sql).ok());
    let first = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price, body);
        CREATE TABLE faults(_cause); INSERT INTO faults VALUES ('rust');
        CREATE TABLE kinds(name); INSERT INTO kinds VALUES ('repair')";
    client.persistently(|it| it.publish("app", 1, first)).unwrap();
    client.persistently(|it| it.create("acme", REGIONS[0], Some("app"))).unwrap();
    for first in (1..=rows).step_by(rows as usize / 4) {
        write(&format!(
            "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n LIMIT {rows} / 4)
             INSERT OR IGNORE INTO jobs SELECT i, 100, hex(randomblob(200)) FROM n"
        ));
    }
    let second = "UPDATE jobs SET price = 1; ALTER TABLE kinds ADD is_shown DEFAULT 1";
    client.persistently(|it| it.publish("app", 2, second)).unwrap();
    write("UPDATE jobs SET price = 2 WHERE id = 1");
    let moment = now();
    write("DELETE FROM jobs");
    printed(&cluster, &["db", "restore", "acme", &moment]);
    printed(&cluster, &["db", "move", "acme", REGIONS[1]]);
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("acme.sqlite").display().to_string();
    printed(&cluster, &["db", "export", "acme", &file]);
    let create = ["db", "create", "--region", REGIONS[0], "--from"];
    printed(&cluster, &[&create[..], &[&format!("acme@{moment}"), "fork"]].concat());
    printed(&cluster, &[&create[..], &[&file, "import", "--app", "app"]].concat());

    let ask = |sql| query_now(client, "app", sql);
    let expected = json!([
        ["acme", "restore", "insert", rows],
        ["acme", "upgrade", "update", rows],
        ["acme", "write", "delete", rows],
        ["acme", "write", "insert", rows],
        ["acme", "write", "update", 1],
        ["fork", "copy", "insert", rows],
        ["import", "copy", "insert", rows],
    ]);
    let all =
        "SELECT _db, _cause, _op, count(*) FROM history.jobs GROUP BY 1, 2, 3 ORDER BY 1, 2, 3";
    assert_eq!(ask(all), expected);
    let seeded = "SELECT _cause, _op FROM history.kinds WHERE _db = 'acme' ORDER BY _lsn";
    assert_eq!(ask(seeded), json!([["upgrade", "insert"], ["upgrade", "update"]]));
    assert_eq!(ask("SELECT DISTINCT _cause FROM history.faults"), json!([["rust"]]));
    let starred = ask("SELECT * FROM history.kinds WHERE _db = 'fork'");
    assert!(!starred.to_string().contains("copy"), "{starred}");
    counted(&cluster, PARTS)
}

#[test]
fn each_change_has_its_cause() {
    assert_eq!(check_causes(8), 0);
}

#[test]
fn so_has_each_change_that_goes_ahead_of_its_record() {
    assert!(check_causes(6000) >= 4);
}
