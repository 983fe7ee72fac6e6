//! Puts one table's cells and rows back in a copy of the database, and lists those that stay.

use super::later::{Fate, Later};
use super::left::Left;
use super::table::{Change, Id, Part, Row, UpgradedTable, digest};
use super::{Undo, parameters};
use crate::failed;
use crate::releases::is_blank;
use crate::routes::restore::control::Running;
use rusqlite::{Connection, ErrorCode};
use std::collections::{BTreeSet, HashMap};
use tidewater_model::{Result, Value};
use tidewater_schema::Access;
use tidewater_schema::sql::{cause, commas, mentions, quote};

/// How many keys of saved rows a doubt names.
const SAVED_KEYS: usize = 20;

pub struct Reverting<'a> {
    pub rows: UpgradedTable<'a>,
    pub later: Later,
    /// What may hold the values of a dropped table or column. [`Part::Row`] stands for inserted rows.
    pub inherited: Vec<Part>,
    /// Likewise, what may hold the values of rows or cells that don't go back.
    pub held: BTreeSet<Part>,
    /// An index's triggers on another table read it, so its rows are deleted as late as can be.
    pub is_looked_up: bool,
    keeps_saved: bool,
    /// The rows whose going back breaks a constraint, with its message.
    refused: HashMap<u64, String>,
    /// Set once the search for those has been given up.
    all_refused: Option<String>,
    listed: usize,
    /// A table's own conflict clause could delete another row. Ours would hold for its triggers too.
    on_conflict: &'static str,
}

/// What one try has found.
#[derive(Default)]
pub struct Tried {
    pub left: Left,
    /// Unless this is empty, the copy is of no use.
    pub refused: Vec<(Id, String)>,
    /// The columns in which cells go back, and [`Part::Row`] if whole rows do.
    pub reverted: BTreeSet<Part>,
    /// Whether rows that the upgrade deleted come back, and whether those that it inserted go.
    pub inserts: bool,
    pub deletes: bool,
    pub saved: Saved,
    /// Whether something that the upgrade changed has been written since, or stays.
    pub is_partial: bool,
    /// Whether an earlier restore has put something back.
    pub has_undone: bool,
    /// Whether the old values of a cell that the upgrade set, and of a row that it deleted, don't go back.
    pub strands: [bool; 2],
    /// The columns that the upgrade added and filled.
    pub filled: Vec<usize>,
    /// The id that each row had that has come back under another rowid, by its new one.
    pub moved: HashMap<u64, Id>,
    /// Rows that may fit once the others have gone back, each with whether it is there now.
    waiting: Vec<(Id, bool, Row)>,
    /// Rows that have yet to be deleted.
    doomed: Vec<Id>,
    /// How many rows with no key were taken to be back already, by their values.
    seen: HashMap<u64, u32>,
}

/// The rows that go back, though a client may have set them to the values that the upgrade had left.
#[derive(Default)]
pub struct Saved {
    pub count: usize,
    pub keys: Vec<Id>,
}

impl Tried {
    /// What the undo writes to the table.
    pub fn writes(&self, rows: &UpgradedTable<'_>) -> Access {
        let id = rows.table.id;
        let is_set =
            |at: &usize| [Part::Cell(*at), Part::Row].iter().any(|it| self.reverted.contains(it));
        Access {
            tables: [id].into(),
            updates: (1..=rows.columns.len())
                .filter(is_set)
                .map(|at| (id, rows.column(at).id))
                .collect(),
            inserts: self.inserts.then_some(id).into_iter().collect(),
            removes: self.deletes.then_some(id).into_iter().collect(),
            ..Access::default()
        }
    }
}

impl<'a> Reverting<'a> {
    pub fn new(
        rows: UpgradedTable<'a>,
        later: Later,
        Undo { listed, keeps_saved, .. }: Undo<'_>,
    ) -> Self {
        let on_conflict = if mentions(&rows.table.sql, "CONFLICT") { "OR ABORT" } else { "" };
        Self {
            rows,
            later,
            inherited: Vec::new(),
            is_looked_up: false,
            held: BTreeSet::new(),
            keeps_saved,
            refused: HashMap::new(),
            all_refused: None,
            listed,
            on_conflict,
        }
    }

    fn is_refused(&self, id: &Id) -> bool {
        self.all_refused.is_some() || self.refused.contains_key(&id.digest())
    }

    /// Leaves a row as it is in later tries, or else all rows. Says whether that is news.
    pub fn refuse(&mut self, id: &Id, why: String, all: bool) -> bool {
        if self.is_refused(id) {
            return false;
        }
        self.all_refused =
            all.then(|| format!("too many of the table's rows depend on one with: {why}"));
        self.refused.insert(id.digest(), why).is_none()
    }

