//! Runs SQL for many databases on a few shared SQLite connections, and captures what it commits.
//!
//! The engine does no I/O and changes nothing that the caller can see. It reads a database through
//! [`Pages`], and hands back a [`Commit`] for the caller to log and apply. Dropping a commit is
//! therefore a perfect rollback. The same pages, request, time and seed give the same bytes.

mod ahead;
mod arguments;
mod btree;
mod capture;
mod client;
mod codes;
mod commands;
mod connection;
mod context;
mod copy;
mod crashes;
mod creation;
mod displaced;
mod draft;
mod earlier_types;
mod emptiness;
mod engine;
mod examination;
mod footprint;
mod functions;
mod generations;
mod guard;
mod halt;
mod header;
mod host;
mod images;
mod kept;
mod large;
mod meter;
mod own_tables;
mod pages;
mod placement;
mod pool;
mod pragmas;
mod reading;
mod remnants;
mod request;
mod rewrite;
mod runner;
mod scratch;
mod shape;
mod shortcut;
mod side;
mod slices;
mod sqlite;
mod stale_entries;
mod statistics;
mod syntax;
mod trail;
mod tree_roots;
mod unreported;
mod upgrade;
mod warm_up;

pub use btree::leads_to_rows;
pub use client::Client;
pub use context::{Budget, Context, PutOff, Writes};
pub use copy::page_before_file;
pub use crashes::remember_crashes;
pub use creation::Created;
pub use engine::{Commit, Done, Engine, Outcome, Transaction};
pub use pages::{Delta, MemoryPages, PAGE_BYTES, Page, PageFault, Pages, Patch};
pub use placement::Placement;
pub use reading::{means_to_write, only_reads};
pub use rewrite::{NewPages, Rewrite};
pub use scratch::{Scratch, ScratchFile, SpilledChanges};
pub use side::epoch_of;
pub use slices::share_cores;

pub use pragmas::PASS_BACK;
pub use sqlite::{bound_statement_memory, is_containing_panics, prefetch};
pub use tidewater_schema::{App, not_rolled_out};
pub use tidewater_sqlite::stack::with_full_depth;
pub use tidewater_sqlite::start_loading;
pub use trail::Trail;
pub use upgrade::{Allowance, Upgraded, is_write};
