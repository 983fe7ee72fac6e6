//! The client's side of Hrana, for commands, tools and tests.
//!
//! Requests and replies do no I/O and borrow their text, so that the load generator can carry them
//! over connections of its own. It shares no code with the server, which it is used to check.

mod cell;
mod reply;
mod request;
mod stream;

pub use cell::Cell;
pub use reply::{Answer, Outcome, Pipeline, StatementResult, Table};
pub use request::{Request, Statement, hello, on_socket, pipeline};
pub use stream::Stream;