    pub fn try_in(&self, [current, wanted]: [&Connection; 2], running: &Running) -> Result<Tried> {
        let mut tried = Tried::default();
        self.rows.each_change(|change| {
            running.check()?;
            let now = self.rows.now.find(current, &change.id)?;
            let Some((now, target)) = self.judge(&change, now, &mut tried) else { return Ok(()) };
            tried.inserts |= now.is_none();
            tried.deletes |= target.is_none();
            if self.later.may_have_chosen(&change) {
                tried.saved.count += 1;
                tried
                    .saved
                    .keys
                    .extend((tried.saved.count <= SAVED_KEYS).then(|| change.id.clone()));
            }
            let failure = match (&now, &target) {
                (_, None) if self.is_looked_up => {
                    tried.doomed.push(change.id.clone());
                    None
                }
                (_, None) => self.delete(wanted, &change.id)?,
                (Some(now), Some(target)) => self.update(wanted, &change.id, [now, target])?,
                (None, Some(row)) if self.rows.has_rowid(wanted, &row[0])? => Some(String::new()),
                (None, Some(row)) => self.insert(wanted, row, &self.rows.defaulted)?,
            };
            match (failure, target) {
                (Some(_), Some(row)) => tried.waiting.push((change.id, now.is_some(), row)),
                (Some(why), None) => tried.refused.push((change.id, why)),
                (None, _) => {}
            }
            Ok(())
        })?;
        if !tried.waiting.is_empty() {
            self.finish_deletes(wanted, &mut tried)?;
            self.try_waiting(wanted, &mut tried)?;
        }
        Ok(tried)
    }

    pub fn finish_deletes(&self, wanted: &Connection, tried: &mut Tried) -> Result<()> {
        for id in tried.doomed.drain(..) {
            tried.refused.extend(self.delete(wanted, &id)?.map(|why| (id, why)));
        }
        Ok(())
    }

    /// Whether putting a part back would overwrite a value in one of the places that are `listed`.
    fn overwrites(&self, change: &Change, part: Part, is_listed: impl Fn(&Part) -> bool) -> bool {
        let Some(new) = &change.new else { return false };
        let holds = |at: usize| is_listed(&Part::Cell(at)) && !is_blank(new[at].as_ref());
        match part {
            Part::Cell(at) => holds(at),
            Part::Row if change.old.is_none() => is_listed(&part),
            Part::Row => self.rows.cells(change).any(holds),
        }
    }

    /// Rows that trade unique values can only go back together.
    fn try_waiting(&self, wanted: &Connection, tried: &mut Tried) -> Result<()> {
        for (id, ..) in tried.waiting.iter().filter(|(_, is_there, _)| *is_there) {
            tried.refused.extend(self.delete(wanted, id)?.map(|why| (id.clone(), why)));
        }
        tried.waiting.sort_by_key(|(_, is_there, _)| !is_there);
        for (id, is_there, mut row) in tried.waiting.drain(..) {
            let moves = !self.rows.has_id && self.rows.has_rowid(wanted, &row[0])?;
            if moves {
                row[0] = Value::Null;
            }
            let defaulted = if is_there { &[][..] } else { &self.rows.defaulted };
            if let Some(why) = self.insert(wanted, &row, defaulted)? {
                tried.refused.push((id, why));
            } else if moves && id.is_rowid() {
                tried
                    .moved
                    .insert(Id::Rowid([Value::Integer(wanted.last_insert_rowid())]).digest(), id);
            }
        }
        Ok(())
    }

