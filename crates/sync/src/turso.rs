//! `POST /pull-updates`, by which `@tursodatabase/sync` and `pyturso` fetch pages.
//!
//! The reply is a header and then the pages, each a protobuf message after its length. The messages are
//! those of Turso's `server_proto.rs`, without the fields that are not used here.

use crate::calls::{Call, Delta, Reply, Revision};
use crate::layout::Layout;
use crate::{Download, Subject, Synced};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use futures::{StreamExt, stream};
use prost::Message;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tidewater_live::Live;
use tidewater_model::{Code, DbId, Error, Lsn, Result, Version};

/// Proxies close a connection that is silent for much longer.
const LONGEST_POLL: Duration = Duration::from_secs(30);
const PROTOCOL_OF_PAGES: i32 = 1;
const HELD_PREFIX: &str = "tw1.";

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

/// What a file holds. Its client stores this as the revision, in postcard, so a change to it needs
/// another [`HELD_PREFIX`].
#[derive(Serialize, Deserialize)]
struct Held {
    revision: Revision,
    db: DbId,
    version: Option<Version>,
    own_layout: Arc<Layout>,
}

impl Held {
    fn parse(text: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix(HELD_PREFIX)?).ok()?;
        postcard::from_bytes(&bytes).ok()
    }

    fn to_text(&self) -> String {
        let bytes = postcard::to_stdvec(self).expect("a vector grows");
        format!("{HELD_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

/// What a client lacks.
pub struct Updates {
    delta: Delta,
    before: Option<Held>,
    after: Held,
}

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
        let Subject { db, version, .. } = synced.subject;
        let [before, begun] =
            [&self.client_revision, &self.server_revision].map(|it| Held::parse(it));
        if before.iter().chain(&begun).any(|held| held.db != db) {
            return Err(crate::of_another_database());
        }
        let call = Call::Since(synced.lsn, before.as_ref().map(|it| it.revision));
        let Reply::Delta(mut delta) = synced.ask(call).await? else {
            unreachable!("a delta was asked for")
        };
        if begun.is_some() {
            delta.pages.clear();
        }
        let (revision, own_layout) = (delta.revision, delta.own_layout.clone());
        let after = begun.unwrap_or(Held { revision, db, version, own_layout });
        Ok(Updates { delta, before, after })
    }
}

impl Updates {
    /// If the client lacks nothing, the record up to which that is so.
    pub fn none_until(&self) -> Option<Lsn> {
        self.delta.pages.is_empty().then_some(self.delta.lsn)
    }

    /// Fails if they would shift the values of unpushed rows. A pull doesn't say whether there are any.
    pub async fn check_layout(&self, live: &Live, subject: &Subject) -> Result<()> {
        let Self { before: Some(before), after, .. } = self else { return Ok(()) };
        let layout = async |held: &Held| {
            let of_app = match held.version.filter(|_| before.version != after.version) {
                Some(it) => Layout::of(&*live.app_schema(&subject.name, subject.db, it).await?),
                None => Layout::default(),
            };
            Ok::<_, Error>(of_app.with(&held.own_layout))
        };
        if before.revision.copy == after.revision.copy
            || layout(after).await?.takes_rows_of(&layout(before).await?)
        {
            return Ok(());
        }
        Err(shifted(before.version.filter(|_| after.own_layout.takes_rows_of(&before.own_layout))))
    }

    pub fn download(self, synced: Synced) -> Download {
        let header = Header {
            server_revision: self.after.to_text(),
            page_count: self.delta.page_count.into(),
            raw_encoding: Some(()),
            protocol: PROTOCOL_OF_PAGES,
        };
        let pages = synced.download(self.delta, |delta, place, bytes, out| {
            let page = Page { number: delta.pages[place].into(), bytes };
            page.encode_length_delimited(out).expect("a vector grows");
        });
        stream::iter([Ok(header.encode_length_delimited_to_vec().into())]).chain(pages).boxed()
    }
}

/// `fitting` is the version at which the file can go on.
fn shifted(fitting: Option<Version>) -> Error {
    let advice = match fitting {
        Some(it) => {
            format!(
                "go on with /schema/{it}/ in the URL while that version is live. To leave it, push"
            )
        }
        None => "push".into(),
    };
    Code::Conflict.error(format!(
        "columns have been dropped or moved since this file's last pull, so a pull could put unpushed \
         values in the wrong places: {advice}, and then sync to a new file"
    ))
}
