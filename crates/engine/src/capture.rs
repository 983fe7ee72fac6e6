//! Turns the rows that SQLite reports into changes, and forgets those that it rolls back.
//!
//! All that a rollback must undo is in one [`Mark`], and each savepoint keeps a copy.

use crate::earlier_types::EarlierTypes;
use crate::shape::Shape;
use crate::sqlite::RowChange;
use crate::upgrade::additions;
use std::sync::Arc;
use tidewater_model::changes::{Change, Changes, Key, Op, Row, UsedKey};
use tidewater_model::planted::planted;
use tidewater_model::schema::{Generated, Schema};
use tidewater_model::{Error, TableId, ValueRef, Version};
use tidewater_schema::{Captured, Fate, Fates, Lens, LooseKey};

/// Room for most rows, so that a buffer doesn't double its way up from nothing.
const USUAL_ROW_BYTES: usize = 512;

#[derive(Default)]
pub struct Capture {
    /// The idempotency key that the call has stored.
    pub used_key: Option<UsedKey>,
    pub lens: Option<Arc<Lens>>,
    pub mode: Mode,
    pub checks: Checks,
    pub earlier_types: EarlierTypes,
    pub now: Mark,
    /// A virtual table's settings changed. It may remember that even after a rollback.
    pub reconfigured: bool,
    /// What the transaction has done to the parents of the lens's loose keys.
    pub fates: Fates,
    /// Whether the database may still have children that 0.3.1 or earlier left behind.
    pub seeks_orphans: bool,
    /// The first release whose [additions] it watches for writes.
    pub watches_from: Option<Version>,
    /// At the start of the transaction.
    start: Mark,
    savepoints: Vec<Mark>,
    uncommitted: Vec<u8>,
    committed: Vec<u8>,
    encoder: Encoder,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Mode {
    #[default]
    Off,
    On,
    /// DDL is running. Tables that it makes are unknown yet, and are read whole afterwards.
    KnownTables,
}

/// What to do about values that a locked app would refuse.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Checks {
    #[default]
    Skip,
    /// The app is open, but may be locked before this transaction commits.
    Remember,
    Enforce,
}

#[derive(Clone)]
pub struct Mark {
    bytes: usize,
    fates: usize,
    pub shape: Arc<Shape>,
    /// Whether something has changed that a connection remembers, so the fingerprint is stale.
    pub reshaped: bool,
    /// The first write that a locked app refuses.
    pub breach: Option<Error>,
    /// Rows that FTS5 wrote into in place. Their new bytes were not reported.
    pub overwritten: Vec<(TableId, i64)>,
    /// The newest release to whose additions it has written, among those that are watched.
    pub written_release: Option<Version>,
}

impl Default for Mark {
    fn default() -> Self {
        // Each call counts on it, so threads that shared one would slow each other.
        thread_local!(static EMPTY: Arc<Shape> = Arc::default());
        Self::at_start(EMPTY.with(Arc::clone))
    }
}

impl Mark {
    fn at_start(shape: Arc<Shape>) -> Self {
        let (breach, overwritten, written_release) = Default::default();
        Self { bytes: 0, fates: 0, shape, reshaped: false, breach, overwritten, written_release }
    }
}

impl Capture {
    pub fn start_from(&mut self, shape: Arc<Shape>) {
        self.start = Mark::at_start(shape);
        self.now = self.start.clone();
    }

    pub fn bytes(&self) -> usize {
        self.committed.len() + self.uncommitted.len()
    }

    pub fn breach_of_lock(&self) -> Option<&Error> {
        self.now.breach.as_ref().filter(|_| self.checks == Checks::Enforce)
    }

    /// Returns how many bytes it took, or `None` if the change could not be captured.
    pub fn row_changing(&mut self, change: &RowChange<'_>) -> Option<usize> {
        // `sqlite_sequence` mostly changes unreported, so it is compared instead.
        if self.mode == Mode::Off || change.table.starts_with(b"sqlite_") {
            return Some(0);
        }
        let name = str::from_utf8(change.table).ok()?;
        let lens = self.lens.as_deref();
        let Some(table) = lens.and_then(|lens| lens.table(name)).or(self.now.shape.own_table(name))
        else {
            return (self.mode == Mode::KnownTables).then_some(0);
        };
        if self.now.shape.configures_virtual_table(name) {
            (self.now.reshaped, self.reconfigured) = (true, true);
        }
        if let Some(lens) = lens
            && self.checks != Checks::Skip
            && self.now.breach.is_none()
            && table.id.belongs_to_app()
        {
            self.now.breach = first_breach(lens, &mut self.earlier_types, table, change);
        }
        if let Some((lens, watched)) = lens.zip(self.watches_from) {
            let found = &mut self.now.written_release;
            let first = found.map_or(watched, Version::next);
            *found = additions::written_by(change, table, lens, &self.now.shape, first).or(*found);
        }
        if change.is_blob_write() {
            self.now.overwritten.push((table.id, change.old_rowid));
        }
        for key in lens.iter().flat_map(|it| it.loose_keys()) {
            let seeks_orphans = self.seeks_orphans && key.may_have_orphans;
            if key.parent == table.id && (seeks_orphans || !key.is_declared) {
                note_fate(&mut self.fates, key, table, change)?;
            }
            if seeks_orphans && change.op != Op::Delete && change.has_foreign_keys_on() {
                note_new_key(&mut self.fates, key, table, change)?;
            }
        }
        let before = self.uncommitted.len();
        self.encoder.encode(table, change, &mut self.uncommitted)?;
        Some(self.uncommitted.len() - before)
    }

