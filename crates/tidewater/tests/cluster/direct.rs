//! The direct protocol on a running cluster: what its requests do, and the limits of its connections.

pub mod client;

use crate::support::{REGIONS, cluster_with, eventually, now, rows_at};
use client::{Direct, dial, sql};
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_dev::{Client, Cluster};
use tidewater_direct::{FromClient, Head, Mode, Sql, Statement};
use tidewater_model::Value;
use tokio_tungstenite::tungstenite::Message;

const COUNT: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

/// One region, with the database `acme`. It also gives the URLs of its leader and of another edge.
fn start(options: &[&str]) -> (Cluster, Client, String, String) {
    let usual = ["--regions", "1", "--lakes", "1", "--latency", "0"];
    let cluster = cluster_with(&[&usual, options].concat());
    let client = cluster.client();
    client.patiently(|it| it.create("acme", REGIONS[0], None)).unwrap();
    client.sql("acme", "CREATE TABLE t (id INTEGER PRIMARY KEY, v UNIQUE)").unwrap();
    let home = cluster.leader_of("acme").unwrap().url;
    let mut others = cluster.nodes().into_iter().filter(|it| it.name.starts_with(REGIONS[0]));
    let other = others.find(|node| node.url != home).unwrap().url;
    (cluster, client, home, other)
}

fn metric(client: &Client, url: &str, name: &str) -> f64 {
    let text = client.at(url).get("/metrics").unwrap();
    let mut lines = text.as_str().unwrap().lines();
    lines.find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0.0)
}

fn execute(sql: &str) -> Json {
    json!({"type": "execute", "stmt": {"sql": sql}})
}

#[test]
fn statements_and_pipelines_run_at_any_edge_and_plain_ones_need_no_task() {
    let (_cluster, client, home, other) = start(&[]);
    let values =
        [Value::Null, i64::MIN.into(), Value::Real(0.5), "é".into(), Value::Blob(vec![255])];
    for (round, url) in [&home, &other].into_iter().enumerate() {
        let mut direct = Direct::open(url);
        direct.put(FromClient::Sql { slot: 9, text: "SELECT ?, ?, ?, ?, ? AS last" });
        let select = || vec![Statement::new(Sql::Slot(9), &values)];
        let first = direct.batch("acme", Mode::Alone, select());
        assert_eq!((first.values(), &first.rows[0].0[4]["name"]), (&values[..], &json!("last")));
        assert!(first.leader.is_some() && first.position.starts_with("1."), "{first:?}");

        let in_tasks = || metric(&client, url, "tidewater_requests_left_to_tasks_total");
        let before = in_tasks();
        for number in 0..50 {
            let id = Value::from(100 * round as i64 + number);
            let named_args = vec![(":v".into(), id.clone())].into();
            let insert =
                Statement { named_args, ..sql("INSERT INTO t (v) VALUES (:v) RETURNING v") };
            let reply = direct.batch("acme", Mode::Write, [select(), vec![insert]].concat());
            assert_eq!((&reply.rows[0], reply.rows[1].1), (&first.rows[0], 1));
            assert_eq!(reply.values(), [id]);
        }
        assert!(url != &home || in_tasks() == before, "plain requests left the loop");

        let mut baton = Json::Null;
        for text in ["BEGIN", "INSERT INTO t (v) VALUES ('undone')", "ROLLBACK"] {
            let body = json!({"baton": baton, "requests": [execute(text)]});
            let mut reply = direct.post("/db/acme/v2/pipeline", &body).json();
            assert_eq!(reply["results"][0]["type"], "ok", "{reply}");
            baton = reply["baton"].take();
        }
    }
    assert_eq!(client.sql("acme", "SELECT count(*) FROM t").unwrap(), json!([[100]]));

    let (moment, mut direct) = (now(), Direct::open(&other));
    rows_at(&client, "acme", &moment, "SELECT 1");
    direct.run("acme", "DELETE FROM t").values();
    let past = direct.run(&format!("acme/at/{moment}"), "SELECT count(*) FROM t");
    assert_eq!((past.values(), past.leader), (&[100.into()][..], None));
}

