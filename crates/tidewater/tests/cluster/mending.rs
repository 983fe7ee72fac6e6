//! Trying a release before it is published, and mending the databases that it then fails on.

use crate::support::*;
use serde_json::{Value, json};

const FIRST: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, price INTEGER)";

#[test]
fn one_repair_runs_once_on_each_database_whose_upgrade_failed() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("app", 1, FIRST).unwrap();
    let titles = [
        ("fine", "'a'), ('b'"),
        ("one", "'a'), ('a'"),
        ("two", "'a'), ('a'"),
        ("worse", "'b'), ('b'"),
    ];
    for (db, titles) in titles {
        client.create(db, REGIONS[0], Some("app")).unwrap();
        client
            .script(
                db,
                &format!("INSERT INTO jobs(title) VALUES ({titles}); UPDATE jobs SET price = 0"),
            )
            .unwrap();
    }
    client.publish("app", 2, "CREATE UNIQUE INDEX once ON jobs(title)").unwrap();
    let runs = || {
        titles.map(|(db, _)| client.sql(db, "SELECT max(price) FROM jobs").unwrap()[0][0].take())
    };
    assert_eq!(runs(), [0; 4]);
    let failed =
        || client.get("/v1/apps/app").unwrap()["failed_upgrades"].as_array().unwrap().len();
    eventually("three have failed", || (failed() == 3).then_some(()));

    let sql =
        "UPDATE jobs SET title = title || id WHERE title = 'a'; UPDATE jobs SET price = price + 1";
    let mend = |more: &[&str]| {
        let output = tidewater(
            &cluster,
            &[&["schema", "mend", "app", "--all-failed", "--json"], more].concat(),
        );
        let reply: Value =
            serde_json::from_slice(output.stdout.split(|it| *it == b'\n').next().unwrap()).unwrap();
        let left = reply["left"].as_array().unwrap().iter().map(|it| it["database"].clone());
        json!([output.status.success(), reply["mended"], Vec::from_iter(left)])
    };
    assert_eq!(
        mend(&["UPDATE job SET x = 1", "--dry-run"]),
        json!([false, 0, ["one", "two", "worse"]])
    );
    assert_eq!(
        mend(&[&format!("{sql}; COMMIT; BEGIN"), "--dry-run"]),
        json!([false, 2, ["worse"]])
    );
    assert!(runs() == [0; 4] && failed() == 3);
    assert_eq!(mend(&[sql]), json!([false, 2, ["worse"]]));
    assert!(runs() == [0, 1, 1, 1] && failed() == 1);
    assert_eq!(mend(&["DELETE FROM jobs WHERE id = 2"]), json!([true, 1, []]));
    assert!(complaint(&cluster, &["schema", "mend", "fine", sql]).contains("no failed upgrade"));
    eventually("it is in the trail", || {
        printed(&cluster, &["audit"]).contains("mend").then_some(())
    });
}

#[test]
fn a_dry_run_shows_some_of_the_values_that_would_change() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("app", 1, FIRST).unwrap();
    client.create("acme", REGIONS[0], Some("app")).unwrap();
    client
        .script("acme", "INSERT INTO jobs VALUES (1, 'Pump', 1250), (2, 'Old', 5), (3, 'Free', 0)")
        .unwrap();
    let second = "ALTER TABLE jobs RENAME price TO cost; UPDATE jobs SET cost = cost / 100;
        DELETE FROM jobs WHERE id = 2; INSERT INTO jobs VALUES (4, 'New', NULL)";
    let body = json!({"versions": [{"sql": FIRST}, {"sql": second}]});
    let values = json!([
        {"table": "jobs", "key": "1", "column": "cost", "before": "1250", "after": "12"},
        {"table": "jobs", "key": "2", "column": null, "before": "(2, 'Old', 5)", "after": null},
        {"table": "jobs", "key": "4", "column": null, "before": null, "after": "(4, 'New', NULL)"},
    ]);
    let mut shown =
        client.post("/v1/apps/app/dry-run", body).unwrap()["sample"][0]["values"].take();
    shown.as_array_mut().unwrap().sort_by_key(|it| it["key"].to_string());
    assert_eq!(shown, values);
}
