//! Batons: all the state of an HTTP stream, signed and handed to the client.
//!
//! No node remembers a stream, so any node resumes one, however long it idled. A baton opens only
//! under the binding that it was sealed with, and names the id of its database.

use crate::commands::StoredSql;
use crate::standing::Standing;
use base64::prelude::*;
use serde::{Deserialize, Serialize};
use tidewater_formats::stored::BATON;
use tidewater_model::{Code, DbId, Error, Result};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stream {
    /// `None` in the past, where the name and the moment settle which database it is.
    pub db: Option<DbId>,
    /// The protocol wants each baton to differ from the one before.
    pub serial: u64,
    pub standing: Standing,
    pub stored: StoredSql,
}

/// Seals and opens batons with the cluster's secret.
#[derive(Clone)]
pub struct Batons([u8; 32]);

impl Batons {
    pub fn new(secret: [u8; 32]) -> Self {
        Self(secret)
    }

    pub(crate) fn seal(&self, stream: &Stream, binding: &str) -> String {
        let mut bytes = BATON.encode(stream);
        let signature = self.sign(&bytes, binding);
        bytes.extend(signature.as_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    pub(crate) fn open(&self, baton: &str, binding: &str) -> Result<Stream> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(baton).map_err(|_| foreign())?;
        let (signed, signature) = bytes.split_last_chunk().ok_or_else(foreign)?;
        // This comparison takes constant time.
        if self.sign(signed, binding) != blake3::Hash::from_bytes(*signature) {
            return Err(foreign());
        }
        BATON.decode(signed).map_err(|_| {
            Code::BadRequest
                .error("this baton comes from another version of Tidewater: open a new stream")
        })
    }

    fn sign(&self, bytes: &[u8], binding: &str) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&(binding.len() as u64).to_le_bytes()).update(binding.as_bytes());
        hasher.update(bytes).finalize()
    }
}

fn foreign() -> Error {
    Code::BadRequest.error(
        "this baton is damaged, or was given out for another database, URL or kind of token: \
         open a new stream by sending a null baton",
    )
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::stored::<Stream>("baton", BATON);
}