#[test]
fn a_failure_says_whose_it_is_and_leaves_nothing() {
    let (_cluster, client, home, _) = start(&[]);
    let mut direct = Direct::open(&home);
    let insert = "INSERT INTO t (v) VALUES (1)";
    let twice =
        direct.batch("acme", Mode::Deferred, vec![sql(insert), sql(insert), sql("SELECT 1")]);
    assert_eq!((twice.status, &twice.json()["statement"]), (200, &json!(1)));
    assert!(twice.code().starts_with("SQLITE_CONSTRAINT"), "{twice:?}");
    assert_eq!(direct.run("acme", "SELEC 1").json()["statement"], 0);
    assert_ne!(direct.batch("acme", Mode::Read, vec![sql(insert)]).code(), "OK");
    assert_eq!(direct.run("acme", "BEGIN").code(), "BAD_REQUEST");
    assert_eq!(direct.run("acme", "DELETE FROM t\0 WHERE 0").status, 400);
    assert_eq!(direct.batch("acme", Mode::Write, Vec::new()).code(), "OK");

    let child = "CREATE TABLE child (parent REFERENCES t DEFERRABLE INITIALLY DEFERRED)";
    direct.run("acme", child).values();
    let orphan =
        direct.batch("acme", Mode::Write, vec![sql(insert), sql("INSERT INTO child VALUES (7)")]);
    assert_eq!((&orphan.json()["statement"], orphan.status), (&Json::Null, 200));
    assert!(orphan.code().starts_with("SQLITE_CONSTRAINT"), "{orphan:?}");

    for path in ["/v1/tokens", "/x/acme/v2/pipeline", "/db/acme/", "/db/nobody/v1/execute"] {
        let reply = direct.post(path, &json!({"stmt": {"sql": insert}}));
        assert_eq!((reply.status, reply.code()), (404, "NOT_FOUND".into()), "{path}");
    }
    assert_eq!(direct.run("acme/v2/pipeline", insert).status, 404);
    assert_eq!(client.sql("acme", "SELECT count(*) FROM t").unwrap(), json!([[0]]));
}

/// The pipelines are as `@libsql/client` 0.18 sends them.
#[test]
fn a_key_that_was_tried_one_way_is_a_repeat_the_other_way() {
    let (_cluster, client, home, other) = start(&[]);
    let insert = "INSERT INTO t (v) VALUES (random() + ?) RETURNING id";
    let args = json!([{"type": "integer", "value": "5"}]);
    let stmt = json!({"sql": insert, "args": args, "named_args": [], "want_rows": true});
    let bare = |sql| json!({"sql": sql, "args": [], "named_args": [], "want_rows": false});
    let ok = |step| json!({"type": "ok", "step": step});
    let steps = json!([
        {"stmt": bare("BEGIN IMMEDIATE")},
        {"condition": ok(0), "stmt": {"sql_id": 0, "args": args, "named_args": [], "want_rows": true}},
        {"condition": ok(1), "stmt": bare("COMMIT")},
        {"condition": {"type": "not", "cond": ok(2)}, "stmt": bare("ROLLBACK")},
    ]);
    let (store, close) =
        (json!({"type": "store_sql", "sql_id": 0, "sql": insert}), json!({"type": "close"}));
    let alone = json!([{"type": "execute", "stmt": stmt}, close]);
    let batch = json!([store, {"type": "batch", "batch": {"steps": steps}}, close]);
    for (id, mode, requests) in [(1, Mode::Alone, alone), (2, Mode::Write, batch)] {
        let (key, body) = (format!("key-{id}"), json!({"requests": requests}));
        let by_http = || {
            client.with_header("Idempotency-Key", &key).post("/db/acme/v2/pipeline", body.clone())
        };
        let first = by_http().unwrap();
        for url in [&home, &other] {
            let mut direct = Direct::open(url);
            direct.key.clone_from(&key);
            let with = |arg: i64| vec![Statement::new(Sql::Text(insert), vec![arg.into()])];
            assert_eq!(direct.batch("acme", mode, with(5)).values(), [id.into()]);
            assert_eq!(direct.post("/db/acme/v2/pipeline", &body).json(), first);
            assert_eq!(direct.batch("acme", mode, with(6)).code(), "CONFLICT");
        }
    }
    assert_eq!(client.sql("acme", "SELECT count(*) FROM t").unwrap(), json!([[2]]));
}

