//! Whatever is written reads back, and nothing else can do worse than be refused.

use bytes::BytesMut;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use std::io::Cursor;
use tidewater_direct::websocket::{Message, Reader, close_payload};
use tidewater_direct::*;
use tidewater_model::{NodeId, Value};
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::{Role, WebSocket};

fn value() -> impl Strategy<Value = Value> {
    prop_oneof![
        Just(Value::Null),
        any::<i64>().prop_map(Value::Integer),
        prop::num::f64::NORMAL.prop_map(Value::Real),
        vec(any::<u8>(), 0..200).prop_map(Value::Text),
        vec(any::<u8>(), 0..9).prop_map(Value::Blob),
    ]
}

fn client_frames<'a>(text: &'a str, slot: u16, values: &'a [Value]) -> Vec<FromClient<'a>> {
    let head = Head { id: !7, token: slot, key: text, path: text, headers: vec![(text, "7")] };
    let named_args = Vec::from_iter(values.iter().map(|it| (text.into(), it.clone()))).into();
    let named = Statement { named_args, ..Statement::new(Sql::Slot(slot), &[]) };
    let statements = vec![Statement::new(Sql::Text(text), values), named];
    vec![
        FromClient::Token { slot, token: text },
        FromClient::Sql { slot, text },
        FromClient::Post { head: head.clone(), body: text.as_bytes() },
        FromClient::Run { head, mode: Mode::ALL[1 + usize::from(slot % 3)], statements },
        FromClient::Cancel { id: slot.into() },
    ]
}

fn edge_frames<'a>(text: &'a str, slot: u16, body: &'a [u8]) -> Vec<FromEdge<'a>> {
    let (has_more, is_rows) = (slot & 1 > 0, slot & 2 > 0);
    let leader = (slot & 4 > 0).then_some(NodeId(3));
    let head = ReplyHead {
        id: 9,
        has_more,
        is_rows,
        status: 200,
        leader,
        leaders_loop: 2,
        position: text,
    };
    vec![
        FromEdge::Columns { slot, json: text.as_bytes() },
        FromEdge::Reply { head, body },
        FromEdge::More { id: 9, has_more, body },
        FromEdge::BrokenOff { id: 9 },
        FromEdge::Closing,
    ]
}

fn read_all(mut reader: Reader, bytes: &[u8], step: usize) -> Result<Vec<Message<BytesMut>>> {
    let (mut input, mut messages) = (BytesMut::new(), Vec::new());
    for piece in bytes.chunks(step) {
        input.extend_from_slice(piece);
        while let Some(message) = reader.take(&mut input)? {
            messages.push(message);
        }
    }
    Ok(messages)
}

fn sent_by_tungstenite(messages: impl IntoIterator<Item = tungstenite::Message>) -> Vec<u8> {
    let mut socket = WebSocket::from_raw_socket(Cursor::new(Vec::new()), Role::Client, None);
    messages.into_iter().for_each(|message| socket.send(message).unwrap());
    socket.get_ref().get_ref().clone()
}

fn fragment(bytes: &[u8], data: Data, is_final: bool) -> tungstenite::Message {
    tungstenite::Message::Frame(Frame::message(bytes.to_vec(), OpCode::Data(data), is_final))
}

#[test]
fn frames_are_laid_out_as_the_manual_says() {
    let head = Head { id: 7, token: 1, key: "k", path: "/db/a/", headers: vec![("h", "v")] };
    let statements = vec![Statement::new(Sql::Slot(2), vec![Value::Integer(-1), "x".into()])];
    let mut out = Vec::new();
    FromClient::Run { head, mode: Mode::Alone, statements }.put(&mut out);
    let run = b"\x25\0\0\0\x04\x07\0\0\0\x01\0\x01k\x06\0/db/a/\x01\x01h\x01\0v\
                \0\x01\0\x02\0\x02\0\x01\x01\x03\x01x\0\0";
    assert_eq!(out, run);

    let (columns, values) = (Columns::Slot(5), &[0][..]);
    let rows = StatementRows { columns, affected: 1, last_insert_rowid: Some(2), values };
    let head =
        ReplyHead { id: 7, is_rows: true, status: 200, position: "1.2", ..Default::default() };
    out.clear();
    head.put_with(&mut out, |out| rows.put(out));
    let reply = b"\x22\0\0\0\x01\x07\0\0\0\x02\xc8\0\xff\xff\xff\xff\0\x031.2\
                  \x05\0\x01\0\0\0\0\0\0\0\x01\x04\x01\0\0\0\0";
    assert_eq!(out, reply);
}

#[test]
fn a_client_skips_an_unknown_frame_and_an_edge_refuses_one() {
    let mut message = &b"\x02\0\0\0\x63x\x01\0\0\0\x04"[..];
    assert!(FromClient::take(&mut { message }).is_err());
    assert_eq!(FromEdge::take(&mut message), Ok(None));
    assert_eq!(FromEdge::take(&mut message), Ok(Some(FromEdge::Closing)));
}

#[test]
fn a_slot_out_of_range_is_refused() {
    for slot in [0, SLOTS + 1, u16::MAX] {
        let mut out = Vec::new();
        FromClient::Sql { slot, text: "SELECT 1" }.put(&mut out);
        assert!(FromClient::take(&mut &out[..]).is_err(), "{slot}");
    }
}

