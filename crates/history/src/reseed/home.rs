//! A home's own copy of a database, fetched page by page, and its rows as the lake would store them.

use crate::file::OpenFile;
use crate::pages::{Reader, Store};
use crate::{Shared, failed, wait};
use rusqlite::{params, params_from_iter};
use std::io;
use tidewater_engine::{App, Context, PAGE_BYTES};
use tidewater_lake::{Cut, Database, LoggedRecord};
use tidewater_model::changes::{Key, Row, UsedKey};
use tidewater_model::home::{DatabaseInfo, GroupReply};
use tidewater_model::mend::{Mend, Mended};
use tidewater_model::record::Event;
use tidewater_model::schema::{Column, Generated, Table};
use tidewater_model::{Code, GroupId, Lsn, Result, SnapshotId, ValueRef, Version};
use tidewater_schema::to_sqlite;
use tidewater_transfer::TableSql;

pub struct HomeCopy {
    /// Described as the lake would describe it.
    pub database: Database,
    pub file: OpenFile,
    pub keys: Vec<UsedKey>,
}

/// The columns that a record's rows have.
pub fn stored_columns(table: &Table) -> Vec<Column> {
    table.columns.iter().filter(|it| it.generated != Some(Generated::Virtual)).cloned().collect()
}

/// An app as it was when `info`'s version was its newest, from the group, since the lake may lack it.
pub fn app_in(shared: &Shared, group: GroupId, info: &DatabaseInfo) -> Result<Option<App>> {
    let fetch = |id| {
        let versions = wait(shared.control.versions_in(group, id, (Version(1), info.version)))?;
        Ok(App::from_iter(versions))
    };
    info.app.map(fetch).transpose()
}

fn table_sql(table: &Table, columns: &[Column]) -> Result<TableSql> {
    let [names, all] = [columns, &table.columns]
        .map(|it| it.iter().map(|it| it.name.as_str()).collect::<Vec<_>>());
    TableSql::new(&table.name, &names, &all, table.without_rowid.then(Vec::new))
}

impl HomeCopy {
    /// Fails with `CONFLICT` if the database is written meanwhile.
    pub fn fetch(shared: &Shared, group: GroupId, info: &DatabaseInfo) -> Result<Self> {
        Self::fetch_by(shared, group, info, |first| Mend::Pages(info.db, first))
    }

    /// `pages` gives the call for the pages from one on.
    pub fn fetch_by(
        shared: &Shared,
        group: GroupId,
        info: &DatabaseInfo,
        pages: impl Fn(u32) -> Mend,
    ) -> Result<Self> {
        let ask =
            |first| match wait(shared.control.mend(group, pages(first)))? {
                GroupReply::Mended(Mended::Pages { position, count, bytes })
                    if position == info.position =>
                {
                    Ok((count, bytes))
                }
                _ => Err(Code::Conflict
                    .error(format!("{} changed while it was read: try again", info.name))),
            };
        let ((count, first_bytes), mut refusal) = (ask(0)?, None);
        let store = Store::filled(&shared.folder, count, |first, run| {
            let asked = if first == 0 { Ok((count, first_bytes.clone())) } else { ask(first) };
            let (_, bytes) =
                asked.map_err(|error| io::Error::other(refusal.insert(error).clone()))?;
            run.copy_from_slice(bytes.as_chunks::<PAGE_BYTES>().0);
            Ok(())
        });
        let store = store.map_err(|error| refusal.unwrap_or_else(|| failed(error)))?;
        Self::of(shared, group, info, &store)
    }

    pub fn of(shared: &Shared, group: GroupId, info: &DatabaseInfo, store: &Store) -> Result<Self> {
        let own = shared.engine.own_schema(Context::new(&mut Reader::new(store), None))?;
        let DatabaseInfo { db, app, version, position, written_at: time, .. } = *info;
        let (snapshot, event) = (SnapshotId(0), Event::Write);
        let database = Database {
            db,
            name: info.name.clone(),
            app,
            version,
            own_schema: Some(own),
            group,
            region: String::new(),
            first_lsn: Some(Lsn(1)),
            last: LoggedRecord {
                position,
                time,
                snapshot,
                version,
                writer: version,
                event,
                cause: None,
            },
            cut: Cut::at(snapshot),
        };
        let keys = shared.engine.used_keys(Context::new(&mut Reader::new(store), None))?;
        Ok(Self { database, keys, file: OpenFile::new(shared, store)? })
    }

