//! Pairs a table's rows at two moments by their primary key. Those that have none are paired by
//! rowid, or by their values if the table has been numbered anew.
//!
//! The lake gives rows in order of rowid, which a key may have left for another. Rows that don't meet
//! their own key there wait in a scratch file, so memory doesn't grow with them.

use super::trees::TreeRow;
use crate::{Shared, failed};
use rusqlite::Connection;
use std::cmp::Ordering;
use tempfile::NamedTempFile;
use tidewater_lake::StoredRow;
use tidewater_model::changes::Key;
use tidewater_model::schema::Column;
use tidewater_model::{Result, Value, ValueRef};

pub enum Row {
    Stored(StoredRow),
    OfTree(TreeRow),
}

/// One row at one moment.
pub struct Side<'a> {
    /// NULL in a table without rowids.
    pub rowid: ValueRef<'a>,
    pub values: Vec<ValueRef<'a>>,
}

/// What rows are known by, as places among their columns. With neither, it is where they are stored.
#[derive(Default)]
pub struct Pairing {
    pub key: Vec<usize>,
    /// For a row with no key, or with a NULL in it.
    pub values: Vec<usize>,
}

/// Rows by key and moment.
pub struct Strays<'a> {
    shared: &'a Shared,
    /// Made for the first.
    scratch: Option<(Connection, NamedTempFile)>,
}

impl Row {
    fn key(&self) -> Key<'_> {
        match self {
            Self::Stored(row) => row.key(),
            Self::OfTree(row) => Key::Rowid(if let Value::Integer(id) = row[0] { id } else { 0 }),
        }
    }

    fn side<'a>(&'a self, columns: &'a [Column]) -> Side<'a> {
        match self {
            Self::Stored(row) => Side::of(row, columns),
            Self::OfTree(row) => {
                let value = |column: &'a Column| match column.id.0 {
                    0 => column.added_default.as_ref(),
                    place => row.get(place as usize).map_or(ValueRef::Null, Value::as_ref),
                };
                Side { rowid: row[0].as_ref(), values: columns.iter().map(value).collect() }
            }
        }
    }
}

impl<'a> Side<'a> {
    pub fn of(row: &'a StoredRow, columns: &'a [Column]) -> Self {
        let rowid = match row.key() {
            Key::Rowid(rowid) => ValueRef::Integer(rowid),
            Key::Primary(_) => ValueRef::Null,
        };
        Self { rowid, values: row.values(columns) }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        [&self.rowid].into_iter().chain(&self.values).for_each(|value| value.encode(&mut bytes));
        bytes
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let mut values = ValueRef::decode_all(bytes);
        Some(Self { rowid: values.next()?, values: values.collect() })
    }
}

