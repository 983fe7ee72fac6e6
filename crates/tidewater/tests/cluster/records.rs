//! Moments that name a record, and what history says that each record did.

use crate::plain::contents;
use crate::support::*;
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tidewater_dev::Client;

const KEYS: [&str; 5] = ["a", "b", "c", "d", "e"];
const ROWS: &str = "SELECT code, n FROM parts ORDER BY code";

fn lsn(client: &Client, db: &str) -> u64 {
    client.get(&format!("/v1/databases/{db}")).unwrap()["lsn"].as_u64().unwrap()
}

/// Each write leaves a new `n` in whichever rows it touches.
fn random_write(rng: &mut StdRng, n: usize) -> String {
    let [key, other] = [(); 2].map(|()| KEYS[rng.random_range(0..KEYS.len())]);
    let rowid = rng.random_range(1..6);
    match rng.random_range(0..6) {
        0 => format!("REPLACE INTO parts VALUES ('{key}', {n})"),
        1 => format!("REPLACE INTO parts (rowid, code, n) VALUES ({rowid}, '{key}', {n})"),
        2 => format!("UPDATE OR REPLACE parts SET code = '{other}', n = {n} WHERE code = '{key}'"),
        3 => format!("UPDATE OR REPLACE parts SET rowid = {rowid}, n = {n} WHERE code = '{key}'"),
        4 => format!("UPDATE parts SET n = {n} WHERE code >= '{key}'"),
        _ => format!("DELETE FROM parts WHERE code = '{key}'"),
    }
}

#[test]
fn each_record_reads_and_is_described_as_the_home_showed_it() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE parts (code TEXT PRIMARY KEY, n)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    let (mut rng, mut states) = (StdRng::seed_from_u64(1), BTreeMap::from([(1, json!([]))]));
    for n in 0..80 {
        client.sql("acme", &random_write(&mut rng, n)).unwrap();
        states.insert(lsn(&client, "acme"), client.sql("acme", ROWS).unwrap());
        if n % 25 == 0 {
            // So that the records are in several snapshots.
            rows_at(&client, "acme", &now(), ROWS);
        }
    }
    let value_of = |rows: &Value, key: &str| {
        rows.as_array().unwrap().iter().find(|row| row[0] == key).cloned()
    };
    let get = |route: &str| client.patiently(|it| it.get(&format!("/v1/history/acme/{route}")));
    let timeline = get("timeline?to=now&effects=true").unwrap();
    let mut histories = BTreeMap::<_, Vec<_>>::new();
    for (lsn, rows) in states.iter().skip(1) {
        assert_eq!(rows_at(&client, "acme", &format!("r{lsn}"), ROWS), *rows, "r{lsn}");
        let mut counts = BTreeMap::new();
        for key in KEYS {
            let (op, after) = match (value_of(&states[&(lsn - 1)], key), value_of(rows, key)) {
                (before, after) if before == after => continue,
                (None, after) => ("insert", after),
                (_, None) => ("delete", None),
                (_, after) => ("update", after),
            };
            *counts.entry(op).or_insert(0) += 1;
            histories.entry(key).or_default().push(json!([lsn, op, after]));
        }
        let did = &timeline["records"][*lsn as usize - 1]["tables"][0];
        assert_eq!(
            ["inserted", "updated", "deleted"].map(|verb| did[verb].as_u64().unwrap_or(0)),
            ["insert", "update", "delete"].map(|op| counts.get(op).copied().unwrap_or(0)),
            "r{lsn}"
        );
    }
    let recent = get("timeline?to=now&last=7&effects=true").unwrap();
    let all = timeline["records"].as_array().unwrap();
    assert_eq!(recent["records"], json!(all[all.len() - 7..]));
    assert_eq!(histories.len(), KEYS.len());
    for (key, expected) in histories {
        let reply = get(&format!("row?to=now&table=parts&key=[%22{key}%22]")).unwrap();
        let changes = reply["changes"].as_array().unwrap().iter();
        let changes: Vec<_> =
            changes.map(|it| json!([it["lsn"], it["op"], it["values"]])).collect();
        assert_eq!(changes, expected, "{key}");
    }

    printed(&cluster, &["db", "create", "fork", "--region", REGIONS[0], "--from", "acme@r20"]);
    assert_eq!(client.sql("fork", ROWS).unwrap(), states[&20]);
    assert_eq!(printed_json(&cluster, &["sql", "acme", ROWS, "--at", "r21"])["rows"], states[&21]);
    printed(&cluster, &["db", "restore", "acme", "r22"]);
    assert_eq!(client.sql("acme", ROWS).unwrap(), states[&22]);
    assert!(printed(&cluster, &["db", "timeline", "acme"]).contains("parts: 1 row"));
    let across = complaint(&cluster, &["query", "field", "SELECT 1", "--at", "r2"]);
    assert!(across.contains("a record of one database"), "{across}");
    assert_eq!(client.sql("acme/at/r1000", ROWS).unwrap_err().code, "NOT_YET");
}

