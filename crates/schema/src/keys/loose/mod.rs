//! Keeps a dropped foreign key whole for the versions that have it, under writers that don't.
//!
//! A key with no action may not refuse such a writer, and a cascade would take the children of a
//! parent that is only saved again. So the writer's changes to parents are noted, and once its
//! transaction is over, the children follow their parent or are parted from it.

mod orphans;

use super::upkeep::is_refusal;
use super::{Dropped, ForeignKey, OnDelete};
use crate::describe::{from_sqlite, to_sqlite};
use crate::names::{Names, column_mark};
use crate::sql::affinity::Affinity;
use crate::sql::{as_written, commas, quote};
use crate::storage::{Storage, StoredColumn, StoredTable, TreeKey};
use crate::upgrade::{STOP_DEFERRING, without_triggers};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::{Connection, ErrorCode, Params, Row, params_from_iter};
use std::collections::BTreeSet;
use tidewater_model::schema::{Generated, Schema};
use tidewater_model::{TableId, ValueRef};
use tidewater_sqlite::has_deferred_violations;

/// The children may have no index, and each statement then reads them all.
const VALUES_TO_A_STATEMENT: usize = 4096;

/// A dropped foreign key that a writer's connection doesn't keep whole, in that writer's names.
#[derive(Clone, Debug)]
pub struct LooseKey {
    /// Its place among the stored version's dropped keys.
    number: u32,
    pub parent: TableId,
    /// Where the parent has the key's columns, or the inputs of its `formula`.
    pub places: Vec<usize>,
    /// The query that computes a key with a virtual column, for which SQLite reports no value.
    formula: Option<String>,
    pub is_rowid: bool,
    /// Whether 0.3.1 or earlier dropped it, and so may have left [`orphans`].
    pub may_have_orphans: bool,
    /// Whether the connection enforces it, so that only those need care.
    pub is_declared: bool,
    pub child: TableId,
    /// Where the child has the columns that its key rests on.
    pub child_places: Vec<usize>,
    /// Where it has those that tell its rows apart, if it has no rowids.
    pub identity_places: Vec<usize>,
    /// Their names, or the rowid's.
    identity: String,
    parent_name: String,
    child_name: String,
    columns: Vec<Joined>,
    /// Whether a child outlives its parent, with NULL for its key.
    empties: bool,
    has_triggers: bool,
}

/// A child's column and its parent's, which are compared by the parent's type and collation.
#[derive(Clone, Debug)]
struct Joined {
    child: String,
    parent: String,
    affinity: Affinity,
    collation: String,
}

/// What has become of a parent's key.
#[derive(Clone, Copy, Debug)]
pub enum Fate {
    Deleted,
    /// It comes with the old key's values, and then the new one's.
    Changed,
    /// SQLite has picked it as a new row's rowid. A key that the writer gives again means the same row.
    Picked,
    /// A row has taken it, while there may be orphans.
    Taken,
    /// A child has been given it, while there may be orphans. It comes with that child's identity.
    Claimed,
}

/// What one transaction has done to the parents of loose keys, in order.
#[derive(Debug, Default)]
pub struct Fates {
    /// Each with its key's number, and where its values end.
    list: Vec<(u32, Fate, usize)>,
    values: Vec<u8>,
}

