//! A column's type follows its declaration, from the snapshot that finalized cluster version 4 on.
//!
//! SQLite lets any column hold any value. One that doesn't fit its column's type is a *misfit*. It
//! changes no type, and is never changed or dropped in silence: a query is refused if it reads one,
//! and Iceberg has it in a column beside the typed one.
//!
//! A column whose declaration names no type that is listed here goes by the values that it has held.
//! A column that a release has retyped has its newest type, but a result shows it as it was written.

mod bare;
mod columns;
mod conversion;
mod functions;
mod guard;
mod narrowing;
mod past;
mod reading;
mod types;
mod views;

pub use bare::{bare_name, show_bare_columns};
pub use columns::{Declarations, DeclaredColumn};
pub use conversion::convert;
pub use functions::{FITS, as_declared, fits, functions, is_check};
pub use guard::{Twin, guard_misfits, refuse_misfits};
pub use narrowing::share_conditions;
pub use past::Past;
pub use reading::{Naming, Reading, is_misfit};
pub use types::{Declaration, DeclaredType};

use tidewater_lake::Lake;
use tidewater_model::schema::AppVersion;
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{Result, SnapshotId, Timestamp};
use tidewater_schema::published_under;

const FIRST_VERSION: ClusterVersion = ClusterVersion(4);
const REVISING_VERSION: ClusterVersion = ClusterVersion(5);

/// How columns get their types. A snapshot keeps the rules that it was made under, and so its answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Rules {
    /// Each has the type of its values.
    #[default]
    Values,
    /// Those of cluster version 4. Operations get a retyped column as it was written, and some convert it.
    /// The others are refused where that could matter.
    First,
    /// Those of cluster version 5. A column is converted as it is read.
    Revised,
}

impl Rules {
    pub const ALL: [Self; 3] = [Self::Values, Self::First, Self::Revised];

    /// For an app that is at `version` in that snapshot.
    pub async fn at(lake: &Lake, snapshot: SnapshotId, version: &AppVersion) -> Result<Self> {
        if lake.has_revised_types(snapshot).await? {
            return Ok(Self::Revised);
        }
        let of_lake =
            if lake.has_declared_types(snapshot).await? { Self::First } else { Self::Values };
        // A new cluster may publish its first apps a moment before its lake is finalized.
        Ok(of_lake.max(Self::of_release(version)))
    }

    /// Those of the lake at a time that this node has seen it pass.
    pub fn at_time(lake: &Lake, time: Timestamp) -> Self {
        match [lake.declared_types_since(), lake.revised_types_since()] {
            [_, Some(since)] if since <= time => Self::Revised,
            [Some(since), _] if since <= time => Self::First,
            _ => Self::Values,
        }
    }

    /// Those that the cluster had when this version was published.
    pub fn of_release(version: &AppVersion) -> Self {
        match published_under(version) {
            Ok(it) if it >= REVISING_VERSION => Self::Revised,
            Ok(it) if it >= FIRST_VERSION => Self::First,
            _ => Self::Values,
        }
    }
}

/// For a value that is stored or sent, and that is made only for a snapshot with declared types.
pub fn finalized<T>(value: T) -> Since<4, T> {
    Since::new(FIRST_VERSION, value).expect("that is its version")
}

/// The same for a value that is made only under [`Rules::Revised`].
fn revised<T>(value: T) -> Since<5, T> {
    Since::new(REVISING_VERSION, value).expect("that is its version")
}
