//! Copies a table's rows into a new b-tree. Rowids stay, and so does each value's storage class.
//! In a merge they are the replacement's, and hidden columns come from each row's origin.

use super::reshape::ReshapeOptions;
use super::touched::Touched;
use super::{FOR_OLDER_VERSIONS, NamedStorage, misfit};
use crate::describe::to_sqlite;
use crate::lens::Captured;
use crate::passing::{origin, written, written_for};
use crate::plan::{Merge, Pairing};
use crate::sql::affinity::Affinity;
use crate::sql::definition::{ClauseKind, is_constant};
use crate::sql::{commas, quote, same_value};
use crate::storage::{StoredColumn, StoredTable, TreeKey};
use rusqlite::{Connection, params_from_iter};
use tidewater_model::planted::planted;
use tidewater_model::schema::Generated;
use tidewater_model::{ColumnId, Value};

/// Begins a table's name while its new b-tree is filled.
pub const NEW: &str = "__tw_new_";

pub struct Rebuild<'a> {
    pub connection: &'a Connection,
    pub from: &'a NamedStorage,
    pub to: &'a NamedStorage,
    pub old: &'a StoredTable,
    pub new: &'a StoredTable,
    pub merge: Option<&'a Merge>,
    pub way: ReshapeOptions<'a>,
}

