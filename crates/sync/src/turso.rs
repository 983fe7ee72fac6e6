//! `POST /pull-updates`, by which `@tursodatabase/sync` and `pyturso` fetch pages.
//!
//! The reply is a header and then the pages, each a protobuf message after its length. The messages are
//! those of Turso's `server_proto.rs`, without the fields that are not used here.

use crate::calls::{Call, Delta, Reply, Revision};
use crate::layout::Layout;
use crate::notes::{NEW_COLUMNS_BYTES, NEW_COLUMNS_PAGE, UNNOTED, with_new_columns};
use crate::retired::app_of;
use crate::{Download, Subject, Synced, blocking};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use futures::{StreamExt, stream};
use prost::Message;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_live::{Live, Wanted};
use tidewater_model::{Code, DbId, Lsn, Result, Version};
use tidewater_schema::published_under;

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
    own_layout: Layout,
    /// Whether its last pull wrote any in the file, which the next must blank.
    has_new_columns: bool,
    takes_notes: bool,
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
    /// The revision of a first download that has had its pages.
    begun: Option<Held>,
    /// It has pages, whose changes have no notes. A revision of 0.4.0 says no more than that.
    is_unnoted: bool,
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
        let db = synced.subject.db;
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
        let is_unnoted =
            !self.client_revision.is_empty() && before.as_ref().is_none_or(|it| !it.takes_notes);
        Ok(Updates { delta, before, begun, is_unnoted })
    }
}

impl Updates {
    /// If the client lacks nothing, the record up to which that is so.
    pub fn none_until(&self) -> Option<Lsn> {
        self.delta.pages.is_empty().then_some(self.delta.lsn)
    }

    pub async fn download(self, synced: Synced, live: &Live) -> Result<Download> {
        let Self { mut delta, before, begun, is_unnoted } = self;
        let Subject { db, version, .. } = &synced.subject;
        let is_of_same_copy =
            before.as_ref().is_some_and(|it| it.revision.copy == delta.revision.copy);
        let mut after = match begun {
            Some(begun) => begun,
            None => Held {
                revision: delta.revision,
                db: *db,
                version: *version,
                // Any change of the schema writes the first page.
                own_layout: match before.as_ref().filter(|_| delta.pages.first() != Some(&0)) {
                    Some(before) => before.own_layout.clone(),
                    None => own_layout(live, &synced.subject, delta.lsn).await?,
                },
                has_new_columns: false,
                takes_notes: !(crate::may_roll_back(&synced.router)
                    || is_unnoted && is_of_same_copy),
            },
        };
        let mut words = Vec::from_iter(is_unnoted.then(|| UNNOTED.to_string()));
        if let Some(before) = &before {
            let [old, new] = layouts(live, &synced.subject, [before, &after]).await?;
            words.extend([new.shifted_since(&old), new.added_since(&old)].concat());
        } else if let Some(version) = version.filter(|_| is_unnoted && after.takes_notes) {
            words.extend(Box::pin(shifted_since_0_4_0(&synced, version)).await?);
        }
        let new_columns = words.join(" ");
        if new_columns.len() > NEW_COLUMNS_BYTES {
            return Err(Code::Conflict.error(
                "too many columns have changed since this file's last pull: push, and then \
                 sync to a new file",
            ));
        }
        let had_new_columns = before.is_some_and(|it| it.has_new_columns);
        after.has_new_columns = !new_columns.is_empty();
        if delta.pages.is_empty() {
            after.has_new_columns = had_new_columns;
        } else if (had_new_columns || after.has_new_columns)
            && let Err(place) = delta.pages.binary_search(&NEW_COLUMNS_PAGE)
            && NEW_COLUMNS_PAGE < delta.page_count
        {
            delta.pages.insert(place, NEW_COLUMNS_PAGE);
        }
        let header = Header {
            server_revision: after.to_text(),
            page_count: delta.page_count.into(),
            raw_encoding: Some(()),
            protocol: PROTOCOL_OF_PAGES,
        };
        let pages = synced.download(delta, move |delta, place, mut bytes, out| {
            if delta.pages[place] == NEW_COLUMNS_PAGE {
                bytes = with_new_columns(bytes, &new_columns);
            }
            let page = Page { number: delta.pages[place].into(), bytes };
            page.encode_length_delimited(out).expect("a vector grows");
        })?;
        Ok(stream::iter([Ok(header.encode_length_delimited_to_vec().into())]).chain(pages).boxed())
    }
}

async fn own_layout(live: &Live, subject: &Subject, at: Lsn) -> Result<Layout> {
    let (name, db) = (subject.name.clone(), Some(subject.db));
    let mut follower =
        live.follow(Wanted { name, db, after: Some(at), ..Wanted::default() }).await?;
    Ok(Layout::of(&*follower.own_schema().await?))
}

/// A revision of 0.4.0 names no version, but its file has one from before the update was finalized.
async fn shifted_since_0_4_0(synced: &Synced, version: Version) -> Result<Vec<String>> {
    let (app, _) = app_of(&synced.router, &synced.subject.name).await?;
    let shifted = move || {
        let mut olds = Vec::new();
        for old in app.versions() {
            if published_under(&old)?.0 < 3 {
                olds.push(Layout::of(&old.schema));
            }
        }
        let new = app.version(version).map(|it| Layout::of(&it.schema)).unwrap_or_default();
        Ok(new.shifted_since_each(&olds))
    };
    blocking(shifted).await
}

/// They have the app's tables only if those may differ.
async fn layouts(live: &Live, subject: &Subject, [old, new]: [&Held; 2]) -> Result<[Layout; 2]> {
    let mut layouts = [old, new].map(|it| it.own_layout.clone());
    for (layout, version) in layouts.iter_mut().zip([old.version, new.version]) {
        if let Some(version) = version.filter(|_| old.version != new.version) {
            let schema = live.app_schema(&subject.name, subject.db, version).await?;
            *layout = Layout::of(&schema).with(layout);
        }
    }
    Ok(layouts)
}
