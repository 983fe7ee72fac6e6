//! The list of what an undo leaves.

use super::table::{Change, Part, Row, UpgradedTable};
use crate::routes::json;
use serde::Serialize;
use serde_json::json;
use tidewater_schema::HIDDEN;

/// A table stops listing its rows once they take this many bytes.
const LISTED_BYTES: usize = 1 << 20;

/// One table's rows that don't go back, or not wholly.
#[derive(Default, Serialize)]
pub struct Left {
    pub table: String,
    pub count: u64,
    key_columns: Vec<String>,
    rows: Vec<serde_json::Value>,
    #[serde(skip)]
    bytes: usize,
}

impl Left {
    /// Counts a row, and shows these parts of it if it is among the first `listed`.
    pub fn add(
        &mut self,
        (rows, listed): (&UpgradedTable<'_>, usize),
        (change, now): (&Change, Option<&Row>),
        parts: &[Part],
        why: &str,
    ) {
        self.count += 1;
        if self.rows.len() >= listed || self.bytes > LISTED_BYTES {
            return;
        }
        let name = |place: &usize| match &rows.column(*place).name {
            name if name.starts_with(HIDDEN) => "(a dropped column)".to_owned(),
            name => name.clone(),
        };
        self.key_columns = match &rows.key[..] {
            [] => vec!["rowid".into()],
            key => key.iter().map(name).collect(),
        };
        let is_left = |at: &usize| parts.contains(&Part::Row) || parts.contains(&Part::Cell(*at));
        let places = Vec::from_iter((1..=rows.columns.len()).filter(is_left));
        let values = |row: Option<&Row>| {
            row.map(|row| Vec::from_iter(places.iter().map(|at| json::value(row[*at].as_ref()))))
        };
        let row = json!({
            "key": Vec::from_iter(change.id.values().iter().map(|it| json::value(it.as_ref()))),
            "reason": why,
            "columns": Vec::from_iter(places.iter().map(name)),
            "before": values(change.old.as_ref()),
            "upgraded": values(change.new.as_ref()),
            "now": values(now),
        });
        self.bytes += row.to_string().len();
        self.rows.push(row);
    }
}
