//! Phones that sync a file as Turso's clients do, each time at another node. The file is then judged as a
//! read at the home is, so it must be whole, and have every write that was acknowledged.
//! A phone whose app has changed version tries its old file, and starts a new one when it is told to.

use super::{Workload, files};
use crate::app;
use crate::record::{Answer, Call, Look, Moment, Table, Via, failure};
use anyhow::{Result, ensure};
use bytes::Bytes;
use prost::Message;
use rand::prelude::*;
use reqwest::Method;
use tidewater_dev::send;

const PULLS: usize = 40;
const TIMEOUT_SECONDS: u64 = 10;
const PAGE_BYTES: usize = 4096;

#[derive(Message)]
struct Pull {
    #[prost(string, tag = "3")]
    revision: String,
}

#[derive(Message)]
struct Header {
    #[prost(string, tag = "1")]
    revision: String,
    #[prost(uint64, tag = "2")]
    page_count: u64,
}

#[derive(Message)]
struct Page {
    #[prost(uint64, tag = "1")]
    number: u64,
    #[prost(bytes = "vec", tag = "2")]
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Phone {
    pull: Pull,
    file: Vec<u8>,
    version: Option<u32>,
}

impl Workload {
    pub(super) fn sync_a_phone(&self, rng: &mut StdRng) {
        let (db, behind) = (self.any_database(rng), rng.random_range(0..2));
        let mut phone = Phone::default();
        for _ in (0..PULLS).take_while(|_| self.goes_on()) {
            let number = self.newest_version().saturating_sub(behind).max(1);
            let (path, version) = (format!("/db/{db}/schema/{number}/pull-updates"), Some(number));
            let via = Via::Sync { held: phone.version };
            let look = Look { db: Some(db.clone()), at: Moment::Now, version, via };
            let outcome = self.ask_any(rng, TIMEOUT_SECONDS, Call::Look(look), |client| {
                let request = client.prepare(Method::POST, &path).body(phone.pull.encode_to_vec());
                let rows = phone.take(number, send(request)?.bytes()?).map(Answer::Rows);
                rows.map_err(|error| failure("UNREADABLE", format!("{error:#}")))
            });
            if outcome.is_err_and(|it| it.message.contains(app::NEEDS_A_NEW_FILE)) {
                phone = Phone::default();
            }
            self.rest(rng, 600);
        }
    }
}

impl Phone {
    fn take(&mut self, version: u32, mut reply: Bytes) -> Result<Table> {
        let Header { revision, page_count } = Header::decode_length_delimited(&mut reply)?;
        (self.pull.revision, self.version) = (revision, Some(version));
        self.file.resize(page_count as usize * PAGE_BYTES, 0);
        while !reply.is_empty() {
            let Page { number, bytes } = Page::decode_length_delimited(&mut reply)?;
            ensure!(number < page_count && bytes.len() == PAGE_BYTES, "page {number} doesn't fit");
            self.file[number as usize * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(&bytes);
        }
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, &self.file)?;
        files::look(file.path())
    }
}