#[test]
fn a_token_in_a_slot_opens_only_its_own_and_only_while_it_stands() {
    let (_cluster, admin, home, _) = start(&["--auth"]);
    admin.create("other", REGIONS[0], None).unwrap();
    let make = |scope| admin.post("/v1/tokens", scope).unwrap();
    let (lasting, reader) =
        (make(json!({"db": "acme"})), make(json!({"db": "acme", "read_only": true})));
    let mut direct = Direct::over(dial(&home), &home, Some("https://app.test")).ok().unwrap();
    let mut code_with = |slot, token: Option<&Json>, db| {
        direct.token = slot;
        token.inspect(|made| direct.use_token(slot, made["token"].as_str().unwrap()));
        let codes = [(); 3].map(|()| direct.run(db, "DELETE FROM t").code());
        assert!(codes.iter().all(|code| *code == codes[2]), "{codes:?}");
        codes[2].clone()
    };
    assert_eq!(code_with(0, None, "acme"), "UNAUTHORIZED");
    assert_eq!(code_with(1, Some(&lasting), "acme"), "OK");
    assert_eq!(code_with(1, None, "other"), "FORBIDDEN");
    assert_eq!(code_with(2, Some(&reader), "acme"), "READ_ONLY");
    assert_eq!(code_with(2, Some(&lasting), "acme"), "OK");
    assert_eq!(code_with(2, Some(&json!({"token": "a.b.c"})), "acme"), "UNAUTHORIZED");

    let brief = make(json!({"db": "acme", "expires": "4s"}));
    assert_eq!(code_with(3, Some(&brief), "acme"), "OK");
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(code_with(3, None, "acme"), "UNAUTHORIZED");

    assert_eq!(code_with(1, None, "acme"), "OK");
    admin.post("/v1/tokens/revoke", json!({"id": lasting["id"]})).unwrap();
    assert_eq!(code_with(1, None, "acme"), "UNAUTHORIZED");
}

#[test]
fn only_an_edge_speaks_it_and_a_dev_cluster_s_not_to_other_origins() {
    let (cluster, client, home, _) = start(&[]);
    let refusal = |url: &str, origin| Direct::over(dial(url), url, origin).err();
    assert_eq!(refusal(&home, Some("https://example.test")), Some(403));
    assert_eq!(refusal(&home, Some("null")), Some(403));
    assert_eq!(refusal(&home, Some(&home)), None);
    assert_eq!(Direct::over(dial(&home), "http://example.test", None).err(), Some(403));
    assert_eq!(refusal(&cluster.client_of("lake-1").unwrap().url, None), Some(404));
    assert_eq!(client.at(&home).get("/direct").unwrap_err().code, "BAD_REQUEST");
}

