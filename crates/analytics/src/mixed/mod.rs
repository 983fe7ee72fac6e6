//! Columns that have held values of several storage classes.
//!
//! Integers beside reals are *widened*: they read as doubles. Any other mix has a type of its own,
//! which no operator takes by accident. It sorts, groups and compares as SQLite's values do.

mod collation;
mod conversion;
mod declared;
mod encoding;
mod functions;
mod keys;
mod lacking;
mod operands;
mod untyped;
mod widened;

pub use collation::Collation;
pub use conversion::Conversion;
pub use declared::{Declared, branches};
pub use encoding::{FIELD_NAME, MixedBuilder, data_type, is_mixed, values};
pub use functions::{
    CLASS_FUNCTIONS, comparison_key_of, functions, of_class, split_by_class, to_mixed,
};
pub use keys::compare_by_keys;
pub use untyped::{Spelling, UNDETERMINED, take_spellings, without_spellings};
pub use widened::{is_twin, recover_classes, twin_name};

/// Added to the error of a query that misuses a mixed column.
pub const ADVICE: &str = "holds values of several types. Pick one with as_integer(c), as_real(c), \
    as_text(c) or as_blob(c), and see which a row has with typeof(c)";