#[test]
fn a_record_is_the_newest_databases_unless_it_says_whose() {
    let cluster = cluster(1);
    let client = cluster.client();
    let fill = |value: &str| {
        client.create("acme", REGIONS[0], None).unwrap();
        client.sql("acme", &format!("CREATE TABLE t AS SELECT '{value}'")).unwrap();
        let record = format!("r{}", client.get("/v1/databases/acme").unwrap()["lsn"]);
        assert_eq!(rows_at(&client, "acme", &record, "SELECT * FROM t"), json!([[value]]));
        let timeline = client.get(&format!("/v1/history/acme/timeline?to={record}")).unwrap();
        timeline["to"]["moment"].as_str().unwrap().to_owned()
    };
    let old = fill("old");
    printed(&cluster, &["db", "delete", "acme"]);
    fill("new");
    assert_eq!(client.sql("acme/at/r2", "SELECT 1").unwrap_err().code, "NOT_FOUND");
    assert_eq!(rows_at(&client, "acme", &old, "SELECT * FROM t"), json!([["old"]]));
    client.create("other", REGIONS[0], None).unwrap();
    assert_eq!(client.sql(&format!("other/at/{old}"), "SELECT 1").unwrap_err().code, "NOT_FOUND");
}

#[test]
fn a_table_that_is_put_aside_keeps_its_rows_history_apart_from_its_namesakes() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.create("acme", REGIONS[0], None).unwrap();
    let create = "CREATE TABLE orders (id INTEGER PRIMARY KEY, item)";
    for sql in [
        create,
        "INSERT INTO orders VALUES (1, 'old')",
        "ALTER TABLE orders RENAME TO orders_2026",
        create,
        "INSERT INTO orders VALUES (1, 'new')",
        "UPDATE orders_2026 SET item = 'mended'",
    ] {
        client.sql("acme", sql).unwrap();
    }
    let history = |table: &str| {
        let path = format!("/v1/history/acme/row?to=now&table={table}&key=[1]");
        let reply = client.patiently(|it| it.get(&path)).unwrap();
        let changes = reply["changes"].as_array().unwrap().iter();
        json!(changes.map(|it| json!([it["op"], it["values"][1]])).collect::<Vec<_>>())
    };
    assert_eq!(history("orders_2026"), json!([["insert", "old"], ["update", "mended"]]));
    assert_eq!(history("orders"), json!([["insert", "new"]]));
    client.sql("acme", "DROP TABLE orders_2026").unwrap();
    assert_eq!(history("orders"), json!([["insert", "new"]]));
}

const CREATE_T: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, item, state)";