    /// Hands over the rowid, or zero, and the values of `columns` for each of a table's rows.
    fn for_each_row(
        &self,
        table: &Table,
        columns: &[Column],
        mut visit: impl FnMut(i64, &[ValueRef<'_>]) -> Result<()>,
    ) -> Result<()> {
        let connection = &self.file.connection;
        if !connection.table_exists(Some("main"), table.name.as_str()).map_err(failed)? {
            return Ok(());
        }
        let sql = table_sql(table, columns)?;
        tidewater_transfer::each_row(connection, &sql.select_all(), |row| {
            let values = Vec::from_iter(row.iter().map(|value| value.as_ref()));
            let rowid = match values[0] {
                ValueRef::Integer(rowid) if !table.without_rowid => rowid,
                _ => 0,
            };
            visit(rowid, &values[values.len() - columns.len()..])
        })
    }

    /// Replaces the rows of the same table in another file.
    pub fn copy_table(&self, table: &Table, out: &rusqlite::Connection) -> Result<()> {
        let columns: Vec<_> =
            table.columns.iter().filter(|it| it.generated.is_none()).cloned().collect();
        let sql = table_sql(table, &columns)?;
        out.execute(&sql.delete_all(), []).map_err(failed)?;
        let mut insert = out.prepare(&sql.insert(1, "ABORT")).map_err(failed)?;
        self.for_each_row(table, &columns, |rowid, values| {
            let rowid = (!table.without_rowid).then_some(ValueRef::Integer(rowid));
            let values = rowid.into_iter().chain(values.iter().copied()).map(to_sqlite);
            insert.execute(params_from_iter(values)).map(drop).map_err(failed)
        })
    }

    /// Hands over a table's rows in the lake's order of keys, which for a table without rowid is
    /// not SQLite's.
    pub fn in_order(
        &self,
        table: &Table,
        mut visit: impl FnMut(Key<'_>, Row<'_>) -> Result<()>,
    ) -> Result<()> {
        let (columns, mut fields) = (stored_columns(table), Vec::new());
        let sorter = rusqlite::Connection::open("").map_err(failed)?;
        let make = "CREATE TABLE rows(id, key, fields, PRIMARY KEY (id, key)) WITHOUT ROWID; BEGIN";
        sorter.execute_batch(make).map_err(failed)?;
        let mut insert = sorter.prepare("INSERT INTO rows VALUES (?, ?, ?)").map_err(failed)?;
        self.for_each_row(table, &columns, |rowid, values| {
            let value = |id| columns.iter().zip(values).find(|it| it.0.id == id).map(|it| *it.1);
            let mut key = Vec::new();
            let key_columns = table.primary_key.iter().filter(|_| table.without_rowid);
            key_columns.filter_map(|id| value(*id)).for_each(|value| value.encode(&mut key));
            fields.clear();
            columns
                .iter()
                .zip(values)
                .for_each(|(it, value)| Row::push_field(&mut fields, it.id, *value));
            insert.execute(params![rowid, key, fields]).map(drop).map_err(failed)
        })?;
        let mut select = sorter.prepare("SELECT * FROM rows ORDER BY id, key").map_err(failed)?;
        let mut rows = select.query([]).map_err(failed)?;
        while let Some(row) = rows.next().map_err(failed)? {
            let blob = |at| row.get_ref_unwrap(at).as_blob().map_err(failed);
            let key = match table.without_rowid {
                true => Key::Primary(blob(1)?),
                false => Key::Rowid(row.get(0).map_err(failed)?),
            };
            visit(key, Row(blob(2)?))?;
        }
        Ok(())
    }
}