#[test]
fn a_breach_closes_the_connection_with_its_reason() {
    let (_cluster, client, home, _) = start(&[]);
    let endless = format!("{COUNT} SELECT max(i) FROM n");
    let run = |token, sql| {
        let head = Head { token, path: "/db/acme/", ..Head::default() };
        FromClient::Run {
            head,
            mode: Mode::Alone,
            statements: vec![Statement::new(sql, Vec::new())],
        }
    };
    let cases = [
        (vec![run(0, Sql::Slot(1))], "empty"),
        (vec![run(1, Sql::Text("SELECT 1"))], "empty"),
        (vec![run(0, Sql::Text(&endless)); 2], "no reply"),
        (vec![FromClient::Sql { slot: 0, text: "" }], "slot 0"),
    ];
    for (frames, reason) in cases {
        let mut direct = Direct::open(&home);
        frames.into_iter().for_each(|frame| direct.put(frame));
        let end = direct.end();
        assert!(end.0 == 1002 && end.1.contains(reason), "{reason}: {end:?}");
    }
    for (message, reason) in
        [(Message::text("{}"), "binary"), (vec![0; 300_000].into(), "too large")]
    {
        let mut direct = Direct::open(&home);
        direct.socket.send(message).unwrap();
        assert!(direct.end().1.contains(reason));
    }
    let open = || metric(&client, &home, "tidewater_direct_connections");
    eventually("all are closed", || (open() == 0.0).then_some(()));
}

#[test]
fn a_cancel_or_a_hang_up_stops_a_write_that_holds_the_lock() {
    let (_cluster, client, home, other) = start(&[]);
    let endless = format!(
        "INSERT INTO t (v) {COUNT} SELECT max(i + length(hex(zeroblob(1000000)) || i)) FROM n"
    );
    for (url, hangs_up) in [(&home, false), (&other, false), (&home, true), (&other, true)] {
        let memory_is = |is_held| {
            let held = || metric(&client, &home, "tidewater_query_memory_bytes") > 0.0;
            eventually("the write starts or stops", || (held() == is_held).then_some(()));
        };
        let mut direct = Direct::open(url);
        direct.run("acme", "SELECT 1").values();
        let id = direct.start_run("acme", Mode::Alone, vec![sql(&endless)]);
        direct.send();
        memory_is(true);
        if !hangs_up {
            direct.put(FromClient::Cancel { id });
            let reply = direct.next_reply();
            assert!(reply.id == id && reply.code() != "OK", "{reply:?}");
            memory_is(false);
            direct.run("acme", "SELECT 1").values();
        }
        drop(direct);
        client.with_timeout(Duration::from_secs(8)).sql("acme", "DELETE FROM t").unwrap();
        memory_is(false);
    }
}

#[test]
fn thousands_of_requests_at_once_and_large_replies_all_arrive_whole() {
    let (_cluster, client, home, other) = start(&[]);
    for (round, url) in [&home, &other].into_iter().enumerate() {
        let (mut direct, mut wanted) = (Direct::open(url), BTreeMap::new());
        for length in [40_000, 100_000, 7_000_000] {
            let text = format!("SELECT printf('%.*c', {length}, 'x')");
            let id = direct.start_run("acme", Mode::Alone, vec![sql(&text)]);
            wanted.insert(id, Value::Text(vec![b'x'; length]));
            let id = direct.start_post("/db/acme/v1/execute", &json!({"stmt": {"sql": text}}));
            wanted.insert(id, Value::Text(vec![b'x'; length]));
        }
        direct.put(FromClient::Sql { slot: 1, text: "INSERT INTO t (v) VALUES (?) RETURNING v" });
        for number in 0..3000 {
            let value = Value::from(10_000 * round as i64 + number);
            let insert = Statement::new(Sql::Slot(1), vec![value.clone()]);
            wanted.insert(direct.start_run("acme", Mode::Alone, vec![insert]), value);
        }
        while !wanted.is_empty() {
            let reply = direct.next_reply();
            let got = match &reply.rows[..] {
                [] => reply.json()["result"]["rows"][0][0]["value"].as_str().map(Value::from),
                _ => reply.values().first().cloned(),
            };
            assert!(got.is_some() && got == wanted.remove(&reply.id), "reply {}", reply.id);
        }
        let many = direct.batch("acme", Mode::Read, vec![sql("SELECT 7"); 5000]);
        assert!(many.rows.len() == 5000 && many.rows.iter().all(|it| it.2 == [7.into()]));
    }
    assert_eq!(client.sql("acme", "SELECT count(*) FROM t").unwrap(), json!([[6000]]));
}

