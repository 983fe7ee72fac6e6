//! What 0.1.0, 0.2.0, 0.3.0 and 0.3.1 stored, which was positional postcard.
//!
//! **The definitions here are frozen.** Each is a copy of a live one as it was in 0.3.1. Old bytes are
//! read into the copy and written out in today's encoding, where its fields have the numbers of the
//! live one's. So a live definition can grow with no change here: its new fields take their defaults.
//!
//! | What | Is converted |
//! | --- | --- |
//! | Checkpoints, ledgers and loose page files | Once, before an edge serves, by `edge/src/earlier` |
//! | The file `audit-1` | Once, at the start, by `gateway/src/audit/earlier.rs` |
//! | Revocations of 0.2.0 | Once they are found, by `tidewater/src/earlier.rs` |
//! | Parquet files without checksums | Once, by `lake/src/compact/earlier.rs`. Until then, `lake/src/files/earlier.rs` guards their reads |
//! | A database's page 0, and the embedded store's objects | As they are read, until they are next replaced |
//! | The shared log and spool files | As they are read, until they are trimmed or shipped |
//! | `head`, manifests and Postgres clients' notes | As they are read, until they are next replaced |
//! | Versions, plans, stamps, the lake's log and side files | As they are read, for good. What old plans mean is in `schema/src/earlier.rs` |
//! | Iceberg publications | Never, as they last an hour |
//!
//! What needs live types is in a module called `earlier` of its own crate, as the table says.

use crate::codec;
use serde::de::{DeserializeOwned, Error as _, SeqAccess, Visitor};
use serde::{Deserializer, Serialize};
use std::{fmt, marker::PhantomData};

macro_rules! frozen {
    ($($definition:item)*) => {
        $(#[derive(serde::Serialize, serde::Deserialize)] $definition)*
    };
}

/// For definitions that have had several layouts, which their first fields tell apart.
macro_rules! varying {
    ($($definition:ident),*) => {
        $(impl<'de> serde::Deserialize<'de> for $definition {
            fn deserialize<D: serde::Deserializer<'de>>(reader: D) -> Result<Self, D::Error> {
                super::read_varying(reader)
            }
        })*
    };
}

pub(crate) mod edge;
pub(crate) mod engine;
mod greeting;
pub(crate) mod lake;
mod log;
pub(crate) mod model;
pub(crate) mod schema;

pub use engine::UNCHECKED_FIRST_PAGE;
pub use greeting::greeter;
pub use lake::is_unchecked_object;
pub use log::{items, log_frame};
pub use model::versions;

fn convert<T: Serialize + DeserializeOwned>(body: &[u8]) -> Option<Vec<u8>> {
    Some(codec::encode(&postcard::from_bytes::<T>(body).ok()?))
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// For a value that later versions added after the rest.
fn take_if_any<T: DeserializeOwned + Default>(bytes: &mut &[u8]) -> Option<T> {
    if bytes.is_empty() { Some(T::default()) } else { take(bytes) }
}

trait Varying: Sized {
    fn read<'de, A: SeqAccess<'de>>(fields: &mut A) -> Result<Self, A::Error>;
}

fn next<'de, A: SeqAccess<'de>, T: DeserializeOwned>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("it is cut short"))
}

fn read_varying<'de, D: Deserializer<'de>, T: Varying>(reader: D) -> Result<T, D::Error> {
    struct Fields<T>(PhantomData<T>);

    impl<'de, T: Varying> Visitor<'de> for Fields<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("fields")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<T, A::Error> {
            T::read(&mut fields)
        }
    }

    reader.deserialize_tuple(usize::MAX, Fields(PhantomData))
}
