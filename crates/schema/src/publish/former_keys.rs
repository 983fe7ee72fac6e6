//! Keeps in storage what live versions' statements need of the keys that a release takes away. None
//! of it refuses a write of the newest version.

use super::Mistake;
use crate::keys::{ForeignKey, OnDelete, UniqueKey};
use crate::names::{HIDDEN, Names, column_mark};
use crate::retyping::{self, unstamped};
use crate::sql::{Tokens, commas};
use crate::storage::{Storage, StoredIndex, StoredTable};
use tidewater_model::Version;
use tidewater_model::schema::Schema;
use tidewater_sqlite::clients::{CHILDREN, FORMER_KEY};

/// A dropped table keeps its indexes, but not a unique one that the file dropped first, as its rows
/// may no longer fit that. `before` is the storage one statement ago.
pub fn keep_indexes([published, before]: [&Storage; 2], schema: &Schema, storage: &mut Storage) {
    let is_taken = |name: &str| {
        schema.table_named(name).is_some()
            || schema.objects.iter().any(|it| it.name.eq_ignore_ascii_case(name))
    };
    for index in published.indexes.iter().filter(|it| it.last_known_in().is_none()) {
        let Some(table) = storage.table(index.table) else { continue };
        let is_same =
            |it: &StoredIndex| it.unique && unstamped(&it.template) == unstamped(&index.template);
        let is_kept = match schema.table(table.id) {
            Some(_) => index.name.starts_with(CHILDREN),
            None => !index.unique || before.indexes.iter().any(is_same),
        };
        if is_kept && has_columns(published, table, &index.template) {
            let mut index = index.clone();
            if is_taken(&index.name) {
                index.name = format!("{HIDDEN}t{}_{}", table.id, index.name);
            }
            storage.indexes.push(index);
        }
    }
}

/// Whether a table still has each column that a template of `published` names.
fn has_columns(published: &Storage, table: &StoredTable, template: &str) -> bool {
    let columns = published.table(table.id).into_iter().flat_map(|it| &it.columns);
    let mut gone = columns.filter(|it| table.column(it.id).is_none());
    gone.all(|it| !template.contains(&column_mark(table.id, it.id)))
}

/// A foreign key whose child table or columns are dropped keeps its actions, so that no older client
/// finds a deleted parent's children under a new one.
pub fn keep_actions(published: &Storage, schema: &Schema, storage: &mut Storage) {
    for key in ForeignKey::former(published).chain(ForeignKey::all(published)) {
        if !key.is_dropped_in(schema) || !key.fits(storage) {
            continue;
        }
        index_children(&key, published, storage);
        let child = storage.tables.iter_mut().find(|it| it.id == key.child).expect("it fits");
        let is_dropped = schema.table(child.id).is_none();
        let cascades = is_dropped && key.on_delete() == OnDelete::Cascade;
        if cascades || (key.on_delete() != OnDelete::Refuse && may_empty(child, &key, is_dropped)) {
            child.constraints.push(key.former_clause(cascades));
        }
    }
}

/// Whether NULL always fits the key's columns, and is all that a newer client's insert puts there.
fn may_empty(child: &StoredTable, key: &ForeignKey, is_dropped: bool) -> bool {
    let mut defaults = key.columns.iter().filter_map(|id| child.column(*id)?.default.as_ref());
    key.takes_null(child) && (is_dropped || defaults.all(|it| it.eq_ignore_ascii_case("NULL")))
}

/// Without the index that it had, each delete of a parent would read all of the child. Being partial,
/// this one serves no query of a version that lacks the column.
fn index_children(key: &ForeignKey, published: &Storage, storage: &mut Storage) {
    let marks = Vec::from_iter(key.columns.iter().map(|id| column_mark(key.child, *id)));
    let is_indexed = |storage: &Storage| {
        let mut indexes = storage.indexes.iter().filter(|it| it.last_known_in().is_none());
        let mut keys =
            storage.table(key.child).into_iter().flat_map(|it| UniqueKey::all(storage, it));
        indexes.any(|it| Tokens::new(&it.template).word(1) == marks[0])
            || keys.any(|(it, _)| it.starts_with(&marks[0]))
    };
    if is_indexed(published) && !is_indexed(storage) {
        storage.indexes.push(StoredIndex {
            name: format!("{CHILDREN}t{}_c{}", key.child, key.columns[0]),
            table: key.child,
            unique: false,
            template: format!("({}) WHERE {} IS NOT NULL", commas(&marks), marks[0]),
        });
    }
}

/// A unique key that is gone leaves a plain index, in which older clients' upserts and replaces find
/// the row that they mean. `previous` is the version before, which has the storage `published`.
pub fn keep_conflict_targets(
    (previous, names): (Version, &Names),
    published: &Storage,
    oldest_live: Version,
    storage: &mut Storage,
) -> Result<(), Mistake> {
    let mut kept = Vec::new();
    for old in published.tables.iter().filter(|_| oldest_live <= previous) {
        let Some(table) = storage.table(old.id) else { continue };
        let keys = Vec::from_iter(UniqueKey::all(storage, table));
        let is_lost = |key: &UniqueKey| {
            keys.iter().all(|(it, _)| it != key) && has_columns(published, table, &key.template())
        };
        let earlier = published.indexes.iter().filter(|it| it.table == old.id);
        let earlier = earlier.filter(|it| it.last_known_in() >= Some(oldest_live));
        kept.extend(earlier.filter(|it| is_lost(&UniqueKey::of_index(old, it))).cloned());
        for (key, resolution) in UniqueKey::all(published, old) {
            let refusal = |cause: &str| {
                Err(Mistake::new(format!(
                    "version {previous} is live and would break: {cause} the key {} of {}: keep \
                     that key, or publish with --retire-before {}",
                    names.render(&key.template()),
                    names.table(old.id),
                    previous.next()
                )))
            };
            if let Some(word) = resolution.filter(|_| !keys.contains(&(key.clone(), resolution))) {
                return refusal(&format!("its inserts count on ON CONFLICT {word} in"));
            }
            let template = key.template();
            if !is_lost(&key) || kept.iter().any(|it: &StoredIndex| it.template == template) {
                continue;
            }
            if !key.is_total() {
                return refusal("not every new row may have a value for its upserts to find in");
            }
            let name = format!("{FORMER_KEY}{previous}_{}", kept.len());
            kept.push(StoredIndex { name, table: old.id, unique: false, template });
        }
    }
    storage.indexes.extend(kept);
    retyping::stamp(storage);
    Ok(())
}
