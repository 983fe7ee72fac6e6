//! An app's tables as analysts see them at one moment: live rows, and `history.` of each.

mod columns;
mod left_off;
mod listed;
mod namesakes;
mod other_versions;
mod provider;
mod pushdown;
mod reader;
mod rekeyed;
mod remade;
mod respelled;
mod scan;
mod slices;
mod steps;
mod twice_spelled;
mod twins;
mod widths;
mod written;

pub use columns::{Column, Source, columns_of, deleted_databases, every_shred, held_shreds};
pub use listed::{ColumnTypes, Listed, Room, Typing};
pub use namesakes::Namesakes;
pub use other_versions::OtherVersion;
pub use provider::{Erased, Kind, LakeTable};
pub use pushdown::has_lower_bound;
pub use reader::{Reader, SharedScan, compacted_away};
pub use remade::{Since, Unseen};
pub use scan::{LakeScan, ScanSpec};
pub(crate) use slices::leaf_methods;
pub use slices::{MOST_ROWS, Slice, leaf_properties};
pub use steps::{Cursor, Step, steps_of};
pub use widths::{
    LEAST_BATCH_ROWS, MOST_BATCH_BYTES, SMALL_BATCH_ROWS, Widths, check_width, fitting_batch_rows,
};
pub use written::{Written, stored};