impl Pairing {
    /// Both runs are in the lake's order, and `columns` line them up. Shows each row with its
    /// counterpart, if it has one.
    pub fn run(
        &self,
        shared: &Shared,
        [old, new]: [&mut dyn Iterator<Item = Result<Row>>; 2],
        columns: [&[Column]; 2],
        mut show: impl FnMut([Option<Side<'_>>; 2]),
    ) -> Result<()> {
        let mut strays = Strays::new(shared);
        let (mut left, mut right) = (old.next().transpose()?, new.next().transpose()?);
        loop {
            let order = match (&left, &right) {
                (None, None) => return strays.show(|_, sides| show(sides)),
                (Some(left), Some(right)) => left.key().cmp(&right.key()),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            let rows = [left.take_if(|_| order.is_le()), right.take_if(|_| order.is_ge())];
            let sides = [0, 1].map(|at| rows[at].as_ref().map(|row| row.side(columns[at])));
            show(self.without_strays(sides, &[], &mut strays)?);
            if order.is_le() {
                left = old.next().transpose()?;
            }
            if order.is_ge() {
                right = new.next().transpose()?;
            }
        }
    }

    /// The same, for a key that many rows may share at one of the moments. Rows that are alike are
    /// paired first, and the others only if no third has their key.
    pub fn run_alike_first(
        &self,
        shared: &Shared,
        rows: [&mut dyn Iterator<Item = Result<Row>>; 2],
        columns: [&[Column]; 2],
        mut show: impl FnMut([Option<Side<'_>>; 2]),
    ) -> Result<()> {
        let alike = Self { key: Vec::new(), values: [&self.key[..], &self.values].concat() };
        let (mut others, mut added) = (Strays::new(shared), Ok(()));
        alike.run(shared, rows, columns, |sides| match &sides {
            [Some(side), None] | [None, Some(side)] if added.is_ok() => {
                let key = self.key_of(side).unwrap_or_default();
                added = others.add(&key, usize::from(sides[0].is_none()), side);
            }
            _ => show(sides),
        })?;
        added?;
        others.part_rivals().map_err(failed)?;
        others.show(|_, sides| show(sides))
    }

    /// Of two rows that are stored in one place, puts aside those whose counterparts may be
    /// elsewhere. Their keys there begin with `prefix`.
    pub fn without_strays<'a>(
        &self,
        mut sides: [Option<Side<'a>>; 2],
        prefix: &[u8],
        strays: &mut Strays<'_>,
    ) -> Result<[Option<Side<'a>>; 2]> {
        let keys = [0, 1].map(|at| self.key_of(sides[at].as_ref()?));
        for (at, key) in keys.iter().enumerate().filter(|_| keys[0] != keys[1]) {
            if let Some((key, side)) = key.as_ref().and_then(|key| Some((key, sides[at].take()?))) {
                strays.add(&[prefix, key].concat(), at, &side)?;
            }
        }
        Ok(sides)
    }

    /// `None` if the row can only be paired by where it is stored.
    pub fn key_of(&self, side: &Side<'_>) -> Option<Vec<u8>> {
        let has_key =
            !self.key.is_empty() && self.key.iter().all(|at| side.values[*at] != ValueRef::Null);
        let places = if has_key { &self.key } else { &self.values };
        let mut key = vec![u8::from(has_key)];
        places.iter().for_each(|at| side.values[*at].encode(&mut key));
        (!places.is_empty()).then_some(key)
    }
}

impl<'a> Strays<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        Self { shared, scratch: None }
    }

    fn open(&self) -> Result<(Connection, NamedTempFile)> {
        let file = NamedTempFile::new_in(&self.shared.folder).map_err(failed)?;
        let scratch = Connection::open(&file).map_err(failed)?;
        let schema = "PRAGMA journal_mode = OFF; BEGIN;
            CREATE TABLE pairs(key, lacks, old, new); CREATE INDEX by_key ON pairs(key, lacks)";
        scratch.execute_batch(schema).map_err(failed)?;
        Ok((scratch, file))
    }

    /// A key may come many times at one moment. Those rows are paired in the order of their coming.
    pub fn add(&mut self, key: &[u8], at: usize, side: &Side<'_>) -> Result<()> {
        let opened = self.scratch.take().map_or_else(|| self.open(), Ok)?;
        let (scratch, _) = self.scratch.insert(opened);
        let (row, column) = (side.encode(), ["old", "new"][at]);
        let join = format!(
            "UPDATE pairs SET {column} = ?2, lacks = NULL
             WHERE rowid = (SELECT rowid FROM pairs WHERE key = ?1 AND lacks = {at})"
        );
        let run = |sql: &str| scratch.prepare_cached(sql)?.execute((key, &row));
        if run(&join).map_err(failed)? == 0 {
            let add = format!("INSERT INTO pairs(key, lacks, {column}) VALUES (?1, 1 - {at}, ?2)");
            run(&add).map_err(failed)?;
        }
        Ok(())
    }

    /// Parts each pair whose key another row has too.
    fn part_rivals(&self) -> rusqlite::Result<()> {
        let Some((scratch, _)) = &self.scratch else { return Ok(()) };
        let has_rival =
            "lacks ISNULL AND key IN (SELECT key FROM pairs GROUP BY key HAVING count(*) > 1)";
        scratch.execute_batch(&format!(
            "INSERT INTO pairs(key, lacks, new) SELECT key, 0, new FROM pairs WHERE {has_rival};
             UPDATE pairs SET lacks = 1, new = NULL WHERE {has_rival}"
        ))
    }

    /// With their keys, in the order of their coming.
    pub fn show(self, show: impl FnMut(&[u8], [Option<Side<'_>>; 2])) -> Result<()> {
        self.show_by("rowid", show).map_err(failed)
    }

    pub fn show_by_key(self, show: impl FnMut(&[u8], [Option<Side<'_>>; 2])) -> Result<()> {
        self.show_by("key", show).map_err(failed)
    }

    fn show_by(
        self,
        order: &str,
        mut show: impl FnMut(&[u8], [Option<Side<'_>>; 2]),
    ) -> rusqlite::Result<()> {
        let Some((scratch, _)) = &self.scratch else { return Ok(()) };
        let mut select =
            scratch.prepare(&format!("SELECT old, new, key FROM pairs ORDER BY {order}"))?;
        let mut pairs = select.raw_query();
        while let Some(pair) = pairs.next()? {
            let blob = |at| pair.get_ref_unwrap(at).as_blob().ok();
            show(blob(2).unwrap_or_default(), [0, 1].map(|at| Side::decode(blob(at)?)));
        }
        Ok(())
    }
}
