//! Restores that are too large for the home's memory, as clients, support and analysts see them.

use crate::support::*;
use serde_json::{Value, json};
use tidewater_dev::{Client, Cluster};

const ROWS: u32 = 12_000;
const PARTS: &str = "tidewater_lake_upgrade_parts_total";
const RESTORE: &str = "/v1/history/big/restore";
/// Through the version that still has every column.
const ALL: &str = "SELECT id, code, quote(cost), body, old FROM jobs ORDER BY id";

/// It has a retyped column, and one that only its first version knows.
struct Workspace {
    cluster: Cluster,
    /// Before its rows were deleted, and what they were.
    moment: String,
    rows: Value,
}

fn write(client: &Client, db: &str, sql: &str) {
    eventually("the buffer has room", || client.sql(db, sql).ok());
}

fn all_rows(client: &Client) -> Value {
    client.persistently(|client| client.sql("big/schema/1", ALL)).unwrap()
}

impl Workspace {
    fn with_its_rows_deleted() -> Self {
        // A restore may change a quarter of this in memory, and its rows don't fit in all of it.
        let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--buffer", "4MiB"]);
        let client = &cluster.client();
        let tables = "CREATE TABLE ticks(n INTEGER PRIMARY KEY); CREATE TABLE jobs(
            id INTEGER PRIMARY KEY AUTOINCREMENT, code TEXT UNIQUE, cost TEXT, body TEXT, old TEXT)";
        client.persistently(|client| client.publish("app", 1, tables)).unwrap();
        client.persistently(|client| client.create("big", REGIONS[0], Some("app"))).unwrap();
        let release = "ALTER TABLE jobs DROP COLUMN old;
            ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER";
        client.persistently(|client| client.publish("app", 2, release)).unwrap();
        write(client, "big/schema/2", "SELECT 1");
        for first in (1..=ROWS).step_by(2000) {
            let fill = format!(
                "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n LIMIT 2000)
                 INSERT OR IGNORE INTO jobs SELECT i, 'c' || i, '00' || i, hex(randomblob(200)), -i FROM n"
            );
            write(client, "big/schema/1", &fill);
        }
        let (moment, rows) = (now(), all_rows(client));
        write(client, "big", "DELETE FROM jobs");
        Self { cluster, moment, rows }
    }
}

#[test]
fn p4_a_large_restore_is_one_record_and_loses_no_write_that_comes_meanwhile() {
    let Workspace { cluster, moment, rows } = Workspace::with_its_rows_deleted();
    let (client, mut ticks) = (&cluster.client(), 0);
    for body in
        [json!({"at": moment, "only_deleted": true}), json!({"at": moment, "table": "jobs"})]
    {
        let (before, parts) = (now(), counted(&cluster, PARTS));
        let reply = std::thread::scope(|scope| {
            let restore = scope.spawn(|| client.patiently(|it| it.post(RESTORE, body.clone())));
            while !restore.is_finished() {
                ticks += 1;
                write(client, "big", &format!("REPLACE INTO ticks VALUES ({ticks})"));
            }
            restore.join().unwrap().unwrap()
        });
        assert_eq!(reply["tables"][0]["inserted"], ROWS);
        assert!(all_rows(client) == rows && counted(&cluster, PARTS) > parts);
        assert_eq!(client.sql("big", "SELECT count(*) FROM ticks").unwrap(), json!([[ticks]]));
        assert_eq!(client.sql("big", "PRAGMA integrity_check").unwrap(), json!([["ok"]]));

        let lsn = reply["lsn"].as_u64().unwrap();
        assert_eq!(rows_at(client, "big", &format!("r{}/schema/1", lsn - 1), ALL), json!([]));
        assert!(rows_at(client, "big", &format!("r{lsn}/schema/1"), ALL) == rows);
        let changes = format!(
            "SELECT count(*), count(DISTINCT _seq), min(_lsn), max(_lsn), count(DISTINCT _snapshot),
             count(DISTINCT _time), min(_op), max(_op) FROM history.jobs WHERE _time > '{before}'"
        );
        let expected = json!([[ROWS, ROWS, lsn, lsn, 1, 1, "insert", "insert"]]);
        assert_eq!(query_now(client, "app", &changes), expected);
        write(client, "big", "DELETE FROM jobs");
    }
}