impl Rebuild<'_> {
    /// Fills the empty table `target`, and notes the rows whose values come out different.
    pub fn fill(&self, target: &str, touched: &mut Touched) -> rusqlite::Result<()> {
        let (mut columns, mut values, mut parameters) = (Vec::new(), Vec::new(), Vec::new());
        let mut source = format!("{} AS old", quote(&self.from.names.table(self.old.id)));
        let mut rowid = (!self.old.without_rowid())
            .then(|| format!("old.{}", self.old.rowid_name(&self.from.names)));
        self.refuse_conversion(&source)?;
        if let Some(merge) = self.merge {
            let replacement = self.from.storage.table(merge.replacement).expect("it was filled");
            let name = quote(&self.from.names.table(replacement.id));
            source = format!(
                "{name} AS new LEFT JOIN {source} ON {}",
                self.same_row(merge, replacement)
            );
            self.refuse_overwrite(&source)?;
            if merge.earlier.is_some() {
                self.refuse_wipe(&source)?;
                // Rows that keep their rowid go first, so that no new row takes it.
                source += &format!(" ORDER BY NOT {}", self.has_old_row());
            } else {
                rowid = Some(format!("new.{}", replacement.rowid_name(&self.from.names)));
            }
        }
        if let Some(rowid) = rowid.filter(|_| self.new.key == TreeKey::Rowid) {
            columns.push(self.new.rowid_name(&self.to.names));
            values.push(rowid);
        }
        for column in self.new.columns.iter().filter(|column| column.generated.is_none()) {
            columns.push(self.new_name(column.id));
            let missed =
                self.way.missed.iter().find(|it| (it.table, it.column) == (self.new.id, column.id));
            let added = missed.map_or_else(|| Ok(column.added_default.clone()), |it| it.value())?;
            values.push(self.value(column, added, &mut parameters));
        }
        // Computing one again may give another value, as JSON has a subtype only until it is stored.
        let changed = changed_columns(self.old, self.new);
        let is_kept = |it: &&StoredColumn| {
            is_stored(it)
                && self.old.column(it.id).is_some_and(is_stored)
                && !changed.contains(&it.id)
        };
        let minds_stored = !planted("copy-computes-stored-columns-unseen");
        if minds_stored && self.merge.is_none() && !renumbers(self.old, self.new) {
            for column in self.new.columns.iter().filter(is_kept) {
                columns.push(self.new_name(column.id));
                values.push(format!("old.{}", self.old_name(column.id)));
            }
        }
        let (columns, values) = (commas(columns), commas(values));
        // OR ABORT, as a new ON CONFLICT clause must not drop rows unseen.
        let copy = format!(
            "INSERT OR ABORT INTO {}({columns}) SELECT {values} FROM {source}",
            quote(target)
        );
        let parameters = parameters.iter().map(|value| to_sqlite(value.as_ref()));
        let run = || self.connection.execute(&copy, params_from_iter(parameters));
        tidewater_sqlite::giving_stored(self.connection, run)?;
        // Even a value that is given passes through its column's affinity, which `STRICT` decides.
        let has_stored = minds_stored && self.new.columns.iter().any(is_stored);
        let may_differ = computes_values(self.old, self.new) || converts_values(self.old, self.new);
        if self.merge.is_some() || has_stored || may_differ {
            self.compare(target, touched)?;
        }
        Ok(())
    }

    fn old_name(&self, column: ColumnId) -> String {
        quote(&self.from.names.column(self.old.id, column))
    }

    fn new_name(&self, column: ColumnId) -> String {
        quote(&self.to.names.column(self.new.id, column))
    }

    fn in_replacement(&self, column: ColumnId) -> Option<String> {
        let merge = self.merge?;
        let (there, _) = merge.columns.iter().find(|(_, becomes)| *becomes == column)?;
        Some(format!("new.{}", quote(&self.from.names.column(merge.replacement, *there))))
    }

    fn has_old_row(&self) -> String {
        match &self.old.key {
            TreeKey::WithoutRowid(key) => format!("(old.{} NOTNULL)", self.old_name(key[0])),
            _ => format!("(old.{} NOTNULL)", self.old.rowid_name(&self.from.names)),
        }
    }

    /// SQL for each part of what tells the old rows apart.
    fn old_identity(&self) -> Vec<String> {
        let key = self.from.key(self.old, "old");
        if self.old.without_rowid() { key[1..].to_vec() } else { key[..1].to_vec() }
    }

    /// Pairs each row of the replacement with the row that it was copied from, if that can be told.
    fn same_row(&self, merge: &Merge, replacement: &StoredTable) -> String {
        let names = &self.from.names;
        let parts: Option<Vec<_>> = match &merge.earlier {
            None => (self.old_identity().iter().enumerate())
                .map(|(place, old)| {
                    let origin = replacement.column(origin(place))?.id;
                    Some(format!("{old} = +new.{}", quote(&names.column(replacement.id, origin))))
                })
                .collect(),
            Some(Pairing { same_rowids: true, .. }) => {
                let (old, new) = (self.old.rowid_name(names), replacement.rowid_name(names));
                Some(vec![format!("old.{old} = new.{new}")])
            }
            Some(Pairing { same_key, .. }) => (same_key.iter())
                .map(|id| {
                    Some(format!("old.{} = +{}", self.old_name(*id), self.in_replacement(*id)?))
                })
                .collect(),
        };
        parts.filter(|parts| !parts.is_empty()).map_or("0".to_owned(), |parts| parts.join(" AND "))
    }

    /// An earlier format may be unable to pair rows. It must not then empty a hidden column that the
    /// upgrade is to keep.
    fn refuse_wipe(&self, paired: &str) -> rusqlite::Result<()> {
        let (table, identity) = (self.from.names.table(self.old.id), commas(self.old_identity()));
        let kept = self.way.goal.table(self.old.id).into_iter().flat_map(|table| &table.columns);
        for column in kept.filter_map(|it| self.old.column(it.id).and(self.new.column(it.id))) {
            if column.generated.is_some() || self.in_replacement(column.id).is_some() {
                continue;
            }
            let (name, default) = (self.old_name(column.id), self.default(column));
            let wipes = format!(
                "SELECT EXISTS (SELECT 1 FROM {paired} WHERE NOT {}) AND EXISTS (\
                 SELECT {identity} FROM {} AS old WHERE old.{name} NOTNULL AND old.{name} IS NOT {default} \
                 EXCEPT SELECT {identity} FROM {paired})",
                self.has_old_row(),
                quote(&table)
            );
            if self.connection.query_row(&wipes, [], |row| row.get(0))? {
                return Err(misfit(format!(
                    "the copy of {table} would empty {name}, which older versions still read: \
                     empty it yourself if its values may go"
                )));
            }
        }
        Ok(())
    }

    /// Formats 1 and 2 let a copy compute other values for a column that an older version reads.
    fn refuse_overwrite(&self, paired: &str) -> rusqlite::Result<()> {
        let read = self.way.read.and_then(|schema| schema.table(self.old.id));
        for known in read.into_iter().flat_map(|table| &table.columns) {
            let stored = self.old.column(known.id).and(self.new.column(known.id));
            let stored = stored.filter(|column| column.generated.is_none());
            let Some((column, new)) = stored.zip(self.in_replacement(known.id)) else { continue };
            let old = format!("old.{}", self.old_name(known.id));
            let is_kept = self.is_converted(column, &old, &new);
            if self.finds(&format!("{paired} WHERE {old} NOTNULL AND NOT ({is_kept})"))? {
                return Err(misfit(format!(
                    "the copy of {} would change a value of {} that {FOR_OLDER_VERSIONS}read: UPDATE \
                     such values yourself, or retire those versions",
                    self.from.names.table(self.old.id),
                    known.name
                )));
            }
        }
        Ok(())
    }

    /// Up to 0.3.0, a hidden `ANY` column stayed so when its table ceased to be `STRICT`, where that
    /// type makes numbers of what it can.
    fn refuse_conversion(&self, source: &str) -> rusqlite::Result<()> {
        let kept = self.way.goal.table(self.old.id).filter(|_| self.way.spares);
        for id in kept.into_iter().flat_map(|table| &table.columns).map(|column| column.id) {
            let Some((old, new)) = self.old.column(id).zip(self.new.column(id)) else { continue };
            let affinity = self.new.affinity(new, None);
            if new.retyped
                || new.generated.is_some()
                || self.in_replacement(id).is_some()
                || (self.old.affinity(old, None), affinity) != (Affinity::None, Affinity::Numeric)
                || old.declared_type != new.declared_type
            {
                continue;
            }
            let name = self.old_name(id);
            let same = same_value(&name, &affinity.stored(&name));
            if self.finds(&format!("{source} WHERE NOT {same}"))? {
                return Err(misfit(format!(
                    "the copy of {} would make numbers of values that {FOR_OLDER_VERSIONS}read in a \
                     dropped ANY column: UPDATE such values yourself, or retire those versions",
                    self.from.names.table(self.old.id)
                )));
            }
        }
        Ok(())
    }

    fn finds(&self, source: &str) -> rusqlite::Result<bool> {
        self.connection.prepare(&format!("SELECT 1 FROM {source}"))?.exists([])
    }

    fn default(&self, column: &StoredColumn) -> String {
        self.new.default(column, None).unwrap_or_else(|| "NULL".to_owned())
    }

    /// SQL for whether the replacement has the old value, as its type stores that.
    fn is_converted(&self, column: &StoredColumn, old: &str, new: &str) -> String {
        format!("+{new} IS ({}) COLLATE BINARY", self.new.affinity(column, None).convert(old))
    }

    /// What a merge puts in the [`written`] column for `column`.
    fn as_written(&self, column: &StoredColumn, merge: &Merge) -> Option<String> {
        let new =
            self.in_replacement(column.id).filter(|_| merge.unchanged.contains(&column.id))?;
        let old = format!("old.{}", self.old_name(self.old.column(column.id)?.id));
        let earlier = self.old.column(written(column.id));
        let earlier =
            earlier.map_or("NULL".to_owned(), |it| format!("old.{}", self.old_name(it.id)));
        Some(format!(
            "CASE WHEN {} THEN coalesce({earlier}, CASE WHEN NOT {} THEN {old} END) END",
            self.is_converted(column, &old, &new),
            same_value(&old, &new)
        ))
    }

    /// `added` is what rows from before the column show.
    fn value(&self, column: &StoredColumn, added: Value, parameters: &mut Vec<Value>) -> String {
        let old = self.old.column(column.id).map(|_| format!("old.{}", self.old_name(column.id)));
        let default = || self.default(column);
        let converted = written_for(column.id).and_then(|id| self.new.column(id));
        if let Some((converted, merge)) = converted.zip(self.merge)
            && self.in_replacement(converted.id).is_some()
        {
            return self.as_written(converted, merge).unwrap_or_else(default);
        }
        let earlier = self.merge.filter(|merge| merge.earlier.is_some());
        let is_unchanged = earlier.is_some_and(|merge| merge.unchanged.contains(&column.id));
        match (self.in_replacement(column.id), old) {
            // An earlier format puts back at once what the replacement converted.
            (Some(new), Some(old)) if column.retyped && is_unchanged => {
                let is_converted = self.is_converted(column, &old, &new);
                format!("CASE WHEN {is_converted} THEN {old} ELSE {new} END")
            }
            (Some(new), _) => new,
            (None, Some(old)) if self.merge.is_some() => {
                format!("CASE WHEN {} THEN {old} ELSE {} END", self.has_old_row(), default())
            }
            (None, Some(old)) => old,
            (None, None) if has_computed_default(column) => default(),
            (None, None) => {
                parameters.push(added);
                "?".to_owned()
            }
        }
    }

    /// Notes the keys at which the old table, as history shows it, and the new one differ.
    fn compare(&self, target: &str, touched: &mut Touched) -> rusqlite::Result<()> {
        let captured = |shape: &NamedStorage| -> Captured {
            shape.lens.table(&shape.names.table(self.old.id)).expect("a stored table").clone()
        };
        let (before, after) = (captured(self.from), captured(self.to));
        let (old_key, new_key) = (self.from.key(self.old, "old"), self.to.key(self.new, "new"));
        let mut same = match (&self.old.key, &self.new.key) {
            (TreeKey::WithoutRowid(old), TreeKey::WithoutRowid(new)) if old == new => {
                // A key may have another collation than its column, and serves only that one.
                let mut select = self.connection.prepare(
                    "SELECT coll FROM temp.pragma_index_xinfo(?1, 'main') WHERE key
                     UNION SELECT coll FROM temp.pragma_index_xinfo(?2, 'main') WHERE key",
                )?;
                let mut endings = vec![String::new()];
                for collation in select.query_map([&*before.name, target], |row| row.get(0))? {
                    let collation: String = collation?;
                    endings.push(format!(" COLLATE {}", quote(&collation)));
                }
                let mut terms = Vec::new();
                for ((a, b), id) in old_key.iter().zip(&new_key).skip(1).zip(old) {
                    terms.push(format!("{a} = {b}"));
                    // If it is retyped, each table's key serves only values of its own type.
                    let [was, is] =
                        [self.old, self.new].map(|it| Some(it.affinity(it.column(*id)?, None)));
                    if let Some((was, is)) = was.zip(is).filter(|(was, is)| was != is) {
                        terms.push(format!("{a} = {}", was.stored(b)));
                        terms.push(format!("{b} = {}", is.stored(a)));
                    }
                }
                terms
                    .iter()
                    .flat_map(|term| endings.iter().map(move |it| format!("{term}{it}")))
                    .collect()
            }
            (TreeKey::WithoutRowid(_), _) | (_, TreeKey::WithoutRowid(_)) => vec!["0".to_owned()],
            _ => vec![format!("{} = {}", old_key[0], new_key[0])],
        };
        // The value that a row will have if nothing else happens to it.
        let lasting = |table: &StoredTable, shape: &NamedStorage, alias: &str, id| {
            let named = |id| format!("{alias}.{}", quote(&shape.names.column(table.id, id)));
            match table.column(written(id)).filter(|_| table.converts_unseen()) {
                Some(written) => format!("coalesce({}, {})", named(written.id), named(id)),
                None => named(id),
            }
        };
        let columns = self.new.columns.iter().filter(|it| written_for(it.id).is_none());
        for column in columns.filter(|it| it.generated != Some(Generated::Virtual)) {
            let old = match self.old.column(column.id) {
                Some(_) => lasting(self.old, self.from, "old", column.id),
                None => literal(self.connection, &column.added_default)?,
            };
            let new = lasting(self.new, self.to, "new", column.id);
            // Nothing else tells -0.0 from 0.0.
            let [was, is] = [&old, &new].map(|value| format!("(atan2({value}, -1) < 0)"));
            same.push(format!(
                "({} AND (typeof({old}) <> 'real' OR {was} IS {is}))",
                same_value(&old, &new)
            ));
        }
        let (old, new) = (quote(&before.name) + " AS old", quote(target) + " AS new");
        let only_in = |key: Vec<String>, this: &str, other: &str| {
            let (key, same) = (commas(key), all_of(&same));
            format!(
                "SELECT {key} FROM {this} WHERE NOT EXISTS (SELECT 1 FROM {other} WHERE {same})"
            )
        };
        touched.add_selected(self.connection, &before, &only_in(old_key, &old, &new), true)?;
        touched.add_selected(self.connection, &after, &only_in(new_key, &new, &old), false)
    }
}

