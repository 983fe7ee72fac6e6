//! Fails an upgrade in which `ALTER COLUMN` parts children from their parents, as a child's `'007'`
//! that counts as 7 is from a parent's that stays text.

use super::{NamedStorage, Upgrader, misfit, orphans};
use crate::App;
use crate::plan::Plan;
use crate::publish::turns_keys_off;
use crate::sql::definition::ClauseKind;
use crate::sql::{Tokens, mentions};
use crate::storage::{StoredColumn, StoredTable};
use rusqlite::Connection;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::schema::ObjectKind;
use tidewater_model::{ColumnId, TableId, Version};

/// The parents of the foreign keys that have one column of a table on either side.
const PARENTS: &str = "
    SELECT k.\"table\" FROM main.sqlite_schema s, temp.pragma_foreign_key_list(s.name, 'main') k
    WHERE s.type = 'table' AND s.rootpage > 0 AND (
        (s.name = ?1 AND k.\"from\" = ?2 COLLATE NOCASE)
        OR (k.\"table\" = ?1 COLLATE NOCASE AND coalesce(k.\"to\" = ?2 COLLATE NOCASE, ?3)))";

/// For each parent whose keys will compare otherwise, how many rows lacked one before the upgrade.
#[derive(Default)]
pub struct RetypedKeys(BTreeMap<TableId, u64>);

impl RetypedKeys {
    /// The database is at `from`, which has this shape. A count says nothing if a release on the way
    /// may leave orphans of its own, so only [`find_parted`](super::find_parted) judges then.
    pub fn count(
        connection: &Connection,
        app: &App,
        shape: &NamedStorage,
        [from, to]: [Version; 2],
    ) -> rusqlite::Result<Self> {
        let versions = || (from.0 + 1..=to.0).map(Version);
        let altered = versions().filter_map(|it| altered_columns(app, it));
        let mut parents = BTreeSet::new();
        for (table, column) in altered.flatten() {
            let stored = shape.storage.table(table).filter(|it| it.column(column).is_some());
            let Some(stored) = stored else { continue };
            let is_key = stored.primary_key.contains(&column);
            let named = (shape.names.table(table), shape.names.column(table, column), is_key);
            for name in connection.prepare(PARENTS)?.query_map(named, |row| row.get(0))? {
                let name: String = name?;
                let ids = shape.storage.tables.iter().map(|it| it.id);
                parents.extend(ids.filter(|id| shape.names.table(*id).eq_ignore_ascii_case(&name)));
            }
        }
        parents.retain(|id| !versions().any(|it| may_leave_orphans(app, it, *id)));
        let counted = |id| Ok((id, orphans_of(connection, shape, id)?));
        parents.into_iter().map(counted).collect::<Result<_, _>>().map(Self)
    }
}

impl Upgrader<'_> {
    /// Comes once the database has its last shape, so that a later statement or release can retype the
    /// other side too.
    pub(super) fn refuse_orphaning(
        &self,
        before: &RetypedKeys,
        last: &NamedStorage,
    ) -> rusqlite::Result<()> {
        for (&parent, &had) in before.0.iter().filter(|it| last.storage.table(*it.0).is_some()) {
            if orphans_of(self.connection, last, parent)? > had {
                return Err(misfit(parting(&last.names.table(parent))));
            }
        }
        Ok(())
    }
}

/// Whether a release turns keys off, and it or a trigger names this parent or one of its children.
fn may_leave_orphans(app: &App, version: Version, parent: TableId) -> bool {
    let Some(release) = app.version(version).filter(|it| turns_keys_off(&it.sql)) else {
        return false;
    };
    [version.0 - 1, version.0].into_iter().filter_map(|it| app.version(Version(it))).any(|end| {
        let Some(parent) = end.schema.table(parent) else { return true };
        let is_named = |name: &str| {
            let mut triggers =
                end.schema.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
            mentions(&release.sql, name) || triggers.any(|it| mentions(&it.sql, name))
        };
        let mut children = end.schema.tables.iter().filter(|it| mentions(&it.sql, &parent.name));
        is_named(&parent.name) || children.any(|it| is_named(&it.name))
    })
}

pub fn parting(parent: &str) -> String {
    format!(
        "FOREIGN KEY constraint failed: rows would lose their parents in {parent} once a key has \
         another type or collation: change the key on both sides, or those rows first"
    )
}

pub fn alters_with_keys_on(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    let alters = |mut at| {
        tokens.eat(&mut at, &["ALTER", "TABLE"]) && {
            tokens.eat_name(&mut at);
            tokens.is(at, "ALTER")
        }
    };
    tokens.all().any(alters) && !turns_keys_off(sql)
}

pub fn collation(column: &StoredColumn) -> String {
    let clause = column.clauses.iter().rfind(|it| it.kind == ClauseKind::Collate);
    clause.map_or("BINARY".into(), |clause| {
        let tokens = Tokens::new(&clause.template);
        tokens.name(tokens.all().end - 1).to_ascii_uppercase()
    })
}

fn orphans_of(connection: &Connection, shape: &NamedStorage, id: TableId) -> rusqlite::Result<u64> {
    Ok(orphans::count(connection, Some(&shape.names.table(id)))?.total())
}

/// The columns that compare otherwise after a version, if it alters any with foreign keys on. A rebuild
/// is tested as SQLite tests it.
fn altered_columns(app: &App, version: Version) -> Option<Vec<(TableId, ColumnId)>> {
    let published = app.version(version).filter(|it| alters_with_keys_on(&it.sql))?;
    let before = Plan::of(app.version(Version(version.0 - 1))?).ok()?.storage;
    let after = Plan::of(published).ok()?.storage;
    let comparing = |table: &StoredTable, column: &StoredColumn| {
        (table.affinity(column, None), collation(column))
    };
    let mut altered = Vec::new();
    for (old, new) in before.tables.iter().filter_map(|it| Some((it, after.table(it.id)?))) {
        let differs = |it: &&StoredColumn| {
            new.column(it.id).is_some_and(|column| comparing(old, it) != comparing(new, column))
        };
        altered.extend(old.columns.iter().filter(differs).map(|it| (old.id, it.id)));
    }
    Some(altered)
}
