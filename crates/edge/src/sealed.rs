//! The envelope of an edge's stored values: a magic with a version, postcard, and a checksum.

use serde::{Serialize, de::DeserializeOwned};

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
    let start = out.len();
    out.extend_from_slice(&magic);
    postcard::to_io(value, &mut *out).expect("writing to memory can't fail");
    let check = crc32fast::hash(&out[start..]);
    out.extend_from_slice(&check.to_le_bytes());
}

pub fn open<T: DeserializeOwned>(magic: Magic, bytes: &[u8]) -> Result<T, Unreadable> {
    let (body, check) = bytes.split_last_chunk().ok_or(Unreadable::Damaged)?;
    if body.len() < magic.len() || crc32fast::hash(body) != u32::from_le_bytes(*check) {
        return Err(Unreadable::Damaged);
    }
    let value = body.strip_prefix(&magic).ok_or(Unreadable::UnknownFormat)?;
    Ok(postcard::from_bytes(value)?)
}
