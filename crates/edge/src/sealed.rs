//! An edge's stored values, each in an [`envelope`] whose head is a magic with a version.

use serde::{Serialize, de::DeserializeOwned};
use tidewater_model::envelope;

/// Six letters that say what a value is, and two bytes that say which version of it.
pub type Magic = [u8; 8];

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("it fails its checksum")]
    Damaged,
    #[error("it is in a format that this release doesn't know: run a newer one")]
    UnknownFormat,
    #[error(transparent)]
    Disk(#[from] std::io::Error),
}

impl From<postcard::Error> for Unreadable {
    fn from(_: postcard::Error) -> Self {
        Self::UnknownFormat
    }
}

pub fn seal(magic: Magic, value: &impl Serialize, out: &mut Vec<u8>) {
    envelope::seal(&magic, value, out);
}

pub fn open<T: DeserializeOwned>(magic: Magic, bytes: &[u8]) -> Result<T, Unreadable> {
    let body = envelope::open(bytes).ok_or(Unreadable::Damaged)?;
    let value = body.strip_prefix(&magic).ok_or(Unreadable::UnknownFormat)?;
    Ok(postcard::from_bytes(value)?)
}
