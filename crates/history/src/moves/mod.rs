//! Checks that the values of a [`Move`] have [arrived](arrival) in the tables that they were copied to.

mod arrival;
pub mod fills;
pub mod proof;
pub mod swaps;

pub use arrival::{Shortfall, shortfalls};

use crate::namesakes::Namesake;
use tidewater_engine::App;
use tidewater_model::{ColumnId, Result, TableId, Version};
use tidewater_schema::Move;

/// What is made again under its name is left out, as it is compared with its namesake.
pub fn moves_between(app: &App, span: [Version; 2], namesakes: &[&Namesake]) -> Result<Vec<Move>> {
    Move::all_between(app, span, &|table: TableId, column: Option<ColumnId>| {
        namesakes.iter().filter(|it| it.tables[0] == table).any(|it| match column {
            None => it.tables[1] != table,
            Some(column) => it.columns.iter().any(|pair| pair[0] == column),
        })
    })
}