    /// The row as it is and as it is to be, if those differ.
    fn judge(
        &self,
        change: &Change,
        mut now: Option<Row>,
        tried: &mut Tried,
    ) -> Option<(Option<Row>, Option<Row>)> {
        let filled = Vec::from_iter(self.rows.cells(change).filter(|at| self.rows.is_added(*at)));
        let is_held = self.later.is_rekeyed && !filled.is_empty();
        for place in filled {
            tried.filled.extend((!tried.filled.contains(&place)).then_some(place));
        }
        let (mut back, mut left) = (Vec::new(), Vec::new());
        let is_keyless = change.id.is_rowid() && change.new.is_none();
        for part in self.later.parts(&self.rows, change) {
            let is_back = part.is_alike(change.old.as_ref(), now.as_ref());
            let fate = self.later.fate(self.rows.table, change, part, now.as_ref());
            tried.is_partial |= fate == Fate::Written && !is_keyless;
            tried.has_undone |= matches!(fate, Fate::Undone | Fate::Settled);
            match fate {
                Fate::Undone | Fate::Settled => {}
                _ if is_keyless => match self.fate_by_values(change, tried) {
                    Fate::Intact if !is_back => back.push(part),
                    Fate::Intact | Fate::Written => left.push(part),
                    Fate::Undone | Fate::Settled => {}
                },
                // The row that was deleted since may be one that would come back under its old key.
                Fate::Written if self.later.is_rekeyed => left.push(part),
                _ if is_back => {}
                Fate::Intact if !is_held => back.push(part),
                _ => left.push(part),
            }
        }
        // Whatever has its rowid now is another row.
        now = now.filter(|_| !is_keyless);
        let refusal = self.refused.get(&change.id.digest()).or(self.all_refused.as_ref());
        let mut why = refusal.filter(|_| !back.is_empty()).map(String::as_str);
        if self.keeps_saved && !back.is_empty() && self.later.may_have_chosen(change) {
            why = Some("a client has saved it since");
        }
        left.extend(back.extract_if(.., |_| why.is_some()));
        let mut keep = |is_listed: &dyn Fn(&Part) -> bool, reason| {
            for part in back.extract_if(.., |it| self.overwrites(change, *it, is_listed)) {
                left.push(part);
                why = Some(reason);
            }
        };
        keep(
            &|it| self.inherited.contains(it),
            "it may be all that is left of a dropped table or column",
        );
        keep(&|it| self.held.contains(it), "it may be the only copy of a value that can't go back");
        if !left.is_empty() {
            let why = why.unwrap_or(match (&change.new, &now) {
                _ if is_keyless => "a row with its values has been inserted since",
                (None, _) => "its key has been used since",
                (_, None) => "it has been deleted since",
                _ => "it has been written since",
            });
            tried.left.add((&self.rows, self.listed), (change, now.as_ref()), &left, why);
            tried.is_partial = true;
            tried.strands[usize::from(change.new.is_none())] |= change.old.is_some();
        }
        tried.reverted.extend(&back);
        let mut target = now.clone();
        for part in &back {
            match (part, target.as_mut().zip(change.old.as_ref())) {
                (Part::Cell(place), Some((row, old))) => row[*place] = old[*place].clone(),
                (Part::Row, Some((row, old))) => row[1..].clone_from_slice(&old[1..]),
                (_, None) => target.clone_from(&change.old),
            }
        }
        (!back.is_empty()).then_some((now, target))
    }

    /// For a deleted row with no key. Each later insert of its values may be of one such row.
    fn fate_by_values(&self, change: &Change, tried: &mut Tried) -> Fate {
        let values = digest(change.old.as_ref().map_or(&[], |old| &old[1..]));
        let inserts = self.later.inserts_of(values);
        if inserts.in_all == 0 {
            return Fate::Intact;
        }
        match *tried.seen.entry(values).and_modify(|seen| *seen += 1).or_insert(1) {
            seen if seen <= inserts.by_restores => Fate::Undone,
            seen if seen <= inserts.in_all => Fate::Written,
            _ => Fate::Intact,
        }
    }

    fn delete(&self, file: &Connection, id: &Id) -> Result<Option<String>> {
        let (table, test) = (quote(&self.rows.table.name), self.rows.now.test(id));
        run(file, &format!("DELETE FROM {table} WHERE {test}"), id.values())
    }

    fn update(&self, file: &Connection, id: &Id, [now, row]: [&Row; 2]) -> Result<Option<String>> {
        let (mut values, mut sets) = (id.values().to_vec(), Vec::new());
        for place in (1..row.len()).filter(|at| !Part::Cell(*at).is_alike(Some(now), Some(row))) {
            values.push(row[place].clone());
            sets.push(format!("{} = ?{}", quote(&self.rows.column(place).name), values.len()));
        }
        let (table, test) = (quote(&self.rows.table.name), self.rows.now.test(id));
        let sql = format!("UPDATE {} {table} SET {} WHERE {test}", self.on_conflict, commas(sets));
        run(file, &sql, &values)
    }

    fn insert(&self, file: &Connection, row: &Row, defaulted: &[usize]) -> Result<Option<String>> {
        let first = usize::from(self.rows.table.without_rowid || self.rows.has_id);
        let named = |place| match place {
            0 => (self.rows.now.rowid.to_owned(), row[0].clone()),
            _ => (quote(&self.rows.column(place).name), row[place].clone()),
        };
        let (names, values): (Vec<_>, Vec<_>) =
            (first..row.len()).filter(|at| !defaulted.contains(at)).map(named).unzip();
        let (table, places) = (quote(&self.rows.table.name), commas(vec!["?"; values.len()]));
        let (on_conflict, names) = (self.on_conflict, commas(names));
        run(file, &format!("INSERT {on_conflict} INTO {table}({names}) VALUES ({places})"), &values)
    }
}

/// Gives the cause if the row doesn't fit.
fn run(file: &Connection, sql: &str, values: &[Value]) -> Result<Option<String>> {
    let Err(error) = file.prepare_cached(sql).map_err(failed)?.execute(parameters(values)) else {
        return Ok(None);
    };
    match error.sqlite_error_code() {
        // The last is what an index's expression gives, as for text that isn't JSON.
        Some(ErrorCode::ConstraintViolation | ErrorCode::TypeMismatch | ErrorCode::Unknown) => {
            Ok(Some(cause(&error)))
        }
        _ => Err(failed(error)),
    }
}