/// A chain of `AND`s would be as deep as the table is wide, and SQLite bounds the depth.
fn all_of(terms: &[String]) -> String {
    match terms.split_at(terms.len() / 2) {
        ([], one) => one.concat(),
        (left, right) => format!("({} AND {})", all_of(left), all_of(right)),
    }
}

fn literal(connection: &Connection, value: &Value) -> rusqlite::Result<String> {
    connection
        .query_row("SELECT '(' || quote(?) || ')'", [to_sqlite(value.as_ref())], |row| row.get(0))
}

fn has_computed_default(column: &StoredColumn) -> bool {
    column.first_default && column.default.as_ref().is_some_and(|default| !is_constant(default))
}

fn is_stored(column: &StoredColumn) -> bool {
    column.generated == Some(Generated::Stored)
}

fn renumbers(old: &StoredTable, new: &StoredTable) -> bool {
    old.key != new.key && new.key != TreeKey::Rowid
}

/// Whether a column stores by another affinity, as when a withdrawal takes back an `INTEGER PRIMARY KEY`.
fn converts_values(old: &StoredTable, new: &StoredTable) -> bool {
    new.columns.iter().filter(|it| !it.retyped).any(|column| {
        (old.column(column.id))
            .is_some_and(|was| was.retyped || old.affinity(was, None) != new.affinity(column, None))
    })
}

