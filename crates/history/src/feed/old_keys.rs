//! Finds the followed key that a row had, where a change under another key has taken it away. A change has
//! no old row, so the lake is asked for it.

use futures::TryStreamExt;
use futures::stream::BoxStream;
use std::collections::{BTreeSet, HashMap, HashSet};
use tidewater_lake::{Database, Lake, StoredRow, Window};
use tidewater_model::changes::{Key, Op, Row};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{DbId, Lsn, Moment, Result, TableId, ValueRef, Version};

/// If one window changes more rows of a database's table, its consumer loads the tables again.
const MOST_ROWS: usize = 100_000;

/// A change's record, and its place in that.
pub type Place = (Lsn, u32);
/// The followed key's columns, as the fields of a row.
type Fields = Vec<u8>;
/// A row's rowid, or else its stored key.
type Identity = (Option<i64>, Vec<u8>);
pub type OldKeys = HashMap<Place, Fields>;

/// Those of the deletes, and the updates that changed the key of `table`, which a database made under
/// `versions`. `None` if one isn't known, or if any of its changes is of a key that another row shares.
pub async fn find(
    lake: &Lake,
    window: Window,
    db: DbId,
    table: &Table,
    versions: &BTreeSet<Version>,
) -> Result<Option<OldKeys>> {
    let at = |snapshot| lake.database(db, Some(Moment::Snapshot(snapshot)));
    let Some(to) = at(window.to).await? else { return Ok(None) };
    let from = if window.after.0 == 0 { None } else { at(window.after).await? };
    let mut key = table.columns.clone();
    key.retain(|it| table.primary_key.contains(&it.id));
    let search = Search { lake, from, to, table: table.id, key };
    let Some(Touched { old, new }) = search.touched(versions).await? else { return Ok(None) };
    Ok(search.are_unshared(&old, &new).await?.then_some(old))
}

/// The followed keys that changes took rows from, and those that they wrote rows under.
struct Touched {
    old: OldKeys,
    new: HashMap<Place, Fields>,
}

struct Search<'a> {
    lake: &'a Lake,
    from: Option<Database>,
    to: Database,
    table: TableId,
    key: Vec<Column>,
}

impl Search<'_> {
    async fn touched(&self, versions: &BTreeSet<Version>) -> Result<Option<Touched>> {
        let mut written = HashMap::new();
        let (mut found, mut of_older_rows) = (OldKeys::new(), HashMap::new());
        let mut note = |place: Place, new: Option<Fields>, old: Fields| {
            found.extend((new.as_ref() != Some(&old)).then_some((place, old)));
            found.len()
        };
        let (mut changes, mut last) = (self.changes(), None::<StoredRow>);
        while let Some(rows) = changes.try_next().await? {
            for row in rows {
                let before = last.replace(row.clone()).filter(|it| it.key() == row.key());
                if !versions.contains(&row.version) {
                    continue;
                }
                let (place, new) = ((row.lsn, row.sequence), self.key_of(&row));
                written.extend(new.clone().map(|key| (place, key)));
                if written.len() > MOST_ROWS {
                    return Ok(None);
                } else if row.op == Op::Insert {
                    continue;
                }
                let held = match before.map(|it| self.key_of(&it)) {
                    _ if row.op == Op::Update && new.is_none() => return Ok(None),
                    Some(None) => return Ok(None),
                    Some(Some(old)) => note(place, new, old),
                    None => {
                        of_older_rows.insert(identity(&row), (place, new));
                        of_older_rows.len()
                    }
                };
                if held > MOST_ROWS {
                    return Ok(None);
                }
            }
        }
        if let Some(from) = self.from.as_ref().filter(|_| !of_older_rows.is_empty()) {
            let mut older = match of_older_rows.keys().map(|it| it.0).collect::<Option<Vec<_>>>() {
                Some(mut rowids) => {
                    rowids.sort_unstable();
                    self.lake.rows_at(from, self.table, rowids.into())
                }
                None => self.lake.rows(from, self.table),
            };
            while let Some(rows) = older.try_next().await? {
                for row in rows {
                    if let Some((place, new)) = of_older_rows.remove(&identity(&row)) {
                        let Some(old) = self.key_of(&row) else { return Ok(None) };
                        note(place, new, old);
                    }
                }
            }
        }
        Ok(of_older_rows.is_empty().then_some(Touched { old: found, new: written }))
    }

    /// Whether no other row had each of these keys as its row left it or was written under it.
    async fn are_unshared(&self, old: &OldKeys, new: &HashMap<Place, Fields>) -> Result<bool> {
        let keys = old.values().chain(new.values());
        let sought: HashSet<_> = keys.filter(|it| !self.has_null(it)).collect();
        if sought.is_empty() {
            return Ok(true);
        }
        let sought_in = |row: &StoredRow| sought.get(&self.key_of(row)?).copied();
        let (mut holders, mut steps) = (HashMap::new(), Vec::new());
        let older = self.from.iter().map(|it| (self.lake.rows(it, self.table), true));
        for (mut batches, is_older) in Vec::from_iter(older.chain([(self.changes(), false)])) {
            while let Some(rows) = batches.try_next().await? {
                for row in rows {
                    let place = (!is_older).then_some((row.lsn, row.sequence));
                    steps.extend(holders.remove(&identity(&row)).map(|key| (place, -1, key)));
                    if let Some(key) = sought_in(&row) {
                        holders.insert(identity(&row), key);
                        steps.push((place, 1, key));
                    }
                }
                if steps.len() > 4 * MOST_ROWS {
                    return Ok(false);
                }
            }
        }
        steps.sort_unstable();
        let mut rows_with = HashMap::<_, i32>::new();
        Ok(steps.into_iter().all(|(place, step, key)| {
            let rows = rows_with.entry(key).or_default();
            *rows += step;
            let (alone, changes) = if step > 0 { (1, new) } else { (0, old) };
            *rows == alone || !place.is_some_and(|it| changes.contains_key(&it))
        }))
    }

    /// In order of row, and each row's in turn.
    fn changes(&self) -> BoxStream<'static, Result<Vec<StoredRow>>> {
        match &self.from {
            Some(from) => self.lake.changes(from, &self.to, self.table),
            None => self.lake.all_changes(&self.to, self.table),
        }
    }

    /// `None` for a delete, and for a row whose key has a NULL and that has no rowid to go by.
    fn key_of(&self, row: &StoredRow) -> Option<Fields> {
        let mut fields = Fields::new();
        for (column, value) in self.key.iter().zip(row.values(&self.key)) {
            if value != ValueRef::Null {
                Row::push_field(&mut fields, column.id, value);
            }
        }
        let is_named = matches!(row.key(), Key::Rowid(_)) || !self.has_null(&fields);
        (row.op != Op::Delete && is_named).then_some(fields)
    }

    fn has_null(&self, key: &[u8]) -> bool {
        Row(key).fields().count() < self.key.len()
    }
}

fn identity(row: &StoredRow) -> Identity {
    match row.key() {
        Key::Rowid(rowid) => (Some(rowid), Vec::new()),
        Key::Primary(key) => (None, key.into()),
    }
}
