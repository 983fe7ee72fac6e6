use crate::{echo, text};
use base64::prelude::*;
use proptest::prelude::*;
use serde_json::{Value as Json, json};
use tidewater_hrana::Batons;
use tidewater_hrana::http::{Endpoint, parse, unread};
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_model::{Code, DbId, Result, Timestamp, Value};

pub fn exchange(endpoint: Endpoint, body: &[u8], url: &str) -> Result<(SqlRequest, String)> {
    let batons = Batons::new([7; 32]);
    let (request, mut exchange) = parse(endpoint, body, None, &batons, || url.into())?;
    let reply = echo(&request);
    let results = exchange.answered(Some(DbId(5)), reply.results, reply.session);
    let reply = exchange.reply(results, &batons, || url.into());
    Ok((request, reply.map_or_else(|_| "null".into(), text)))
}

fn pipeline(baton: &Json, requests: Json) -> Result<(SqlRequest, Json)> {
    let body = json!({"baton": baton, "requests": requests}).to_string();
    let (request, reply) = exchange(Endpoint::Pipeline, body.as_bytes(), "/db/a/")?;
    Ok((request, serde_json::from_str(&reply).unwrap()))
}

fn execute(stmt: Json) -> Json {
    json!({"type": "execute", "stmt": stmt})
}

#[test]
fn no_time_ends_a_forgotten_transaction() {
    let requests = json!([execute(json!({"sql": "x"})), {"type": "get_autocommit"}]);
    let (body, batons) = (json!({"requests": requests}).to_string(), Batons::new([7; 32]));
    let ago = |seconds: i64| format!("1f-{}", Timestamp::now().0 - seconds * 1_000_000);
    for mark in ["1f".into(), ago(1), ago(61), ago(-61)] {
        let parsed =
            parse(Endpoint::Pipeline, body.as_bytes(), mark.parse().ok(), &batons, String::new);
        let (request, mut exchange) = parsed.unwrap();
        assert!(request.commands.is_empty());
        let results = exchange.answered(None, Vec::new(), request.session);
        exchange.steer(|| Some("root".into()));
        let reply: Json =
            text(exchange.reply(results, &batons, String::new).unwrap()).parse().unwrap();
        assert_eq!(reply["results"][0]["error"]["code"], "CONFLICT");
        assert_eq!(reply["results"][1]["response"]["is_autocommit"], false);
        assert_eq!(reply["base_url"], format!("root/in/1f-{}/", i64::MAX));
    }
}

#[test]
fn every_request_gets_the_response_that_the_specification_gives() {
    let one = json!({"type": "integer", "value": "1"});
    let steps = json!([
        {"stmt": {"sql": "FAIL"}},
        {"stmt": {"sql": "x"}, "condition": {"type": "not", "cond": {"type": "ok", "step": 0}}},
    ]);
    let requests = json!([
        {"type": "store_sql", "sql_id": -1, "sql": "a", "unknown": {"field": []}},
        execute(json!({"sql_id": -1, "args": [one, {"type": "null"}]})),
        execute(json!({"sql": "FAIL"})),
        {"type": "batch", "batch": {"steps": steps}},
        {"type": "sequence", "sql": null, "sql_id": -1},
        {"type": "describe", "sql": "x"},
        {"type": "get_autocommit"},
        {"type": "close_sql", "sql_id": 404},
        {"type": "close"},
    ]);
    let ok = |response| json!({"type": "ok", "response": response});
    let (column, row) = (json!({"name": "a", "decltype": null}), json!([one, {"type": "null"}]));
    let error = json!({"message": "no", "code": "SQLITE_ERROR"});
    let results = [
        ok(json!({"type": "store_sql"})),
        ok(json!({"type": "execute", "result": {
            "cols": [column, column], "rows": [row, row],
            "affected_row_count": 2, "last_insert_rowid": "-9",
        }})),
        json!({"type": "error", "error": error}),
        ok(json!({"type": "batch", "result": {
            "step_results": [null, null], "step_errors": [error, null],
        }})),
        ok(json!({"type": "sequence"})),
        ok(json!({"type": "describe", "result": {
            "params": [{"name": null}, {"name": ":a"}], "cols": [{"name": "n", "decltype": "INT"}],
            "is_explain": false, "is_readonly": true,
        }})),
        ok(json!({"type": "get_autocommit", "is_autocommit": true})),
        ok(json!({"type": "close_sql"})),
        ok(json!({"type": "close"})),
    ];
    let (request, reply) = pipeline(&Json::Null, requests).unwrap();
    assert!(request.close);
    assert_eq!(reply, json!({"baton": null, "base_url": null, "results": results}));
}