#[test]
fn an_overload_is_refused_on_the_loop_and_spares_an_open_transaction() {
    let (_cluster, client, home, _) = start(&[]);
    let (costly, is_over) =
        (format!("{COUNT} SELECT i FROM n LIMIT 1 OFFSET 2000"), AtomicBool::new(false));
    let flood = || {
        let (mut direct, mut out) = (Direct::open(&home), 0);
        while out > 0 || !is_over.load(Relaxed) {
            while out < 900 && !is_over.load(Relaxed) {
                direct.start_run("acme", Mode::Alone, vec![sql(&costly)]);
                out += 1;
            }
            let reply = direct.next_reply();
            out -= 1;
            assert!(reply.code() == "OK" || reply.json()["overloaded"] == true, "{reply:?}");
            assert!(["OK", "UNAVAILABLE"].contains(&&*reply.code()), "{reply:?}");
        }
    };
    let (mut direct, mut baton) = (Direct::open(&home), Json::Null);
    let mut step = |text: &str| {
        let body = json!({"baton": baton, "requests": [execute(text)]});
        let mut reply = direct.post("/db/acme/v2/pipeline", &body).json();
        baton = reply["baton"].take();
        reply["results"][0]["type"] == "ok"
    };
    assert!(step("BEGIN IMMEDIATE"));
    let count = |name| metric(&client, &home, name);
    let in_tasks = count("tidewater_requests_left_to_tasks_total");
    let mut steps = Vec::new();
    std::thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(flood));
        while count("tidewater_requests_shed_total") < 5000.0 && !steps.contains(&false) {
            steps.push(step("INSERT INTO t DEFAULT VALUES"));
        }
        steps.push(step("COMMIT"));
        is_over.store(true, Relaxed);
    });
    assert!(!steps.contains(&false), "{steps:?}");
    assert!(count("tidewater_shed_requests_total") > 0.0);
    assert_eq!(count("tidewater_requests_left_to_tasks_total"), in_tasks);
    let rows = direct.run("acme", "SELECT count(*) FROM t");
    assert_eq!(rows.values(), [Value::from(steps.len() as i64 - 1)]);
}

#[test]
fn large_writes_that_wait_for_a_lock_leave_the_way_open_to_its_holder() {
    let (_cluster, client, home, _) = start(&[]);
    let (mut direct, path) = (Direct::open(&home), "/db/acme/v2/pipeline");
    let begun = direct.post(path, &json!({"requests": [execute("BEGIN IMMEDIATE")]})).json();
    for _ in 0..100 {
        let insert = Sql::Text("INSERT INTO t (v) VALUES (length(?) + random())");
        let insert = Statement::new(insert, vec![Value::Blob(vec![0; 200_000])]);
        direct.start_run("acme", Mode::Alone, vec![insert]);
        direct.send();
    }
    let body = json!({"baton": begun["baton"], "requests": [execute("COMMIT")]});
    let commit = direct.start_post(path, &body);
    for reply in std::iter::repeat_with(|| direct.next_reply()).take(101) {
        assert_eq!(reply.code(), "OK");
        assert!(reply.id != commit || reply.json()["results"][0]["type"] == "ok", "{reply:?}");
    }
    assert_eq!(client.sql("acme", "SELECT count(*) FROM t").unwrap(), json!([[100]]));
}

