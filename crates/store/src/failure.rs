//! What a failed request says about whether it took effect, and whether another try may succeed.
//!
//! The library gives a reply's status and code only in its message.

use object_store::Error;
use std::time::Duration;

/// The store has certainly not acted on a request that it refuses with one of these, and may well
/// take the next: it is throttling, or the body was damaged or held up on its way.
const PASSING_REFUSALS: [&str; 6] = [
    "<Code>SlowDown<",
    "<Code>BadDigest<",
    "<Code>XAmzContentSHA256Mismatch<",
    "<Code>XAmzContentChecksumMismatch<",
    "<Code>IncompleteBody<",
    "<Code>RequestTimeout<",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Failure {
    /// Another try would end the same way.
    Lasting,
    /// It had no effect.
    Refused,
    /// It may have taken effect.
    Broken,
    /// It may have taken effect, or may yet.
    Late,
}

#[derive(Debug)]
struct Late(Duration);

impl std::fmt::Display for Late {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "no answer in {:?}", self.0)
    }
}

impl std::error::Error for Late {}

impl Failure {
    pub fn of(error: &Error) -> Self {
        let Error::Generic { source, .. } = error else { return Self::Lasting };
        let message = source.to_string();
        match http_status(error) {
            _ if source.is::<Late>() => Self::Late,
            _ if PASSING_REFUSALS.iter().any(|code| message.contains(code)) => Self::Refused,
            Some(408 | 429) => Self::Refused,
            Some(500 | 502..) => Self::Broken,
            None if message.contains("HTTP error: ") => Self::Broken,
            _ => Self::Lasting,
        }
    }
}

/// A delete is refused with 200, and a code for each key.
pub(crate) fn http_status(error: &Error) -> Option<u16> {
    let message = error.to_string();
    if message.contains("request failed for key") {
        let may_pass = ["InternalError", "SlowDown"].iter().any(|code| message.contains(code));
        return Some(if may_pass { 503 } else { 403 });
    }
    message.split_once("status code: ")?.1.get(..3)?.parse().ok()
}

/// Whether the store asks for fewer requests. A reply to `HEAD` has no body, and so no code. A 503 with another
/// code is no such request: MinIO gives one for a damaged object, whose reader must soon turn to a spare.
pub(crate) fn is_throttling(error: &Error) -> bool {
    let (status, message) = (http_status(error), error.to_string());
    matches!(error, Error::Generic { .. })
        && (status == Some(429)
            || message.contains("<Code>SlowDown<")
            || status == Some(503) && message.contains("Error performing HEAD "))
}

/// Whether a put was refused for want of room: on the store's disks, or in a quota of MinIO or Ceph.
pub(crate) fn is_full(error: &Error) -> bool {
    http_status(error) == Some(507) || error.to_string().contains("QuotaExceeded<")
}

pub(crate) fn failed(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
    Error::Generic { store: "S3", source: cause.into() }
}

pub(crate) fn late(waited: Duration) -> Error {
    failed(Late(waited))
}

pub(crate) async fn within<T>(
    limit: Duration,
    request: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    tokio::time::timeout(limit, request).await.map_err(|_| late(limit))?
}

#[test]
fn a_503_is_throttling_if_its_code_says_so_or_it_can_have_none() {
    let reply =
        |verb, body| failed(format!("Error performing {verb} url: status code: 503: {body}"));
    assert!(is_throttling(&reply("HEAD", "")));
    assert!(is_throttling(&reply("GET", "<Code>SlowDown</Code>")));
    assert!(!is_throttling(&reply("GET", "<Code>SlowDownRead</Code>")));
}
