//! Reading the lake. Answers depend on the cut alone, never on which files hold it today.

mod ahead;
pub(crate) mod database;
mod focus;
mod foresee;
mod heirs;
pub(crate) mod merge;
mod newest;
mod old_text;
pub(crate) mod part;
mod picked;
pub(crate) mod plan;
mod record;
mod repick;
mod restated;
mod revealed;
pub(crate) mod scan;
pub(crate) mod source;
mod superseded;
mod tally;
mod types;
mod value_range;
mod versions;
pub(crate) mod view;
mod window;
mod window_restated;

pub use ahead::AHEAD_BYTES;
pub use focus::Focus;
pub use part::{LiveRows, RowGroup};
pub use picked::Undecoded;
pub use tally::{COUNT_COLUMN, once_each};
pub use types::*;
pub use value_range::ValueRange;
pub use window::{Finding, Found, Window};