#[test]
fn a_large_restore_leaves_out_the_rows_whose_values_are_taken_meanwhile() {
    let Workspace { cluster, moment, .. } = Workspace::with_its_rows_deleted();
    let (client, body) = (&cluster.client(), json!({"at": moment, "only_deleted": true}));
    let reply = std::thread::scope(|scope| {
        let restore = scope.spawn(|| client.patiently(|it| it.post(RESTORE, body.clone())));
        for n in (1..=100).take_while(|n| *n == 1 || !restore.is_finished()) {
            write(client, "big", &format!("INSERT OR IGNORE INTO jobs(code) VALUES ('c{n}')"));
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        restore.join().unwrap().unwrap()
    });
    let count = |name: &str| reply["tables"][0][name].as_u64().unwrap_or(0);
    let counts = "SELECT count(DISTINCT code), count(body), count(*) - count(body) FROM jobs";
    let expected = json!([[ROWS, count("inserted"), count("left_out")]]);
    assert_eq!(client.sql("big", counts).unwrap(), expected);
    assert_eq!(rows_at(client, "big", &now(), counts), expected);
}

#[test]
fn p4_a_large_restore_is_whole_or_absent_if_its_home_or_the_lake_dies_midway() {
    let Workspace { cluster, moment, rows } = Workspace::with_its_rows_deleted();
    let client = &cluster.client();
    for kills_the_home in [true, false] {
        let leader = eventually("it has a leader", || cluster.leader_of("big").ok()).name;
        let victims = if kills_the_home { vec![&*leader] } else { vec!["lake-1", "lake-2"] };
        let (body, parts) = (json!({"at": moment}), counted(&cluster, PARTS));
        let reply = std::thread::scope(|scope| {
            let restore = scope.spawn(|| client.post(RESTORE, body.clone()));
            while !restore.is_finished() && counted(&cluster, PARTS) == parts {}
            victims.iter().for_each(|node| cluster.kill(node).unwrap());
            victims.iter().for_each(|node| cluster.start_node(node).unwrap());
            restore.join().unwrap()
        });
        // A write waits for whatever is left of the restore.
        write(client, "big", "REPLACE INTO ticks VALUES (1)");
        let found = all_rows(client);
        assert!(found == rows || (found == json!([]) && reply.is_err()), "{reply:?}");
        assert!(rows_at(client, "big", &format!("{}/schema/1", now()), ALL) == found);

        eventually("it is restored", || client.post(RESTORE, body.clone()).ok());
        assert!(all_rows(client) == rows);
        assert!(rows_at(client, "big", &format!("{}/schema/1", now()), ALL) == rows);
        write(client, "big", "DELETE FROM jobs");
    }
}

#[test]
fn a_restore_that_only_the_home_finds_too_large_goes_through_its_disk_too() {
    let cluster = cluster(1);
    let client = &cluster.client();
    client.persistently(|client| client.create("big", REGIONS[0], None)).unwrap();
    let for_each_row = |sql: &str| {
        (1..=140).for_each(|id| write(client, "big", &sql.replace('?', &id.to_string())));
    };
    write(client, "big", "CREATE TABLE files(id INTEGER PRIMARY KEY, body BLOB)");
    for_each_row("REPLACE INTO files VALUES (?, zeroblob(1 << 20))");
    let moment = now();
    // Putting these back is 140 MiB of rows, and as much again of pages.
    for_each_row("UPDATE files SET body = x'00' WHERE id = ?");
    assert!(printed(&cluster, &["db", "restore", "big", &moment]).contains("Restored big"));
    let sizes = "SELECT count(*), sum(length(body)) FROM files";
    assert_eq!(client.sql("big", sizes).unwrap(), json!([[140, 140 << 20]]));
    assert!(counted(&cluster, PARTS) > 0);
}
