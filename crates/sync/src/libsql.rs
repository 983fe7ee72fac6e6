//! `GET /info`, `/export/GEN` and `/sync/GEN/FROM/TO`, by which libSQL's `syncUrl` fetches pages.
//!
//! The client appends what it gets to its file's write-ahead log. `crate::generations` says how its
//! place in that log tells what it lacks.

use crate::calls::{Call, Reply};
use crate::{Download, PAGE_BYTES, Synced};
use tidewater_model::{Code, Error, Result};

/// SQLite only reads a file whose header has a write version above 2, at this place. The client runs some
/// scripts on its file alone, and what they wrote would be lost, and end its syncs.
const READ_ONLY: (usize, u8) = (18, 3);

pub enum Frames {
    /// One transaction. The client takes more frames than it asked for.
    Transaction(Download),
    /// There are no more in the client's generation, and it is to go on to this one, if that is later.
    End { generation: u32 },
}

/// The generation in which a new file begins.
pub async fn generation(synced: &Synced) -> Result<u32> {
    match synced.ask(Call::Generation(synced.lsn)).await? {
        Reply::Generation(generation) => Ok(generation),
        _ => unreachable!("a generation was asked for"),
    }
}

/// The body of a reply to `GET /info`. The client takes any status but 200 for an older server, and then spoils its
/// file by trying another protocol. So a failure stands in the number's place, where the client quotes it.
pub fn info(generation: Result<u32>) -> serde_json::Value {
    let quoted = |error: Error| format!("{}: {error}", error.code.name()).into();
    serde_json::json!({"current_generation": generation.map_or_else(quoted, serde_json::Value::from)})
}

pub async fn frames(synced: Synced, (generation, frame): (u32, u32)) -> Result<Frames> {
    let delta = match synced.ask(Call::Frames { lsn: synced.lsn, generation, frame }).await? {
        Reply::Generation(generation) => return Ok(Frames::End { generation }),
        Reply::Delta(delta) => delta,
        Reply::Pages(_) => unreachable!("no pages were asked for"),
    };
    Ok(Frames::Transaction(synced.download(delta, |delta, place, page, out| {
        let commits = place + 1 + usize::from(delta.ends_open) == delta.pages.len();
        let size_at_commit = if commits { delta.page_count } else { 0 };
        out.extend((delta.pages[place] + 1).to_be_bytes());
        out.extend(size_at_commit.to_be_bytes());
        // The client makes its own salts and checksums.
        out.extend([0; 16]);
        let start = out.len();
        out.extend_from_slice(&page);
        if delta.pages[place] == 0 {
            out[start + READ_ONLY.0] = READ_ONLY.1;
        }
    })?))
}

/// The export of every generation: a SQLite file in WAL mode, with no tables. A client that has come
/// from an earlier generation asks for the same first frames as a new one, so those have every page.
pub fn empty_file() -> Vec<u8> {
    let size = (PAGE_BYTES as u16).to_be_bytes();
    let mut page = vec![0; PAGE_BYTES];
    page[..24].copy_from_slice(&[b"SQLite format 3\0", &size[..], &[2, 2, 0, 64, 32, 32]].concat());
    // One page, schema format 4, UTF-8, and an empty leaf as the schema's table.
    (page[31], page[47], page[59], page[100]) = (1, 4, 1, 13);
    page[105..107].copy_from_slice(&size);
    page
}

/// The client syncs after each write, and reports a failure of that as the write's. So no error of a
/// request for frames may say that nothing was applied. This gives the reply's status and its error.
///
/// A lasting cause keeps its status, or the client would repeat the request for seconds.
pub fn after_a_write(cause: Error) -> (u16, Error) {
    let is_passing = cause.code.is_transient();
    let status = if is_passing { Code::OutcomeUnknown.http_status() } else { cause.http_status() };
    let error = Code::OutcomeUnknown.error(format!(
        "the local file could not be synced ({}{}). If this ended a write, that may have committed: \
         sync, and look before you repeat it",
        if is_passing { String::new() } else { format!("{}: ", cause.code.name()) },
        cause.message.split(": try again").next().unwrap_or_default()
    ));
    (status, error)
}

pub fn no_raw_pages() -> Error {
    Code::BadRequest.error(
        "libSQL's `offline: true` pushes raw pages, which Tidewater doesn't take, so these writes \
         are only in the local file: leave `offline` out, or write offline with \
         @tidewater/sync",
    )
}
