//! Tokens and batons on a running cluster: what each opens, and when it stops.

use crate::support::{REGIONS, cluster_with, eventually, now, rows_at, tidewater};
use serde_json::{Value, json};
use tidewater_dev::{Client, Cluster, Failure};

fn guarded() -> (Cluster, Client) {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--auth"]);
    let admin = cluster.client();
    (cluster, admin)
}

fn create(admin: &Client, db: &str, row: &str) {
    admin.create(db, REGIONS[0], None).unwrap();
    admin.script(db, &format!("CREATE TABLE t (v); INSERT INTO t VALUES ('{row}')")).unwrap();
}

fn holder(admin: &Client, scope: Value) -> Client {
    admin.with_token(admin.post("/v1/tokens", scope).unwrap()["token"].as_str().unwrap())
}

fn code<T>(outcome: Result<T, Failure>) -> String {
    outcome.map_or_else(|failure| failure.code, |_| "OK".into())
}

#[test]
fn each_token_opens_its_own_doors_on_every_kind_of_node() {
    let (cluster, admin) = guarded();
    for app in ["crm", "hr"] {
        admin.publish(app, 1, "").unwrap();
    }
    for db in ["acme", "other"] {
        create(&admin, db, db);
    }
    let past = format!("acme/at/{}", now());
    admin.patiently(|admin| admin.sql(&past, "SELECT 1")).unwrap();

    let [ok, no, read_only] = ["OK", "FORBIDDEN", "READ_ONLY"];
    let expected = [
        (Client::new(&admin.url), ["UNAUTHORIZED"; 9]),
        (holder(&admin, json!({"db": "acme"})), [ok, ok, ok, no, no, no, no, no, no]),
        (
            holder(&admin, json!({"db": "acme", "read_only": true})),
            [ok, read_only, ok, no, no, no, no, no, no],
        ),
        (holder(&admin, json!({"lake": "crm"})), [no, no, no, no, no, ok, no, no, no]),
        (holder(&admin, json!({"metrics": true})), [no, no, no, no, no, no, no, ok, no]),
    ];
    for node in ["us-east-2", "lake-1"] {
        for (row, (client, codes)) in expected.iter().enumerate() {
            let client = client.at(&cluster.client_of(node).unwrap().url);
            let got = [
                code(client.sql("acme", "SELECT * FROM t")),
                code(client.sql("acme", "INSERT INTO t VALUES (1)")),
                code(client.sql(&past, "SELECT * FROM t")),
                code(client.sql("other", "SELECT 1")),
                code(client.sql("no-such-name", "SELECT 1")),
                code(client.query("crm", "SELECT 1", Value::Null)),
                code(client.query("hr", "SELECT 1", Value::Null)),
                code(client.get("/metrics")),
                code(client.post("/v1/tokens", json!({"admin": true}))),
            ];
            assert_eq!(&got, codes, "row {row} at {node}");
            assert!(client.get("/health").is_ok());
        }
    }
}

#[test]
fn a_token_or_baton_never_opens_a_later_database_of_the_same_name() {
    let (_cluster, admin) = guarded();
    create(&admin, "acme", "first");
    let (owner, then) = (holder(&admin, json!({"db": "acme"})), now());
    let read = json!([{"type": "execute", "stmt": {"sql": "SELECT v FROM t"}}]);
    let resume = |db: &str, baton: &Value| {
        admin.post(&format!("/db/{db}/v2/pipeline"), json!({"baton": baton, "requests": read}))
    };
    let baton = resume("acme", &Value::Null).unwrap()["baton"].take();
    assert_eq!(code(resume("acme", &baton)), "OK");
    create(&admin, "other", "other");
    assert_eq!(code(resume("other", &baton)), "BAD_REQUEST");
    assert_eq!(rows_at(&admin, "acme", &then, "SELECT v FROM t"), json!([["first"]]));

    admin.delete("/v1/databases/acme").unwrap();
    create(&admin, "acme", "second");
    let later = now();
    assert_eq!(rows_at(&admin, "acme", &later, "SELECT v FROM t"), json!([["second"]]));
    assert_eq!(code(resume("acme", &baton)), "FORBIDDEN");
    assert_eq!(code(owner.sql("acme", "SELECT v FROM t")), "FORBIDDEN");
    assert_eq!(code(owner.sql(&format!("acme/at/{later}"), "SELECT v FROM t")), "NOT_FOUND");
    assert_eq!(rows_at(&owner, "acme", &then, "SELECT v FROM t"), json!([["first"]]));
}

#[test]
fn revoking_holds_at_home_and_in_the_past_from_the_moment_it_returns() {
    let (cluster, admin) = guarded();
    create(&admin, "acme", "row");
    let elsewhere = cluster.client_of("us-east-3").unwrap().url;
    let (old, then) = (holder(&admin, json!({"db": "acme"})).at(&elsewhere), now());
    rows_at(&old, "acme", &then, "SELECT v FROM t");

    assert!(tidewater(&cluster, &["token", "revoke", "--db", "acme"]).status.success());
    let new = holder(&admin, json!({"db": "acme"})).at(&elsewhere);
    for db in ["acme".into(), format!("acme/at/{then}")] {
        assert_eq!(code(old.sql(&db, "SELECT v FROM t")), "UNAUTHORIZED", "{db}");
        assert_eq!(code(new.sql(&db, "SELECT v FROM t")), "OK", "{db}");
        assert_eq!(code(admin.sql(&db, "SELECT v FROM t")), "OK", "{db}");
    }
}

#[test]
fn a_retired_key_voids_its_tokens_and_no_token_is_ever_logged() {
    let (cluster, old) = guarded();
    let keys = cluster.dir().join("keys");
    let command = |arguments: &[&str]| {
        let output =
            tidewater(&cluster, &[arguments, &["--keys", keys.to_str().unwrap()]].concat());
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    command(&["token", "rotate"]);
    let token = command(&["token", "create", "--admin"]);
    let new = old.with_token(token.trim());
    assert_eq!([&old, &new].map(|client| code(client.get("/v1/cluster"))), ["OK", "OK"]);

    command(&["token", "rotate", "--retire"]);
    eventually("the old key is dropped", || old.get("/v1/cluster").err());
    assert_eq!([&old, &new].map(|client| code(client.get("/v1/cluster"))), ["UNAUTHORIZED", "OK"]);

    let files = std::fs::read_dir(cluster.dir().join("logs")).unwrap();
    let logs: String = files.map(|f| std::fs::read_to_string(f.unwrap().path()).unwrap()).collect();
    // Every token starts with `{"` in base64.
    assert!(logs.contains("the token keys changed") && !logs.contains("eyJ"));
}
