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

    /// A value in postcard.
    pub fn take_fixed<T: DeserializeOwned>(&mut self) -> Option<T> {
        let value;
        (value, self.rest) = postcard::take_from_bytes(self.rest).ok()?;
        Some(value)
    }

    pub fn take_entries(&mut self) -> Option<Vec<Entry>> {
        (0..self.take_number()?).map(|_| self.take_entry()).collect()
    }

    /// As [`Reader::take`], which would allocate a buffer for it.
    fn take_number(&mut self) -> Option<u64> {
        rmp::decode::read_int(&mut self.rest).ok()
    }

    fn take_entry(&mut self) -> Option<Entry> {
        rmp::decode::read_array_len(&mut self.rest).ok().filter(|length| *length == 2)?;
        let (term, size) = (Term(self.take_number()?), self.take_number()? as usize);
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
