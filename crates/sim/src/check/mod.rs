//! The promises, as assertions. [`Ledger`] checks each snapshot as it is committed. At the end,
//! [`History`] checks all that the clients were told against the lake's logs.

mod history;
mod ledger;

pub use history::{Attempt, Fate, History, Seen};
pub use ledger::Ledger;
