//! Ids, values, records and messages that every part of Tidewater shares. Nothing here does I/O.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod changes;
pub mod clock;
pub mod config;
pub mod erasure;
pub mod error;
pub mod fitness;
pub mod follow;
pub mod home;
pub mod hosts;
pub mod ids;
pub mod jurisdictions;
pub mod lease;
pub mod limits;
pub mod lineage;
pub mod memory;
pub mod mend;
pub mod planted;
pub mod record;
pub mod rollout;
pub mod schema;
pub mod settings;
pub mod shipping;
pub mod sql;
pub mod time;
pub mod typed_moment;
pub mod updates;
pub mod value;
pub mod versions;
pub mod voters;

pub use error::{Code, DAMAGED_OBJECT, Error, Result};
pub use ids::*;
pub use time::{Moment, Timestamp};
pub use value::{StorageClass, Value, ValueRef};
