//! Pairs a table's rows at two moments by their primary key, or by rowid if they have none.
//!
//! The lake gives rows in order of rowid, which a key may have left for another. Rows that don't meet
//! their own key there wait in a scratch file, so memory doesn't grow with them.

use crate::{Shared, failed};
use rusqlite::Connection;
use std::cmp::Ordering;
use tempfile::NamedTempFile;
use tidewater_lake::StoredRow;
use tidewater_model::changes::Key;
use tidewater_model::schema::Column;
use tidewater_model::{Result, ValueRef};

/// One row at one moment.
pub struct Side<'a> {
    /// NULL in a table without rowids.
    pub rowid: ValueRef<'a>,
    pub values: Vec<ValueRef<'a>>,
}

pub struct Pairing<'a> {
    pub shared: &'a Shared,
    /// What to read of the old rows and of the new, so that they line up.
    pub columns: [&'a [Column]; 2],
    /// The places of the primary key among those.
    pub key: &'a [usize],
    /// Whether rows can be paired just by where they are stored.
    pub is_stored_by_key: bool,
}

/// Rows by key and moment.
struct Strays {
    scratch: Connection,
    _file: NamedTempFile,
}

impl Pairing<'_> {
    /// Both runs are in the lake's order. Shows each row with its counterpart, if it has one.
    pub fn run(
        &self,
        mut old: impl Iterator<Item = Result<StoredRow>>,
        mut new: impl Iterator<Item = Result<StoredRow>>,
        mut show: impl FnMut([Option<Side<'_>>; 2]),
    ) -> Result<()> {
        let mut strays = None;
        let (mut left, mut right) = (old.next().transpose()?, new.next().transpose()?);
        loop {
            let order = match (&left, &right) {
                (None, None) => return strays.map_or(Ok(()), |strays: Strays| strays.show(show)),
                (Some(left), Some(right)) => left.key().cmp(&right.key()),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            let rows = [left.take_if(|_| order.is_le()), right.take_if(|_| order.is_ge())];
            let mut sides =
                [0, 1].map(|at| rows[at].as_ref().map(|row| side(row, self.columns[at])));
            let keys = [0, 1].map(|at| self.key_of(sides[at].as_ref()?));
            for (at, key) in keys.iter().enumerate().filter(|_| keys[0] != keys[1]) {
                if let Some((key, side)) =
                    key.as_ref().and_then(|key| Some((key, sides[at].take()?)))
                {
                    let strays = match &mut strays {
                        Some(strays) => strays,
                        none => none.insert(Strays::new(self.shared)?),
                    };
                    strays.add(key, at, &side).map_err(failed)?;
                }
            }
            show(sides);
            if order.is_le() {
                left = old.next().transpose()?;
            }
            if order.is_ge() {
                right = new.next().transpose()?;
            }
        }
    }

    /// `None` if the row can only be paired by where it is stored.
    fn key_of(&self, side: &Side<'_>) -> Option<Vec<u8>> {
        let key = self.key.iter().map(|place| side.values[*place]);
        let is_usable = !self.is_stored_by_key && key.clone().all(|value| value != ValueRef::Null);
        is_usable.then(|| encode(key)).filter(|key| !key.is_empty())
    }
}

fn side<'a>(row: &'a StoredRow, columns: &'a [Column]) -> Side<'a> {
    let rowid = match row.key() {
        Key::Rowid(rowid) => ValueRef::Integer(rowid),
        Key::Primary(_) => ValueRef::Null,
    };
    Side { rowid, values: row.values(columns) }
}

fn encode<'a>(values: impl Iterator<Item = ValueRef<'a>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    values.for_each(|value| value.encode(&mut bytes));
    bytes
}

impl Strays {
    fn new(shared: &Shared) -> Result<Self> {
        let file = NamedTempFile::new_in(&shared.folder).map_err(failed)?;
        let scratch = Connection::open(&file).map_err(failed)?;
        let schema = "PRAGMA journal_mode = OFF; BEGIN;
            CREATE TABLE pairs(key, old, new); CREATE INDEX by_key ON pairs(key)";
        scratch.execute_batch(schema).map_err(failed)?;
        Ok(Self { scratch, _file: file })
    }

    /// A key may come twice at one moment, if it wasn't the table's key then.
    fn add(&self, key: &[u8], at: usize, side: &Side<'_>) -> rusqlite::Result<()> {
        let row = encode([side.rowid].into_iter().chain(side.values.iter().copied()));
        let column = ["old", "new"][at];
        let join = format!(
            "UPDATE pairs SET {column} = ?2
             WHERE rowid = (SELECT rowid FROM pairs WHERE key = ?1 AND {column} ISNULL)"
        );
        if self.scratch.prepare_cached(&join)?.execute((key, &row))? == 0 {
            let add = format!("INSERT INTO pairs(key, {column}) VALUES (?1, ?2)");
            self.scratch.prepare_cached(&add)?.execute((key, &row))?;
        }
        Ok(())
    }

    fn show(self, mut show: impl FnMut([Option<Side<'_>>; 2])) -> Result<()> {
        let mut select = self.scratch.prepare("SELECT old, new FROM pairs").map_err(failed)?;
        let mut pairs = select.raw_query();
        while let Some(pair) = pairs.next().map_err(failed)? {
            show([0, 1].map(|at| {
                let mut values = ValueRef::decode_all(pair.get_ref_unwrap(at).as_blob().ok()?);
                Some(Side { rowid: values.next()?, values: values.collect() })
            }));
        }
        Ok(())
    }
}