#[test]
fn a_cursor_gives_a_line_for_each_entry() {
    let cell = json!({"type": "null"});
    let steps = json!([
        {"stmt": {"sql": "a", "args": [cell]}},
        {"stmt": {"sql": "skipped"}, "condition": {"type": "is_autocommit"}},
        {"stmt": {"sql": "FAIL"}},
    ]);
    let body = json!({"batch": {"steps": steps}}).to_string();
    let (_, reply) = exchange(Endpoint::Cursor, body.as_bytes(), "").unwrap();
    let lines: Vec<Json> = reply.lines().map(|line| line.parse().unwrap()).collect();
    assert!(lines[0]["baton"].is_string());
    let row = json!({"type": "row", "row": [cell]});
    let entries = [
        json!({"type": "step_begin", "step": 0, "cols": [{"name": "a", "decltype": null}]}),
        row.clone(),
        row,
        json!({"type": "step_end", "affected_row_count": 2, "last_insert_rowid": "-9"}),
        json!({"type": "step_error", "step": 2, "error": {"message": "no", "code": "SQLITE_ERROR"}}),
    ];
    assert_eq!(lines[1..], entries);
}

#[test]
fn a_baton_carries_the_stream_and_opens_only_where_it_was_given() {
    let store = json!({"type": "store_sql", "sql_id": 1, "sql": "kept"});
    let (_, first) =
        pipeline(&Json::Null, json!([store, execute(json!({"sql": "BEGIN"}))])).unwrap();
    let (request, second) =
        pipeline(&first["baton"], json!([execute(json!({"sql_id": 1}))])).unwrap();
    assert!(request.session.transaction.is_some());
    assert!(matches!(&request.commands[..], [Command::Execute(s)] if s.sql == "kept"));
    assert_ne!(first["baton"], second["baton"]);

    let body = json!({"baton": first["baton"], "requests": []}).to_string();
    let open = |secret, url: &str| {
        let parsed =
            parse(Endpoint::Pipeline, body.as_bytes(), None, &Batons::new(secret), || url.into());
        parsed.map(|(_, exchange)| exchange.database()).ok()
    };
    assert_eq!(open([7; 32], "/db/a/"), Some(Some(DbId(5))));
    assert_eq!(open([7; 32], "/db/b/"), None);
    assert_eq!(open([8; 32], "/db/a/"), None);

    let sealed = BASE64_URL_SAFE_NO_PAD.decode(first["baton"].as_str().unwrap()).unwrap();
    for at in 0..sealed.len() {
        let mut changed = sealed.clone();
        changed[at] ^= 1;
        assert!(pipeline(&json!(BASE64_URL_SAFE_NO_PAD.encode(changed)), json!([])).is_err());
    }
}

#[test]
fn a_commit_that_is_refused_unread_fails_as_a_step_and_ends_its_transaction() {
    let (_, begun) = pipeline(&Json::Null, json!([execute(json!({"sql": "BEGIN"}))])).unwrap();
    let commit = json!({"type": "batch", "batch": {"steps": [{"stmt": {"sql": "COMMIT"}}]}});
    let requests = json!([commit, {"type": "get_autocommit"}, {"type": "close"}]);
    let whole = json!({"baton": begun["baton"], "requests": requests}).to_string();
    let batons = Batons::new([7; 32]);
    for body in [whole.replace("COMMIT", r"\ud83d"), whole] {
        let exchange = unread(Endpoint::Pipeline, body.as_bytes(), true, &batons, "/db/a/");
        let mut exchange = exchange.unwrap();
        let results = exchange.refused(Code::Unavailable.error("busy"), false).unwrap();
        let reply: Json =
            text(exchange.reply(results, &batons, String::new).unwrap()).parse().unwrap();
        let [failed, asked] = [0, 1].map(|at| &reply["results"][at]["response"]);
        assert_eq!(failed["result"]["step_errors"][0]["code"], "UNAVAILABLE");
        assert_eq!(asked["is_autocommit"], true);
    }
}

