//! Takes a database from one storage to any later one, copying a table only when it must.

use super::counters::Counters;
use super::rebuild::{NEW, Rebuild};
use super::touched::Touched;
use super::{NamedStorage, misfit, own_names, shortcut};
use crate::flaws::MissedDefault;
use crate::names::HIDDEN;
use crate::own::OwnRows;
use crate::plan::Merge;
use crate::sql::affinity::{Affinity, allowed_classes};
use crate::sql::definition::{ClauseKind, is_constant, with_a_shown_column};
use crate::sql::{commas, quote};
use crate::storage::{Storage, StoredColumn, StoredTable};
use crate::text;
use rusqlite::{Connection, OptionalExtension};
use tidewater_model::Value;
use tidewater_model::planted::planted;
use tidewater_model::schema::{Generated, Schema};

/// What goes with a change of storage.
#[derive(Clone, Copy)]
pub struct ReshapeOptions<'a> {
    pub merge: Option<&'a Merge>,
    pub checks_keys: bool,
    /// Has the columns whose values must outlast the whole upgrade.
    pub goal: &'a Storage,
    /// Whether it fails sooner than do a harm that earlier versions of Tidewater let pass.
    pub spares: bool,
    /// What older live versions read, if a merge of an earlier format must not overwrite that.
    pub read: Option<&'a Schema>,
    pub missed: &'a [MissedDefault],
    pub numbering: Numbering,
    /// Up to 0.3.1, copying an empty table gave it a counter of 0, which a replay must find again.
    pub counts_empty_copies: bool,
}

/// Which rowids the rows of `sqlite_schema` get.
#[derive(Clone, Copy, PartialEq)]
pub enum Numbering {
    /// For a replay. That is as 0.2.0 had it, whose migrations could read the last rowid there.
    Dense,
    /// For a new database, so that its upgrades find room.
    Spread,
    /// For a home, which then logs only the rows that change.
    Kept,
}

impl Numbering {
    fn write(
        self,
        connection: &Connection,
        old: &[text::Row],
        new: &mut [text::Row],
    ) -> rusqlite::Result<()> {
        match self {
            Self::Kept => return shortcut::Edits::between(old, new).apply(connection),
            Self::Spread => text::spread(new),
            Self::Dense => {}
        }
        text::write(connection, new)
    }
}

pub fn reshape(
    connection: &Connection,
    from: &NamedStorage,
    to: &NamedStorage,
    way: ReshapeOptions<'_>,
    touched: &mut Touched,
) -> rusqlite::Result<()> {
    let ReshapeOptions { merge, checks_keys, .. } = way;
    if merge.is_none() && is_same(from, to) {
        return Ok(());
    }
    check_names_are_free(&text::read(connection)?, from, to)?;
    if way.spares {
        spare_false_shadows(connection, from, to)?;
    }
    let mut present = from.lens.entries.clone();
    let mut copied = Vec::new();
    for table in &to.storage.tables {
        let old = from.storage.table(table.id);
        let merge = merge.filter(|merge| merge.table == table.id);
        let name = to.names.table(table.id);
        let kept =
            old.filter(|_| merge.is_none()).map(|old| keeps_rows(connection, from, old, table));
        if kept.transpose()? != Some(true) {
            let new_name = format!("{NEW}{name}");
            let sql = to.names.render_moved(&table.template(None), Some((table.id, &new_name)));
            let is_hidden =
                |it: &StoredColumn| to.names.column(table.id, it.id).starts_with(HIDDEN);
            match table.columns.iter().all(is_hidden) {
                true => connection.execute(&with_a_shown_column(&sql), [])?,
                false => connection.execute(&sql, [])?,
            };
            if let Some(old) = old {
                Rebuild { connection, from, to, old, new: table, merge, way }
                    .fill(&new_name, touched)?;
            }
            present.retain(|entry| entry.table != Some(table.id));
            let (kind, table_name) = ("table", new_name.clone());
            present.push(text::Entry {
                kind,
                name: new_name.clone(),
                table_name,
                sql,
                table: Some(table.id),
                columns: Vec::new(),
            });
            copied.push(table.id);
        }
    }
    let counters = Counters::read(connection, from, to, way)?;
    let kept = |index| to.storage.indexes.contains(index);
    for index in from.storage.indexes.iter().filter(|index| !kept(index)) {
        connection.execute(&format!("DROP INDEX {}", quote(&index.name)), [])?;
    }
    for table in &from.storage.tables {
        if copied.contains(&table.id) || to.storage.table(table.id).is_none() {
            connection
                .execute(&format!("DROP TABLE {}", quote(&from.names.table(table.id))), [])?;
        }
    }
    counters.write(connection)?;
    let had = text::read(connection)?;
    let mut rows = had.clone();
    follow_in_own(&mut rows, &present, [from, to], way.spares)?;
    rows = text::exchange(rows, &present, &to.lens.entries);
    way.numbering.write(connection, &had, &mut rows)?;
    let cookie: i32 = connection.query_row("PRAGMA schema_version", [], |row| row.get(0))?;
    connection.execute_batch(&format!("PRAGMA schema_version = {}", cookie.wrapping_add(1)))?;
    text::reload(connection)?;
    let entries = to.lens.entries.iter().filter(|entry| entry.kind == "index");
    for (index, entry) in to.storage.indexes.iter().zip(entries) {
        if copied.contains(&index.table) || !from.storage.indexes.contains(index) {
            connection.execute(&entry.sql, [])?;
        }
    }
    if way.numbering != Numbering::Dense {
        text::spread_after(connection, rows.last().and_then(|row| row.rowid).unwrap_or(0))?;
    }
    check_new_constraints(connection, from, to, checks_keys)
}

