//! Who may listen, from when, and for how long.

use super::*;
use crate::support::{cluster_with, eventually, printed_json};

fn secured() -> (Cluster, Client) {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--auth"]);
    let admin = workspace(&cluster, JOBS);
    (cluster, admin)
}

fn holder(cluster: &Cluster, scope: &[&str]) -> (Client, Value) {
    let mut made = printed_json(cluster, &[&["token", "create"], scope].concat());
    let client = cluster.client_of("us-east-3").unwrap();
    (client.with_token(made["token"].as_str().unwrap()), made["id"].take())
}

#[test]
fn a_token_sees_only_its_own_changes_and_none_from_before_its_history() {
    let (cluster, admin) = secured();
    admin.publish("other", 1, "").and(admin.create("rival", "us-east", Some("other"))).unwrap();
    write(&admin, "acme", "INSERT INTO jobs VALUES (1, 'secret')");
    let (own, forbidden) =
        (holder(&cluster, &["--db", "acme", "--read-only"]).0, json!([403, "FORBIDDEN"]));
    write(&admin, "acme", "UPDATE jobs SET state = 'open'");
    for _ in 0..2 {
        assert_eq!(refusal(&own, "/db/acme/changes?after=1"), forbidden);
        assert_eq!(next(&mut listen(&own, "/db/acme/changes?after=2"))["lsn"], 3);
        crate::one_history::wait_for_empty_buffers(&admin);
    }
    let (of_db, of_app) = ("/db/acme/changes?after=1", "/v1/apps/field/changes?after=0");
    for (scope, may_listen_to) in [
        (&["--db", "acme", "--history"][..], of_db),
        (&["--app", "field"], of_db),
        (&["--support"], of_db),
        (&["--lake", "field"], of_app),
        (&["--db", "rival", "--history"], ""),
        (&["--app", "other"], ""),
        (&["--lake", "other"], ""),
    ] {
        let client = holder(&cluster, scope).0;
        for path in [of_db, of_app] {
            match path == may_listen_to {
                true => assert!(next(&mut listen(&client, path))["changes"].is_array()),
                false => assert_eq!(refusal(&client, path), forbidden, "{scope:?} at {path}"),
            }
        }
    }
    for path in [of_db, of_app, "/db/acme/changes?token=x"] {
        assert_eq!(refusal(&Client::new(&admin.url), path), json!([401, "UNAUTHORIZED"]));
    }
    eventually("the audit trail has both", || {
        let trail = admin.get("/v1/audit").ok()?.to_string();
        (trail.contains(r#""watch""#) && trail.contains(r#""changes""#)).then_some(())
    });
}

#[test]
fn an_idle_stream_ends_when_its_token_expires_or_is_revoked() {
    let (cluster, admin) = secured();
    let (of_db, ended) = ("/db/acme/changes", ("UNAUTHORIZED".into(), 0));
    let mut expiring = listen(&holder(&cluster, &["--app", "field", "--expires", "5s"]).0, of_db);
    for (scope, path) in
        [(["--db", "acme"], of_db), (["--lake", "field"], "/v1/apps/field/changes")]
    {
        let (client, id) = holder(&cluster, &scope);
        let mut events = listen(&client, path);
        admin.post("/v1/tokens/revoke", json!({"id": id})).unwrap();
        assert_eq!(end_of(&mut events).0, "UNAUTHORIZED");
    }
    assert_eq!(end_of(&mut expiring), ended);
    let [mut revoked, mut kept] =
        [&holder(&cluster, &["--db", "acme"]).0, &admin].map(|it| listen(it, of_db));
    admin.post("/v1/tokens/revoke", json!({"db": "acme"})).unwrap();
    write(&admin, "acme", "INSERT INTO jobs VALUES (1, 'secret')");
    assert_eq!((end_of(&mut revoked), &next(&mut kept)["lsn"]), (ended, &json!(2)));
}
