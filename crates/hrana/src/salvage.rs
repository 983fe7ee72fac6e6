//! Reads the baton and the shape of a body that was refused, so that the refusal can be given as
//! results. The body may hold text that isn't valid, or be only the start of what was sent.

use crate::commands::STATEMENTS;
use crate::read::RequestKind;
use serde::Deserialize;
use serde::de::IgnoredAny;

pub(crate) struct Salvaged {
    pub baton: String,
    /// Each with its number of steps. `None` if they could not all be read.
    pub requests: Option<Vec<(RequestKind, usize)>>,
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
    batch: Option<Batch>,
}

#[derive(Deserialize)]
struct Batch {
    steps: Vec<IgnoredAny>,
}

pub(crate) fn salvage(json: &[u8]) -> Option<Salvaged> {
    if let Ok(Body { baton, requests }) = serde_json::from_slice(json) {
        let shape = |it: Request| (it.kind, it.batch.map_or(0, |batch| batch.steps.len()));
        let requests = requests.map(|all| all.into_iter().map(shape).collect::<Vec<_>>());
        // Each gets the error, so there may be no more than a request may have statements.
        let count = |all: &Vec<(_, usize)>| all.iter().map(|it| it.1.max(1)).sum::<usize>();
        let requests = requests.filter(|all| count(all) <= STATEMENTS);
        return Some(Salvaged { baton, requests });
    }
    // Every client writes the baton first.
    let rest = json.strip_prefix(br#"{"baton":"#)?;
    let baton = String::deserialize(&mut serde_json::Deserializer::from_slice(rest)).ok()?;
    Some(Salvaged { baton, requests: None })
}
