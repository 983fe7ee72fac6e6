//! From the text of a query to a plan whose answer never changes.

mod catalog;
mod dialect;
mod labels;
mod plan;
mod rows;
mod statement;
mod using;

pub use catalog::{AppAt, HISTORY_SCHEMA, LIVE_SCHEMA};
pub use dialect::{session, with_functions};
pub use plan::{Planned, Planner};
pub use statement::Statement;