#[test]
fn a_row_is_followed_out_of_a_table_that_was_put_aside_only_if_a_statement_copied_it() {
    let create = CREATE_T;
    let copy = "INSERT INTO t SELECT id, upper(item), NULL FROM old";
    let (fresh, drop) = ("INSERT INTO t VALUES (2, 'valve', 'open')", "DROP TABLE old");
    let [joined, apart] = [json!(["insert", "update"]), json!(["insert"])];
    let first = format!("{copy} WHERE id = 1");
    let scripts = [
        (vec![create.into(), copy.into(), drop.into()], &joined),
        (
            vec![
                create.into(),
                first.clone(),
                "INSERT INTO t SELECT id, upper(item), state FROM old WHERE id = 2".into(),
                drop.into(),
            ],
            &apart,
        ),
        (vec![create.into(), format!("BEGIN; {copy}; {drop}; COMMIT")], &joined),
        (vec![format!("BEGIN; {create}; {copy}; COMMIT"), drop.into()], &joined),
        (vec![create.into(), fresh.into(), drop.into()], &apart),
        (vec![create.into(), first, fresh.into(), drop.into()], &apart),
        (vec![create.into(), format!("BEGIN; {copy}; ROLLBACK; {fresh}"), drop.into()], &apart),
        (vec![create.into(), format!("BEGIN; {fresh}; {drop}; COMMIT")], &apart),
        // The home can't tell where these come from, and a value that they share proves nothing.
        (
            vec![
                "CREATE TABLE spare AS SELECT * FROM old".into(),
                create.into(),
                "INSERT INTO t SELECT id, upper(item), state FROM spare".into(),
                drop.into(),
            ],
            &apart,
        ),
        (
            vec![
                "BEGIN; CREATE TABLE next(id INTEGER PRIMARY KEY, item, state);
                 INSERT INTO next SELECT id, upper(item), state FROM old;
                 ALTER TABLE next RENAME TO t; COMMIT"
                    .into(),
                drop.into(),
            ],
            &apart,
        ),
    ];
    assert_histories_after_a_rename(scripts);
}

#[test]
fn a_row_is_followed_through_a_copy_in_parts_that_changes_all_its_values() {
    let copy = |id| format!("INSERT INTO t SELECT id, upper(item), NULL FROM old WHERE id = {id}");
    let steps = vec![CREATE_T.into(), copy(1), copy(2), "DROP TABLE old".into()];
    crate::open_bug::fails_with(r#"it has ["insert"] after"#, || {
        assert_histories_after_a_rename([(steps.clone(), &json!(["insert", "update"]))]);
    });
}

/// Runs each script once `t` has been renamed to `old`, and checks what row 2's history then has.
fn assert_histories_after_a_rename<const N: usize>(
    scripts: [(Vec<String>, &serde_json::Value); N],
) {
    let (cluster, create) = (cluster(1), CREATE_T);
    let client = cluster.client();
    for (number, (steps, expected)) in scripts.into_iter().enumerate() {
        let db = format!("db{number}");
        client.create(&db, REGIONS[0], None).unwrap();
        let rows = "INSERT INTO t VALUES (1, 'pump', 'open'), (2, 'hose', 'open')";
        let steps = [[create, rows, "ALTER TABLE t RENAME TO old"].map(String::from).into(), steps];
        steps.concat().iter().for_each(|sql| client.script(&db, sql).unwrap());
        let path = format!("/v1/history/{db}/row?to=now&table=t&key=[2]");
        let reply = client.patiently(|it| it.get(&path)).unwrap();
        let ops = reply["changes"].as_array().unwrap().iter().map(|it| &it["op"]);
        let ops = json!(Vec::from_iter(ops));
        assert!(ops == *expected, "expected {expected}, but it has {ops} after {steps:?}");
        // Row 2 of `old` was never changed, so a history of one change has left it out.
        let said = printed(&cluster, &["db", "row", &db, "t", "2"]);
        assert_eq!(said.contains("may be a copy"), ops == json!(["insert"]), "{steps:?}: {said}");

        assert!(!printed(&cluster, &["db", "timeline", &db]).contains("aside"));
        let fork = format!("{db}-fork");
        printed(&cluster, &["db", "create", &fork, "--region", REGIONS[0], "--from", &db]);
        assert_eq!(contents(&client, &fork), contents(&client, &db));
    }
}
