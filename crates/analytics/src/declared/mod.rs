//! A column's type follows its declaration, from the snapshot that finalized cluster version 4 on.
//!
//! SQLite lets any column hold any value. One that doesn't fit its column's type is a *misfit*. It
//! changes no type, and is never changed or dropped in silence: a query is refused if it reads one,
//! and Iceberg has it in a column beside the typed one.
//!
//! A column whose declaration names no type that is listed here goes by the values that it has held.
//! So does a column that a release has retyped, since it must give each value as it was written.

mod columns;
mod conversion;
mod functions;
mod guard;
mod reading;
mod types;

pub use columns::{Declarations, DeclaredColumn};
pub use conversion::convert;
pub use functions::{FITS, as_declared, fits, functions, is_check};
pub use guard::{Twin, guard_misfits, refuse_misfits};
pub use reading::{Naming, Reading, is_misfit};
pub use types::{Declaration, DeclaredType};

use tidewater_model::updates::{ClusterVersion, Since};

/// The cluster version from which columns have their declared types.
pub const FIRST_VERSION: ClusterVersion = ClusterVersion(4);

/// For a value that is stored or sent, and that is made only for a snapshot with declared types.
pub fn finalized<T>(value: T) -> Since<4, T> {
    Since::new(FIRST_VERSION, value).expect("that is its version")
}
