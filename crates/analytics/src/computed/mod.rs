//! What a database computes as it is read: virtual generated columns, and views.
//!
//! SQLite itself works them out, from the lake's rows, so each value is the one that the home would
//! give. What can't be had that way is refused by name. Their types aren't known beforehand, so a
//! query first runs them once to see which storage classes they hold at its moment.

mod arms;
mod classes;
mod generated;
mod run_view;
mod scratch;
mod variants;
mod views;

pub use arms::{Arm, arms_of_view};
pub use classes::{ClassesHeld, held_by};
pub use generated::{Generator, virtual_columns};
pub use scratch::add_missing;
pub use views::{AppView, ViewQuery, describe_views, origins_in_view, tables_of_view};

use crate::tables::{Reader, SharedScan};
use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use futures::StreamExt;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_lake::Scan;
use tidewater_model::ColumnId;

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// What a scan has SQLite do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Computed {
    Columns(Arc<Generator>),
    View(Arc<ViewQuery>),
}

/// The name in a scan's batch of a computed column, whose values are mixed.
pub fn name_of(column: ColumnId) -> String {
    format!("computed{column}")
}

impl Computed {
    /// All of one slice's rows.
    fn batches(&self, reader: &Reader, scan: Scan) -> Batches {
        let rows = scan.rows;
        match self {
            Self::Columns(generator) => generator.clone().extend(
                SharedScan::new(reader.clone(), scan, Vec::new(), false).part(0, 1).boxed(),
                rows,
            ),
            Self::View(view) => view.clone().rows(reader.clone(), scan, <_>::default()),
        }
    }
}
