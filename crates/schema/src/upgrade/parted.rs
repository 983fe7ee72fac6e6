//! Tells the orphans that a retype made from any others. Values stay as they were written, so a key
//! can still be looked up by the types that it had before.

use super::retyped_keys::{alters_with_keys_on, collation, parting};
use super::{Failure, orphans};
use crate::App;
use crate::names::{Names, column_mark, table_mark};
use crate::plan::Plan;
use crate::sql::affinity::Affinity;
use crate::sql::definition::ClauseKind;
use crate::sql::{commas, quote};
use crate::storage::{Storage, StoredTable};
use rusqlite::Connection;
use tidewater_model::{ColumnId, TableId, Version};

const KEY_PARTS: &str = "
    SELECT s.name, k.\"table\", k.seq, k.\"from\", k.\"to\"
    FROM main.sqlite_schema s, temp.pragma_foreign_key_list(s.name, 'main') k
    WHERE s.type = 'table' AND s.rootpage > 0 ORDER BY s.name, k.id, k.seq";

/// The first version after `from` whose `ALTER COLUMN` took a parent from a row that still lacks it.
/// The database is at `to`. Only a home blames a version that an earlier release may have run.
pub fn find_parted(
    connection: &Connection,
    app: &App,
    [from, to]: [Version; 2],
    is_home: bool,
) -> rusqlite::Result<Option<Failure>> {
    let app = app.unpacked_from(from);
    let plan = |version| Plan::of(app.version(version)?).ok();
    let later = (from.0 + 1..=to.0).filter_map(|it| app.version(Version(it)));
    let altering = later.filter(|it| is_home || Plan::is_current(it));
    let altering = Vec::from_iter(altering.filter(|it| alters_with_keys_on(&it.sql)));
    let last = app.version(to).filter(|_| !altering.is_empty());
    let Some((last, names)) = last.and_then(|it| Some((plan(to)?.storage, Names::of(&it.schema))))
    else {
        return Ok(None);
    };
    let keys = ForeignKey::all(connection, &last, &names)?;
    for version in altering.into_iter().map(|it| it.version) {
        let Some((before, after)) = plan(Version(version.0 - 1)).zip(plan(version)) else {
            continue;
        };
        for key in &keys {
            // A key that the version itself makes can have rows only from one of its stages.
            let stages = after.stages.iter().map(|it| &it.storage);
            let old = [&before.storage].into_iter().chain(stages).find_map(|it| key.found_in(it));
            let (Some(old), Some(new), Some(now)) =
                (old, key.found_in(&after.storage), key.found_in(&last))
            else {
                continue;
            };
            let parent = names.table(key.parent);
            if old != new
                && orphans::count(connection, Some(&parent))?.total() > 0
                && connection.prepare(&key.select_parted(&names, [old, new, now]))?.exists([])?
            {
                let cause = parting(&parent);
                return Ok(Some(Failure { version, line: None, cause, transient: false }));
            }
        }
    }
    Ok(None)
}

struct ForeignKey {
    child_name: String,
    /// `None` for one of the database's own tables.
    child: Option<TableId>,
    parent: TableId,
    parts: Vec<Part>,
}

struct Part {
    child_name: String,
    child: Option<ColumnId>,
    parent: ColumnId,
}

/// How one part of a key is looked up.
#[derive(PartialEq)]
struct Lookup {
    child: Affinity,
    parent: Affinity,
    collation: String,
}

impl ForeignKey {
    /// Those whose parent is one of the app's tables.
    fn all(
        connection: &Connection,
        storage: &Storage,
        names: &Names,
    ) -> rusqlite::Result<Vec<Self>> {
        let table = |name: &str| {
            storage.tables.iter().find(|it| names.table(it.id).eq_ignore_ascii_case(name))
        };
        let column = |table: &StoredTable, name: &str| {
            let mut ids = table.columns.iter().map(|it| it.id);
            ids.find(|id| names.column(table.id, *id).eq_ignore_ascii_case(name))
        };
        let rows: Vec<(String, String, u32, String, Option<String>)> = connection
            .prepare(KEY_PARTS)?
            .query_map([], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        let key = |rows: &[(String, String, u32, String, Option<String>)]| {
            let (child_name, parent, ..) = &rows[0];
            let (child, parent) = (table(child_name), table(parent)?);
            let parts = rows.iter().map(|(_, _, place, from, to)| {
                let parent = match to {
                    Some(name) => column(parent, name)?,
                    None => *parent.primary_key.get(*place as usize)?,
                };
                let child = child.and_then(|it| column(it, from));
                Some(Part { child_name: from.clone(), child, parent })
            });
            let (child, parts) = (child.map(|it| it.id), parts.collect::<Option<_>>()?);
            Some(Self { child_name: child_name.clone(), child, parent: parent.id, parts })
        };
        Ok(rows.chunk_by(|_, next| next.2 > 0).filter_map(key).collect())
    }

    /// How a storage looks the key up, if it has the key.
    fn found_in(&self, storage: &Storage) -> Option<Vec<Lookup>> {
        let lookup = |part: &Part| {
            let mut child = Affinity::None;
            if let Some((table, column)) = self.child.zip(part.child) {
                let (own, parent) = (column_mark(table, column), table_mark(self.parent));
                storage.table(table)?.clauses().find(|(beside, clause)| {
                    clause.kind == ClauseKind::ForeignKey
                        && clause.template.contains(&parent)
                        && (*beside == Some(column) || clause.template.contains(&own))
                })?;
                child = storage.affinity(table, column)?;
            }
            let parent = match storage.affinity(self.parent, part.parent)? {
                // An index rounds no integer.
                Affinity::Real => Affinity::Numeric,
                other => other,
            };
            let collation = collation(storage.table(self.parent)?.column(part.parent)?);
            Some(Lookup { child, parent, collation })
        };
        self.parts.iter().map(lookup).collect()
    }

    /// SQL for the rows that find a parent in the first of these ways alone.
    fn select_parted(&self, names: &Names, ways: [Vec<Lookup>; 3]) -> String {
        let parent = quote(&names.table(self.parent));
        let finds = ways.map(|lookups| {
            let sides = self.parts.iter().zip(lookups).map(|(part, lookup)| {
                // The inner cast converts nothing, and keeps a retyped column from converting.
                let typed = |value: String| {
                    let value = lookup.parent.stored(&format!("CAST({value} AS __hidden__BLOB)"));
                    format!("{value} COLLATE {}", quote(&lookup.collation))
                };
                let child = lookup.child.stored(&format!("c.{}", quote(&part.child_name)));
                let key = format!("p.{}", quote(&names.column(self.parent, part.parent)));
                (typed(child), typed(key))
            });
            let (child, key): (Vec<_>, Vec<_>) = sides.unzip();
            let (child, key) = (commas(child), commas(key));
            format!(
                "CASE WHEN ({child}) IN (SELECT {key} FROM main.{parent} AS p) THEN 1 ELSE 0 END"
            )
        });
        let finds = finds.join(" AND NOT ");
        format!("SELECT 1 FROM main.{} AS c WHERE {finds}", quote(&self.child_name))
    }
}
