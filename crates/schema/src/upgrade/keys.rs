//! A sorted set of row keys, in memory or, for an upgrade that touches too many, in a table.

use rusqlite::Connection;
use std::collections::BTreeMap;
use tidewater_model::TableId;
use tidewater_model::changes::Key;

/// A key in the lake's order: a rowid and no bytes, or zero and a primary key, which is never empty.
type Place = (TableId, i64, Vec<u8>);

/// With each key, the fields of its primary key if the row was there before the upgrade.
pub enum TouchedKeys<'a> {
    Memory(BTreeMap<Place, Option<Vec<u8>>>),
    Table(&'a Connection),
}

fn key_at(rowid: i64, primary: &[u8]) -> Key<'_> {
    if primary.is_empty() { Key::Rowid(rowid) } else { Key::Primary(primary) }
}

impl<'a> TouchedKeys<'a> {
    /// Keeps them in the temporary database of a connection that is used for nothing else.
    pub fn in_table(connection: &'a Connection) -> rusqlite::Result<Self> {
        connection.execute_batch(
            "CREATE TEMP TABLE keys (tbl, row, key, fields, PRIMARY KEY (tbl, row, key)) \
             WITHOUT ROWID; BEGIN",
        )?;
        Ok(Self::Table(connection))
    }

    /// The first word on whether a row `existed` stands, and so does the first on its `fields`.
    pub fn note(
        &mut self,
        table: TableId,
        key: Key<'_>,
        existed: bool,
        fields: Option<&[u8]>,
    ) -> rusqlite::Result<()> {
        let (rowid, primary) = match key {
            Key::Rowid(rowid) => (rowid, &[][..]),
            Key::Primary(bytes) => (0, bytes),
        };
        match self {
            Self::Memory(keys) => {
                let known = keys.entry((table, rowid, primary.into()));
                if let (Some(known), Some(fields)) =
                    (known.or_insert(existed.then(Vec::new)), fields)
                    && known.is_empty()
                {
                    fields.clone_into(known);
                }
            }
            Self::Table(connection) => {
                let note = "INSERT INTO keys VALUES (?1, ?2, ?3, iif(?4, ifnull(?5, x''), NULL)) \
                            ON CONFLICT DO UPDATE SET fields = ?5 \
                            WHERE fields = x'' AND ?5 NOTNULL";
                connection
                    .prepare_cached(note)?
                    .execute((table.0, rowid, primary, existed, fields))?;
            }
        }
        Ok(())
    }

    /// Visits one table's keys in order.
    pub fn for_each(
        &self,
        table: TableId,
        mut visit: impl FnMut(Key<'_>, Option<&[u8]>) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        match self {
            Self::Memory(keys) => {
                let from = keys.range((table, i64::MIN, Vec::new())..);
                from.take_while(|((of, ..), _)| *of == table).try_for_each(
                    |((_, rowid, primary), fields)| {
                        visit(key_at(*rowid, primary), fields.as_deref())
                    },
                )
            }
            Self::Table(connection) => {
                let select = "SELECT row, key, fields FROM keys WHERE tbl = ? ORDER BY row, key";
                let mut select = connection.prepare_cached(select)?;
                let mut rows = select.query([table.0])?;
                while let Some(row) = rows.next()? {
                    let key = key_at(row.get(0)?, row.get_ref(1)?.as_blob()?);
                    visit(key, row.get_ref(2)?.as_blob_or_null()?)?;
                }
                Ok(())
            }
        }
    }

    pub fn has_any(&self, table: TableId) -> rusqlite::Result<bool> {
        match self {
            Self::Memory(keys) => {
                let first = keys.range((table, i64::MIN, Vec::new())..).next();
                Ok(first.is_some_and(|((of, ..), _)| *of == table))
            }
            Self::Table(connection) => {
                connection.prepare_cached("SELECT 1 FROM keys WHERE tbl = ?")?.exists([table.0])
            }
        }
    }
}
