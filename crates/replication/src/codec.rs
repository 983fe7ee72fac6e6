//! The encoding that messages and the shared log have in common: small values, with entries'
//! data laid between them as it is.

use crate::log::{Entry, Payload};
use crate::{Members, spare};
use serde::{Serialize, de::DeserializeOwned};
use tidewater_formats::codec;
use tidewater_model::Term;

pub(crate) fn put(buffer: &mut Vec<u8>, value: &impl Serialize) {
    codec::append(buffer, value);
}

pub(crate) fn put_entries<'a>(
    buffer: &mut Vec<u8>,
    entries: impl ExactSizeIterator<Item = &'a Entry>,
) {
    put(buffer, &entries.len());
    for entry in entries {
        match &entry.payload {
            Payload::Data(data) => {
                put(buffer, &(entry.term, data.len()));
                buffer.extend_from_slice(data);
            }
            Payload::Members(members) => {
                put(buffer, &(entry.term, 0usize));
                put(buffer, members);
            }
        }
    }
}

/// Every method gives `None` for bytes that are not what it expects.
pub(crate) struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes }
    }

    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    pub fn take<T: DeserializeOwned>(&mut self) -> Option<T> {
        let report =
            |error: &_| tracing::warn!(%error, kind = std::any::type_name::<T>(), "unreadable");
        codec::take(&mut self.rest).inspect_err(report).ok()
    }

    pub fn take_entries(&mut self) -> Option<Vec<Entry>> {
        (0..self.take::<usize>()?).map(|_| self.take_entry()).collect()
    }

    fn take_entry(&mut self) -> Option<Entry> {
        let (term, size) = self.take::<(Term, usize)>()?;
        if size == 0 {
            return Some(Entry { term, payload: Payload::Members(self.take::<Box<Members>>()?) });
        }
        let (data, rest) = self.rest.split_at_checked(size)?;
        self.rest = rest;
        // An entry is kept until a checkpoint. A slice would keep the socket's whole read buffer, or
        // a whole segment, for as long.
        Some(Entry { term, payload: Payload::Data(spare::concat(&[data])) })
    }
}
