//! A batch's results as the sequence of entries that a Hrana 3 cursor gives.

use crate::{rows, write};
use bytes::Bytes;
use std::io::{self, Write};
use std::iter::Enumerate;
use std::vec;
use tidewater_model::sql::{Columns, Output, Rows, SqlError};

pub(crate) enum Entry {
    StepBegin(usize, Columns),
    Row(Bytes),
    StepEnd { affected: u64, last_insert_rowid: Option<i64> },
    StepError(usize, SqlError),
}

pub(crate) struct Cursor {
    steps: Enumerate<vec::IntoIter<Option<Result<Rows, SqlError>>>>,
    /// What is left of the step that has begun.
    current: Option<Rows>,
    scratch: Vec<u8>,
}

impl Cursor {
    pub fn new(result: Result<Output, SqlError>) -> Self {
        let steps = match result {
            Ok(Output::Batch(steps)) => steps,
            Ok(_) => Vec::new(),
            // Clients report a step's error with its code, but not the `error` entry's.
            Err(error) => vec![Some(Err(error))],
        };
        Self { steps: steps.into_iter().enumerate(), current: None, scratch: Vec::new() }
    }
}

impl Iterator for Cursor {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        if let Some(rows) = self.current.take_if(|rows| rows.values.is_empty()) {
            let Rows { affected, last_insert_rowid, .. } = rows;
            return Some(Entry::StepEnd { affected, last_insert_rowid });
        }
        if let Some(rows) = &mut self.current {
            self.scratch.clear();
            let row = rows.values().take(rows.columns.len().max(1));
            row.for_each(|value| value.encode(&mut self.scratch));
            return Some(Entry::Row(rows.values.split_to(self.scratch.len())));
        }
        Some(match self.steps.find_map(|(index, step)| Some((index, step?)))? {
            (index, Ok(rows)) => Entry::StepBegin(index, self.current.insert(rows).columns.clone()),
            (index, Err(error)) => Entry::StepError(index, error),
        })
    }
}

impl Entry {
    pub fn write<W: Write>(&self, out: &mut W) -> io::Result<()> {
        match self {
            Self::StepBegin(step, columns) => {
                write!(out, r#"{{"type":"step_begin","step":{step},"cols":"#)?;
                out.write_all(columns.json())?;
            }
            Self::Row(values) => {
                out.write_all(br#"{"type":"row","row":"#)?;
                rows::write(out, values, usize::MAX)?;
            }
            Self::StepEnd { affected, last_insert_rowid } => {
                out.write_all(br#"{"type":"step_end","#)?;
                write::counts(out, *affected, *last_insert_rowid)?;
            }
            Self::StepError(step, error) => {
                write!(out, r#"{{"type":"step_error","step":{step},"error":"#)?;
                write::error(out, error)?;
            }
        }
        out.write_all(b"}")
    }
}
