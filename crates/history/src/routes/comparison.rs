//! Matches the tables and columns of two moments, and finds the rows that differ.
//!
//! A renamed table or column is compared with its old self, and so is a rebuilt one of the same name.

use super::former_names::FormerNames;
use super::holdings::{Held, Holdings, Kind, key_places};
use super::json;
use super::pairing::{Pairing, Row, Side};
use super::rules::{Renames, rules};
use crate::{Shared, items, taken};
use tidewater_lake::Database;
use tidewater_model::changes::Op;
use tidewater_model::schema::{Column, Generated, Object};
use tidewater_model::{ColumnId, Result, Value};

/// One table at both moments. It exists at one of them at least.
pub struct Pair<'a> {
    states: [&'a Database; 2],
    former: &'a FormerNames,
    pub old: Option<&'a Held>,
    pub new: Option<&'a Held>,
    /// Whether ids mean the same at both.
    pub same: bool,
    /// What `new` was called at the first moment, if it has taken the place of `old` since.
    pub stand_in: Option<&'a str>,
    /// Whether `old` is such a stand-in. The rows that it has gained show in the other pair.
    is_former_self: bool,
}

/// The columns that a table has at either moment: first those that users see at the second, then
/// its remnants, and last those that it has only at the first.
pub struct Lineup {
    /// What to ask a row of each moment for.
    pub columns: [Vec<Column>; 2],
    /// How many of them users see at the second moment, and how many are stored then.
    pub current: usize,
    pub compared: usize,
    /// Whether users saw each at the first moment, or `None` if it wasn't stored.
    pub was_seen: Vec<Option<bool>>,
    /// The places of the primary key.
    pub key: Vec<usize>,
}

pub fn pair_up<'a>(from: &'a Holdings, to: &'a Holdings, former: &'a FormerNames) -> Vec<Pair<'a>> {
    let states = [&from.state, &to.state];
    let pair = |old, new, same| Pair {
        states,
        former,
        old,
        new,
        same,
        stand_in: None,
        is_former_self: false,
    };
    let is_dropped = |held: &Held| held.kind == Kind::Dropped;
    let itself = |among: &'a Holdings, held: &Held| {
        let is_it = |it: &&Held| it.table.id == held.table.id && is_dropped(it) == is_dropped(held);
        among.tables.iter().find(is_it).filter(|_| from.state.db == to.state.db)
    };
    let gone = from.tables.iter().filter(|old| !is_dropped(old) && itself(to, old).is_none());
    let (mut gone, mut pairs) = (Vec::from_iter(gone), Vec::new());
    for new in &to.tables {
        let same = itself(from, new);
        let was_seen = || from.tables.iter().any(|old| old.table.id == new.table.id);
        // The rows of one that was dropped meanwhile count as deleted, whatever became of them.
        if is_dropped(new) && same.is_none() && was_seen() {
            continue;
        }
        let namesake = gone.iter().position(|gone| gone.name().eq_ignore_ascii_case(&new.name()));
        // The first moment may lie within a rebuild of an own table.
        let namesake = namesake.filter(|_| same.is_none() || !new.table.id.belongs_to_app());
        let former_self = same.filter(|_| namesake.is_some());
        let stand_in = former_self.map(|it| it.table.name.as_str());
        let old = namesake.map(|place| gone.remove(place)).or(same);
        let same = same.is_some() && stand_in.is_none();
        pairs.push(Pair { stand_in, ..pair(old, Some(new), same) });
        if former_self.is_some() {
            pairs.push(Pair { is_former_self: true, ..pair(former_self, Some(new), true) });
        }
    }
    pairs.extend(gone.into_iter().map(|old| pair(Some(old), None, false)));
    pairs
}

/// What became of tables and their columns, each as a sentence.
pub fn describe_tables(pairs: &[Pair<'_>], is_wanted: impl Fn(&Pair<'_>) -> bool) -> Vec<String> {
    let renames = Renames::of(pairs.iter().flat_map(Pair::names));
    let wanted = pairs.iter().filter(|pair| !pair.is_former_self && is_wanted(pair));
    wanted.flat_map(|pair| pair.describe(&renames)).collect()
}