    /// Adds a row that SQLite did not report. `value` gives each column by its position.
    pub fn add<'v>(
        &mut self,
        table: &Captured,
        op: Op,
        rowid: i64,
        value: impl Fn(usize) -> Option<ValueRef<'v>>,
    ) -> Option<()> {
        self.encoder.put(table, op, rowid, &value, &mut self.uncommitted)
    }

    pub fn push(&mut self, change: Change<'_>) {
        change.encode(&mut self.uncommitted);
    }

    pub fn savepoint(&mut self, depth: usize) {
        (self.now.bytes, self.now.fates) = (self.uncommitted.len(), self.fates.len());
        self.savepoints.truncate(depth);
        // Any that are missing came before the transaction's first write.
        self.savepoints.resize(depth + 1, self.now.clone());
    }

    pub fn roll_back_to(&mut self, depth: Option<usize>) {
        if depth.is_some() && planted("capture-keeps-rolled-back-rows") {
            return;
        }
        self.now = depth.map_or(&self.start, |depth| &self.savepoints[depth]).clone();
        self.uncommitted.truncate(self.now.bytes);
        self.fates.truncate(self.now.fates);
    }

    pub fn commit(&mut self) {
        if self.committed.is_empty() {
            std::mem::swap(&mut self.committed, &mut self.uncommitted);
        }
        self.committed.append(&mut self.uncommitted);
        self.savepoints.clear();
        self.start_from(self.now.shape.clone());
    }

    pub fn table(&self, id: TableId) -> Option<Captured> {
        let of_app = self.lens.iter().flat_map(|lens| lens.tables()).find(|table| table.id == id);
        of_app.cloned().or_else(|| self.now.shape.own.followed.schema.table(id).map(Captured::from))
    }

    pub fn committed_shape(&self) -> &Arc<Shape> {
        &self.start.shape
    }

    pub fn take_uncommitted(&mut self) -> Changes {
        Changes(std::mem::take(&mut self.uncommitted).into())
    }

    pub fn has_committed(&self) -> bool {
        !self.committed.is_empty()
    }

    pub fn take_committed(&mut self) -> Changes {
        Changes(std::mem::take(&mut self.committed).into())
    }
}

fn note_fate(
    fates: &mut Fates,
    key: &LooseKey,
    parent: &Captured,
    change: &RowChange<'_>,
) -> Option<()> {
    if change.op == Op::Insert {
        if key.is_rowid && !fates.is_empty() && change.has_picked_rowid() {
            fates.note(key, Fate::Picked, &[ValueRef::Integer(change.new_rowid)]);
        }
    } else if change.has_foreign_keys_on() {
        let [old, new] = values_at(&key.places, parent, change)?;
        fates.note_change(key, &old, &new);
    }
    Some(())
}

/// Notes a parent or a child that gets a key which it didn't have.
fn note_new_key(
    fates: &mut Fates,
    key: &LooseKey,
    table: &Captured,
    change: &RowChange<'_>,
) -> Option<()> {
    if key.parent == table.id
        && let [old, new] = values_at(&key.places, table, change)?
        && old != new
    {
        fates.note(key, Fate::Taken, &new);
    }
    if key.child == table.id {
        let [old, new] = values_at(&key.child_places, table, change)?;
        let [was, is] = match table.without_rowid {
            true => values_at(&key.identity_places, table, change)?,
            false => [change.old_rowid, change.new_rowid].map(|it| vec![ValueRef::Integer(it)]),
        };
        if old != new || was != is {
            fates.note(key, Fate::Claimed, &is);
        }
    }
    Some(())
}

