//! Requests that are nearly right. `PROPTEST_CASES=1000000` makes a long run.

use crate::http::exchange;
use crate::socket::Peer;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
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

/// What a client knows of its ids from its own requests.
#[derive(Default)]
struct IdsInUse {
    texts: BTreeSet<i64>,
    streams: BTreeSet<i64>,
    /// Each with its stream.
    cursors: BTreeMap<i64, i64>,
}

impl IdsInUse {
    /// Says whether the request claims an id that is in use, which alone breaches the protocol.
    fn take(&mut self, request: &Json) -> bool {
        let [text, stream, cursor] =
            ["sql_id", "stream_id", "cursor_id"].map(|id| request[id].as_i64().unwrap());
        match request["type"].as_str().unwrap() {
            "store_sql" => return !self.texts.insert(text),
            "open_stream" => return !self.streams.insert(stream),
            "open_cursor" if self.cursors.contains_key(&cursor) => return true,
            "open_cursor" => {
                let steps = request["batch"]["steps"].as_array().unwrap().iter();
                let mut texts = steps.filter_map(|step| step["stmt"]["sql_id"].as_i64());
                if texts.all(|text| self.texts.contains(&text))
                    && self.streams.contains(&stream)
                    && self.cursors.values().all(|owner| *owner != stream)
                {
                    self.cursors.insert(cursor, stream);
                }
            }
            "close_sql" => _ = self.texts.remove(&text),
            "close_cursor" => _ = self.cursors.remove(&cursor),
            "close_stream" => {
                self.streams.remove(&stream);
                self.cursors.retain(|_, owner| *owner != stream);
            }
            _ => {}
        }
        false
    }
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
        let (mut peer, mut in_use) = (Peer::greeted(), IdsInUse::default());
        for (request, answer_now) in steps {
            let is_breach = in_use.take(&request);
            prop_assert_eq!(peer.send(request), !is_breach);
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
