//! An app's managing token: what it may do with that app's databases, and that it reaches nothing else.

use crate::support::{cluster_with, now, printed_json, rows_at};
use serde_json::{Value, json};
use tidewater_dev::{Client, Cluster, Failure};

/// The app `crm` has `acme`, `hr` has `staff`, and `bare` has no app. The second client manages `crm`.
fn start(regions: &str) -> (Cluster, Client, Client) {
    let cluster = cluster_with(&["--regions", regions, "--latency", "0", "--auth"]);
    let admin = cluster.client();
    for (db, app) in [("acme", Some("crm")), ("staff", Some("hr")), ("bare", None)] {
        app.inspect(|app| drop(admin.publish(app, 1, "CREATE TABLE t(v)").unwrap()));
        admin.create(db, "us-east", app).unwrap();
    }
    let made = printed_json(&cluster, &["token", "create", "--app", "crm", "--manage"]);
    assert_eq!(made["scope"], "app crm manage");
    let server = holder(&admin, &made);
    (cluster, admin, server)
}

fn holder(client: &Client, made: &Value) -> Client {
    client.with_token(made["token"].as_str().unwrap())
}

/// Takes a method and a path, as in `GET /v1/status`.
fn call(client: &Client, route: &str, body: &Value) -> Result<Vec<u8>, Failure> {
    let (method, path) = route.split_once(' ').unwrap();
    client.patiently(|it| {
        let reply = it.prepare(method.parse().unwrap(), path).json(body).send().unwrap();
        match reply.status().as_u16() {
            200 => Ok(reply.bytes().unwrap().into()),
            status => Err(Failure::new(status, &reply.json().unwrap())),
        }
    })
}

fn names(client: &Client, query: &str) -> Vec<Value> {
    let page = client.get(&format!("/v1/databases{query}")).unwrap();
    page["databases"].as_array().unwrap().iter().map(|it| it["name"].clone()).collect()
}

#[test]
fn it_lists_sizes_moves_exports_and_deletes_its_apps_databases() {
    let (_cluster, admin, server) = start("2");
    server.create("bolt", "us-east", Some("crm")).unwrap();
    assert_eq!(names(&server, ""), ["acme", "bolt"]);
    assert_eq!(names(&server, "?app=crm&after=acme"), ["bolt"]);
    assert_eq!(names(&server, "?prefix=b&limit=1"), ["bolt"]);
    assert_eq!(names(&admin, "?app=hr"), ["staff"]);

    server.sql("acme", "INSERT INTO t VALUES ('a row of acme'), (zeroblob(100000))").unwrap();
    assert!(server.get("/v1/databases/acme").unwrap()["size_bytes"].as_u64() > Some(100_000));
    server.persistently(|it| it.move_to("acme", "eu-west")).unwrap();
    assert_eq!(names(&server, "?region=eu-west"), ["acme"]);

    let exports = |at: &str| {
        let file = call(&server, &format!("GET /v1/history/acme/export?at={at}"), &json!({}));
        String::from_utf8_lossy(&file.unwrap()).contains("a row of acme")
    };
    let before = now();
    assert!(exports("now"));
    for _ in 0..2 {
        server.delete("/v1/databases/acme").unwrap();
    }
    assert_eq!(names(&server, ""), ["bolt"]);

    // The name passes to another app, and the token keeps only its own past.
    admin.create("acme", "us-east", Some("hr")).unwrap();
    rows_at(&admin, "acme", &now(), "SELECT 1");
    assert!(exports(&before));
    for at in ["now", &now()] {
        let export = call(&server, &format!("GET /v1/history/acme/export?at={at}"), &json!({}));
        assert_eq!(export.unwrap_err().code, "NOT_FOUND");
    }
    server.delete("/v1/databases/acme").unwrap();
    admin.sql("acme", "SELECT 1").unwrap();

    let trail = admin.get("/v1/audit?db=acme").unwrap();
    for action in ["move", "export", "delete"] {
        let mut entries = trail["entries"].as_array().unwrap().iter();
        let is_it =
            |it: &Value| it["action"] == action && it.to_string().contains("app crm manage");
        assert!(entries.any(is_it), "{action}: {trail}");
    }
}

#[test]
fn it_sets_caps_which_no_lesser_token_can_lift() {
    let (_cluster, admin, server) = start("1");
    let suspend =
        |by: &Client, on: bool| call(by, "PATCH /v1/databases/acme", &json!({"suspended": on}));
    suspend(&server, true).unwrap();
    for scope in [
        json!({"db": "acme"}),
        json!({"app": "crm"}),
        json!({"lake": "crm"}),
        json!({"support": true}),
    ] {
        let lesser = holder(&admin, &admin.post("/v1/tokens", scope).unwrap());
        assert_eq!(suspend(&lesser, false).unwrap_err().code, "FORBIDDEN");
    }
    assert_eq!(server.sql("acme", "INSERT INTO t VALUES (1)").unwrap_err().code, "READ_ONLY");
    suspend(&server, false).unwrap();
    server.sql("acme", "INSERT INTO t VALUES (1)").unwrap();
    let trail = admin.get("/v1/audit?db=acme&action=set").unwrap();
    let set = trail["entries"].as_array().unwrap().iter().map(|it| &it["details"]["suspended"]);
    assert_eq!(Vec::from_iter(set), [false, true]);
}

