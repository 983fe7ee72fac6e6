//! Marks the unique keys that a client's version lacks, so that its `REPLACE` deletes no row by them.

use crate::keys::UniqueKey;
use crate::sql::Tokens;
use crate::sql::definition::ClauseKind;
use crate::storage::{Clause, Storage};
use tidewater_model::schema::Schema;
use tidewater_sqlite::clients::NEWER_KEY;

/// `had` is the storage of the client's version. `storage` has its former keys as unique ones.
pub fn mark_newer_keys(storage: &mut Storage, had: &Storage, client: &Schema) {
    for at in 0..storage.tables.len() {
        let table = &storage.tables[at];
        let Some(old) = client.table(table.id).and(had.table(table.id)) else { continue };
        if old == table && had.unique_indexes(table.id).eq(storage.unique_indexes(table.id)) {
            continue;
        }
        let known = Vec::from_iter(UniqueKey::all(had, old).map(|(key, _)| key));
        let keys = Vec::from_iter(UniqueKey::all(storage, table).map(|(key, _)| key));
        // If 0.3.1 or earlier published a key's end, a newer one may be all that is left of it.
        if keys.iter().all(|key| known.contains(key)) || known.iter().any(|key| !keys.contains(key))
        {
            continue;
        }
        let (unmarked, table) = (table.clone(), &mut storage.tables[at]);
        for index in storage.indexes.iter_mut().filter(|it| it.table == table.id && it.unique) {
            if !known.contains(&UniqueKey::of_index(&unmarked, index)) {
                index.template += NEWER_KEY;
            }
        }
        let beside = table.columns.iter_mut().flat_map(|column| {
            let id = column.id;
            column.clauses.iter_mut().map(move |clause| (Some(id), clause))
        });
        for (beside, clause) in beside.chain(table.constraints.iter_mut().map(|it| (None, it))) {
            if matches!(clause.kind, ClauseKind::PrimaryKey | ClauseKind::Unique)
                && UniqueKey::of_constraint(&unmarked, beside, &Tokens::new(&clause.template))
                    .is_some_and(|key| !known.contains(&key))
            {
                mark(clause);
                table.as_declared = false;
            }
        }
    }
}

/// The mark takes the place of the constraint's own name, which SQLite has no use for.
fn mark(clause: &mut Clause) {
    let tokens = Tokens::new(&clause.template);
    let start = if tokens.is(0, "CONSTRAINT") { 2 } else { 0 };
    clause.template = format!("CONSTRAINT [{NEWER_KEY}] {}", tokens.text(start..tokens.all().end));
}