#[test]
fn a_pipeline_that_breaks_the_protocol_anywhere_is_refused_whole() {
    let store = json!({"type": "store_sql", "sql_id": 1, "sql": "x"});
    let arg = |value| json!([execute(json!({"sql": "x", "args": [value]}))]);
    let step = json!({"stmt": {"sql": "x"}, "condition": {"type": "ok", "step": 0}});
    for requests in [
        json!([{"type": "close"}, execute(json!({"sql": "x"}))]),
        json!([execute(json!({"sql": "x"})), execute(json!({"sql_id": 2}))]),
        json!([store, execute(json!({"sql": "x", "sql_id": 1}))]),
        json!([store, store]),
        json!([{"type": "open_stream", "stream_id": 1}]),
        json!([{"type": "batch", "batch": {"steps": [step]}}]),
        arg(json!({"type": "integer", "value": "9223372036854775808"})),
        arg(json!({"type": "integer", "value": 1.5})),
        arg(json!({"type": "text", "value": 1})),
        arg(json!({"type": "float", "value": null})),
        arg(json!({"type": "blob", "base64": "*"})),
    ] {
        let error = pipeline(&Json::Null, requests.clone()).unwrap_err();
        assert_eq!(error.code, Code::BadRequest, "{requests}");
    }
}

#[test]
fn stored_sql_cannot_multiply_a_request_past_its_limit() {
    let mut requests = vec![json!({"type": "store_sql", "sql_id": 1, "sql": " ".repeat(1 << 20)})];
    requests.resize(10_000, execute(json!({"sql_id": 1})));
    assert_eq!(pipeline(&Json::Null, requests.into()).unwrap_err().code, Code::TooLarge);
}

#[test]
fn deep_nesting_is_refused_without_overflowing_the_stack() {
    let condition = r#"{"type":"not","cond":"#.repeat(100_000);
    let body = format!(r#"{{"batch":{{"steps":[{{"condition":{condition}"#);
    assert!(exchange(Endpoint::Cursor, body.as_bytes(), "").is_err());
}

fn typed_value() -> impl Strategy<Value = (Value, Json)> {
    let floats = prop::num::f64::NORMAL | prop::num::f64::SUBNORMAL | prop::num::f64::ZERO;
    prop_oneof![
        any::<i64>().prop_map(|n| (n.into(), json!({"type": "integer", "value": n.to_string()}))),
        floats.prop_map(|x| (Value::Real(x), json!({"type": "float", "value": x}))),
        "(?s).{0,9}".prop_map(|s| (s.as_str().into(), json!({"type": "text", "value": s}))),
        any::<Vec<u8>>().prop_map(|bytes| {
            let json = json!({"type": "blob", "base64": BASE64_STANDARD_NO_PAD.encode(&bytes)});
            (Value::Blob(bytes), json)
        }),
    ]
}

proptest! {
    #[test]
    fn values_go_in_and_come_out_exactly(values in prop::collection::vec(typed_value(), 1..6)) {
        let (values, args): (Vec<_>, Vec<_>) = values.into_iter().unzip();
        let requests = json!([execute(json!({"sql": "x", "args": args}))]);
        let (request, reply) = pipeline(&Json::Null, requests).unwrap();
        prop_assert!(matches!(&request.commands[0], Command::Execute(s) if s.args == values));
        let rows = &reply["results"][0]["response"]["result"]["rows"];
        prop_assert_eq!(rows.to_string(), json!([args, args]).to_string());
    }
}
