//! Clusters that earlier versions wrote, which every later version must open whole.
//!
//! Each version adds its own with `cargo test --test cluster write_fixture -- --ignored`. A fixture is
//! never written again: if one stops opening, the new version needs a migration. Each version also
//! adds golden bytes, as `crates/golden/src/lib.rs` says.

use crate::support::*;
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use tidewater_dev::Cluster;
use tidewater_model::DbId;

const OPTIONS: [&str; 6] = ["--regions", "2", "--latency", "0", "--retention", "1000y"];
const MOMENTS: &str = "moments.json";
const RAISE_COST: &str = "UPDATE jobs SET cost = cost + 1 WHERE id = 1 RETURNING cost";

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn tar(dir: &Path, action: &str, archive: &Path, rest: &[&str]) {
    let mut tar = Command::new("tar");
    assert!(tar.arg("-C").arg(dir).arg(action).arg(archive).args(rest).status().unwrap().success());
}

fn has_file_in(dir: &Path, parent: &str) -> bool {
    std::fs::read_dir(dir).into_iter().flatten().flatten().any(|entry| {
        let path = entry.path();
        (path.is_file() && dir.ends_with(parent)) || has_file_in(&path, parent)
    })
}

/// Leaves data in each place that it can be: shredded and fresh lake files, pages, the spool
/// and the shared log.
#[test]
#[ignore = "writes this version's fixture"]
fn write_fixture() {
    let mut cluster = cluster_with(&OPTIONS);
    let client = cluster.client();
    client
        .publish("field", 1, "CREATE TABLE jobs (id INTEGER PRIMARY KEY, cost INT, code TEXT)")
        .unwrap();
    for (db, app) in [("acme", Some("field")), ("gone", Some("field")), ("notes", None)] {
        client.create(db, REGIONS[0], app).unwrap();
    }
    client.sql("acme", "INSERT INTO jobs VALUES (1, 30, '007'), (2, 2.5, x'ff')").unwrap();
    client.sql("gone", "INSERT INTO jobs VALUES (1, 1, 'gone')").unwrap();
    let notes = "CREATE VIRTUAL TABLE doc USING fts5(body); INSERT INTO doc VALUES ('red kite');
                 CREATE TABLE tag (k PRIMARY KEY, v) WITHOUT ROWID; INSERT INTO tag VALUES ('a', 1)";
    client.script("notes", notes).unwrap();
    let time = now();
    query_now(&client, "field", "SELECT 1");
    let snapshot = client.get("/v1/lake").unwrap()["snapshot"].take();
    client.post("/v1/lake/compact", json!({})).unwrap();

    let release = "ALTER TABLE jobs ALTER COLUMN code TO code INTEGER;
                   ALTER TABLE jobs ADD COLUMN priority INT DEFAULT 4";
    client.publish("field", 2, release).unwrap();
    client.move_to("acme", REGIONS[1]).unwrap();
    client.delete("/v1/databases/gone").unwrap();
    client.sql("acme", RAISE_COST).unwrap();
    query_now(&client, "field", "SELECT 1");

    cluster.cut("lake", REGIONS[1]).unwrap();
    client.sql("acme", "INSERT INTO jobs VALUES (3, 0, 7, 1)").unwrap();
    let home = cluster.manifest().node("eu-west-1").unwrap().dir.clone();
    while !has_file_in(&home, "spool") {
        std::thread::sleep(Duration::from_secs(1));
    }
    client.sql("acme/schema/1", "INSERT INTO jobs VALUES (4, 0, 'old')").unwrap();
    cluster.stop();

    std::fs::write(cluster.dir().join(MOMENTS), json!([time, snapshot]).to_string()).unwrap();
    let archive = folder().join(concat!(env!("CARGO_PKG_VERSION"), ".tar.gz"));
    assert!(!archive.exists(), "this version has a fixture");
    let config = cluster.dir().join("cluster.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, text.replace(&format!("{}/", cluster.dir().display()), "")).unwrap();
    // No key is kept, so the cluster's id, which comes from one, is written down.
    let label = std::fs::read_to_string(home.join("cluster")).unwrap();
    std::fs::write(cluster.dir().join("keys/cluster.id"), label.split_once(' ').unwrap().0)
        .unwrap();
    let left_out = ["keys/*.key", "keys/*.pem", "*/ballast", "logs", "dev.log", "cluster.json"]
        .map(|name| format!("--exclude=./{name}"));
    let rest: Vec<_> = left_out.iter().map(String::as_str).chain(["."]).collect();
    tar(cluster.dir(), "-czf", &archive, &rest);
}

/// Runs `test` on each version's fixture at once, with no node running yet.
fn with_every_version(test: fn(Cluster)) {
    let paths = std::fs::read_dir(folder()).unwrap().map(|e| e.unwrap().path());
    let archives: Vec<_> = paths.filter(|path| path.is_file()).collect();
    assert!(!archives.is_empty());
    std::thread::scope(|threads| {
        for archive in archives {
            let cluster = Cluster::prepare(PROGRAM, &OPTIONS, &[]).unwrap();
            tar(cluster.dir(), "-xzf", &archive, &[]);
            let thread = std::thread::Builder::new().name(archive.display().to_string());
            thread.spawn_scoped(threads, move || test(cluster)).unwrap();
        }
    });
}

#[test]
fn every_earlier_version_s_data_opens_whole() {
    with_every_version(|mut cluster| {
        cluster.start_again().unwrap();
        check(&cluster);
        printed(&cluster, &["db", "verify", "--all"]);
    });
}

/// The store stands in for a node of 0.4.0 that was left running. It is the one role that writes nothing newer.
#[test]
fn a_cluster_from_before_version_3_must_stop_all_its_nodes_and_then_has_that_version() {
    let mut cluster = Cluster::prepare(PROGRAM, &OPTIONS, &[]).unwrap();
    tar(cluster.dir(), "-xzf", &folder().join("0.4.0.tar.gz"), &[]);
    let noted = |node: &str| cluster.dir().join(node).join("version");
    let (edge, store) = (noted("us-east-1"), noted("store"));
    let of_0_4_0 = std::fs::read(&edge).unwrap();
    cluster.start_again().unwrap();
    assert_eq!(cluster.client().patiently(|it| it.get("/v1/cluster")).unwrap()["version"], 3);
    assert_ne!(std::fs::read(&edge).unwrap(), of_0_4_0, "0.4.0 could still open the folder");
    let status = printed(&cluster, &["status", "--wait", "60"]);
    assert!(status.contains("run `tidewater cluster finalize`"), "{status}");

    cluster.nodes().iter().for_each(|node| cluster.kill(&node.name).unwrap());
    [edge, store].iter().for_each(|file| std::fs::write(file, &of_0_4_0).unwrap());
    crate::updates::start_as(&cluster, "store", "1-2").unwrap();
    let said = crate::updates::refusal(&cluster, "us-east-1", "3-4");
    assert!(said.contains("Stop every node of the cluster"), "{said}");
}

/// The edge's scenarios stop its conversion at every write. This adds the catalog, the lake and the store.
#[test]
fn every_earlier_version_s_data_opens_whole_after_kills_in_its_first_starts() {
    with_every_version(|mut cluster| {
        for step in 0..12 {
            cluster.run_for(Duration::from_millis(30).mul_f64(1.5_f64.powi(step))).unwrap();
        }
        cluster.start_again().unwrap();
        check(&cluster);
        printed(&cluster, &["db", "verify", "--all"]);
    });
}

#[test]
fn what_an_earlier_version_wrote_can_be_erased() {
    for archive in ["0.1.0.tar.gz", "0.3.1.tar.gz"] {
        let mut cluster = Cluster::prepare(PROGRAM, &OPTIONS, &[]).unwrap();
        tar(cluster.dir(), "-xzf", &folder().join(archive), &[]);
        let config = cluster.dir().join("cluster.toml");
        let text = std::fs::read_to_string(&config).unwrap();
        std::fs::write(config, text.replace("[lake]", "[lake]\nerase_seconds = 4")).unwrap();
        cluster.start_again().unwrap();
        let traces = || tidewater_faults::traces(cluster.dir(), "red kite");
        assert!(!traces().is_empty());
        let client = cluster.client();
        let jobs = || query_now(&client, "field", "SELECT * FROM history.jobs");
        client.persistently(|it| it.sql("acme", "SELECT 1")).unwrap();
        let before = jobs();
        eventually("it is erased", || {
            let reply = client.post("/v1/databases/notes/erase", json!({"yes": true})).ok()?;
            (reply["complete"] == true).then_some(())
        });
        assert_eq!((traces(), jobs()), (Vec::new(), before), "{archive}");
    }
}

/// In this fixture 68 of 70 versions are retired, and so packed, and `asleep` was last used at the first.
/// With the lake cut off, `awake` took a write that was spooled, one that was logged in chunks, and one
/// with a key. Then every node was killed.
#[test]
fn what_a_killed_0_3_1_left_in_its_log_spool_and_ledger_opens_whole() {
    let keys = ["--lakes", "1", "--set", "edge.idempotency_key_seconds=4000000000"];
    let options = [&["--regions", "1"], &OPTIONS[2..], &keys].concat();
    let mut cluster = Cluster::prepare(PROGRAM, &options, &[]).unwrap();
    tar(cluster.dir(), "-xzf", &folder().join("killed/0.3.1.tar.gz"), &[]);
    let (jobs, own) = ("SELECT id, length(note), cost FROM jobs", "SELECT k FROM own");
    for _ in 0..2 {
        cluster.start_again().unwrap();
        let client = cluster.client();
        let sql = |db, sql| client.patiently(|it| it.sql(db, sql)).unwrap();
        assert_eq!(sql("asleep", "SELECT cost, n FROM jobs, latest"), json!([[7, 70]]));
        assert_eq!(sql("awake", jobs), json!([[1, 5, 7], [2, 700_000, 8]]));
        let again = "INSERT INTO own VALUES ('once') RETURNING rowid";
        let keyed = client.with_header("Idempotency-Key", "k");
        assert_eq!(keyed.patiently(|it| it.sql("awake", again)).unwrap(), json!([[2]]));
        assert_eq!(sql("awake", own), json!([["spooled"], ["once"]]));
        for read in [jobs, own] {
            assert_eq!(rows_at(&client, "awake", &now(), read), sql("awake", read));
        }
        cluster.stop();
    }
}

/// The buckets of 0.1.0 and 0.2.0 name no cluster.
#[test]
fn every_earlier_version_s_bucket_is_enough_to_rebuild_its_cluster() {
    with_every_version(|mut cluster| {
        let store = cluster.dir().join("store");
        tidewater_dev::copy_folder(&store, &store.with_extension("old")).unwrap();
        cluster.start_again().unwrap();
        cluster.put_back(&["store", "lake", REGIONS[0], REGIONS[1]]).unwrap();
        let config = cluster.dir().join("cluster.toml");
        printed(&cluster, &["check-backup", "--config", config.to_str().unwrap()]);
        eventually("it is reseeded", || {
            tidewater(&cluster, &["lake", "reseed", "--yes"]).status.success().then_some(())
        });
        let sql = |db, sql| cluster.client().patiently(|it| it.sql(db, sql));
        assert_eq!(sql("acme", "SELECT id, cost FROM jobs").unwrap(), json!([[1, 31], [2, 2.5]]));
        assert_eq!(sql("notes", "SELECT * FROM doc('kite')").unwrap(), json!([["red kite"]]));
        assert_eq!(sql("gone", "SELECT 1").unwrap_err().code, "NOT_FOUND");
        check_past(&cluster);
        printed(&cluster, &["db", "verify", "--all"]);
    });
}

/// In this fixture a planted bug gave the lake three wrong rows of `acme`, and none of `sound`.
#[test]
fn the_lake_is_mended_unasked_where_an_earlier_version_left_it_different() {
    let options = [&["--regions", "1"], &OPTIONS[2..]].concat();
    let mut cluster = Cluster::prepare(PROGRAM, &options, &[]).unwrap();
    tar(cluster.dir(), "-xzf", &folder().join("differing/0.3.1.tar.gz"), &[]);
    cluster.start_again().unwrap();
    let (client, jobs) =
        (cluster.client(), "SELECT id, note FROM jobs WHERE _db = 'acme' ORDER BY 1");
    let right = json!([[1, "one"], [2, "two"], [4, "four"]]);
    eventually("it is mended", || (query_now(&client, "field", jobs) == right).then_some(()));
    let before = rows_at(&client, "acme", "r3", "SELECT * FROM jobs");
    assert_eq!(before, json!([[2, "wrong"], [3, "ghost"], [4, "four"]]));
    assert_eq!(client.get("/v1/databases/sound").unwrap()["lsn"], 2);
}

#[test]
fn no_key_that_an_earlier_version_may_have_taken_runs_again_after_a_recovery() {
    check_earlier_keys(|cluster| {
        let lost = cluster.nodes().into_iter().filter(|it| it.name.starts_with(REGIONS[1]));
        let lost = Vec::from_iter(lost);
        lost.iter().for_each(|node| cluster.kill(&node.name).unwrap());
        for node in lost {
            std::fs::remove_dir_all(&node.dir).unwrap();
            cluster.start_node(&node.name).unwrap();
        }
        eventually("it is reseeded", || {
            tidewater(cluster, &["lake", "reseed", "--yes"]).status.success().then_some(())
        });
    });
}

#[test]
fn no_key_that_an_earlier_version_may_have_taken_runs_again_after_a_write_off() {
    check_earlier_keys(|cluster| {
        crate::write_off::edges(REGIONS[1]).for_each(|node| cluster.kill(&node).unwrap());
        crate::write_off::declare_dead(&cluster.client(), REGIONS[1]);
        let words = ["cluster", "write-off", "--switched-off", "--recover-to", REGIONS[0]];
        assert_eq!(printed_json(cluster, &words)["recovered"], json!(["acme", "new"]));
    });
}

/// 0.3.0 sent the lake no keys. They last so long here that any of the fixture's writes may have one.
fn check_earlier_keys(lose_and_recover: impl FnOnce(&Cluster)) {
    let options = [&OPTIONS[..], &["--set", "edge.idempotency_key_seconds=4000000000"]].concat();
    let mut cluster = Cluster::prepare(PROGRAM, &options, &[]).unwrap();
    tar(cluster.dir(), "-xzf", &folder().join("0.3.0.tar.gz"), &[]);
    cluster.start_again().unwrap();
    let client = cluster.client();
    let keyed =
        |db, key, sql| client.with_header("Idempotency-Key", key).patiently(|it| it.sql(db, sql));
    client.patiently(|it| it.create("new", REGIONS[1], Some("field"))).unwrap();
    client.sql("new", "INSERT INTO jobs (id, cost) VALUES (1, 0)").unwrap();
    assert_eq!(keyed("acme", "before", RAISE_COST).unwrap(), json!([[32]]));
    query_now(&client, "field", "SELECT 1");

    lose_and_recover(&cluster);
    for key in ["before", "perhaps from 0.3.0"] {
        assert_eq!(keyed("acme", key, RAISE_COST).unwrap_err().code, "OUTCOME_UNKNOWN");
    }
    assert_eq!(
        keyed("acme", "a read", "SELECT cost FROM jobs WHERE id = 1").unwrap(),
        json!([[32]])
    );
    assert_eq!(client.sql("acme", RAISE_COST).unwrap(), json!([[33]]));
    assert_eq!(keyed("new", "any", RAISE_COST).unwrap(), json!([[1]]));
}

/// In this fixture the store is a copy from when `kept`, `written` and `deleted` had only row 1. Then
/// `written` got row 2, `deleted` was deleted, and `made` was made with row 3.
#[test]
fn a_store_that_was_put_back_or_emptied_before_an_update_from_0_2_0_is_noticed_and_mended() {
    for is_emptied in [false, true] {
        let options = [&["--regions", "1"], &OPTIONS[2..]].concat();
        let mut cluster = Cluster::prepare(PROGRAM, &options, &[]).unwrap();
        tar(cluster.dir(), "-xzf", &folder().join("store-put-back/0.2.0.tar.gz"), &[]);
        if is_emptied {
            std::fs::remove_dir_all(cluster.dir().join("store/objects")).unwrap();
        }
        cluster.start_again().unwrap();
        crate::one_history::wait_for_problem(&cluster, "tidewater lake reseed");
        let (client, before) = (cluster.client(), now());
        let jobs = "SELECT _db, id FROM jobs ORDER BY 1, 2";
        assert!(client.query("field", jobs, before.clone().into()).is_err());
        eventually("it is reseeded", || {
            tidewater(&cluster, &["lake", "reseed", "--yes"]).status.success().then_some(())
        });
        let all = json!([["kept", 1], ["made", 3], ["written", 1], ["written", 2]]);
        assert_eq!(query_now(&client, "field", jobs), all);
        let then = client.patiently(|it| it.sql(&format!("written/at/{before}"), "SELECT 1"));
        assert_eq!(then.unwrap_err().code, "PAST_RETENTION");
        printed(&cluster, &["status", "--wait", "60"]);
    }
}

/// In this fixture `db0` to `db11` have a row each. `store.earlier` is a copy from before those rows.
fn with_two_stores() -> Cluster {
    let options = [&["--regions", "1"], &OPTIONS[2..]].concat();
    let cluster = Cluster::prepare(PROGRAM, &options, &[]).unwrap();
    tar(cluster.dir(), "-xzf", &folder().join("two-stores/0.2.0.tar.gz"), &[]);
    cluster
}

/// Moves the Parquet files of one shard, which doesn't have `db0`, to another folder.
fn move_shard(from: &Path, to: &Path) {
    for object in std::fs::read_dir(from).unwrap().flatten() {
        let name = object.file_name().into_string().unwrap();
        if name.starts_with("shards%2F3%2F") && name.ends_with("parquet") {
            std::fs::rename(object.path(), to.join(name)).unwrap();
        }
    }
}

fn write_and_find_in_lake(cluster: &Cluster, db: &str, rows: u32) {
    let client = cluster.client();
    client.patiently(|it| it.sql(db, "INSERT OR IGNORE INTO jobs VALUES (2)")).unwrap();
    let is_in_lake = || {
        let status = client.get("/v1/status").ok()?;
        let past = format!("{db}/at/{}", status["lake"]["snapshot"]);
        client.sql(&past, "SELECT count(*) FROM jobs").ok().filter(|got| *got == json!([[rows]]))
    };
    let deadline = Instant::now() + Duration::from_secs(30);
    while is_in_lake().is_none() {
        assert!(Instant::now() < deadline, "the write is not in the lake");
        std::thread::sleep(Duration::from_millis(500));
    }
}

#[test]
fn a_damaged_shard_at_an_update_from_0_2_0_stops_no_other() {
    let mut cluster = with_two_stores();
    let objects = cluster.dir().join("store/objects");
    move_shard(&objects, cluster.dir());
    cluster.start_again().unwrap();
    write_and_find_in_lake(&cluster, "db0", 2);
}

fn with_the_earlier_store() -> Cluster {
    let cluster = with_two_stores();
    let store = cluster.dir().join("store");
    // That is the copy which `put_back_files` brings in.
    std::fs::rename(&store, store.with_extension("old")).unwrap();
    std::fs::rename(store.with_extension("earlier"), &store).unwrap();
    cluster
}

#[test]
fn an_old_store_is_noticed_once_a_shard_that_was_damaged_at_the_update_is_mended() {
    let mut cluster = with_the_earlier_store();
    let objects = cluster.dir().join("store/objects");
    move_shard(&objects, cluster.dir());
    cluster.start_again().unwrap();
    let client = cluster.client();
    let is_in_a_sound_shard = |name: &String| {
        let made = client.patiently(|it| it.create(name, REGIONS[0], Some("field"))).unwrap();
        serde_json::from_value::<DbId>(made["id"].clone()).unwrap().shard(8).number != 3
    };
    let name = (0..).map(|n| format!("new{n}")).find(is_in_a_sound_shard).unwrap();
    write_and_find_in_lake(&cluster, &name, 1);
    let lost = format!("db0/at/{}", now());
    assert_eq!(client.sql(&lost, "SELECT * FROM jobs").unwrap_err().code, "NOT_YET");
    cluster.stop();
    move_shard(cluster.dir(), &objects);
    assert_eq!(count_after_reseed(&updated(cluster)), json!([[13]]));
}

fn count_after_reseed(cluster: &Cluster) -> Value {
    eventually("it is reseeded", || {
        tidewater(cluster, &["lake", "reseed", "--yes"]).status.success().then_some(())
    });
    query_now(&cluster.client(), "field", "SELECT count(*) FROM jobs")
}

fn updated(mut cluster: Cluster) -> Cluster {
    cluster.start_again().unwrap();
    crate::one_history::wait_for_problem(&cluster, "tidewater lake reseed");
    cluster
}

#[test]
fn snapshot_ids_jump_after_an_update_from_0_2_0_on_an_old_store() {
    assert_ids_jump(&updated(with_the_earlier_store()));
}

#[test]
fn snapshot_ids_jump_after_an_update_from_0_2_0_on_an_emptied_store() {
    let cluster = with_two_stores();
    std::fs::remove_dir_all(cluster.dir().join("store/objects")).unwrap();
    let cluster = updated(cluster);
    let early = cluster.client().patiently(|it| it.get("/v1/lake")).unwrap()["snapshot"].take();
    assert!(early.as_u64() > Some(1000), "a new lake gives out the lost one's ids: {early}");
    assert_ids_jump(&cluster);
    let reused = cluster.client().query("field", "SELECT count(*) FROM jobs", json!(1));
    assert_eq!(reused.unwrap_err().code, "PAST_RETENTION");
}

fn assert_ids_jump(cluster: &Cluster) {
    assert_eq!(count_after_reseed(cluster), json!([[12]]));
    let client = cluster.client();
    let snapshot = client.patiently(|it| it.get("/v1/lake")).unwrap()["snapshot"].as_u64().unwrap();
    // A jump skips 1,000 ids for each second since the last commit.
    assert!(snapshot > 1000, "lost ids are given out again: the newest is {snapshot}");
}

/// An open bug: the lake commits on the old copy, and the newest then lacks those snapshots.
#[test]
fn an_update_from_0_2_0_on_an_old_store_resumes_with_the_newest() {
    let cluster = updated(with_the_earlier_store());
    let client = cluster.client();
    // Its first commit makes the ids jump.
    eventually("the lake has committed on the old copy", || {
        client.get("/v1/lake").ok()?["snapshot"].as_u64().filter(|it| *it > 1000)
    });
    cluster.put_back_files(&["store"]).unwrap();
    crate::open_bug::fails_with("the cluster is ahead of it", || {
        let at = json!(now());
        let answer = eventually("the lake resumes", || {
            let problems = client.get("/v1/status").ok()?["problems"].to_string();
            assert!(!problems.contains("the lake has stopped"), "{problems}");
            client.query("field", "SELECT count(*) FROM jobs", at.clone()).ok()
        });
        assert_eq!(answer["rows"], json!([[12]]));
    });
}

/// In this fixture every node was killed while `acme` was being forked as `copy`.
/// 0.2.0 logged a copy as any other database.
#[test]
fn analysts_never_see_a_fork_that_0_2_0_left_half_loaded() {
    let options = [&["--regions", "1"], &OPTIONS[2..]].concat();
    let mut cluster = Cluster::prepare(PROGRAM, &options, &[]).unwrap();
    tar(cluster.dir(), "-xzf", &folder().join("half-forked/0.2.0.tar.gz"), &[]);
    let updated_at = json!(now());
    cluster.start_again().unwrap();
    let (client, names) = (cluster.client(), "SELECT DISTINCT _db FROM jobs ORDER BY 1");
    eventually("the fork is given up", || {
        (query_now(&client, "field", names) == json!([["acme"]])).then_some(())
    });
    let then = client.patiently(|it| it.query("field", names, updated_at.clone())).unwrap();
    assert_eq!(then["rows"], json!([["acme"]]), "analysts see half a fork");
}

/// In this fixture the lake has row 1 of `acme`, and only eu-west, which was written off, has row 2.
#[test]
fn a_region_that_an_old_tidewater_wrote_off_can_be_exported() {
    let mut cluster = Cluster::prepare(PROGRAM, &OPTIONS[2..], &[]).unwrap();
    tar(cluster.dir(), "-xzf", &folder().join("written-off/0.2.0.tar.gz"), &[]);
    cluster.start_again().unwrap();
    let file = cluster.dir().join("acme.sqlite");
    let words = ["db", "export", "acme", file.to_str().unwrap(), "--written-off"];
    eventually("it is exported", || tidewater(&cluster, &words).status.success().then_some(()));
    let exported = rusqlite::Connection::open(&file).unwrap();
    assert_eq!(exported.query_row("SELECT sum(id) FROM jobs", [], |row| row.get(0)), Ok(3));
}

fn check(cluster: &Cluster) {
    let client = cluster.client();
    let sql = |db, sql| client.patiently(|client| client.sql(db, sql)).unwrap();
    let blob = json!({"base64": "/w=="});
    let jobs = json!([[1, 31, "007", 4], [2, 2.5, blob, 4], [3, 0, 7, 1], [4, 0, "old", 4]]);
    assert_eq!(sql("acme", "SELECT * FROM jobs"), jobs);
    assert_eq!(sql("acme/schema/1", "SELECT * FROM jobs WHERE id = 4"), json!([[4, 0, "old"]]));
    let sevens = "SELECT id FROM jobs WHERE code = '7' AND code = 7";
    assert_eq!(sql("acme", sevens), json!([[1], [3]]));
    assert_eq!(sql("acme/schema/1", sevens), json!([[3]]));
    assert_eq!(sql("notes", "SELECT body, v FROM doc('kite'), tag"), json!([["red kite", 1]]));
    assert_eq!(client.get("/v1/databases/acme").unwrap()["epoch"], 2);
    assert_eq!(client.get("/v1/databases/gone").unwrap_err().code, "NOT_FOUND");

    check_past(cluster);

    // What the lake had not confirmed reaches it now, once, and the cluster takes more.
    assert_eq!(sql("acme", RAISE_COST), json!([[32]]));
    assert_eq!(rows_at(&client, "acme", &now(), "SELECT count(*) FROM jobs"), json!([[4]]));
    let inserts = "SELECT id FROM history.jobs WHERE _db = 'acme' AND _op = 'insert' ORDER BY id";
    assert_eq!(query_now(&client, "field", inserts), json!([[1], [2], [3], [4]]));
    assert_eq!(rows_at(&client, "acme", &now(), sevens), json!([[1], [3]]));

    client.publish("field", 3, "CREATE INDEX by_code ON jobs(code)").unwrap();
    assert_eq!(sql("acme/schema/3", sevens), json!([[1], [3]]));
}

fn check_past(cluster: &Cluster) {
    let (client, blob) = (cluster.client(), json!({"base64": "/w=="}));
    let moments = std::fs::read_to_string(cluster.dir().join(MOMENTS)).unwrap();
    for moment in serde_json::from_str::<Vec<Value>>(&moments).unwrap() {
        let at = moment.to_string().replace('"', "");
        let then = json!([[1, 30, "007"], [2, 2.5, blob]]);
        assert_eq!(rows_at(&client, "acme", &at, "SELECT * FROM jobs"), then);
        assert_eq!(rows_at(&client, "gone", &at, "SELECT code FROM jobs"), json!([["gone"]]));
        assert_eq!(
            rows_at(&client, "notes", &at, "SELECT * FROM doc('red')"),
            json!([["red kite"]])
        );
        let across = client.query("field", "SELECT count(*) FROM jobs", moment).unwrap();
        assert_eq!(across["rows"], json!([[3]]));
    }
}
