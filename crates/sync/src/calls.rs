//! What the node that a client talks to asks of the lake node that keeps the copy.

use crate::Features;
use crate::layout::Layout;
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_catalog::Router;
use tidewater_model::{DbId, Epoch, Lsn, Result, Version};
use tidewater_net::Service;

/// A download holds this many pages at a time, however large it is.
pub(crate) const PAGES_AT_ONCE: usize = 128;

/// The body of a reply. An error must break the reply off, or the client would take it for whole.
pub type Download = BoxStream<'static, Result<Bytes>>;

/// What a copy is of. Clients share one only if all of this is equal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Subject {
    pub name: Arc<str>,
    pub db: DbId,
    /// The last epoch that a reseed or a recovery began, before which an LSN may mean another record.
    pub history: Epoch,
    /// `None` if the database has no app.
    pub version: Option<Version>,
    pub features: Features,
}

/// One state of one copy's pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub copy: u64,
    /// How many times a page had been written since the copy was made.
    pub writes: u64,
}

/// Each LSN is one that the copy must have reached first.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    /// Replies `Delta`, for a file at this revision.
    Since(Lsn, Option<Revision>),
    /// Replies `Delta` or `Generation`, for a file of libSQL's.
    Frames { lsn: Lsn, generation: u32, frame: u32 },
    /// Replies `Generation`, for a new file of libSQL's.
    Generation(Lsn),
    /// Replies `Pages`.
    Read(Revision, Vec<u32>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Delta(Delta),
    Generation(u32),
    Pages(Bytes),
}

/// The pages that bring a file to a revision.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Delta {
    pub revision: Revision,
    /// The last record in that revision.
    pub lsn: Lsn,
    pub page_count: u32,
    /// They are numbered from zero.
    pub pages: Vec<u32>,
    /// That of the database's own tables, in that revision.
    pub own_layout: Arc<Layout>,
}

/// A database that the home has just let a client read.
#[derive(Clone)]
pub struct Synced {
    pub router: Router,
    pub subject: Subject,
    /// Where the home stood then. The client gets at least that.
    pub lsn: Lsn,
}

impl Synced {
    pub(crate) async fn ask(&self, call: Call) -> Result<Reply> {
        self.router.call_lake(&self.subject.name, Service::Sync, &(&self.subject, call)).await
    }

    /// `write` gets each page with its place in the delta.
    pub(crate) fn download(
        self,
        delta: Delta,
        write: fn(&Delta, usize, Bytes, &mut Vec<u8>),
    ) -> Download {
        let pieces =
            stream::try_unfold((self, delta, 0), move |(synced, delta, first)| async move {
                let Some(numbers) = delta.pages[first..].chunks(PAGES_AT_ONCE).next() else {
                    return Ok(None);
                };
                let Reply::Pages(mut pages) =
                    synced.ask(Call::Read(delta.revision, numbers.to_vec())).await?
                else {
                    unreachable!("pages were asked for")
                };
                let (end, mut piece) =
                    (first + numbers.len(), Vec::with_capacity(pages.len() / 64 * 65));
                for place in first..end {
                    write(&delta, place, pages.split_to(crate::PAGE_BYTES), &mut piece);
                }
                Ok(Some((piece.into(), (synced, delta, end))))
            });
        pieces.boxed()
    }
}
