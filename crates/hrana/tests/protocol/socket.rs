use crate::{echo, text};
use serde_json::{Value as Json, json};
use std::collections::VecDeque;
use tidewater_hrana::socket::{Action, Socket, StreamKey};
use tidewater_model::Code;
use tidewater_model::sql::{SqlRequest, TransactionId};

/// A connection whose calls are answered only when the test says so.
#[derive(Default)]
pub struct Peer {
    pub socket: Socket,
    pub calls: VecDeque<(StreamKey, SqlRequest)>,
    pub replies: Vec<Json>,
    pub sent: i32,
}

impl Peer {
    pub fn greeted() -> Self {
        let mut peer = Self::default();
        peer.socket.receive(br#"{"type":"hello","jwt":null}"#).unwrap();
        peer
    }

    pub fn send(&mut self, request: Json) -> bool {
        let message = json!({"type": "request", "request_id": self.sent, "request": request});
        let accepted = self.socket.receive(message.to_string().as_bytes()).is_ok();
        self.sent += i32::from(accepted);
        self.drain();
        accepted
    }

    pub fn answer_all(&mut self) {
        while let Some((key, request)) = self.calls.pop_front() {
            self.socket.complete(key, Ok(echo(&request)));
            self.drain();
        }
    }

    fn drain(&mut self) {
        while let Some(action) = self.socket.next_action() {
            match action {
                Action::Authenticate(_) => {}
                Action::Call(key, request) => self.calls.push_back((key, request)),
                Action::Send(message) => self.replies.push(text(message).parse().unwrap()),
            }
        }
    }

    fn open(&mut self, stream: i32) {
        self.send(json!({"type": "open_stream", "stream_id": stream}));
    }

    fn execute(&mut self, stream: i32, sql: &str) {
        self.send(json!({"type": "execute", "stream_id": stream, "stmt": {"sql": sql}}));
    }
}

#[test]
fn a_request_before_hello_ends_the_connection() {
    assert!(!Peer::default().send(json!({"type": "open_stream", "stream_id": 1})));
}

#[test]
fn a_stream_runs_in_order_and_others_run_beside_it() {
    let mut peer = Peer::greeted();
    for stream in [1, 2] {
        peer.open(stream);
    }
    for (stream, sql) in [(1, "BEGIN"), (1, "second"), (2, "other")] {
        peer.execute(stream, sql);
    }
    assert_eq!(peer.calls.len(), 2);
    peer.answer_all();
    let ids: Vec<_> = peer.replies.iter().map(|reply| reply["request_id"].clone()).collect();
    assert_eq!(ids, [0, 1, 2, 4, 3]);
}

#[test]
fn only_a_stream_with_a_transaction_needs_the_database_to_close() {
    let mut peer = Peer::greeted();
    for stream in [1, 2, 3] {
        peer.open(stream);
    }
    for (stream, sql) in [(1, "BEGIN"), (2, "read"), (3, "BEGIN")] {
        peer.execute(stream, sql);
    }
    peer.answer_all();
    for stream in [1, 2] {
        peer.send(json!({"type": "close_stream", "stream_id": stream}));
    }
    assert!(matches!(peer.calls.make_contiguous(), [(_, request)] if request.close));
    peer.answer_all();
    assert_eq!(peer.socket.rollbacks().count(), 1);
}

#[test]
fn a_lost_reply_does_not_let_later_statements_leave_the_transaction() {
    let mut peer = Peer::greeted();
    peer.open(1);
    peer.execute(1, "BEGIN");
    peer.answer_all();
    peer.execute(1, "lost");
    let (key, _) = peer.calls.pop_front().unwrap();
    peer.socket.complete(key, Err(Code::OutcomeUnknown.error("lost")));
    peer.execute(1, "next");
    assert_eq!(peer.replies[2]["error"]["code"], "OUTCOME_UNKNOWN");
    assert!(peer.calls[0].1.session.transaction.is_some());
}

/// In a transaction whose requests failed so: whether `next` runs outside it, or else its error.
fn after_failures(failures: &[(&str, Code)], next: &str) -> Result<bool, Json> {
    let mut peer = Peer::greeted();
    peer.open(1);
    peer.execute(1, "BEGIN");
    peer.answer_all();
    for (sql, code) in failures {
        peer.execute(1, sql);
        let (key, _) = peer.calls.pop_front().unwrap();
        peer.socket.complete(key, Err(code.error("no")));
    }
    peer.execute(1, next);
    let request = peer.calls[0].1.clone();
    peer.answer_all();
    match request.commands.is_empty() {
        true => Err(peer.replies.pop().unwrap()["error"]["code"].take()),
        false => Ok(request.session.transaction.is_none()),
    }
}

#[test]
fn a_stream_stays_in_a_lost_transaction_until_told_that_it_cannot_end_it() {
    use Code::{Conflict, OutcomeUnknown, Unavailable};
    let refused = Err(json!("CONFLICT"));
    for code in [Conflict, OutcomeUnknown, Unavailable] {
        assert_eq!(after_failures(&[("write", code)], "next"), refused);
        assert_eq!(after_failures(&[("write", code)], "COMMIT"), refused);
        assert_eq!(after_failures(&[("write", code), ("ROLLBACK TO a", code)], "next"), refused);
        assert_eq!(after_failures(&[("write", code)], "ROLLBACK"), Ok(false));
        assert_eq!(after_failures(&[("end\ntransaction;", code)], "next"), Ok(true));
        assert_eq!(after_failures(&[("write", code), ("COMMIT", code)], "BEGIN"), Ok(true));
        assert_eq!(after_failures(&[("COMMIT", code)], "COMMIT"), refused);
        assert_eq!(after_failures(&[("COMMIT", code)], "ROLLBACK"), Ok(false));
    }
}

/// Whether `next` runs, on a stream whose only request so far was refused.
fn runs_after_refusal(socket: Socket, refused: Json, next: &[&str], waits: bool) -> bool {
    let mut peer = Peer { socket, ..Peer::default() };
    peer.socket.receive(br#"{"type":"hello","jwt":null}"#).unwrap();
    peer.open(1);
    peer.send(refused);
    let (key, _) = peer.calls.pop_front().unwrap();
    let send = |peer: &mut Peer| next.iter().for_each(|sql| peer.execute(1, sql));
    if !waits {
        send(&mut peer);
    }
    peer.socket.complete(key, Err(Code::Unavailable.error("no")));
    peer.drain();
    if waits {
        send(&mut peer);
    }
    peer.answer_all();
    peer.replies.pop().unwrap()["type"] == "response_ok"
}

#[test]
fn what_follows_a_refused_begin_does_not_run_by_itself() {
    let execute = |sql| json!({"type": "execute", "stream_id": 1, "stmt": {"sql": sql}});
    let script = |sql| json!({"type": "sequence", "stream_id": 1, "sql": sql});
    let batch = |last| {
        let last = json!({"stmt": {"sql": last}, "condition": {"type": "ok", "step": 0}});
        let steps = json!([{"stmt": {"sql": "BEGIN"}}, last]);
        json!({"type": "batch", "stream_id": 1, "batch": {"steps": steps}})
    };
    for waits in [false, true] {
        let runs = |refused: &Json, next: &[&str]| {
            runs_after_refusal(Socket::default(), refused.clone(), next, waits)
        };
        for opening in [
            execute("/* a */ begin immediate"),
            execute("SAVEPOINT a"),
            script("SELECT 1; BEGIN; SAVEPOINT a; ROLLBACK TO a"),
            batch("write"),
            batch("ROLLBACK"),
        ] {
            for next in [&["write"][..], &["SAVEPOINT b", "write"], &["write", "COMMIT"]] {
                assert!(!runs(&opening, next), "{opening} {next:?}");
            }
            for next in ["BEGIN", "ROLLBACK", "COMMIT"] {
                assert!(runs(&opening, &["write", next, "write"]), "{opening} {next}");
            }
        }
        for whole in [execute("write"), script("BEGIN; write; END"), batch("COMMIT")] {
            assert!(runs(&whole, &["write"]), "{whole}");
        }
        assert_eq!(
            runs_after_refusal(Socket::pooled(), execute("BEGIN"), &["write"], waits),
            waits
        );
    }
}

#[test]
fn a_commit_stays_unknown_until_the_home_has_answered() {
    let mut peer = Peer::greeted();
    peer.open(1);
    peer.execute(1, "BEGIN");
    peer.answer_all();
    for code in [Code::OutcomeUnknown, Code::Unavailable] {
        peer.execute(1, "COMMIT");
        let (key, _) = peer.calls.pop_front().unwrap();
        peer.socket.complete(key, Err(code.error("no")));
        peer.drain();
        assert_eq!(peer.replies.pop().unwrap()["error"]["code"], "OUTCOME_UNKNOWN");
    }
}

#[test]
fn an_id_that_is_in_use_ends_the_connection() {
    let batch = json!({"steps": []});
    let cursor =
        |id| json!({"type": "open_cursor", "stream_id": id, "cursor_id": 5, "batch": batch});
    let store = |sql| json!({"type": "store_sql", "sql_id": 5, "sql": sql});
    let stream = json!({"type": "open_stream", "stream_id": 5});
    for (first, second, close) in [
        (store("SELECT 1"), store("SELECT 2"), "close_sql"),
        (stream.clone(), stream, "close_stream"),
        (cursor(1), cursor(2), "close_cursor"),
    ] {
        let mut peer = Peer::greeted();
        [1, 2].into_iter().for_each(|stream| peer.open(stream));
        assert!(peer.send(first.clone()));
        assert!(peer.send(json!({"type": close, "sql_id": 5, "stream_id": 5, "cursor_id": 5})));
        assert!(peer.send(first));
        assert!(!peer.send(second), "{close}");
    }
}

#[test]
fn a_cursor_gives_no_more_entries_than_were_asked_for() {
    let mut peer = Peer::greeted();
    peer.open(1);
    let batch = json!({"steps": [{"stmt": {"sql": "a", "args": [{"type": "null"}]}}]});
    peer.send(json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 9, "batch": batch}));
    for _ in 0..3 {
        peer.send(json!({"type": "fetch_cursor", "cursor_id": 9, "max_count": 3}));
    }
    peer.answer_all();
    let fetches = peer.replies[2..].iter().map(|reply| &reply["response"]);
    let sizes = fetches.map(|r| (r["entries"].as_array().unwrap().len(), r["done"] == true));
    assert_eq!(sizes.collect::<Vec<_>>(), [(3, false), (1, true), (0, true)]);
}