pub fn is_same(from: &NamedStorage, to: &NamedStorage) -> bool {
    from.lens.entries == to.lens.entries && from.storage == to.storage
}

/// `present` are the app's entries among the rows.
pub fn follow_in_own(
    rows: &mut [text::Row],
    present: &[text::Entry],
    [from, to]: [&NamedStorage; 2],
    spares: bool,
) -> rusqlite::Result<()> {
    let mut own = OwnRows::new(rows, present, &|name| from.lens.has(name) || to.lens.has(name));
    let (old, new) = (from.entries_for_own(), to.entries_for_own());
    let dropped = old.iter().filter(|it| it.table.is_some_and(|id| to.storage.table(id).is_none()));
    own.forget_parents(&old, &Vec::from_iter(dropped.map(|entry| entry.name.clone())));
    own.expose_hidden_names();
    match own.follow(&old, &new)?.first().filter(|_| spares) {
        Some(name) => Err(misfit(format!(
            "the database's own {name} can't follow a column that is renamed or dropped: give the \
             columns of its subqueries names with AS, join with ON, or drop it"
        ))),
        None => Ok(()),
    }
}

/// Up to 0.3.0, a plan could take an app's table for a virtual table's, and so leave it out.
fn spare_false_shadows(
    connection: &Connection,
    from: &NamedStorage,
    to: &NamedStorage,
) -> rusqlite::Result<()> {
    for shadow in to.lens.tables().filter(|it| it.shadow && from.storage.table(it.id).is_some()) {
        let name = from.names.table(shadow.id);
        if connection.prepare(&format!("SELECT 1 FROM {}", quote(&name)))?.exists([])? {
            return Err(misfit(format!(
                "this version takes {name} for part of a virtual table, and would drop its rows: \
                 export the database, and import it into an app that has another name for the table"
            )));
        }
    }
    Ok(())
}

/// Whether the b-trees of `old` are right for `new` in every database.
pub fn same_rows(old: &StoredTable, new: &StoredTable) -> bool {
    same_rows_if(old, new, |_| true)
}

/// The same for this database. Rows from before a column lack it, and so do the copies that SQLite makes
/// of their records for `INSERT INTO other SELECT * FROM`.
fn keeps_rows(
    connection: &Connection,
    from: &NamedStorage,
    old: &StoredTable,
    new: &StoredTable,
) -> rusqlite::Result<bool> {
    if !same_rows_if(old, new, |column| column.late) {
        return Ok(false);
    }
    let pairs = old.columns.iter().zip(&new.columns);
    let in_doubt = pairs.filter(|(old, column)| !same_values(old, column, new.strict, true));
    let counts = commas(
        in_doubt.map(|(it, _)| format!("count({})", quote(&from.names.column(old.id, it.id)))),
    );
    if counts.is_empty() {
        return Ok(true);
    }
    // Any other index has each of its columns.
    let name = from.names.table(old.id);
    let mut tree = "NOT INDEXED".to_owned();
    if old.without_rowid() {
        let key = "SELECT name FROM pragma_index_list(?, 'main') WHERE origin = 'pk'";
        let key: String = connection.query_row(key, [&name], |row| row.get(0))?;
        tree = format!("INDEXED BY {}", quote(&key));
    }
    let mut scan =
        connection.prepare(&format!("SELECT {counts} FROM main.{} {tree}", quote(&name)))?;
    Ok(!tidewater_sqlite::reads_a_default(connection, || scan.query_row([], |_| Ok(())))?)
}

