//! Requests that are nearly right. `PROPTEST_CASES=1000000` makes a long run.

use crate::http::exchange;
use crate::socket::Peer;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::{Value as Json, json};
use tidewater_hrana::http::Endpoint;

const KINDS: &[&str] = &[
    "execute",
    "batch",
    "sequence",
    "describe",
    "get_autocommit",
    "store_sql",
    "close_sql",
    "close",
    "open_stream",
    "open_stream",
    "close_stream",
    "open_cursor",
    "fetch_cursor",
    "close_cursor",
];
const ENDPOINTS: &[Endpoint] =
    &[Endpoint::Pipeline, Endpoint::Cursor, Endpoint::Execute, Endpoint::Batch];

fn stmt() -> impl Strategy<Value = Json> {
    let args = json!([{"type": "text", "value": "\"\n"}, {"base64": "AA==", "type": "blob"}]);
    prop_oneof![
        4 => select(&["BEGIN", "FAIL", "x"]).prop_map(move |sql| json!({"sql": sql, "args": args})),
        1 => (0..2).prop_map(|id| json!({"sql_id": id})),
    ]
}

/// With every field of every type of request, and ids that often collide.
fn request() -> impl Strategy<Value = Json> {
    (select(KINDS), stmt(), vec(stmt(), 0..3), [0..2, 0..2, 0..2, 0..4]).prop_map(
        |(kind, stmt, steps, [stream, cursor, sql_id, count])| {
            let steps: Vec<_> = steps.into_iter().map(|stmt| json!({"stmt": stmt})).collect();
            json!({
                "type": kind, "stmt": stmt, "batch": {"steps": steps}, "sql_id": sql_id,
                "sql": (kind == "store_sql").then_some("x"),
                "stream_id": stream, "cursor_id": cursor, "max_count": count,
            })
        },
    )
}

proptest! {
    #[test]
    fn any_body_gets_an_error_or_valid_json(
        endpoint in select(ENDPOINTS),
        (mut body, requests) in (request(), vec(request(), 0..3)),
        damage in vec((any::<Index>(), any::<u8>()), 0..3),
    ) {
        body["requests"] = requests.into();
        let mut body = body.to_string().into_bytes();
        damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut body) = byte);
        if let Ok((_, reply)) = exchange(endpoint, &body, "") {
            prop_assert!(reply.lines().all(|line| line.parse::<Json>().is_ok()), "{reply}");
        }
    }

    #[test]
    fn every_request_on_a_socket_is_answered_exactly_once(
        steps in vec((request(), prop::bool::weighted(0.2)), 0..60),
    ) {
        let mut peer = Peer::greeted();
        for (request, answer_now) in steps {
            let message = json!({"type": "request", "request_id": 0, "request": request});
            if !peer.send(request) {
                let breach = peer.socket.receive(message.to_string().as_bytes()).unwrap_err();
                prop_assert!(breach.message.contains("is in use"), "{breach}");
            }
            if answer_now {
                peer.answer_all();
            }
        }
        peer.answer_all();
        let mut ids: Vec<_> = peer.replies.iter().map(|r| r["request_id"].as_i64()).collect();
        ids.sort();
        prop_assert_eq!(ids, (0..i64::from(peer.sent)).map(Some).collect::<Vec<_>>());
    }
}
