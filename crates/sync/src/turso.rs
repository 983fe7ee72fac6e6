//! `POST /pull-updates`, by which `@tursodatabase/sync` and `pyturso` fetch pages.
//!
//! The reply is a header and then the pages, each a protobuf message after its length. The messages are
//! those of Turso's `server_proto.rs`, without the fields that are not used here.

use crate::calls::{Call, Delta, Reply, Revision};
use crate::{Download, Synced};
use bytes::Bytes;
use futures::{StreamExt, stream};
use prost::Message;
use std::time::Duration;
use tidewater_model::{Code, Lsn, Result};

/// Proxies close a connection that is silent for much longer.
const LONGEST_POLL: Duration = Duration::from_secs(30);
const PROTOCOL_OF_PAGES: i32 = 1;

/// A request may select pages, meaning to fetch the others later at the same revision. A copy keeps no
/// old revisions, so the first request gets every page, and the later ones none.
#[derive(Message)]
pub struct Pull {
    #[prost(string, tag = "2")]
    server_revision: String,
    #[prost(string, tag = "3")]
    client_revision: String,
    #[prost(uint32, tag = "4")]
    long_poll_timeout_ms: u32,
}

#[derive(Message)]
struct Header {
    #[prost(string, tag = "1")]
    server_revision: String,
    #[prost(uint64, tag = "2")]
    page_count: u64,
    #[prost(message, optional, tag = "3")]
    raw_encoding: Option<()>,
    #[prost(int32, tag = "8")]
    protocol: i32,
}

#[derive(Message)]
struct Page {
    #[prost(uint64, tag = "1")]
    number: u64,
    #[prost(bytes = "bytes", tag = "2")]
    bytes: Bytes,
}

/// What a client lacks.
pub struct Updates(Delta);

impl Pull {
    pub fn parse(body: &[u8]) -> Result<Self> {
        Self::decode(body).map_err(|error| {
            Code::BadRequest
                .error(format!("this is not a sync client's request for pages: {error}"))
        })
    }

    /// How long the client would wait for a change, sooner than get none.
    pub fn patience(&self) -> Duration {
        Duration::from_millis(self.long_poll_timeout_ms.into()).min(LONGEST_POLL)
    }

    pub async fn updates(&self, synced: &Synced) -> Result<Updates> {
        let call = Call::Since(synced.lsn, revision(&self.client_revision));
        let Reply::Delta(mut delta) = synced.ask(call).await? else {
            unreachable!("a delta was asked for")
        };
        if let Some(revision) = revision(&self.server_revision) {
            (delta.revision, delta.pages) = (revision, Vec::new());
        }
        Ok(Updates(delta))
    }
}

impl Updates {
    /// If the client lacks nothing, the record up to which that is so.
    pub fn none_until(&self) -> Option<Lsn> {
        self.0.pages.is_empty().then_some(self.0.lsn)
    }

    pub fn download(self, synced: Synced) -> Download {
        let Revision { copy, writes } = self.0.revision;
        let header = Header {
            server_revision: format!("c{copy:x}-{writes}"),
            page_count: self.0.page_count.into(),
            raw_encoding: Some(()),
            protocol: PROTOCOL_OF_PAGES,
        };
        let pages = synced.download(self.0, |delta, place, bytes, out| {
            let page = Page { number: delta.pages[place].into(), bytes };
            page.encode_length_delimited(out).expect("a vector grows");
        });
        stream::iter([Ok(header.encode_length_delimited_to_vec().into())]).chain(pages).boxed()
    }
}

fn revision(text: &str) -> Option<Revision> {
    let (copy, writes) = text.strip_prefix('c')?.split_once('-')?;
    Some(Revision { copy: u64::from_str_radix(copy, 16).ok()?, writes: writes.parse().ok()? })
}
