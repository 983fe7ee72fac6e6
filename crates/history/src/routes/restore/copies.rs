//! Tells whether the copy that rebuilt an own table may have changed rows that have no key.
//!
//! The log has a copy only as inserts. Those may be one that come while the old table is there, and so
//! may the new table's first, if they come while a newer one with some of its columns is there.

use super::identity::{image, rowid_of, shared_columns};
use crate::routes::json;
use crate::{Shared, items, wait};
use itertools::Itertools;
use std::collections::{BTreeSet, HashMap};
use tidewater_lake::{Database, OwnSchemaRecord};
use tidewater_model::changes::Op;
use tidewater_model::schema::Table;
use tidewater_model::{Lsn, Result, ValueRef};

/// It may have if it lacks one of the moment's rows, and has one more often than the old table did.
pub fn may_have_changed_rows(
    (shared, [past, current]): (&Shared, [&Database; 2]),
    [was, table]: [&Table; 2],
) -> Result<bool> {
    let changes = |table: &Table| items(shared.lake.changes(past, current, table.id));
    let ((old_columns, columns), key) = (shared_columns([was, table]), json::key_columns(table));
    let mut inserts = Vec::new();
    for row in changes(table) {
        let row = row?;
        let has_no_key = key.is_empty() || row.values(&key).contains(&ValueRef::Null);
        inserts
            .extend((row.op == Op::Insert).then(|| (row.lsn, image(&row, &columns), has_no_key)));
    }
    let Some(first) = inserts.iter().map(|(lsn, ..)| *lsn).min() else { return Ok(false) };
    let schemas = wait(shared.lake.own_schemas(current))?;
    let Some(last) = end_of_copy((past, &schemas), [was, table], first) else { return Ok(false) };
    inserts.retain(|(lsn, ..)| *lsn <= last);

    let mut uncopied = HashMap::new();
    for row in items(shared.lake.rows(past, was.id)) {
        let row = row?;
        uncopied.insert(rowid_of(&row), image(&row, &old_columns));
    }
    let mut known = uncopied.values().copied().counts();
    for row in changes(was) {
        let row = row?;
        match row.op {
            Op::Delete if row.lsn < first => _ = uncopied.remove(&rowid_of(&row)),
            Op::Delete => {}
            _ => *known.entry(image(&row, &old_columns)).or_default() += 1,
        }
    }
    let mut uncopied = uncopied.into_values().counts();
    // Earlier rebuilds made these. A row that was deleted from one is not lacking.
    let later = schemas.iter().filter(|it| it.row.lsn > past.position().lsn);
    let between = later.filter_map(|it| it.schema.table_named(&table.name)).unique_by(|it| it.id);
    for between in between.filter(|it| ![was.id, table.id].contains(&it.id) && !it.without_rowid) {
        let (columns, mut rows) = (shared_columns([between, table]).0, HashMap::new());
        for row in changes(between) {
            let row = row?;
            if row.op != Op::Delete {
                rows.insert(rowid_of(&row), image(&row, &columns));
            } else if let Some(image) = rows.remove(&rowid_of(&row)).filter(|_| row.lsn < first) {
                uncopied.entry(image).and_modify(|count| *count = count.saturating_sub(1));
            }
        }
    }
    let copied = inserts.iter().map(|(_, image, _)| *image).counts();
    Ok(inserts
        .iter()
        .any(|(_, image, has_no_key)| *has_no_key && copied.get(image) > known.get(image))
        && uncopied.iter().any(|(image, count)| count > copied.get(image).unwrap_or(&0)))
}

/// The last record that may belong to a copy, if the `first` that inserts rows may.
fn end_of_copy(
    (past, schemas): (&Database, &[OwnSchemaRecord]),
    [was, table]: [&Table; 2],
    first: Lsn,
) -> Option<Lsn> {
    let later = || schemas.iter().filter(|it| it.row.lsn > past.position().lsn);
    let mut seen =
        BTreeSet::from_iter(past.own_schema.iter().flat_map(|own| &own.tables).map(|it| it.id));
    let mut holders = BTreeSet::from([was.id]);
    for record in later().take_while(|it| it.row.lsn < first) {
        let made = record.schema.tables.iter().filter(|it| seen.insert(it.id) && it.id != table.id);
        holders.extend(made.filter(|it| !shared_columns([was, it]).0.is_empty()).map(|it| it.id));
        holders.retain(|id| record.schema.table(*id).is_some());
        if holders.is_empty() {
            return None;
        }
    }
    // It reads the old table if that is still there, and otherwise those that hold its rows.
    if holders.contains(&was.id) {
        holders = BTreeSet::from([was.id]);
    }
    let dropped = later()
        .filter(|it| it.row.lsn >= first)
        .find(|it| holders.iter().all(|id| it.schema.table(*id).is_none()));
    Some(dropped.map_or(first, |it| it.row.lsn))
}
