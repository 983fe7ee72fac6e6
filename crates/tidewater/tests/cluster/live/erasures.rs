//! To both kinds of stream, an erased database is a deleted one.

use super::apps::transactions;
use super::*;
use crate::support::{cluster, cluster_with, eventually, printed, printed_json, query_now};

#[test]
fn an_app_s_stream_has_only_the_delete_before_and_after_the_bytes_go() {
    let cluster = cluster_with(&["--regions", "1", "--set", "lake.erase_seconds=8"]);
    let client = workspace(&cluster, JOBS);
    client.create("zenith", "us-east", Some("field")).unwrap();
    for db in ["acme", "zenith"] {
        write(&client, db, "INSERT INTO jobs VALUES (1, 'open')");
    }
    let mut others = transactions(&client, "0");
    others.retain(|event| event["db"] != "acme");

    printed(&cluster, &["db", "erase", "acme", "--yes"]);
    let all = transactions(&client, "0");
    let (last, earlier) = all.split_last().unwrap();
    assert_eq!(earlier, others);
    assert_eq!(json!([last["db"], last["deleted"], last["changes"]]), json!(["acme", true, []]));
    let is_complete = || printed_json(&cluster, &["db", "show", "acme"])["complete"] == true;
    eventually("the bytes have gone", || is_complete().then_some(()));
    assert_eq!(transactions(&client, "0"), all);
}

/// No socket's buffers hold as much as is written here.
#[test]
fn streams_that_are_behind_give_up_what_they_have_yet_to_send() {
    const WRITES: usize = 96;
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    for _ in 0..WRITES {
        write(&client, "acme", "INSERT INTO jobs(state) VALUES (CAST(zeroblob(150000) AS TEXT))");
    }
    query_now(&client, "field", "SELECT 1");
    let lake = cluster.client_of("lake-1").unwrap();
    let open = |path| tidewater_dev::send(lake.prepare(reqwest::Method::GET, path)).unwrap();
    let behind = ["/db/acme/changes?after=0", "/v1/apps/field/changes?after=0&until=now"].map(open);
    let mut behind = behind.map(|reply| BufReader::new(reply).lines().map(Result::unwrap));
    assert!(behind.iter_mut().all(|lines| lines.any(|line| line.contains("insert"))));
    let mut idle = listen(&client, "/db/acme/changes");

    printed(&cluster, &["db", "erase", "acme", "--yes"]);
    let [own, app] = behind.map(Vec::from_iter);
    for lines in [&own, &app] {
        assert!(lines.iter().filter(|line| line.contains("insert")).count() < WRITES / 2);
    }
    assert!(own.iter().any(|line| line.contains("NOT_FOUND")));
    assert_eq!(end_of(&mut idle).0, "NOT_FOUND");
    assert_eq!(refusal(&client, "/db/acme/changes?after=0"), json!([404, "NOT_FOUND"]));
}

#[test]
fn the_updates_that_end_a_rollout_lack_it() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    let all = ["acme", "bolt", "zenith"];
    all[1..].iter().for_each(|db| drop(client.create(db, "us-east", Some("field")).unwrap()));
    let release = json!({"sql": "ALTER TABLE jobs ADD note", "stage": {"databases": all}});
    client.put("/v1/apps/field/versions/2", release).unwrap();
    all.iter().for_each(|db| write(&client, db, "INSERT INTO jobs VALUES (1, 'open', 'new')"));
    // A row that lands in the same snapshot as the rollout's end has its note at once, and needs no update.
    assert_eq!(query_now(&client, "field", "SELECT count(*) FROM jobs"), json!([[3]]));
    printed(&cluster, &["db", "erase", "acme", "--yes"]);
    printed(&cluster, &["schema", "rollout", "field", "--to", "100%"]);
    let updates = "SELECT _db, note FROM history.jobs WHERE _op = 'update' ORDER BY 1";
    assert_eq!(query_now(&client, "field", updates), json!([["bolt", "new"], ["zenith", "new"]]));

    printed(&cluster, &["db", "erase", "bolt", "--yes"]);
    assert_eq!(query_now(&client, "field", updates), json!([["zenith", "new"]]));
    let mut streamed = transactions(&client, "0");
    streamed.retain(|event| event["deleted"] != true);
    assert!(streamed.iter().all(|event| event["db"] == "zenith"));
    assert_eq!(each(&streamed, "op"), json!(["insert", "update"]));
}

/// Its rows may share a snapshot with the erasure and the rollout's end, and then need no update.
#[test]
fn a_rollout_that_ends_before_the_lake_has_its_rows_lacks_it() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    let both = ["acme", "bolt"];
    client.create("bolt", "us-east", Some("field")).unwrap();
    let release = json!({"sql": "ALTER TABLE jobs ADD note", "stage": {"databases": both}});
    client.put("/v1/apps/field/versions/2", release).unwrap();
    both.iter().for_each(|db| write(&client, db, "INSERT INTO jobs VALUES (1, 'open', 'new')"));
    printed(&cluster, &["db", "erase", "acme", "--yes"]);
    write(&client, "bolt", "INSERT INTO jobs VALUES (2, 'open', 'new')");
    printed(&cluster, &["schema", "rollout", "field", "--to", "100%"]);

    let noted =
        "SELECT DISTINCT _db, id FROM history.jobs WHERE note = 'new' OR _db = 'acme' ORDER BY 2";
    assert_eq!(query_now(&client, "field", noted), json!([["bolt", 1], ["bolt", 2]]));
}
