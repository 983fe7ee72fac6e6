//! A stored value says what it is: a magic and a version's byte come before its encoding.

use crate::{codec, envelope};
use serde::{Serialize, de::DeserializeOwned};
use std::fmt::Display;

/// Takes a version and a body of that version, and gives the body that today's would have.
type Convert = fn(u8, &[u8]) -> Option<Vec<u8>>;

#[derive(Clone, Copy)]
pub struct Format {
    pub magic: &'static [u8],
    /// A new field or variant needs no new version. Any other change does.
    pub version: u8,
    earlier: Option<Convert>,
    /// Whether its values once had neither magic nor version. They count as version 0.
    was_bare: bool,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Unreadable {
    #[error("it is cut short, or its checksum is wrong")]
    Damaged,
    #[error("it is not one of Tidewater's objects")]
    Foreign,
    #[error(
        "it is in format {found}, and this version of Tidewater reads up to format {known}: \
         update this node"
    )]
    Newer { found: u8, known: u8 },
    #[error("it is in format {0}, which this version of Tidewater no longer reads")]
    Obsolete(u8),
    #[error("it has something that only a newer version of Tidewater may know ({0})")]
    Contents(String),
    #[error(
        "it is of cluster version {0}, for which this version of Tidewater is too old: install the \
         one that the other nodes run"
    )]
    Finalized(crate::cluster::ClusterVersion),
}

impl Unreadable {
    pub(crate) fn contents(cause: impl Display) -> Self {
        Self::Contents(cause.to_string())
    }
}

impl Format {
    pub(crate) const fn new(magic: &'static [u8], version: u8) -> Self {
        Self { magic, version, earlier: None, was_bare: false }
    }

    pub(crate) const fn after(self, earlier: Convert) -> Self {
        Self { earlier: Some(earlier), ..self }
    }

    pub(crate) const fn after_bare(self, earlier: Convert) -> Self {
        Self { was_bare: true, ..self.after(earlier) }
    }

    /// Whether a value is in this very version.
    pub fn is_of(self, bytes: &[u8]) -> bool {
        bytes.strip_prefix(self.magic).and_then(<[u8]>::first) == Some(&self.version)
    }

    fn append<T: Serialize + ?Sized>(self, value: &T, out: &mut Vec<u8>) {
        out.extend_from_slice(self.magic);
        out.push(self.version);
        codec::append(out, value);
    }

    /// For a value that lies inside something with a checksum.
    pub fn encode<T: Serialize + ?Sized>(self, value: &T) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(128);
        self.append(value, &mut bytes);
        bytes
    }

    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Unreadable> {
        let (found, body) = match bytes.strip_prefix(self.magic) {
            Some([version, body @ ..]) => (*version, body),
            _ if self.was_bare => (0, bytes),
            _ => return Err(Unreadable::Foreign),
        };
        self.decode_body(found, body)
    }

    /// For a format that has more between its version and its body.
    pub fn decode_body<T: DeserializeOwned>(self, found: u8, body: &[u8]) -> Result<T, Unreadable> {
        if found > self.version {
            return Err(Unreadable::Newer { found, known: self.version });
        }
        if found == self.version {
            return codec::decode(body);
        }
        let convert = self.earlier.ok_or(Unreadable::Obsolete(found))?;
        let malformed = || Unreadable::contents(format!("it is not as format {found} has it"));
        codec::decode(&convert(found, body).ok_or_else(malformed)?)
    }

    /// Appends a value in an [`envelope`].
    pub fn seal<T: Serialize + ?Sized>(self, value: &T, out: &mut Vec<u8>) {
        let start = out.len();
        self.append(value, out);
        envelope::close(out, start);
    }

    pub fn open<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Unreadable> {
        self.decode(envelope::open(bytes).ok_or(Unreadable::Damaged)?)
    }
}