#[test]
fn a_message_past_the_limit_is_refused_by_its_header_even_in_fragments() {
    let (most, read) =
        (vec![7; CLIENT_MESSAGE_BYTES], |it: &[u8]| read_all(Reader::of_client(), it, 999));
    let fits = sent_by_tungstenite([fragment(&most, Data::Binary, true)]);
    assert_eq!(read(&fits), Ok(vec![Message::Binary(most[..].into())]));
    let parts = [fragment(&most, Data::Binary, false), fragment(&[7], Data::Continue, true)];
    let too_long = sent_by_tungstenite(parts);
    assert!(read(&too_long[..too_long.len() - 1]).is_err());
    assert!(read(b"\x82\xff\xff\xff\xff\xff\xff\xff\xff\xff\0\0\0\0").is_err());
}

#[test]
fn what_rfc_6455_forbids_is_refused() {
    for (case, bytes) in [
        ("no mask", &b"\x82\0"[..]),
        ("text", b"\x81\x80\0\0\0\0"),
        ("an extension", b"\xc2\x80\0\0\0\0"),
        ("an unknown opcode", b"\x83\x80\0\0\0\0"),
        ("a fragmented ping", b"\x09\x80\0\0\0\0"),
        ("a long ping", b"\x89\xfe\0\x7e\0\0\0\0"),
        ("a continuation of nothing", b"\x80\x80\0\0\0\0"),
        ("a message inside another", b"\x02\x80\0\0\0\0\x82\x80\0\0\0\0"),
    ] {
        assert!(read_all(Reader::of_client(), bytes, 1).is_err(), "{case}");
    }
    assert_eq!(close_payload(1002, &"é".repeat(100)).len(), 124);
}

proptest! {
    #[test]
    fn frames_read_back(text in "\\PC{0,40}", slot in 1..=SLOTS, values in vec(value(), 0..5)) {
        let (frames, mut out) = (client_frames(&text, slot, &values), Vec::new());
        frames.iter().for_each(|frame| frame.put(&mut out));
        let mut message = &out[..];
        for frame in frames {
            prop_assert_eq!(FromClient::take(&mut message), Ok(frame));
        }
        prop_assert!(message.is_empty());

        let (mut encoded, mut body, mut out) = (Vec::new(), Vec::new(), Vec::new());
        values.iter().for_each(|value| value.as_ref().encode(&mut encoded));
        let columns = Columns::Json(text.as_bytes());
        let rows = StatementRows { columns, affected: 3, last_insert_rowid: None, values: &encoded };
        rows.put(&mut body);
        prop_assert_eq!(StatementRows::take(&mut &body[..]), Ok(rows));
        prop_assert_eq!(&Vec::from_iter(rows.values().map(|it| it.unwrap().to_value())), &values);
        let frames = edge_frames(&text, slot, &body);
        frames.iter().for_each(|frame| frame.put(&mut out));
        let mut message = &out[..];
        for frame in frames {
            prop_assert_eq!(FromEdge::take(&mut message), Ok(Some(frame)));
        }
    }

    #[test]
    fn damaged_frames_are_refused_or_read_as_they_are(
        values in vec(value(), 0..4),
        kind in any::<Index>(),
        damage in vec(any::<(Index, u8)>(), 1..4),
        cut in any::<Index>(),
    ) {
        let mut out = Vec::new();
        kind.get(&client_frames("key", 3, &values)).put(&mut out);
        prop_assert!(FromClient::take(&mut &out[..cut.index(out.len())]).is_err());
        damage.iter().for_each(|(at, byte)| *at.get_mut(&mut out) = *byte);
        if let Ok(frame) = FromClient::take(&mut &out[..]) {
            let mut again = Vec::new();
            frame.put(&mut again);
            prop_assert!(again.len() <= out.len());
            let reread = FromClient::take(&mut &again[..]).unwrap();
            prop_assert_eq!(format!("{reread:?}"), format!("{frame:?}"));
        }
        let _ = FromEdge::take(&mut &out[..]);
        if let Ok(rows) = StatementRows::take(&mut &out[cut.index(out.len())..]) {
            prop_assert!(rows.values().count() <= rows.values.len());
        }
    }

    #[test]
    fn a_librarys_messages_are_read_however_they_are_cut(
        parts in vec(vec(any::<u8>(), 0..300), 2..5),
        step in 1..400usize,
        damage in any::<(Index, u8)>(),
    ) {
        let data = |at| if at == 0 { Data::Binary } else { Data::Continue };
        let mut sent = Vec::from_iter(
            parts.iter().enumerate().map(|(at, it)| fragment(it, data(at), at == parts.len() - 1)),
        );
        sent.insert(1, tungstenite::Message::Ping("p".into()));
        let mut bytes = sent_by_tungstenite(sent);
        let wanted = vec![Message::Ping("p".into()), Message::Binary(parts.concat()[..].into())];
        prop_assert_eq!(read_all(Reader::of_client(), &bytes, step), Ok(wanted));
        *damage.0.get_mut(&mut bytes) = damage.1;
        let whole = read_all(Reader::of_client(), &bytes, bytes.len());
        prop_assert_eq!(read_all(Reader::of_client(), &bytes, step), whole);
    }

    #[test]
    fn a_library_reads_our_messages(length in 0..70_000usize, mask in any::<Option<[u8; 4]>>()) {
        let (payload, mut out) = (Vec::from_iter((0..length).map(|it| it as u8)), BytesMut::new());
        Message::Binary(&payload[..]).put(&mut out, mask);
        let role = if mask.is_some() { Role::Server } else { Role::Client };
        let mut socket = WebSocket::from_raw_socket(Cursor::new(out.to_vec()), role, None);
        prop_assert_eq!(socket.read().unwrap().into_data(), payload);
    }
}
