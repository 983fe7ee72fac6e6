//! Encoded values of databases, in the order in which they were set.

use serde::{Serialize, de::DeserializeOwned};
use tidewater_formats::{Unreadable, codec};
use tidewater_model::DbId;

/// Rows are kept in lots of about this size, so that adding one never copies many.
const LOT_BYTES: usize = 64 << 10;
/// A row is a database's id, the length of the rest, and an optional value.
const HEADER_BYTES: usize = 12;

#[derive(Default)]
pub struct Rows {
    pub lots: Vec<Vec<u8>>,
}

impl Rows {
    fn lot(&mut self) -> &mut Vec<u8> {
        if self.lots.last().is_none_or(|lot| lot.len() >= LOT_BYTES) {
            self.lots.push(Vec::new());
        }
        self.lots.last_mut().expect("there is one now")
    }

    /// `None` says that the database has no value any more.
    pub fn push(&mut self, db: DbId, value: Option<&impl Serialize>) {
        let lot = self.lot();
        lot.extend_from_slice(&db.0.to_le_bytes());
        lot.extend_from_slice(&[0; 4]);
        let start = lot.len();
        codec::append(lot, &value);
        let length = (lot.len() - start) as u32;
        lot[start - 4..start].copy_from_slice(&length.to_le_bytes());
    }

    /// The last row of each database, in order of id.
    fn latest(&self) -> impl Iterator<Item = (DbId, &[u8])> {
        let mut rows = Vec::new();
        for mut rest in self.lots.iter().map(Vec::as_slice) {
            while let Some((db, after)) = rest.split_first_chunk() {
                let length = u32::from_le_bytes(*after.first_chunk().expect("a whole row"));
                let row;
                (row, rest) = rest.split_at(HEADER_BYTES + length as usize);
                rows.push((DbId(u64::from_le_bytes(*db)), row));
            }
        }
        rows.reverse();
        rows.sort_by_key(|(db, _)| *db);
        rows.dedup_by_key(|(db, _)| *db);
        rows.into_iter()
    }

    /// Without the rows that later ones replace.
    pub fn compacted(&self) -> Self {
        let mut compacted = Self::default();
        self.latest().for_each(|(_, row)| compacted.lot().extend_from_slice(row));
        compacted
    }

    pub fn decode<V: DeserializeOwned, All: FromIterator<(DbId, V)>>(
        &self,
    ) -> Result<All, Unreadable> {
        let decode = |(db, row): (DbId, &[u8])| {
            let value: Result<Option<V>, _> = codec::decode(&row[HEADER_BYTES..]);
            value.map(|value| Some((db, value?))).transpose()
        };
        self.latest().filter_map(decode).collect()
    }
}
