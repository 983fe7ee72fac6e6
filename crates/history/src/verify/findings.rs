//! Counts the rows in which the lake differs from a home, and turns them into a write's changes.

use crate::reseed::rows::{Differences, deletion};
use serde::Serialize;
use std::collections::BTreeSet;
use tidewater_lake::StoredRow;
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::home::DatabaseInfo;
use tidewater_model::schema::Table;
use tidewater_model::{Epoch, Lsn, Position, Result};

/// Mends go to the home in records of about this size.
const RECORD_BYTES: usize = 1 << 20;

#[derive(Default, Serialize)]
pub(crate) struct Report {
    pub db: String,
    /// The record at which the two were compared.
    epoch: Epoch,
    lsn: Lsn,
    pub agrees: bool,
    #[serde(flatten)]
    pub rows: Rows,
    /// Those that have such rows.
    pub tables: BTreeSet<String>,
    pub own_schema_differs: bool,
    /// The last record that mended something. From there on the lake agrees.
    #[serde(serialize_with = "as_text")]
    pub mended_to: Option<Position>,
    #[serde(skip)]
    mended: Rows,
}

/// As the lake has them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Rows {
    rows_missing: u64,
    rows_extra: u64,
    rows_changed: u64,
}

fn as_text<S: serde::Serializer>(it: &Option<Position>, serializer: S) -> Result<S::Ok, S::Error> {
    it.map(|position| format!("r{}", position.lsn)).serialize(serializer)
}

impl Report {
    /// Forgets what an earlier try found and didn't mend, since this one finds it again.
    pub fn begin(&mut self, info: &DatabaseInfo) {
        (self.epoch, self.lsn) = (info.position.epoch, info.position.lsn);
        (self.db, self.rows) = (info.name.clone(), self.mended);
    }
}

type Send<'a> = &'a dyn Fn(Changes) -> Result<Position>;

pub(super) struct Findings<'a> {
    report: &'a mut Report,
    /// Without it, the rows are only counted.
    send: Option<Send<'a>>,
    waiting: Vec<u8>,
}

impl<'a> Findings<'a> {
    pub fn new(report: &'a mut Report, send: Option<Send<'a>>) -> Self {
        Self { report, send, waiting: Vec::new() }
    }

    pub fn finish(mut self) -> Result<()> {
        self.report.agrees = self.report.tables.is_empty() && !self.report.own_schema_differs;
        self.flush()
    }

    fn add(&mut self, table: &Table, change: Change<'_>) -> Result<()> {
        let Rows { rows_missing, rows_extra, rows_changed } = &mut self.report.rows;
        *match change.op {
            Op::Insert => rows_missing,
            Op::Update => rows_changed,
            Op::Delete => rows_extra,
        } += 1;
        if !self.report.tables.contains(&table.name) {
            self.report.tables.insert(table.name.clone());
        }
        if self.send.is_some() {
            change.encode(&mut self.waiting);
        }
        if self.waiting.len() < RECORD_BYTES { Ok(()) } else { self.flush() }
    }

    fn flush(&mut self) -> Result<()> {
        if let Some(send) = self.send.filter(|_| !self.waiting.is_empty()) {
            let position = send(Changes(std::mem::take(&mut self.waiting).into()))?;
            (self.report.mended_to, self.report.mended) = (Some(position), self.report.rows);
        }
        Ok(())
    }
}

impl Differences for Findings<'_> {
    /// A table that was dropped keeps its rows in the lake, where nothing shows them.
    fn only_in_lake(&mut self, held: &StoredRow, table: Option<&Table>) -> Result<()> {
        table.map_or(Ok(()), |it| self.add(it, deletion(held, table, &mut Vec::new())))
    }

    fn only_at_home(&mut self, table: &Table, key: Key<'_>, row: Row<'_>) -> Result<()> {
        self.add(table, Change { table: table.id, op: Op::Insert, key, row })
    }

    fn changed(
        &mut self,
        (held, _): (&StoredRow, Option<&Table>),
        table: &Table,
        row: Row<'_>,
    ) -> Result<()> {
        self.add(table, Change { table: table.id, op: Op::Update, key: held.key(), row })
    }
}
