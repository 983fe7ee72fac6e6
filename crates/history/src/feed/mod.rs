//! The lake's changes as whole transactions, in the order in which they were made.
//!
//! The lake keeps changes by table and key. So those of some snapshots are gathered, and sorted by
//! record, on disk if they are many.

pub mod app;
mod cursor;
mod keys;
mod old_keys;
pub mod recall;
mod releases;
mod sorter;
mod transactions;
pub mod unread;
