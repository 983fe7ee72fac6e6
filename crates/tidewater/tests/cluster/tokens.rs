//! Tokens and batons on a running cluster: what each opens, and when it stops.

use crate::support::{REGIONS, cluster_with, eventually, now, printed_json, rows_at, tidewater};
use serde_json::{Value, json};
use tidewater_auth::Revocation;
use tidewater_dev::{Client, Cluster, Failure};
use tidewater_model::{DbId, Timestamp};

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
        (holder(&admin, json!({"db": "acme"})), [ok, ok, no, no, no, no, no, no, no]),
        (
            holder(&admin, json!({"db": "acme", "history": true})),
            [ok, ok, ok, no, no, no, no, no, no],
        ),
        (
            holder(&admin, json!({"db": "acme", "read_only": true})),
            [ok, read_only, no, no, no, no, no, no, no],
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
    let new = holder(&admin, json!({"db": "acme", "history": true})).at(&elsewhere);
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

#[test]
fn a_database_s_token_reads_no_state_from_before_it_was_made() {
    let (cluster, admin) = guarded();
    create(&admin, "acme", "private");
    let then = now();
    rows_at(&admin, "acme", &then, "SELECT 1");
    let snapshot = admin.get("/v1/lake").unwrap()["snapshot"].to_string();
    let record = || format!("r{}", admin.get("/v1/databases/acme").unwrap()["lsn"]);
    let earlier = [then, snapshot, record()];

    // The lake goes on making snapshots without the delete, also after the token is made.
    cluster.cut("us-east", "lake").unwrap();
    admin.sql("acme", "DELETE FROM t").unwrap();
    let (plain, last) = (holder(&admin, json!({"db": "acme"})), record());
    let lake = cluster.client_of("lake-1").unwrap();
    let stale = lake.post("/v1/lake/compact", json!({})).unwrap()["snapshot"].to_string();
    cluster.heal().unwrap();

    let whole = holder(&admin, json!({"db": "acme", "history": true}));
    for moment in earlier.iter().chain([&stale]) {
        let read = |client: &Client| client.sql(&format!("acme/at/{moment}"), "SELECT v FROM t");
        assert_eq!(code(plain.persistently(read)), "FORBIDDEN", "{moment}");
        assert_eq!(whole.persistently(read).unwrap(), json!([["private"]]), "{moment}");
    }
    let later = now();
    assert_eq!(rows_at(&plain, "acme", &later, "SELECT v FROM t"), json!([]));
    for moment in [last, admin.get("/v1/lake").unwrap()["snapshot"].to_string()] {
        assert_eq!(rows_at(&plain, "acme", &moment, "SELECT v FROM t"), json!([]), "{moment}");
    }
    for route in ["timeline", "diff", "row", "export"] {
        assert_eq!(code(plain.get(&format!("/v1/history/acme/{route}"))), "FORBIDDEN");
    }
}

#[test]
fn an_idempotency_key_opens_no_reply_that_its_token_could_not_have_had() {
    let (_cluster, admin) = guarded();
    create(&admin, "acme", "private");
    let reader = holder(&admin, json!({"db": "acme", "read_only": true}));
    let (owner, colleague) = [(); 2].map(|()| holder(&admin, json!({"db": "acme"}))).into();
    let send = |client: &Client| {
        let client = client.with_header("idempotency-key", "1");
        client.persistently(|it| it.sql("acme", "DELETE FROM t RETURNING v"))
    };
    assert_eq!(send(&owner).unwrap(), json!([["private"]]));
    admin.sql("acme", "INSERT INTO t VALUES ('later')").unwrap();

    assert_eq!(code(send(&holder(&admin, json!({"db": "acme"})))), "FORBIDDEN");
    assert_eq!(code(send(&reader)), "READ_ONLY");
    assert_eq!(code(send(&holder(&admin, json!({"support": true})))), "READ_ONLY");
    let historian = holder(&admin, json!({"db": "acme", "history": true}));
    for client in [&owner, &colleague, &historian, &admin] {
        assert_eq!(send(client).unwrap(), json!([["private"]]));
    }
    assert_eq!(admin.sql("acme", "SELECT v FROM t").unwrap(), json!([["later"]]));
}

#[test]
fn the_tokens_that_an_app_s_token_made_fall_with_it() {
    let (cluster, admin) = guarded();
    admin.publish("crm", 1, "CREATE TABLE t (v)").unwrap();
    admin.create("acme", REGIONS[0], Some("crm")).unwrap();
    let servers = [(); 2].map(|()| admin.post("/v1/tokens", json!({"app": "crm"})).unwrap());
    let users = servers.each_ref().map(|server| {
        let server = admin.with_token(server["token"].as_str().unwrap());
        holder(&server, json!({"db": "acme", "expires": "never"}))
    });
    let past = format!("acme/at/{}", now());
    let codes = |node: &str, db: &str| {
        let url = cluster.client_of(node).unwrap().url;
        users.each_ref().map(|user| code(user.at(&url).patiently(|it| it.sql(db, "SELECT 1"))))
    };
    assert_eq!(codes("us-east-2", "acme"), ["OK", "OK"]);
    admin.persistently(|it| it.post("/v1/tokens/revoke", json!({"id": servers[0]["id"]}))).unwrap();
    for (node, db) in [("us-east-2", "acme"), ("us-east-3", &past), ("lake-1", &past)] {
        assert_eq!(codes(node, db), ["UNAUTHORIZED", "OK"], "{node}");
    }
}

#[test]
fn an_app_s_token_opens_creates_and_makes_tokens_for_that_app_alone() {
    let (_cluster, admin) = guarded();
    for app in ["crm", "hr"] {
        admin.publish(app, 1, "CREATE TABLE t (v)").unwrap();
    }
    admin.create("staff", REGIONS[0], Some("hr")).unwrap();
    create(&admin, "bare", "row");
    let server = holder(&admin, json!({"app": "crm"}));
    server.create("acme", REGIONS[0], Some("crm")).unwrap();
    server.sql("acme", "INSERT INTO t VALUES (1)").unwrap();
    let then = now();
    assert_eq!(rows_at(&server, "acme", &then, "SELECT v FROM t"), json!([[1]]));
    assert_eq!(code(holder(&server, json!({"db": "acme"})).sql("acme", "SELECT 1")), "OK");

    let wanted = |name, app| json!({"name": name, "region": REGIONS[0], "app": app});
    let mut refused =
        vec![
            code(server.create("new", REGIONS[0], Some("hr"))),
            code(server.create("new", REGIONS[0], None)),
            code(server.post(
                "/v1/databases",
                json!({"databases": [wanted("a", "crm"), wanted("b", "hr")]}),
            )),
            code(server.delete("/v1/databases/acme")),
            code(server.move_to("acme", REGIONS[0])),
            code(server.publish("crm", 2, "")),
            code(server.query("crm", "SELECT 1", Value::Null)),
            code(server.post("/v1/tokens/revoke", json!({"db": "acme"}))),
        ];
    for path in ["databases", "audit", "status", "history/acme/export"] {
        refused.push(code(server.get(&format!("/v1/{path}"))));
    }
    for scope in [json!({"admin": true}), json!({"app": "crm"}), json!({"lake": "crm"})] {
        refused.push(code(server.post("/v1/tokens", scope)));
    }
    // A name that passes to another app's database takes nothing of the token with it.
    admin.delete("/v1/databases/acme").unwrap();
    admin.create("acme", REGIONS[0], Some("hr")).unwrap();
    for db in ["staff", "bare", "acme"] {
        refused.push(code(server.sql(db, "SELECT 1")));
        let past = format!("{db}/at/{}", now());
        refused.push(code(server.patiently(|it| it.sql(&past, "SELECT 1"))));
        refused.push(code(server.post("/v1/tokens", json!({"db": db}))));
    }
    assert!(refused.iter().all(|code| code == "FORBIDDEN"), "{refused:?}");
}

#[test]
fn one_token_is_revoked_by_itself_and_stays_so_whatever_is_lost() {
    let (mut cluster, admin) = guarded();
    create(&admin, "acme", "row");
    let make = |name| printed_json(&cluster, &["token", "create", "--support", "--name", name]);
    let [ann, bob, cy] = ["Ann", "Bob", "Cy"].map(make);
    assert_eq!(ann["name"], "Ann");
    let codes = |cluster: &Cluster, node: &str| {
        let client = cluster.client_of(node).unwrap();
        let ask = |it: &Value| client.with_token(it["token"].as_str().unwrap()).get("/v1/cluster");
        [&ann, &bob, &cy].map(|made| code(ask(made)))
    };
    let revoke = |made: &Value| admin.post("/v1/tokens/revoke", json!({"id": made["id"]}));
    let [ok, void] = ["OK", "UNAUTHORIZED"];
    assert_eq!(codes(&cluster, "lake-2"), [ok; 3]);
    let mistyped = format!("x{}", &ann["id"].as_str().unwrap()[1..]);
    assert_eq!(code(revoke(&json!({"id": mistyped}))), "NOT_FOUND");

    cluster.kill("us-east-3").unwrap();
    let doubt = revoke(&ann).unwrap_err();
    assert!(doubt.code == "OUTCOME_UNKNOWN" && doubt.message.contains("us-east-3"), "{doubt}");
    cluster.start_node("us-east-3").unwrap();
    for node in ["us-east-1", "us-east-2", "us-east-3", "lake-1", "lake-2"] {
        assert_eq!(codes(&cluster, node), [void, ok, ok], "{node}");
    }
    eventually("every node has it", || revoke(&ann).ok());
    printed_json(&cluster, &["token", "revoke", "--id", ann["id"].as_str().unwrap()]);
    cluster.cut("us-east-1", "lake-2").unwrap();
    let doubt = revoke(&bob).unwrap_err();
    assert!(doubt.code == "OUTCOME_UNKNOWN" && doubt.message.contains("lake-2"), "{doubt}");
    eventually("others tell it", || (codes(&cluster, "lake-2")[1] == void).then_some(()));
    cluster.heal().unwrap();

    let objects = cluster.manifest().node("store").unwrap().dir.join("objects");
    eventually("the store has both", || {
        let names = std::fs::read_dir(&objects).unwrap().map(|entry| entry.unwrap().file_name());
        (names.filter(|it| it.to_string_lossy().starts_with("revoked")).count() == 2).then_some(())
    });
    cluster.stop();
    for node in cluster.nodes().iter().filter(|node| node.name != "store") {
        std::fs::remove_file(node.dir.join("revoked-1")).unwrap();
    }
    cluster.start_again().unwrap();
    assert_eq!(codes(&cluster, "lake-1"), [void, void, ok]);
    eventually("an edge hears", || {
        (codes(&cluster, "us-east-2") == [void, void, ok]).then_some(())
    });
}

/// 0.2.0 kept it in the catalog and at the home alone.
#[test]
fn a_revocation_that_only_the_catalog_has_reaches_every_disk_and_the_store() {
    let (mut cluster, admin) = guarded();
    create(&admin, "acme", "mine");
    admin.post("/v1/tokens/revoke", json!({"db": "acme"})).unwrap();
    let objects = cluster.manifest().node("store").unwrap().dir.join("objects");
    let nodes = cluster.nodes().into_iter().filter(|node| node.name != "store");
    let files: Vec<_> = nodes.map(|node| node.dir.join("revoked-1")).collect();
    let copies = || {
        let mut paths = std::fs::read_dir(&objects).unwrap().map(|it| it.unwrap().path());
        let object =
            paths.find(|it| it.file_name().unwrap().to_string_lossy().starts_with("revoked"))?;
        let has_it = |file| std::fs::read_to_string(file).is_ok_and(|it| it.contains("db-"));
        files.iter().all(has_it).then(|| [&files[..], &[object]].concat())
    };
    let first = eventually("all have it", copies);
    cluster.stop();
    first.iter().for_each(|copy| std::fs::remove_file(copy).unwrap());
    cluster.start_again().unwrap();
    assert_eq!(eventually("all have it again", copies), first);
}

/// Only lake nodes take revocations from the catalog, and none runs here.
#[test]
fn a_revocation_that_only_the_home_has_reaches_its_nodes() {
    let (cluster, admin) = guarded();
    create(&admin, "acme", "mine");
    admin.post("/v1/tokens/revoke", json!({"db": "acme"})).unwrap();
    let edges = ["us-east-1", "us-east-2", "us-east-3"];
    edges.iter().chain(&["lake-1", "lake-2"]).for_each(|node| cluster.kill(node).unwrap());
    let files = edges.map(|edge| cluster.dir().join(edge).join("revoked-1"));
    let read = |file| std::fs::read_to_string(file).unwrap_or_default().trim().to_string();
    let revocation = files.iter().map(read).max().unwrap();
    assert!(revocation.starts_with("db-"));
    files.iter().for_each(|file| _ = std::fs::remove_file(file));
    edges.iter().for_each(|edge| cluster.start_node(edge).unwrap());
    let has_it = |file| read(file) == revocation;
    eventually("every edge has it again", || files.iter().all(has_it).then_some(()));
}

#[test]
fn no_revocation_passes_between_a_cluster_and_anothers_bucket() {
    let ((mut other, other_admin), (cluster, admin)) = (guarded(), guarded());
    let stored = |cluster: &Cluster| {
        let objects = std::fs::read_dir(cluster.dir().join("store/objects")).unwrap();
        let names = objects.map(|it| it.unwrap().file_name().into_string().unwrap());
        Vec::from_iter(names.filter(|it| it.starts_with("revoked")))
    };
    let revoke = |admin: &Client| {
        let made = admin.post("/v1/tokens", json!({"support": true})).unwrap();
        admin.post("/v1/tokens/revoke", json!({"id": made["id"]})).unwrap();
    };
    revoke(&other_admin);
    revoke(&admin);
    let theirs = eventually("theirs is stored", || stored(&other).pop());
    other.stop();
    let bucket = cluster.dir().join("store/objects");
    let swap = || {
        ["lake-1", "lake-2", "store"].iter().for_each(|node| cluster.kill(node).unwrap());
        let (theirs, aside) = (other.dir().join("store/objects"), other.dir().join("aside"));
        for (from, to) in [(&bucket, &aside), (&theirs, &bucket), (&aside, &theirs)] {
            std::fs::rename(from, to).unwrap();
        }
        ["store", "lake-1", "lake-2"].iter().for_each(|node| cluster.start_node(node).unwrap());
    };
    swap();
    crate::one_history::wait_for_problem(&cluster, "another cluster");
    revoke(&admin);
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(stored(&cluster), [&*theirs]);
    let known = std::fs::read_to_string(cluster.dir().join("lake-1/revoked-1")).unwrap();
    assert!(known.split_whitespace().all(|line| !theirs.ends_with(line)), "{known}");
    swap();
    eventually("its own bucket has both", || (stored(&cluster).len() == 2).then_some(()));
}

#[test]
fn the_store_keeps_only_the_latest_of_a_databases_old_revocations() {
    let (mut cluster, _) = guarded();
    let hours_ago =
        |hours: u64| Timestamp::now().minus(std::time::Duration::from_secs(3600 * hours));
    let of = |(db, hours)| Revocation::Database(DbId(db), hours_ago(hours)).to_string();
    let [old, older, lone, new, replaced_lately] =
        [(1, 30), (1, 40), (2, 50), (3, 1), (3, 60)].map(of);
    let objects = cluster.manifest().node("store").unwrap().dir.join("objects");
    let file = cluster.manifest().node("lake-1").unwrap().dir.join("revoked-1");
    let mut learn = |lines: &[&String], expected: &[&String]| {
        cluster.stop();
        std::fs::write(&file, lines.iter().map(|it| format!("{it}\n")).collect::<String>())
            .unwrap();
        cluster.start_again().unwrap();
        eventually("the store has just those", || {
            let names = std::fs::read_dir(&objects).unwrap().map(|it| it.unwrap().file_name());
            let names = names.map(|it| it.into_string().unwrap());
            let names: Vec<_> = names.filter(|it| it.starts_with("revoked")).collect();
            let is_there = |it: &&String| names.iter().any(|name| name.ends_with(*it));
            (names.len() == expected.len() && expected.iter().all(is_there)).then_some(())
        });
    };
    learn(&[&older, &lone, &replaced_lately], &[&older, &lone, &replaced_lately]);
    learn(&[&old, &new], &[&old, &lone, &new, &replaced_lately]);
}

/// They could come back cut off from the rest, and serve with nobody to ask.
#[test]
fn a_revocation_that_a_whole_region_or_the_whole_lake_missed_is_no_success() {
    let (cluster, admin) = guarded();
    let made = admin.post("/v1/tokens", json!({"support": true})).unwrap();
    let (edges, lakes) = (["us-east-1", "us-east-2", "us-east-3"], ["lake-1", "lake-2"]);
    for (stopped, asked) in [(&lakes[..], edges[0]), (&edges[..], lakes[0])] {
        stopped.iter().for_each(|node| cluster.kill(node).unwrap());
        let client = cluster.client_of(asked).unwrap();
        let revoke = || client.post("/v1/tokens/revoke", json!({"id": made["id"]}));
        let doubt = revoke().unwrap_err();
        let names_all = stopped.iter().all(|node| doubt.message.contains(node));
        assert!(doubt.code == "OUTCOME_UNKNOWN" && names_all, "{doubt}");
        stopped.iter().for_each(|node| cluster.start_node(node).unwrap());
        client.persistently(|_| revoke()).unwrap();
    }
}

#[test]
fn an_admin_replaces_their_token_and_keeps_those_that_it_made_only_by_saying_so() {
    let (cluster, admin) = guarded();
    let make = |maker: &Client, scope| {
        let made = maker.post("/v1/tokens", scope).unwrap();
        (maker.with_token(made["token"].as_str().unwrap()), made["id"].as_str().unwrap().to_owned())
    };
    let (old, old_id) = make(&admin, json!({"admin": true}));
    let (new, _) = make(&old, json!({"admin": true}));
    let (desk, _) = make(&old, json!({"support": true}));
    let codes = || [&old, &new, &desk].map(|it| code(it.get("/v1/cluster")));

    assert_eq!(code(new.post("/v1/tokens/revoke", json!({"id": old_id}))), "CONFLICT");
    assert_eq!(codes(), ["OK"; 3]);
    printed_json(&cluster, &["token", "revoke", "--id", &old_id, "--keep-made"]);
    assert_eq!(codes(), ["UNAUTHORIZED", "OK", "OK"]);
    printed_json(&cluster, &["token", "revoke", "--id", &old_id]);
    assert_eq!(codes(), ["UNAUTHORIZED"; 3]);
}