#[test]
fn a_client_that_reads_nothing_is_counted_and_gives_way() {
    let (_cluster, client, home, _) = start(&["--set", "edge.query_memory=\"48MiB\""]);
    let held = || metric(&client, &home, "tidewater_query_memory_bytes");
    let flood = |length: usize| {
        let (mut direct, text) = (Direct::open(&home), format!("SELECT zeroblob({length})"));
        (0..1000).for_each(|_| _ = direct.start_run("acme", Mode::Alone, vec![sql(&text)]));
        direct.send();
        direct
    };
    let mut slow = flood(20_000);
    eventually("its replies are counted", || (held() > 500_000.0).then_some(()));
    assert_eq!(client.at(&home).sql("acme", "SELECT 1").unwrap(), json!([[1]]));
    (0..1000).for_each(|_| assert_eq!(slow.next_reply().values(), [Value::Blob(vec![0; 20_000])]));
    eventually("the memory is back", || (held() == 0.0).then_some(()));

    let _deaf = [(); 8].map(|()| flood(100_000));
    let open = || metric(&client, &home, "tidewater_direct_connections");
    eventually("those that hold the memory are closed", || (open() < 9.0).then_some(()));
    assert_eq!(client.at(&home).patiently(|it| it.sql("acme", "SELECT 1")).unwrap(), json!([[1]]));
}

#[test]
fn keyed_writes_are_applied_once_though_their_leader_is_killed_under_them() {
    let (cluster, client, _, other) = start(&[]);
    let (mut direct, leader) = (Direct::open(&other), cluster.leader_of("acme").unwrap());
    direct.run("acme", "CREATE TABLE log (n)").values();
    for number in 0..600 {
        direct.key = format!("key-{number}");
        let insert = Statement::new(Sql::Text("INSERT INTO log VALUES (?)"), vec![number.into()]);
        direct.start_run("acme", Mode::Alone, vec![insert]);
        if number == 200 {
            direct.send();
            cluster.kill(&leader.name).unwrap();
        }
        if number >= 20 {
            assert_eq!(direct.next_reply().code(), "OK");
        }
    }
    (0..20).for_each(|_| assert_eq!(direct.next_reply().code(), "OK"));
    let counts = client.at(&other).sql("acme", "SELECT count(*), count(DISTINCT n) FROM log");
    assert_eq!(counts.unwrap(), json!([[600, 600]]));
}

#[test]
fn a_stopping_edge_says_so_and_answers_all_that_it_has_run() {
    let (cluster, client, home, other) = start(&[]);
    let (mut direct, name) = (Direct::open(&home), cluster.leader_of("acme").unwrap().name);
    let mut written = 0;
    cluster.signal(&name, Signal::TERM).unwrap();
    let mut write = |direct: &mut Direct| {
        assert_eq!(direct.run("acme", "INSERT INTO t DEFAULT VALUES").code(), "OK");
        written += 1;
    };
    while !direct.has_heard_closing {
        write(&mut direct);
    }
    (0..20).for_each(|_| write(&mut direct));
    assert_eq!(direct.end().0, 1001);
    drop(direct);
    eventually("it has stopped", || {
        cluster.manifest().node(&name).unwrap().pid.is_none().then_some(())
    });
    assert_eq!(
        client.at(&other).sql("acme", "SELECT count(*) FROM t").unwrap(),
        json!([[written]])
    );
}

#[test]
fn an_idle_or_tokenless_connection_is_closed_after_notice_and_pings_keep_a_good_one() {
    let (cluster, _, home, _) = start(&["--auth", "--set", "client_idle_seconds=3"]);
    let [mut idle, mut kept, mut tokenless] = [(); 3].map(|()| Direct::open(&home));
    for direct in [&mut idle, &mut kept] {
        direct.use_token(1, &cluster.manifest().token.unwrap());
        direct.run("acme", "SELECT 1").values();
    }
    while !tokenless.has_heard_closing {
        for direct in [&mut kept, &mut tokenless] {
            direct.socket.send(Message::Ping("p".into())).unwrap();
            direct.read().unwrap();
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    assert_eq!((tokenless.end().0, idle.end().0, idle.has_heard_closing), (1001, 1001, true));
    assert_eq!((kept.run("acme", "SELECT 1").code(), kept.has_heard_closing), ("OK".into(), false));
}
