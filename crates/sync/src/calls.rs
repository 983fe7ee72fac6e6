//! What the node that a client talks to asks of the lake node that keeps the copy.

use crate::{Features, PAGE_BYTES, failed};
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use serde::{Deserialize, Serialize};
use std::future::poll_fn;
use std::sync::Arc;
use tidewater_catalog::Router;
use tidewater_model::memory::MEMORY;
use tidewater_model::{DbId, Epoch, Lsn, Result, Version};
use tidewater_net::Service;
use tokio::sync::mpsc;

/// A download holds this many pages at a time, however large it is.
pub(crate) const PAGES_AT_ONCE: usize = 128;
/// What a connection is given at a time, and so can't be taken back.
const PIECE_BYTES: usize = 16 << 10;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub copy: u64,
    /// How many times a page had been written since the copy was made.
    pub writes: u64,
}

/// Each LSN is one that the copy must have reached first.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    /// An edge of 0.4.1 asks this for Turso's clients, and is refused.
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
    /// Whether the last page only repeats another, and is to stay outside the transaction. A node of 0.4.1
    /// puts it inside, which costs its client a download.
    #[serde(default)]
    pub ends_open: bool,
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

    /// `write` gets each page with its place in the delta. The pages at hand count against the node's
    /// memory, and the download breaks off if that is wanted back.
    pub(crate) fn download(
        self,
        delta: Delta,
        write: impl Fn(&Delta, usize, Bytes, &mut Vec<u8>) + Send + 'static,
    ) -> Result<Download> {
        let mut claim = MEMORY.revocable_claim(&self.subject.name);
        claim.resize(delta.pages.len().min(PAGES_AT_ONCE) * PAGE_BYTES)?;
        let (sender, mut pieces) = mpsc::channel(1);
        let send = async move {
            let (mut pages, mut piece) = (Bytes::new(), Vec::new());
            for place in 0..delta.pages.len() {
                if place % PAGES_AT_ONCE == 0 {
                    drop(pages);
                    let numbers =
                        delta.pages[place..].iter().take(PAGES_AT_ONCE).copied().collect();
                    pages = match self.ask(Call::Read(delta.revision, numbers)).await? {
                        Reply::Pages(pages) => pages,
                        _ => unreachable!("pages were asked for"),
                    };
                }
                write(&delta, place, pages.split_to(PAGE_BYTES), &mut piece);
                let is_ready = piece.len() >= PIECE_BYTES || pages.is_empty();
                if is_ready && sender.send(Ok(std::mem::take(&mut piece).into())).await.is_err() {
                    break;
                }
            }
            Ok(())
        };
        let sent = tokio::spawn(async move {
            tokio::select! {
                sent = send => sent,
                error = poll_fn(|context| claim.poll_revoked(context.waker())) => Err(error),
            }
        });
        let failure = stream::once(sent).map(|it| it.map_err(failed).flatten().err().map(Err));
        let pieces = stream::poll_fn(move |context| pieces.poll_recv(context));
        Ok(pieces.chain(failure.flat_map(stream::iter)).boxed())
    }
}