#[test]
fn cursors_that_are_opened_all_at_once_hold_a_bounded_number_of_rows() {
    let mut peer = Peer::greeted();
    let large = json!({"type": "text", "value": "x".repeat(1 << 20)});
    let batch = json!({"steps": [{"stmt": {"sql": "a", "args": [large]}}]});
    for id in 0..50 {
        peer.open(id);
        peer.send(json!({"type": "open_cursor", "stream_id": id, "cursor_id": id, "batch": batch}));
    }
    assert_eq!(peer.calls.len(), 8);
    peer.answer_all();
    let refused = peer.replies.iter().filter(|reply| reply["error"]["code"] == "TOO_LARGE");
    // Each holds its value twice, so the 16th passes the limit, when seven more are already running.
    assert_eq!((peer.replies.len(), refused.count()), (100, 27));
}

#[test]
fn a_client_that_outruns_its_replies_is_slowed_down() {
    let mut peer = Peer::greeted();
    peer.open(1);
    while !peer.socket.is_full() {
        peer.execute(1, "x");
        assert!(peer.sent < 10_000);
    }
    peer.answer_all();
    assert!(!peer.socket.is_full());
}

#[test]
fn a_request_on_one_stream_too_many_names_the_limit() {
    let mut peer = Peer::greeted();
    (0..=1024).for_each(|stream| peer.open(stream));
    peer.execute(1024, "x");
    assert_eq!(peer.replies.last().unwrap()["error"]["code"], "TOO_LARGE");
}