/// Before and after. A side on which there is no row has none.
fn values_at<'v>(
    places: &[usize],
    table: &Captured,
    change: &'v RowChange<'_>,
) -> Option<[Vec<ValueRef<'v>>; 2]> {
    let unless = |op| places.iter().filter(move |_| change.op != op);
    let old = unless(Op::Insert).map(|&at| as_read(table, at, change.old_value(at)));
    let new = unless(Op::Delete).map(|&at| as_read(table, at, change.new_value(at)));
    Some([old.collect::<Option<_>>()?, new.collect::<Option<_>>()?])
}

fn first_breach(
    lens: &Lens,
    earlier: &mut EarlierTypes,
    table: &Captured,
    change: &RowChange<'_>,
) -> Option<Error> {
    let columns = if change.op == Op::Delete { 0 } else { table.columns.len() };
    (0..columns).filter(|&column| is_stored(table, column)).find_map(|column| {
        let value = change.new_value(column)?;
        let breach = lens.check(table, column, value, change.depth()).err()?;
        let is_new = change.op == Op::Insert || change.old_value(column) != Some(value);
        (is_new && !earlier.allow(table, column, value)).then_some(breach)
    })
}

pub fn is_stored(table: &Captured, column: usize) -> bool {
    table.columns[column].generated != Some(Generated::Virtual)
}

/// Drops what a record's changes say about own tables and columns that are gone by its end.
pub fn without_dropped(changes: &Changes, own: &Schema) -> Changes {
    let (mut kept, mut row) = (Vec::new(), Vec::new());
    for change in changes.iter() {
        if change.table < TableId::FIRST_OWN {
            change.encode(&mut kept);
        } else if let Some(table) = own.table(change.table) {
            row.clear();
            for (column, value) in change.row.fields() {
                if table.columns.iter().any(|known| known.id == column) {
                    Row::push_field(&mut row, column, value);
                }
            }
            Change { row: Row(&row), ..change }.encode(&mut kept);
        }
    }
    Changes(kept.into())
}

/// Buffers that are used again for each row.
#[derive(Default)]
struct Encoder {
    key: Vec<u8>,
    row: Vec<u8>,
}

impl Encoder {
    fn encode(
        &mut self,
        table: &Captured,
        change: &RowChange<'_>,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let old = |column| change.old_value(column);
        let new = |column| change.new_value(column);
        if change.is_blob_write() {
            return self.put(table, Op::Update, change.old_rowid, &old, out);
        }
        // Keys are compared by their bytes: under NOCASE, 'a' to 'A' is still a new key.
        // Readers know a row by its declared key, even in a table that has rowids.
        let is_kept = |&column: &usize| {
            let [old, new] = [old(column), new(column)].map(|it| as_read(table, column, it));
            same_bytes(old, new)
        };
        let keeps_key = change.op == Op::Update
            && (table.without_rowid || change.old_rowid == change.new_rowid)
            && table.primary_key.iter().all(is_kept);
        if keeps_key {
            return self.put(table, Op::Update, change.new_rowid, &new, out);
        }
        if change.op != Op::Insert {
            self.put(table, Op::Delete, change.old_rowid, &old, out)?;
        }
        if change.op != Op::Delete {
            self.put(table, Op::Insert, change.new_rowid, &new, out)?;
        }
        Some(())
    }

    fn put<'v>(
        &mut self,
        table: &Captured,
        op: Op,
        rowid: i64,
        value: &impl Fn(usize) -> Option<ValueRef<'v>>,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let value = |position: usize| as_read(table, position, value(position));
        self.row.clear();
        self.row.reserve(USUAL_ROW_BYTES);
        for (position, column) in table.columns.iter().enumerate() {
            let wanted = op != Op::Delete || table.primary_key.contains(&position);
            if wanted && is_stored(table, position) {
                Row::push_field(&mut self.row, column.id, value(position)?);
            }
        }
        let mut key = Key::Rowid(rowid);
        if table.without_rowid {
            self.key.clear();
            for &position in &table.primary_key {
                value(position)?.encode(&mut self.key);
            }
            key = Key::Primary(&self.key);
        }
        out.reserve(USUAL_ROW_BYTES);
        Change { table: table.id, op, key, row: Row(&self.row) }.encode(out);
        Some(())
    }
}

/// SQLite stores a whole REAL as an integer, and doesn't always turn it back for the hook.
pub fn as_read<'v>(
    table: &Captured,
    column: usize,
    value: Option<ValueRef<'v>>,
) -> Option<ValueRef<'v>> {
    match value? {
        ValueRef::Integer(n) if table.columns[column].real => Some(ValueRef::Real(n as f64)),
        value => Some(value),
    }
}

fn same_bytes(a: Option<ValueRef<'_>>, b: Option<ValueRef<'_>>) -> bool {
    match (a, b) {
        (Some(ValueRef::Real(a)), Some(ValueRef::Real(b))) => a.to_bits() == b.to_bits(),
        _ => a == b,
    }
}