impl Fates {
    pub fn note(&mut self, key: &LooseKey, fate: Fate, values: &[ValueRef<'_>]) {
        values.iter().for_each(|value| value.encode(&mut self.values));
        self.list.push((key.number, fate, self.values.len()));
    }

    /// Takes a parent's values at the key's places, before and after. A deleted row has none after.
    pub fn note_change(&mut self, key: &LooseKey, old: &[ValueRef<'_>], new: &[ValueRef<'_>]) {
        self.note_values(key, [old, new], key.formula.is_some());
    }

    fn note_values(&mut self, key: &LooseKey, [old, new]: [&[ValueRef<'_>]; 2], are_inputs: bool) {
        let is_key =
            |values: &[_]| !values.is_empty() && (are_inputs || !values.contains(&ValueRef::Null));
        if is_key(old) && old != new {
            match is_key(new) {
                true => self.note(key, Fate::Changed, &[old, new].concat()),
                false => self.note(key, Fate::Deleted, old),
            }
        }
    }

    /// Whether a parent has taken a key that orphans might have had.
    pub fn has_taken(&self) -> bool {
        self.list.iter().any(|it| matches!(it.1, Fate::Taken))
    }

    /// Those of one key, with its values in place of its formula's inputs.
    fn computed(
        &self,
        connection: &Connection,
        key: &LooseKey,
        formula: &str,
    ) -> rusqlite::Result<Self> {
        let (mut formula, mut computed) = (connection.prepare(formula)?, Self::default());
        for (fate, values) in self.of(key) {
            let values = Vec::from_iter(ValueRef::decode_all(values));
            if matches!(fate, Fate::Claimed) {
                computed.note(key, fate, &values);
                continue;
            }
            let mut keys = [Vec::new(), Vec::new()];
            for (result, inputs) in keys.iter_mut().zip(values.chunks(key.places.len())) {
                *result = formula
                    .query_row(params_from_iter(inputs.iter().map(|it| to_sqlite(*it))), encoded)?;
            }
            let [first, second] =
                keys.each_ref().map(|it| Vec::from_iter(ValueRef::decode_all(it)));
            match fate {
                Fate::Taken => computed.note(key, fate, &first),
                _ => computed.note_values(key, [&first, &second], false),
            }
        }
        Ok(computed)
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.list) + self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn truncate(&mut self, len: usize) {
        self.list.truncate(len);
        self.values.truncate(self.list.last().map_or(0, |last| last.2));
    }

    fn of(&self, key: &LooseKey) -> impl Iterator<Item = (Fate, &[u8])> {
        let starts = std::iter::once(0).chain(self.list.iter().map(|it| it.2));
        let its = self.list.iter().zip(starts).filter(|(it, _)| it.0 == key.number);
        its.map(|(&(_, fate, end), start)| (fate, &self.values[start..end]))
    }

    /// Brings the children in line. It needs an open transaction with foreign keys on, and may
    /// delete the parents of other loose keys. It fails with a constraint's error if children may not be parted.
    pub fn settle(&self, connection: &Connection, keys: &[LooseKey]) -> rusqlite::Result<()> {
        for key in keys.iter().filter(|key| self.of(key).next().is_some()) {
            let computed = key.formula.as_ref().map(|it| self.computed(connection, key, it));
            let computed = computed.transpose()?;
            let settle = || key.settle(connection, computed.as_ref().unwrap_or(self));
            if key.has_triggers { without_triggers(connection, settle) } else { settle() }?;
        }
        // A database's own deferred key to a dropped table may not refuse the writer either.
        match has_deferred_violations(connection) {
            true => connection.execute_batch(STOP_DEFERRING),
            false => Ok(()),
        }
    }
}

impl LooseKey {
    /// Those of the `dropped` keys that `writer` lacks, and that its `storage` doesn't declare, with any that
    /// may have orphans.
    pub(crate) fn among(dropped: &[Dropped], storage: &Storage, writer: &Schema) -> Vec<Self> {
        if dropped.is_empty() {
            return Vec::new();
        }
        let (names, former) = (Names::of(writer), Vec::from_iter(ForeignKey::former(storage)));
        let is_loose = |key: &ForeignKey| {
            key.is_dropped_in(writer) && !former.iter().any(|it| it.joins_as(key))
        };
        let all = dropped.iter().zip(0..).filter_map(|(it, number)| {
            let is_declared = !is_loose(&it.key);
            (it.may_have_orphans || !is_declared).then_some(())?;
            Some(Self { is_declared, ..Self::new(it, number, storage, &names)? })
        });
        all.collect()
    }

    fn new(dropped: &Dropped, number: u32, storage: &Storage, names: &Names) -> Option<Self> {
        let (key, with_table) = (&dropped.key, dropped.with_table);
        let (child, parent) = (storage.table(key.child)?, storage.table(key.parent)?);
        let referred = key.parent_columns.iter().map(|id| parent.column(*id));
        let referred: Vec<_> = referred.collect::<Option<_>>()?;
        let (places, formula) = reported(parent, &referred);
        let referring = Vec::from_iter(key.columns.iter().filter_map(|id| child.column(*id)));
        let (identity_places, identity) = identity(child, names);
        let columns = key.columns.iter().zip(&referred).map(|(id, column)| Joined {
            child: quote(&names.column(child.id, *id)),
            parent: quote(&names.column(parent.id, column.id)),
            affinity: parent.affinity(column, None),
            collation: column.collation(),
        });
        let cascades = with_table && key.on_delete() == OnDelete::Cascade;
        let empties = !cascades && key.takes_null(child);
        ((empties || with_table) && !places.is_empty()).then_some(Self {
            number,
            parent: parent.id,
            is_rowid: matches!(parent.key, TreeKey::RowidAlias(id) if key.parent_columns == [id]),
            parent_name: quote(&names.table(parent.id)),
            child_name: quote(&names.table(child.id)),
            columns: columns.collect(),
            places,
            formula,
            may_have_orphans: dropped.may_have_orphans,
            is_declared: false,
            child: child.id,
            child_places: reported(child, &referring).0,
            identity_places,
            identity,
            empties,
            has_triggers: storage.triggers.iter().any(|it| it.table == child.id),
        })
    }

    fn settle(&self, connection: &Connection, fates: &Fates) -> rusqlite::Result<()> {
        if fates.has_taken() {
            self.part_orphans(connection, fates)?;
        }
        if self.is_declared {
            return Ok(());
        }
        // The keys that were deleted, and those of them that other rows have taken since.
        let (mut deleted, mut taken) = (BTreeSet::new(), Vec::new());
        for (fate, values) in fates.of(self) {
            match fate {
                Fate::Deleted => _ = deleted.insert(values),
                Fate::Picked => taken.extend(deleted.take(values)),
                Fate::Taken | Fate::Claimed => {}
                Fate::Changed => {
                    taken.extend(deleted.take(self.split(values).1));
                    self.part(connection, &std::mem::take(&mut taken), "1")?;
                    self.follow(connection, values)?;
                }
            }
        }
        self.part(connection, &taken, "1")?;
        self.part(connection, &Vec::from_iter(deleted), &self.is_missing())
    }

    /// The first key among these values, and the rest.
    fn split<'v>(&self, values: &'v [u8]) -> (&'v [u8], &'v [u8]) {
        let mut first = Vec::new();
        ValueRef::decode_all(values).take(self.columns.len()).for_each(|it| it.encode(&mut first));
        values.split_at(first.len())
    }

    /// Whether no parent has the key in the row `gone`.
    fn is_missing(&self) -> String {
        let same = self.columns.iter().zip(1..).map(|(it, n)| {
            format!("parent.{} = {}", it.parent, it.affinity.stored(&format!("gone.column{n}")))
        });
        let same = Vec::from_iter(same).join(" AND ");
        format!("NOT EXISTS (SELECT 1 FROM main.{} parent WHERE {same})", self.parent_name)
    }

    /// Parts the children from each of these keys for which `condition` holds.
    fn part(
        &self,
        connection: &Connection,
        keys: &[&[u8]],
        condition: &str,
    ) -> rusqlite::Result<()> {
        keys.chunks(VALUES_TO_A_STATEMENT / self.columns.len()).try_for_each(|keys| {
            let among = self.is_among(keys.len(), condition);
            insist(connection, &format!("{} WHERE {among}", self.parting()), keys)
        })
    }

    /// The statement that parts children, up to its `WHERE`.
    fn parting(&self) -> String {
        let emptied = commas(self.columns.iter().map(|it| format!("{} = NULL", it.child)));
        match self.empties {
            true => format!("UPDATE OR IGNORE main.{} SET {emptied}", self.child_name),
            false => format!("DELETE FROM main.{}", self.child_name),
        }
    }

    /// Whether a child has one of so many bound keys, and `condition` holds for that one.
    fn is_among(&self, keys: usize, condition: &str) -> String {
        let (own, typed) = (self.childs_key(), self.typed("gone.column"));
        let rows = commas(vec![format!("({})", commas(vec!["?"; self.columns.len()])); keys]);
        format!("({own}) IN (SELECT {typed} FROM (VALUES {rows}) gone WHERE {condition})")
    }

    fn follow(&self, connection: &Connection, old_and_new: &[u8]) -> rusqlite::Result<()> {
        let new = self.columns.iter().zip(self.columns.len() + 1..);
        let new = commas(new.map(|(it, n)| format!("{} = ?{n}", it.child)));
        let (child, own, old) = (&self.child_name, self.childs_key(), self.typed("?"));
        let update = format!("UPDATE OR IGNORE main.{child} SET {new} WHERE ({own}) = ({old})");
        insist(connection, &update, &[old_and_new])
    }

    fn childs_key(&self) -> String {
        commas(self.columns.iter().map(|it| format!("{} COLLATE {}", it.child, it.collation)))
    }

    /// Values that are numbered from 1, with the parent's types.
    fn typed(&self, prefix: &str) -> String {
        let numbered = self.columns.iter().zip(1..);
        commas(numbered.map(|(it, n)| it.affinity.stored(&format!("{prefix}{n}"))))
    }
}

/// The places of the values that SQLite reports for a key. If it has a virtual column, those are its
/// inputs, and come with the query that computes it from them.
fn reported(table: &StoredTable, key: &[&StoredColumn]) -> (Vec<usize>, Option<String>) {
    let place = |column: &&StoredColumn| table.columns.iter().position(|it| it.id == column.id);
    if key.iter().all(|it| it.generated != Some(Generated::Virtual)) {
        return (key.iter().filter_map(place).collect(), None);
    }
    let inputs = table.inputs(&commas(key.iter().map(|it| column_mark(table.id, it.id))));
    let results = commas(key.iter().map(|it| computing(table, it, &inputs)));
    (inputs.iter().filter_map(place).collect(), Some(format!("SELECT {results}")))
}

/// SQL for a column's value, where `inputs` are bound in order.
fn computing(table: &StoredTable, column: &StoredColumn, inputs: &[&StoredColumn]) -> String {
    let value = match column.formula() {
        Some(formula) => table.with_values(&formula, |it, _, _| computing(table, it, inputs)),
        None => format!("?{}", 1 + inputs.iter().take_while(|it| it.id != column.id).count()),
    };
    let value = table.affinity(column, None).stored(&as_written(&value));
    match &*column.collation() {
        "BINARY" => value,
        collation => format!("{value} COLLATE {collation}"),
    }
}

/// The places and names of the columns that tell a table's rows apart.
fn identity(table: &StoredTable, names: &Names) -> (Vec<usize>, String) {
    let TreeKey::WithoutRowid(key) = &table.key else {
        return (Vec::new(), table.rowid_name(names));
    };
    let places = key.iter().filter_map(|id| table.columns.iter().position(|it| it.id == *id));
    (places.collect(), commas(key.iter().map(|id| quote(&names.column(table.id, *id)))))
}

/// Runs a statement on children, which no key to their table may hold back: the newest version lacks
/// what that refers to. Such a key's actions apply, unless they fail too.
fn insist(connection: &Connection, sql: &str, keys: &[&[u8]]) -> rusqlite::Result<()> {
    let run = || connection.execute(sql, bound(keys)).map(drop);
    let is_refused = || match run() {
        Err(error) if is_refusal(&error) => Err(error),
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation) => Ok(true),
        done => done.map(|()| false),
    };
    if is_refused()? {
        connection.execute_batch("PRAGMA defer_foreign_keys = ON")?;
        if is_refused()? {
            connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
            let last = is_refused();
            connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, true).and(last)?;
        }
        connection.execute_batch(STOP_DEFERRING)?;
    }
    Ok(())
}

fn bound(encoded: &[&[u8]]) -> impl Params {
    params_from_iter(encoded.iter().flat_map(|bytes| ValueRef::decode_all(bytes)).map(to_sqlite))
}

fn encoded(row: &Row<'_>) -> rusqlite::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for at in 0..row.as_ref().column_count() {
        from_sqlite(row.get_ref(at)?).encode(&mut bytes);
    }
    Ok(bytes)
}
