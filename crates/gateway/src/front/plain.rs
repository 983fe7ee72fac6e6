//! Recognises a plain request: an HTTP/1.1 `POST` to a database, of a stated and modest length.
//!
//! It never judges a request to be wrong. Whatever is unusual in any way is hyper's to read.

use crate::database::is_of_sync;
use crate::headers::Headers;
use std::mem::MaybeUninit;

/// With its headers.
const MOST_BYTES: usize = 64 << 10;
const MOST_HEADERS: usize = 32;
const START: &[u8] = b"POST /db/";

pub struct Plain<'a> {
    pub path: &'a str,
    pub headers: Headers<'a>,
    pub body: &'a [u8],
    /// How much of the input it takes up.
    pub bytes: usize,
}

pub enum NotPlain {
    /// It may yet be, once more has come.
    Partial,
    Other,
}

pub fn recognise(input: &[u8]) -> Result<Plain<'_>, NotPlain> {
    if !input.starts_with(&START[..START.len().min(input.len())]) {
        return Err(NotPlain::Other);
    }
    let mut fields = [const { MaybeUninit::uninit() }; MOST_HEADERS];
    let mut request = httparse::Request::new(&mut []);
    let start = match request.parse_with_uninit_headers(input, &mut fields) {
        Ok(httparse::Status::Complete(start)) if request.version == Some(1) => start,
        Ok(httparse::Status::Partial) if input.len() < MOST_BYTES => return Err(NotPlain::Partial),
        _ => return Err(NotPlain::Other),
    };
    let (mut headers, mut length) = (Headers::default(), None);
    for httparse::Header { name, value } in request.headers.iter() {
        let is = |known: &str| name.eq_ignore_ascii_case(known);
        let is_unusual = if is("content-length") {
            length.replace(*value).is_some()
        } else if is("connection") {
            !value.eq_ignore_ascii_case(b"keep-alive")
        } else {
            headers.note(name, value);
            ["transfer-encoding", "expect", "upgrade", "origin"].into_iter().any(is)
        };
        if is_unusual {
            return Err(NotPlain::Other);
        }
    }
    let is_usual = |byte: u8| byte.is_ascii_alphanumeric() || b"/-_.:%+".contains(&byte);
    let path = request.path.filter(|path| path.bytes().all(is_usual) && !is_of_sync(path));
    let bytes = length.and_then(decimal).map(|length| start + length);
    let (path, bytes) = path.zip(bytes.filter(|it| *it <= MOST_BYTES)).ok_or(NotPlain::Other)?;
    Ok(Plain { path, headers, body: input.get(start..bytes).ok_or(NotPlain::Partial)?, bytes })
}

pub fn may_be_plain(input: &[u8]) -> bool {
    !input.is_empty() && !matches!(recognise(input), Err(NotPlain::Other))
}

fn decimal(digits: &[u8]) -> Option<usize> {
    let is_number = (1..=6).contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit);
    is_number.then(|| digits.iter().fold(0, |sum, digit| 10 * sum + usize::from(digit - b'0')))
}

#[cfg(test)]
mod tests {
    use super::*;
    use http_body_util::BodyExt;
    use hyper::{Request, Response, body::Incoming};
    use proptest::prelude::*;
    use tokio::io::AsyncWriteExt;

    const FIELDS: [&str; 20] = [
        "Host: localhost",
        "host:\tother ",
        "Authorization: Bearer a.b.c",
        "authorization:",
        "Tidewater-Schema: 7",
        "Tidewater-Forward: never",
        "Idempotency-Key: k\u{e9}",
        "Connection: Keep-Alive",
        "Connection: close",
        "Connection: keep-alive, upgrade",
        "Content-Length: 2",
        "Content-Length: +2",
        "Content-Length: 2, 2",
        "Content-Length : 2",
        "content-length: 00000000002",
        "Transfer-Encoding: chunked",
        " folded",
        "Expect: 100-continue",
        "Origin: null",
        "Content-Type: application/json",
    ];

    /// The first request, if hyper reads it and then a second.
    fn as_hyper_reads(input: &[u8]) -> Option<(hyper::http::request::Parts, bytes::Bytes)> {
        let read = std::sync::Mutex::new(Vec::new());
        let service = hyper::service::service_fn(async |request: Request<Incoming>| {
            let (head, body) = request.into_parts();
            let body = body.collect().await?.to_bytes();
            read.lock().unwrap().push((head, body));
            hyper::Result::Ok(Response::new(String::new()))
        });
        futures::executor::block_on(async {
            let (mut client, server) = tokio::io::duplex(1 << 20);
            client.write_all(&[input, b"GET /next HTTP/1.1\r\n\r\n"].concat()).await.unwrap();
            client.shutdown().await.unwrap();
            let mut http = hyper::server::conn::http1::Builder::new();
            let server = hyper_util::rt::TokioIo::new(server);
            let _ = http.half_close(true).serve_connection(server, service).await;
        });
        let [first, second] = <[_; 2]>::try_from(read.into_inner().unwrap()).ok()?;
        (second.0.uri == "/next").then_some(first)
    }

    #[test]
    fn a_clients_usual_request_is_plain_once_it_is_whole() {
        let input =
            b"POST /db/a/v2/pipeline HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n{}POST";
        let whole = input.len() - 4;
        assert!((0..whole).all(|n| matches!(recognise(&input[..n]), Err(NotPlain::Partial))));
        let plain = recognise(input).ok().unwrap();
        assert_eq!((plain.path, plain.body, plain.bytes), ("/db/a/v2/pipeline", &b"{}"[..], whole));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn hyper_reads_every_plain_request_the_same_way(
            path in "[a-z/%:.?#+]{0,6}",
            fields in proptest::sample::subsequence(&FIELDS[..], 0..4).prop_shuffle(),
            ending in "\r\n|\n",
            length in 0..12usize,
            damage in proptest::collection::vec(any::<(prop::sample::Index, u8)>(), 0..2),
        ) {
            let start = [format!("POST /db/{path} HTTP/1.1"), format!("Content-Length: {length}")];
            let lines: Vec<_> = start.iter().map(String::as_str).chain(fields).chain(["", ""]).collect();
            let mut input = (lines.join(&ending) + "0\r\n\r\n{\"a\":1}").into_bytes();
            damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut input) = byte);
            if let Ok(plain) = recognise(&input) {
                let (head, body) = as_hyper_reads(&input[..plain.bytes]).expect("hyper takes it");
                prop_assert_eq!(head.uri.path(), plain.path);
                prop_assert_eq!(Headers::from(&head.headers), plain.headers);
                prop_assert_eq!(&body[..], plain.body);
            }
        }
    }
}
