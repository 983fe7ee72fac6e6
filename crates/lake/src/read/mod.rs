//! Reading the lake. Answers depend on the cut alone, never on which files hold it today.

mod types;

pub use types::*;
