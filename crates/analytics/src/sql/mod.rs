//! From the text of a query to a plan whose answer never changes.

mod bounds;
mod catalog;
mod column_names;
mod expansion;
mod frames;
mod loose;
mod placeholders;
mod plan;
mod rows;
mod series;
mod session;
mod sort_keys;
mod statement;
mod using;

pub use catalog::{AppAt, HISTORY_SCHEMA, LIVE_SCHEMA};
pub use column_names::name_of;
pub use loose::parse_as_postgres;
pub use plan::{Planned, Planner};
pub use session::{session, with_functions};
pub use statement::{Statement, Words};