#[test]
fn another_apps_database_is_to_it_one_that_never_existed() {
    let (cluster, admin, server) = start("1");
    for db in ["deleted", "erased"] {
        admin.create(db, "us-east", Some("hr")).unwrap();
    }
    let then = now();
    admin.delete("/v1/databases/deleted").unwrap();
    admin.persistently(|it| it.post("/v1/databases/erased/erase", json!({"yes": true}))).unwrap();
    for node in ["us-east-2", "lake-1"] {
        let server = server.at(&cluster.client_of(node).unwrap().url);
        for (route, body) in [
            ("GET /v1/databases/NAME", json!({})),
            ("PATCH /v1/databases/NAME", json!({"suspended": true})),
            ("DELETE /v1/databases/NAME", json!({})),
            ("POST /v1/databases/NAME/move", json!({"region": "us-east"})),
            ("GET /v1/history/NAME/export", json!({})),
            ("GET /v1/history/NAME/export?at=r1", json!({})),
            (&format!("GET /v1/history/NAME/export?at={then}"), json!({})),
        ] {
            let refusal = |db: &str| {
                let failure = call(&server, &route.replace("NAME", db), &body).unwrap_err();
                (failure.code, failure.message.replace(db, "NAME"))
            };
            for db in ["staff", "bare", "deleted", "erased"] {
                assert_eq!(refusal(db), refusal("unused"), "{route} of {db}");
            }
        }
    }
    for path in [format!("deleted/at/{}", now()), format!("erased/at/{then}")] {
        let refusal = server.patiently(|it| it.sql(&path, "SELECT 1")).unwrap_err();
        assert_eq!(refusal.code, "FORBIDDEN", "{refusal}");
    }
    assert_eq!(names(&admin, ""), ["acme", "bare", "staff"]);
    assert_eq!(names(&server, "?contains=a"), ["acme"]);
    let taken = server.create("staff", "us-east", Some("crm")).unwrap_err().message;
    assert!(!taken.contains("hr") && !taken.contains("us-east"), "{taken}");
}

#[test]
fn every_other_route_is_shut_to_it() {
    let (_cluster, admin, server) = start("1");
    let open = [
        "GET /v1/databases",
        "POST /v1/databases",
        "GET /v1/databases/acme",
        "PUT /v1/databases/acme",
        "PATCH /v1/databases/acme",
        "DELETE /v1/databases/acme",
        "POST /v1/databases/acme/move",
        "GET /v1/history/acme/export",
        "POST /v1/tokens/revoke",
    ];
    let is_shut = |route: &str, body: Value| {
        call(&server, route, &body).is_err_and(|failure| failure.code == "FORBIDDEN")
    };
    let described = admin.get("/v1/openapi.json").unwrap();
    let paths = described["paths"].as_object().unwrap().iter();
    for (path, methods) in paths.filter(|(path, _)| path.starts_with("/v1/")) {
        let path = path.replace("{db}", "acme").replace("{app}", "crm").replace(['{', '}'], "");
        for method in methods.as_object().unwrap().keys().filter(|key| *key != "parameters") {
            let route = format!("{} {path}", method.to_uppercase());
            assert!(open.contains(&&*route) || is_shut(&route, json!({})), "{route}");
        }
    }
    for path in ["databases?app=hr", "databases?app=unused", "history/acme/export?written_off=true"]
    {
        assert!(is_shut(&format!("GET /v1/{path}"), json!({})), "{path}");
    }
    assert!(is_shut("POST /v1/tokens", json!({"app": "crm", "manage": true})));
    assert!(is_shut("POST /v1/tokens/revoke", json!({"db": "acme"})));
    let slip = admin.post("/v1/tokens", json!({"db": "acme", "manage": true}));
    assert_eq!(slip.unwrap_err().code, "BAD_REQUEST");
}

#[test]
fn it_revokes_the_tokens_that_its_app_made_and_no_others() {
    let (cluster, admin, server) = start("1");
    let make = |by: &Client, scope: Value| by.post("/v1/tokens", scope).unwrap();
    let [former, other] = ["crm", "hr"].map(|app| make(&admin, json!({"app": app})));
    let stolen = [&server, &holder(&admin, &former)].map(|by| make(by, json!({"db": "acme"})));
    let kept = make(&server, json!({"db": "acme"}));
    let revoke = |by: &Client, made: &Value| {
        by.persistently(|it| it.post("/v1/tokens/revoke", json!({"id": made["id"]})))
    };
    let edge = cluster.client_of("us-east-3").unwrap();
    let read = |made: &Value, db| holder(&edge, made).persistently(|it| it.sql(db, "SELECT 1"));
    for (made, db) in [
        (&make(&admin, json!({"admin": true})), "acme"),
        (&make(&admin, json!({"db": "acme"})), "acme"),
        (&make(&holder(&admin, &other), json!({"db": "staff"})), "staff"),
        (&former, "acme"),
    ] {
        assert_eq!(revoke(&server, made).unwrap_err().code, "FORBIDDEN");
        read(made, db).unwrap();
    }
    assert_eq!(revoke(&holder(&admin, &former), &stolen[1]).unwrap_err().code, "FORBIDDEN");
    stolen.iter().for_each(|made| drop(revoke(&server, made).unwrap()));
    cluster.kill("us-east-3").and_then(|()| cluster.start_node("us-east-3")).unwrap();
    for made in &stolen {
        assert_eq!(read(made, "acme").unwrap_err().code, "UNAUTHORIZED");
    }
    read(&kept, "acme").unwrap();
}