/// What a pair of rows amounts to, if they differ in any of the first `compared` columns.
pub fn op_of([old, new]: &[Option<Side<'_>>; 2], compared: usize) -> Option<Op> {
    match (old, new) {
        (None, new) => new.as_ref().map(|_| Op::Insert),
        (_, None) => Some(Op::Delete),
        (Some(old), Some(new)) => {
            let changed = json::changed(Some(&old.values[..compared]), Some(&new.values));
            (!changed.is_empty()).then_some(Op::Update)
        }
    }
}

impl<'a> Pair<'a> {
    /// As it last was.
    pub fn held(&self) -> &'a Held {
        self.new.or(self.old).expect("a table at one moment")
    }

    /// What its rows are listed under.
    pub fn name(&self) -> String {
        match self.old.filter(|_| self.is_former_self) {
            Some(old) => format!("{} (now {})", old.name(), self.held().name()),
            None => self.held().name(),
        }
    }

    /// Whether a row's history can be asked for under that name.
    pub fn has_history(&self) -> bool {
        self.held().kind == Kind::Plain && !self.is_former_self
    }

    /// If it is a plain table at both moments, the old and the new name of it and of each column that
    /// it keeps, each after its old name.
    fn names(&self) -> Vec<[&'a String; 3]> {
        let both = self
            .old
            .zip(self.new)
            .filter(|(old, new)| [old, new].iter().all(|it| it.kind == Kind::Plain));
        let Some((Held { table: old, .. }, Held { table: new, .. })) = both else {
            return Vec::new();
        };
        let columns = old.columns.iter().filter_map(|was| {
            Some([&old.name, &was.name, &self.counterpart(was, [&old.columns, &new.columns])?.name])
        });
        columns.chain([[&old.name, &old.name, &new.name]]).collect()
    }

    /// The lake has no values of a virtual column, so one that is stored at the other moment is another.
    fn counterpart<'c>(
        &self,
        column: &Column,
        [own, among]: [&'c [Column]; 2],
    ) -> Option<&'c Column> {
        let found = match self.same {
            true => among.iter().find(|other| other.id == column.id),
            false => self.former.counterpart((&self.held().table.name, own), column, among),
        };
        found.filter(|other| is_virtual(other) == is_virtual(column))
    }

    pub fn line_up(&self) -> Lineup {
        let (held, table) = (self.held(), &self.held().table);
        let seen = self.old.map_or(&[][..], |old| &old.table.columns);
        let remnants = self.old.map_or(&[][..], |old| &old.remnants);
        // No row has a column of id zero, so it reads as its default.
        let lacked = |column: &Column| Column { id: ColumnId(0), ..column.clone() };
        let mut new = held.columns();
        let (current, compared) = (new.len() - held.remnants.len(), new.len());
        let (mut old, mut was_seen) = (Vec::new(), Vec::new());
        for (place, column) in new.iter().enumerate() {
            let is_itself = self.same || self.new.is_none();
            let by_id = |among: &'a [Column]| {
                among.iter().find(|it| is_itself && it.id == column.id && !is_virtual(it))
            };
            let by_name =
                || self.counterpart(column, [&table.columns, seen]).filter(|_| place < current);
            let (as_seen, as_remnant) = (by_id(seen).or_else(by_name), by_id(remnants));
            was_seen.push(as_seen.map(|_| true).or(as_remnant.map(|_| false)));
            let unknown = || if self.same { column.clone() } else { lacked(column) };
            old.push(as_seen.or(as_remnant).cloned().unwrap_or_else(unknown));
        }
        let key = key_places(table, &new);
        for column in self.old.iter().flat_map(|old| old.columns()) {
            if old.iter().all(|known| known.id != column.id) {
                was_seen.push(Some(seen.contains(&column)));
                new.push(Column { added_default: Value::Null, ..lacked(&column) });
                old.push(column);
            }
        }
        Lineup { columns: [old, new], current, compared, was_seen, key }
    }

    /// Shows each row that differs.
    pub fn compare(
        &self,
        shared: &Shared,
        lineup: &Lineup,
        mut show: impl FnMut(Op, [Option<Side<'_>>; 2]),
    ) -> Result<()> {
        self.each_row(shared, lineup, |sides| {
            let op = op_of(&sides, lineup.compared);
            if let Some(op) = op.filter(|op| !self.is_former_self || *op != Op::Insert) {
                show(op, sides);
            }
        })
    }

    /// Shows each row with its counterpart, if it has one.
    pub fn each_row(
        &self,
        shared: &Shared,
        lineup: &Lineup,
        show: impl FnMut([Option<Side<'_>>; 2]),
    ) -> Result<()> {
        let pairing = self.pairing(shared, lineup)?;
        let sides = [self.old, self.new].into_iter().zip(self.states);
        let scans = sides.filter_map(|(held, state)| Some((held?.sources(), state)));
        let scans = scans.flat_map(|(ids, state)| ids.into_iter().map(move |id| (state, id)));
        let _turn = shared.turn_to_scan(&Vec::from_iter(scans))?;
        with_rows((shared, self.states[0]), self.old, |old| {
            with_rows((shared, self.states[1]), self.new, |new| {
                let columns = lineup.columns.each_ref().map(Vec::as_slice);
                match pairing.key.is_empty() || self.keeps_key(lineup) {
                    true => pairing.run(shared, [old, new], columns, show),
                    false => pairing.run_alike_first(shared, [old, new], columns, show),
                }
            })
        })
    }

    fn keeps_key(&self, lineup: &Lineup) -> bool {
        self.old.is_some_and(|old| key_places(&old.table, &lineup.columns[0]) == lineup.key)
    }

    fn pairing(&self, shared: &Shared, lineup: &Lineup) -> Result<Pairing> {
        let (Some(old), Some(new)) = (self.old, self.new) else { return Ok(Pairing::default()) };
        if self.same && old.table.sql == new.table.sql && new.is_stored_by_key() {
            return Ok(Pairing::default());
        }
        let is_shared =
            |place: &usize| *place < lineup.compared && lineup.was_seen[*place].is_some();
        let keys = [lineup.key.clone(), key_places(&old.table, &lineup.columns[0])];
        let key = keys.into_iter().find(|key| !key.is_empty() && key.iter().all(is_shared));
        let is_renumbered = !self.same
            || old.table.primary_key != new.table.primary_key
            || self.is_renumbered_by_release(shared)?;
        let values = (0..lineup.current).filter(|place| is_renumbered && is_shared(place));
        Ok(Pairing { key: key.unwrap_or_default(), values: values.collect() })
    }

    fn is_renumbered_by_release(&self, shared: &Shared) -> Result<bool> {
        let mut states = self.states;
        states.sort_by_key(|state| state.version);
        let release = shared.release(states[1].app, states[1].version)?;
        let Some(app) = &release.app else { return Ok(false) };
        let renumbered = app.renumbered_by(taken::changing_rows(shared, app, states)?)?;
        Ok(renumbered.iter().any(|(_, id)| *id == self.held().table.id))
    }

    fn describe(&self, renames: &Renames) -> Vec<String> {
        let plain = |held: Option<&'a Held>| held.filter(|it| it.kind == Kind::Plain);
        let (old, new) = match (plain(self.old), plain(self.new)) {
            (Some(old), Some(new)) => (&old.table, &new.table),
            (Some(old), None) => return vec![format!("Table {} was dropped", old.name())],
            (None, new) => {
                return Vec::from_iter(new.map(|new| format!("Table {} was created", new.name())));
            }
        };
        let (table, mut sentences) = (&new.name, Vec::new());
        let (forth, back) = ([&old.columns[..], &new.columns], [&new.columns[..], &old.columns]);
        if let Some(stand_in) = self.stand_in {
            sentences.push(format!("Table {table} was replaced by {stand_in}"));
        } else if old.name != new.name {
            sentences.push(format!("Table {} was renamed to {table}", old.name));
        }
        for was in old.columns.iter().filter(|was| self.counterpart(was, forth).is_none()) {
            sentences.push(format!("Column {table}.{} was dropped", was.name));
        }
        for column @ Column { name, declared_type, .. } in &new.columns {
            let Some(was) = self.counterpart(column, back) else {
                sentences.push(format!("Column {table}.{name} was added"));
                continue;
            };
            if was.name != *name {
                sentences.push(format!("Column {table}.{} was renamed to {name}", was.name));
            }
            if was.declared_type != *declared_type {
                sentences.push(format!("Column {table}.{name} was retyped to {declared_type}"));
            }
        }
        let was = rules(old, |column| self.counterpart(column, forth).is_some());
        let is = rules(new, |column| self.counterpart(column, back).is_some());
        if !renames.explain(&was, &is) {
            sentences.push(format!("Table {table} has another definition"));
        }
        sentences
    }
}

fn is_virtual(column: &Column) -> bool {
    column.generated == Some(Generated::Virtual)
}

fn with_rows(
    (shared, state): (&Shared, &Database),
    held: Option<&Held>,
    take: impl FnOnce(&mut dyn Iterator<Item = Result<Row>>) -> Result<()>,
) -> Result<()> {
    match held {
        None => take(&mut std::iter::empty()),
        Some(Held { kind: Kind::Tree(tree), table, .. }) => {
            tree.read((shared, state), &table.name, |rows| {
                take(&mut rows.map(|row| row.map(Row::OfTree)))
            })
        }
        Some(Held { table, .. }) => {
            take(&mut items(shared.lake.rows(state, table.id)).map(|row| row.map(Row::Stored)))
        }
    }
}

pub fn describe_objects(old: &[Object], new: &[Object]) -> Vec<String> {
    let among =
        |objects: &[Object], object: &Object| objects.iter().any(|other| other.name == object.name);
    let sentence = |object: &Object, verb| {
        let kind = format!("{:?}", object.kind).replace("VirtualTable", "Virtual table");
        format!("{kind} {} was {verb}", object.name)
    };
    let dropped =
        old.iter().filter(|object| !among(new, object)).map(|object| sentence(object, "dropped"));
    let differing = new.iter().filter(|object| !old.contains(object));
    let made = differing
        .map(|object| sentence(object, if among(old, object) { "changed" } else { "created" }));
    dropped.chain(made).collect()
}
