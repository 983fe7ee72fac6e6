//! The engine against stock SQLite: results, pages rebuilt from deltas, and rows rebuilt from changes.

mod additions;
mod ahead;
mod apps;
mod cases;
mod depth;
mod earlier;
mod failures;
mod functions;
mod guard;
mod images;
mod large;
mod migrations;
mod random;
mod requests;
mod schema_model;
mod sharing;
mod shortcuts;
mod statistics;
mod support;
mod swallowed;
mod text;
mod versions;
