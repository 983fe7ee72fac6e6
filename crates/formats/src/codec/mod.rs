//! The encoding of messages, log items and stored metadata: MessagePack, in which a struct is a map
//! from its fields' numbers to their values, and a variant goes by its number.
//!
//! The numbers are places in the Rust definition, counted from zero. So:
//!
//! - **A new field goes last,** with `#[serde(default)]`. That default is what older data reads as,
//!   and an older reader skips the field.
//! - `skip_serializing_if` leaves a field out and keeps the others' numbers.
//! - **A new variant goes last.** An older reader reports an error for it.
//! - **Either waits for a new cluster version,** as [`crate::cluster`] says.
//! - Nothing is reordered, removed or retyped. Names are free.
//! - Tuples and tuple variants can't grow.
//! - `Option<Option<_>>`, `Option<()>`, `flatten` and `untagged` don't work.
//! - A `Vec<u8>` needs `serde_bytes`, or it takes up to twice the room.

mod numbered;
#[cfg(test)]
mod tests;

use crate::Unreadable;
use numbered::Numbered;
use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use std::marker::PhantomData;
use std::{fmt, io};

/// Fails only if `out` does.
pub fn write<T: Serialize + ?Sized>(out: impl io::Write, value: &T) -> io::Result<()> {
    value.serialize(&mut Numbered::new(out)).map_err(io::Error::other)
}

pub fn append<T: Serialize + ?Sized>(out: &mut Vec<u8>, value: &T) {
    write(out, value).expect("the value's type can be encoded");
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(&mut bytes, value);
    bytes
}

/// How long [`encode`]'s result would be.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    let mut counter = Counter(0);
    write(&mut counter, value).expect("the value's type can be encoded");
    counter.0
}

struct Counter(usize);

impl io::Write for Counter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Unreadable> {
    rmp_serde::from_slice(bytes).map_err(Unreadable::contents)
}

/// Decodes a small value, and leaves in `bytes` what follows it.
pub fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Unreadable> {
    rmp_serde::from_read(bytes).map_err(Unreadable::contents)
}

/// The first half of an encoded pair, and the second still encoded.
pub fn split_pair<T: DeserializeOwned>(mut pair: &[u8]) -> Option<(T, &[u8])> {
    rmp::decode::read_array_len(&mut pair).ok().filter(|length| *length == 2)?;
    Some((take(&mut pair).ok()?, pair))
}

/// The number of a variant with named fields, and its first field, from its first bytes alone.
pub fn first_field<T: DeserializeOwned>(mut start: &[u8]) -> Option<(u32, T)> {
    let first_key = |bytes: &mut &[u8]| {
        rmp::decode::read_map_len(bytes).ok()?;
        take::<u32>(bytes).ok()
    };
    let variant = first_key(&mut start)?;
    first_key(&mut start).filter(|field| *field == 0)?;
    Some((variant, take(&mut start).ok()?))
}

/// Values that were appended one after another. None may be `None` or `()`.
pub fn series<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> impl Iterator<Item = Result<T, Unreadable>> {
    let mut reader = rmp_serde::Deserializer::from_read_ref(bytes);
    // Reading an option looks at one byte, which tells the end from a value that is cut short.
    std::iter::from_fn(move || reader.deserialize_option(Next(PhantomData)).ok())
}

struct Next<T>(PhantomData<T>);

impl<'a, T: Deserialize<'a>> Visitor<'a> for Next<T> {
    type Value = Result<T, Unreadable>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a value")
    }

    fn visit_none<E>(self) -> Result<Self::Value, E> {
        Ok(Err(Unreadable::contents("a value is missing")))
    }

    fn visit_some<D: Deserializer<'a>>(self, reader: D) -> Result<Self::Value, D::Error> {
        Ok(T::deserialize(reader).map_err(Unreadable::contents))
    }
}
