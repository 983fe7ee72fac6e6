//! Reals that JSON can't hold, or holds badly, keep their bits on every way out.

use crate::support::{REGIONS, cluster, now, printed, printed_json, query_now, rows_at};
use serde_json::{Value, json};

const REALS: [f64; 8] = [
    f64::INFINITY,
    f64::NEG_INFINITY,
    f64::MAX,
    5e-324,
    -0.0,
    1e21,
    0.1 + 0.2,
    9_007_199_254_740_992.0,
];
const ALL: &str = "SELECT v FROM t ORDER BY id";

/// The bits of each row's first value, which must be a real.
fn bits(rows: &Value) -> Vec<u64> {
    let real = |value: &Value| match value["real"].as_str() {
        Some(infinite) => infinite.parse().unwrap(),
        None => value.as_f64().filter(|_| value.is_f64()).expect("a real"),
    };
    rows.as_array().unwrap().iter().map(|row| real(&row[0]).to_bits()).collect()
}

#[test]
fn infinite_and_odd_reals_pass_through_the_client_the_commands_and_a_file() {
    let (cluster, expected) = (cluster(1), REALS.map(f64::to_bits));
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE t(id INTEGER PRIMARY KEY, v)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.sql("acme", "INSERT INTO t(v) VALUES (1e999), (-1e999)").unwrap();
    for real in &REALS[2..] {
        client.execute("acme", "INSERT INTO t(v) VALUES (?)", &[json!(real)]).unwrap();
    }
    let then = now();
    assert_eq!(bits(&client.sql("acme", ALL).unwrap()), expected);
    assert_eq!(bits(&rows_at(&client, "acme", &then, ALL)), expected);
    assert_eq!(bits(&query_now(&client, "field", ALL)), expected);
    let commands: [&[_]; 3] =
        [&["sql", "acme", ALL], &["sql", "acme", ALL, "--at", &then], &["query", "field", ALL]];
    for command in commands {
        assert_eq!(bits(&printed_json(&cluster, command)["rows"]), expected, "{command:?}");
        let shown = printed(&cluster, command);
        let shown = shown.lines().skip(2).map(|line| line.trim().parse::<f64>().unwrap().to_bits());
        assert_eq!(shown.collect::<Vec<_>>(), expected, "{command:?}");
    }
    let csv = printed(&cluster, &["query", "field", ALL, "--format", "csv"]);
    let csv = csv.lines().skip(1).map(|line| line.parse::<f64>().unwrap().to_bits());
    assert_eq!(csv.collect::<Vec<_>>(), expected);

    let file = cluster.dir().join("acme.sqlite");
    printed(&cluster, &["db", "export", "acme", file.to_str().unwrap()]);
    let exported = rusqlite::Connection::open(&file).unwrap();
    let mut all = exported.prepare(ALL).unwrap();
    let rows = all.query_map([], |row| row.get(0).map(f64::to_bits)).unwrap();
    assert_eq!(rows.map(Result::unwrap).collect::<Vec<_>>(), expected);
    printed(
        &cluster,
        &["db", "create", "copy", "--region", REGIONS[0], "--from", file.to_str().unwrap()],
    );
    assert_eq!(bits(&client.sql("copy", ALL).unwrap()), expected);

    client.sql("acme", "DELETE FROM t").unwrap();
    assert!(printed(&cluster, &["db", "diff", "acme", &then]).contains("-inf"));
    printed(&cluster, &["db", "restore", "acme", &then]);
    assert_eq!(bits(&client.sql("acme", ALL).unwrap()), expected);
}
