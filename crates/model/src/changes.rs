//! The row changes of one record, kept encoded from capture to ingest.

use crate::value::{append, sequence};
use crate::{ColumnId, TableId, Timestamp, ValueRef};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    Insert,
    Update,
    Delete,
}

impl Op {
    pub fn name(self) -> &'static str {
        match self {
            Self::Insert => "insert",
            Self::Update => "update",
            Self::Delete => "delete",
        }
    }
}

/// What identifies a row within its table and database. A key change is a delete and an insert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key<'a> {
    Rowid(i64),
    /// The primary key of a WITHOUT ROWID table: its stored values, encoded in key order.
    Primary(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// A row's encoded fields.
///
/// It has every column that the table stored at the time, NULLs and columns hidden from the writer
/// included. So a column is absent only from a row that is older than the column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Row<'a>(#[serde(with = "serde_bytes")] pub &'a [u8]);

impl<'a> Row<'a> {
    /// Adds a field to the bytes of a row that is being built.
    pub fn push_field(row: &mut Vec<u8>, column: ColumnId, value: ValueRef<'_>) {
        append(row, &(column, value));
    }

    pub fn fields(self) -> impl Iterator<Item = (ColumnId, ValueRef<'a>)> + Clone + 'a {
        sequence(self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change<'a> {
    pub table: TableId,
    pub op: Op,
    #[serde(borrow)]
    pub key: Key<'a>,
    /// The whole new row. A delete has only the columns of its primary key.
    #[serde(borrow)]
    pub row: Row<'a>,
}

impl<'a> Change<'a> {
    /// Those in the bytes of a [`Changes`] that is being built.
    pub fn all_in(bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        sequence(bytes)
    }

    /// Adds this change to the bytes of a [`Changes`] that is being built.
    pub fn encode(&self, out: &mut Vec<u8>) {
        append(out, self);
    }
}

/// Changes in the order that they were made. A key may come more than once: the last one stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes(pub Bytes);

impl Changes {
    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> + Clone {
        sequence(&self.0).filter(|change: &Change<'_>| change.table != USED_KEYS)
    }

    #[must_use]
    pub fn with_used_keys(self, keys: &[UsedKey]) -> Self {
        if keys.is_empty() {
            return self;
        }
        let (mut bytes, mut row) = (Vec::from(self.0), Vec::new());
        keys.iter().for_each(|key| append(&mut row, key));
        Change { table: USED_KEYS, op: Op::Insert, key: Key::Rowid(0), row: Row(&row) }
            .encode(&mut bytes);
        Self(bytes.into())
    }

    /// A write has one at most. A reseed has those that the lake had lost.
    pub fn used_keys(&self) -> impl Iterator<Item = UsedKey> {
        let last = sequence(&self.0).last().filter(|it: &Change<'_>| it.table == USED_KEYS);
        sequence(last.map_or(&[][..], |it| it.row.0))
    }
}

/// No table has this id. A last change of it holds each [`UsedKey`] of the requests that made the rest.
const USED_KEYS: TableId = TableId(u32::MAX - 3);

/// All that the lake learns of an idempotency key: enough to refuse a repeat, but not its reply.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsedKey {
    pub hash: [u8; 16],
    pub expires: Timestamp,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_keep_values_and_storage_classes() {
        let values = [
            ValueRef::Null,
            ValueRef::Integer(i64::MIN),
            ValueRef::Real(1.0),
            ValueRef::Text(b"\xff\0"),
            ValueRef::Blob(b""),
        ];
        let mut row = Vec::new();
        for (column, value) in (1..).zip(values) {
            Row::push_field(&mut row, ColumnId(column), value);
        }
        let change =
            Change { table: TableId(3), op: Op::Update, key: Key::Rowid(-7), row: Row(&row) };
        let mut bytes = Vec::new();
        change.encode(&mut bytes);
        change.encode(&mut bytes);

        let changes = Changes(bytes.into());
        assert_eq!(changes.used_keys().next(), None);
        let key = UsedKey { hash: [9; 16], expires: Timestamp(5) };
        let changes = changes.with_used_keys(&[key, key]);
        assert!(changes.used_keys().eq([key, key]));
        assert_eq!(changes.iter().collect::<Vec<_>>(), [change, change]);
        assert!(change.row.fields().map(|(_, value)| value).eq(values));
    }
}
