//! Names, apps and groups, and the route to a home.
//!
//! The catalog is an ordinary database. It decides who gets a name, but about where a database
//! lives it is only a hint: the [`Router`] believes the groups' own logs over it.

pub mod batch;
mod by_node;
mod first_try;
mod group;
mod keepers;
mod lakes;
mod leader;
mod names;
pub mod recovery;
mod repeatable;
mod router;
mod sql;
pub mod tables;
mod tokens;

pub use first_try::{Aim, Tried, TriedReply};
pub use keepers::Keepers;
pub use lakes::no_lake_node;
pub use leader::Timeouts;
pub use names::{Incarnation, LAST_HOLDER_FIRST, no_such_database};
pub use repeatable::request_may_write;
pub use router::{Forward, Home, Routed, Router};
pub use sql::{CATALOG_CLOCK, Catalog, Row, Sql, json};
