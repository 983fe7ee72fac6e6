//! Versions published one after another, on one plain SQLite database.

mod changes;
mod differential;
mod fleet;
mod forms;
mod retypes;
mod search;
mod tools;
