//! Reads the baton and the shape of a body that was refused, so that the refusal can be given as
//! results. The body may hold text that isn't valid, or be only the start of what was sent.

use crate::read::RequestKind;
use serde::Deserialize;

pub(crate) struct Salvaged {
    pub baton: String,
    /// `None` if they could not all be read.
    pub requests: Option<Vec<RequestKind>>,
}

#[derive(Deserialize)]
struct Body {
    baton: String,
    requests: Option<Vec<Request>>,
}

#[derive(Deserialize)]
struct Request {
    #[serde(rename = "type")]
    kind: RequestKind,
}

pub(crate) fn salvage(json: &[u8]) -> Option<Salvaged> {
    if let Ok(Body { baton, requests }) = serde_json::from_slice(json) {
        let requests = requests.map(|all| all.into_iter().map(|it| it.kind).collect());
        return Some(Salvaged { baton, requests });
    }
    // Every client writes the baton first.
    let rest = json.strip_prefix(br#"{"baton":"#)?;
    let baton = String::deserialize(&mut serde_json::Deserializer::from_slice(rest)).ok()?;
    Some(Salvaged { baton, requests: None })
}