fn same_rows_if(old: &StoredTable, new: &StoredTable, may_lack: fn(&StoredColumn) -> bool) -> bool {
    use ClauseKind::{Collate, Generated, PrimaryKey, Unique};
    let Some((common, added)) = new.columns.split_at_checked(old.columns.len()) else {
        return false;
    };
    let same_column = |(old, column)| same_values(old, column, new.strict, may_lack(old));
    let of_kinds = |table, kinds: &'static [ClauseKind]| {
        let is_old = |column: &Option<_>| column.is_none_or(|id| old.column(id).is_some());
        StoredTable::clauses(table)
            .filter(move |(column, c)| is_old(column) && kinds.contains(&c.kind))
    };
    let shaping = &[PrimaryKey, Unique, Collate, Generated];
    old.key == new.key
        && old.strict == new.strict
        && old.columns.iter().zip(common).all(same_column)
        && added.iter().all(|column| can_be_absent(column, new.strict))
        && of_kinds(old, shaping).eq(of_kinds(new, shaping))
}

/// Whether what is stored for `old` reads the same as `new`.
fn same_values(old: &StoredColumn, new: &StoredColumn, strict: bool, may_lack: bool) -> bool {
    let affinity = |column: &StoredColumn| Affinity::of(&column.declared_type, strict);
    // Rows that lack a column read its default.
    let is_implied = may_lack && !planted("default-change-reaches-old-rows");
    let same_type = match (old.retyped, new.retyped) {
        (true, retyped) => retyped,
        // A whole real is stored as an integer.
        (false, true) => affinity(old) != Affinity::Real && !(is_implied && old.default.is_some()),
        (false, false) if strict => old.declared_type == new.declared_type,
        (false, false) => affinity(old) == affinity(new),
    };
    old.id == new.id && same_type && (old.default == new.default || !is_implied)
}

/// Whether rows that lack the column read what they should, and satisfy it.
fn can_be_absent(column: &StoredColumn, strict: bool) -> bool {
    let class = column.added_default.as_ref().class().filter(|_| strict);
    let reads = match &column.default {
        None => Some(Value::Null),
        Some(default) if is_constant(default) && column.first_default => {
            Some(column.added_default.clone())
        }
        Some(_) => None,
    };
    reads.is_some_and(|value| value == column.added_default)
        && class.is_none_or(|class| allowed_classes(&column.declared_type).contains(&class))
        && !column.retyped
        && column.generated != Some(Generated::Stored)
        && column.clauses.iter().all(|clause| match clause.kind {
            ClauseKind::NotNull => column.added_default != Value::Null,
            ClauseKind::PrimaryKey | ClauseKind::Unique => false,
            _ => true,
        })
}

pub fn check_names_are_free(
    rows: &[text::Row],
    from: &NamedStorage,
    to: &NamedStorage,
) -> rusqlite::Result<()> {
    let is_claimed =
        |name: &&String| to.lens.entries.iter().any(|e| e.name.eq_ignore_ascii_case(name));
    match text::others(rows, &from.lens.entries).map(|row| &row.name).find(is_claimed) {
        Some(name) => Err(own_names::taken(name)),
        None => Ok(()),
    }
}

/// Reads the rows of each table that has a new constraint, and writes nothing.
fn check_new_constraints(
    connection: &Connection,
    from: &NamedStorage,
    to: &NamedStorage,
    checks_keys: bool,
) -> rusqlite::Result<()> {
    for table in &to.storage.tables {
        let Some(old) = from.storage.table(table.id).filter(|old| *old != table) else { continue };
        let name = to.names.table(table.id);
        let is_new = |kind| {
            let mut rules = table.clauses().filter(|(_, clause)| clause.kind == kind);
            // A column that is added as NOT NULL has a default, or was written out. One that is added
            // with no default refers to nothing.
            rules.any(|rule| {
                let is_added = rule.0.is_some_and(|column| old.column(column).is_none());
                let is_empty = rule.0.and_then(|id| table.column(id)).is_some_and(|it| {
                    it.default.is_none()
                        && it.generated.is_none()
                        && it.added_default == Value::Null
                });
                let holds =
                    kind == ClauseKind::NotNull || (kind == ClauseKind::ForeignKey && is_empty);
                !(is_added && holds) && old.clauses().all(|had| had != rule)
            })
        };
        let first = |pragma: &str, column: usize| {
            let check = format!("PRAGMA {pragma}({})", quote(&name));
            connection.query_row(&check, [], |row| row.get::<_, String>(column)).optional()
        };
        if (is_new(ClauseKind::NotNull) || is_new(ClauseKind::Check))
            && let Some(problem) = first("quick_check", 0)?.filter(|problem| problem != "ok")
        {
            return Err(misfit(format!("a row breaks a new constraint: {problem}")));
        }
        if checks_keys
            && is_new(ClauseKind::ForeignKey)
            && let Some(parent) = first("foreign_key_check", 2)?
        {
            return Err(misfit(format!(
                "FOREIGN KEY constraint failed: a row of {name} has no parent in {parent}"
            )));
        }
    }
    Ok(())
}
