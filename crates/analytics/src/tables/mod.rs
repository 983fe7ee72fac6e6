//! An app's tables as analysts see them at one moment: live rows, and `history.` of each.

mod columns;
mod provider;
mod pushdown;
mod reader;
mod scan;
mod written;

pub use columns::{Column, Source, columns_of};
pub use provider::{Kind, LakeTable};
pub use reader::{Reader, compacted_away};
pub use scan::{LakeScan, ScanSpec};