#[test]
fn a_commit_is_reached_behind_any_number_of_large_writes() {
    let mut peer = Peer::greeted();
    peer.open(0);
    peer.execute(0, "BEGIN");
    peer.answer_all();
    let args = json!([{"type": "text", "value": "x".repeat(1 << 20)}]).to_string();
    for stream in 1..=140 {
        peer.open(stream);
        let write = format!(
            r#"{{"type":"request","request_id":-{stream},"request":{{"type":"execute",
            "stream_id":{stream},"stmt":{{"sql":"a","args":{args}}}}}}}"#
        );
        peer.socket.receive(write.as_bytes()).unwrap();
        assert!(peer.socket.awaits_transaction());
    }
    peer.execute(0, "COMMIT");
    let refused = peer.replies.iter().filter(|reply| reply["error"]["code"] == "UNAVAILABLE");
    assert_eq!((peer.calls.len(), refused.count()), (128 + 1, 12));
    assert!(peer.socket.is_full() && !peer.socket.awaits_transaction());
}

#[test]
fn only_a_transaction_that_may_write_is_awaited() {
    for (begin, is_awaited) in [("BEGIN TRANSACTION READONLY", false), ("BEGIN", true)] {
        let mut peer = Peer::greeted();
        peer.open(0);
        for (id, sql) in (1..).zip([begin, "SELECT 1", "BEGIN READONLY"]) {
            peer.execute(0, sql);
            let (key, request) = peer.calls.pop_front().unwrap();
            let mut reply = echo(&request);
            reply.session.transaction = Some(TransactionId(id));
            peer.socket.complete(key, Ok(reply));
            assert_eq!(peer.socket.awaits_transaction(), is_awaited, "{begin}, then {sql}");
        }
        peer.send(json!({"type": "sequence", "stream_id": 0, "sql": "COMMIT; BEGIN"}));
        peer.answer_all();
        assert!(peer.socket.awaits_transaction());
    }
}