/// The columns that are redefined, and those that are generated from one of these.
pub fn changed_columns(old: &StoredTable, new: &StoredTable) -> Vec<ColumnId> {
    let meaning = |it: &'_ StoredColumn| {
        let kinds = [ClauseKind::Generated, ClauseKind::Collate];
        let clauses = it.clauses.iter().filter(|clause| kinds.contains(&clause.kind));
        (it.declared_type.clone(), Vec::from_iter(clauses.cloned()))
    };
    let is_redefined = |column: &StoredColumn| {
        old.column(column.id).is_some_and(|before| meaning(before) != meaning(column))
    };
    new.with_generated_from(
        new.columns.iter().filter(|it| is_redefined(it)).map(|it| it.id).collect(),
    )
}

/// Whether old rows get values or keys that history can't tell from the schema alone.
pub fn computes_values(old: &StoredTable, new: &StoredTable) -> bool {
    renumbers(old, new)
        || old.without_rowid() != new.without_rowid()
        || (new.columns.iter().any(is_stored) && !changed_columns(old, new).is_empty())
        || new.columns.iter().any(|column| match (column.generated, old.column(column.id)) {
            (Some(Generated::Stored), before) => {
                before.is_none_or(|it| it.clauses != column.clauses)
            }
            (None, None) => has_computed_default(column),
            _ => false,
        })
}
