//! The columns of an older version whose values later releases have moved elsewhere.
//!
//! A copy becomes a move once the original is out of use: it is dropped, its name goes to the copy or a view, or a
//! foreign key is pointed from it to the copy. Until then the copy may be just a backup.

use crate::App;
use crate::copies::named;
use crate::effects::{Effects, Flow, Lineage};
use crate::keys::ForeignKey;
use crate::links::Links;
use crate::plan::{KEEPS_IN_STEP, Plan, published_under};
use crate::virtual_table::VirtualTable;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, Result, TableId, Version};

/// A column, with its table.
pub type Place = (TableId, ColumnId);

/// The columns that may hold some values.
pub type Heirs = BTreeMap<Place, Heir>;

#[derive(Clone, Copy)]
pub struct Heir {
    /// Whether it is known to hold them.
    pub is_sure: bool,
    /// The release that took the oldest of them from the original. Only triggers bring it later writes.
    pub copied_in: Version,
    /// The column that they went to then. It is another one if they came by way of a dropped copy.
    pub first: Place,
    /// Whether that copy made its table's rows, and not just its values.
    pub has_rows: bool,
}

impl Heir {
    /// For a column that has values from both.
    fn and(self, other: Self) -> Self {
        let oldest = if other.copied_in < self.copied_in { other } else { self };
        Self {
            is_sure: self.is_sure || other.is_sure,
            has_rows: self.has_rows || other.has_rows,
            ..oldest
        }
    }
}

#[derive(Clone)]
pub struct Departure {
    pub from: Place,
    /// Whether the whole table is out of use, and not just this column.
    pub with_table: bool,
    /// All of them are in the newest version.
    pub heirs: Heirs,
}

/// A column that a later version has dropped, or whose place another has taken.
pub struct Vacated {
    pub place: Place,
    /// Whether its table is dropped, or its table's name is a view's.
    is_without_table: bool,
    is_dropped: bool,
    /// The tables that have its table's name or children, and the column that has its own name.
    successors: Vec<TableId>,
    namesake: Option<Place>,
}

impl Vacated {
    pub fn all(versions @ [client, newest]: [&AppVersion; 2]) -> Result<Vec<Self>> {
        let (repointed, mut all) = (repointed_keys(versions)?, Vec::new());
        for table in client.schema.tables.iter().filter(|it| !it.shadow) {
            let kept = newest.schema.table(table.id);
            let namesake = newest.schema.table_named(&table.name).map(|it| it.id);
            let parents = repointed.iter().filter(|it| it[0] == table.id).map(|it| it[1]);
            let successors = Vec::from_iter(parents.chain(namesake.filter(|it| *it != table.id)));
            let is_view_now = (newest.schema.objects.iter()).any(|it| {
                it.kind != ObjectKind::Trigger
                    && it.kind != ObjectKind::Index
                    && it.name.eq_ignore_ascii_case(&table.name)
            });
            for column in table.columns.iter().filter(|it| it.generated.is_none()) {
                let place = (table.id, column.id);
                let is_dropped = is_view_now || !has(&newest.schema, place);
                let namesake = kept.and_then(|it| named(it, &column.name));
                let namesake = namesake.map(|it| (table.id, it.id)).filter(|it| *it != place);
                if is_dropped || !successors.is_empty() || namesake.is_some() {
                    let (is_without_table, successors) =
                        (kept.is_none() || is_view_now, successors.clone());
                    all.push(Self { place, is_without_table, is_dropped, successors, namesake });
                }
            }
        }
        Ok(all)
    }
}

impl App {
    /// The columns of `client` that the releases after it, up to `newest`, have moved.
    pub(crate) fn departures(
        &self,
        versions @ [client, newest]: [&AppVersion; 2],
    ) -> Result<Vec<Departure>> {
        match self.path(client.version, newest.version).any(|it| self.changes_rows(it)) {
            true => self.departures_among(&Vacated::all(versions)?, versions),
            false => Ok(Vec::new()),
        }
    }

    /// Those of them that are among these columns.
    pub(crate) fn departures_among(
        &self,
        vacated: &[Vacated],
        [client, newest]: [&AppVersion; 2],
    ) -> Result<Vec<Departure>> {
        let mut tracer = Tracer::between(self, [client, newest]);
        let mut departures = Vec::new();
        for it in vacated.iter().filter(|it| has(&client.schema, it.place)) {
            if !tracer.may_be_read(it.place)? {
                continue;
            }
            let mut later = self.between(client.version, newest.version);
            let dropping = later.find(|version| !has(&version.schema, it.place));
            let under = dropping.map(|it| published_under(&it)).transpose()?;
            tracer.is_strict = under.is_some_and(|it| it >= KEEPS_IN_STEP);
            let (from, mut heirs) = (it.place, tracer.heirs(it.place)?);
            let is_in_successor = |heir: &Place| it.successors.contains(&heir.0);
            heirs.retain(|place, heir| {
                let is_backup = || self.is_backup(from.0, place.0, heir, &newest.schema);
                it.is_dropped && (it.is_without_table || !is_backup())
                    || is_in_successor(place)
                    || Some(*place) == it.namesake
            });
            let with_table = it.is_without_table || heirs.keys().any(is_in_successor);
            departures.extend((!heirs.is_empty()).then_some(Departure { from, with_table, heirs }));
        }
        Ok(departures)
    }

    /// The columns of `client` that stay in `newest`, and whose later copies its triggers may keep up. The
    /// migrations need not have filled those.
    pub(crate) fn kept_copies(
        &self,
        versions @ [client, newest]: [&AppVersion; 2],
    ) -> Result<Vec<Departure>> {
        let (mut tracer, links) = (Tracer::between(self, versions), Links::of(&newest.schema));
        let triggered =
            BTreeSet::from_iter(Plan::storage_of(newest)?.triggers.iter().map(|it| it.table));
        let mut copies = Vec::new();
        for table in client.schema.tables.iter().filter(|it| triggered.contains(&it.id)) {
            let values = table.columns.iter().filter(|it| !table.primary_key.contains(&it.id));
            for from in values.map(|it| (table.id, it.id)).filter(|it| has(&newest.schema, *it)) {
                let mut heirs = tracer.heirs(from)?;
                heirs.retain(|_, it| it.is_sure);
                for [_, to] in links
                    .all()
                    .filter(|it| it[0] == from && (it[1].0 == from.0 || links.has(it[1], from)))
                {
                    let heir = Heir {
                        is_sure: true,
                        copied_in: newest.version,
                        first: to,
                        has_rows: false,
                    };
                    heirs.entry(to).or_insert(heir);
                }
                let is_plain = |id| newest.schema.table(id).is_some_and(|it| !it.shadow);
                heirs.retain(|it, _| !has(&client.schema, *it) && is_plain(it.0));
                copies.extend((!heirs.is_empty()).then_some(Departure {
                    from,
                    with_table: false,
                    heirs,
                }));
            }
        }
        Ok(copies)
    }

    /// Whether a table is as `CREATE TABLE … AS SELECT *` leaves it: with all that the original had, and no key.
    fn is_backup(&self, original: TableId, copy: TableId, heir: &Heir, newest: &Schema) -> bool {
        let before = self.version(Version(heir.copied_in.0 - 1)).filter(|_| heir.has_rows);
        let original = before.as_ref().and_then(|it| it.schema.table(original));
        original.zip(newest.table(copy)).is_some_and(|(original, copy)| {
            copy.primary_key.is_empty()
                && original.columns.iter().all(|it| named(copy, &it.name).is_some())
        })
    }

    /// Leaves out the copies that were first made by the client's version or an earlier one. Such a client
    /// keeps both in step itself, and copying again changes nothing about that.
    pub(crate) fn without_known_copies(
        &self,
        mut moves: Vec<Departure>,
        client: &AppVersion,
    ) -> Result<Vec<Departure>> {
        let releases = self.changing_rows(self.first()).take_while(|it| *it <= client.version);
        let (releases, newest) = (releases.collect(), &client.schema);
        let mut tracer =
            Tracer { app: self, releases, newest, lineages: BTreeMap::new(), is_strict: true };
        for it in moves.iter_mut().filter(|it| it.heirs.keys().any(|it| has(newest, *it))) {
            let known = tracer.heirs(it.from)?;
            it.heirs.retain(|place, _| !known.contains_key(place));
        }
        moves.retain(|it| !it.heirs.is_empty());
        Ok(moves)
    }
}

pub fn column_at(schema: &Schema, (table, column): Place) -> Option<(&Table, &Column)> {
    let table = schema.table(table)?;
    Some((table, table.columns.iter().find(|it| it.id == column)?))
}

pub fn has(schema: &Schema, place: Place) -> bool {
    column_at(schema, place).is_some()
}

/// The name by which `--abandon-writes` knows a column, or with `is_table` its table.
pub fn name_of(schema: &Schema, place: Place, is_table: bool) -> Option<String> {
    let (table, column) = column_at(schema, place)?;
    if let Some(owner) = VirtualTable::claiming(schema, &table.name).filter(|_| table.shadow) {
        return Some(owner.name.to_owned());
    }
    Some(if is_table { table.name.clone() } else { format!("{}.{}", table.name, column.name) })
}

/// Whether one of the names is that of the column or of its table.
pub fn is_among(names: &[String], schema: &Schema, place: Place) -> bool {
    let mut own = [true, false].into_iter().filter_map(|it| name_of(schema, place, it));
    own.any(|own| names.iter().any(|name| name.eq_ignore_ascii_case(&own)))
}

/// Of the tables behind virtual ones, only those of a full-text table's documents and an R*Tree's rows do.
fn holds_values(table: &Table) -> bool {
    table.is_visible() || table.name.ends_with("_rowid")
}

/// The old and the new parent of each foreign key that has been given another parent table.
fn repointed_keys(versions: [&AppVersion; 2]) -> Result<Vec<[TableId; 2]>> {
    let [old, new] =
        versions.map(|it| Plan::storage_of(it).map(|it| Vec::from_iter(ForeignKey::all(&it))));
    let (old, new) = (old?, new?);
    let mut pairs = Vec::new();
    for was in old.iter().filter(|was| !new.iter().any(|it| it.joins_as(was))) {
        let same = new.iter().filter(|it| (it.child, &it.columns) == (was.child, &was.columns));
        pairs.extend(same.filter(|it| it.parent != was.parent).map(|it| [was.parent, it.parent]));
    }
    Ok(pairs)
}

struct Tracer<'a> {
    app: &'a App,
    /// The versions whose migrations use rows, in order.
    releases: Vec<Version>,
    newest: &'a Schema,
    lineages: BTreeMap<(Version, TableId), Lineage>,
    /// Whether choosing rows and firing triggers count as copying. Before [`KEEPS_IN_STEP`] they didn't, and
    /// a drop that was published then must not begin to fail its older clients' writes.
    is_strict: bool,
}

impl<'a> Tracer<'a> {
    fn between(app: &'a App, [client, newest]: [&'a AppVersion; 2]) -> Self {
        let releases = app.path(client.version, newest.version).filter(|it| app.changes_rows(*it));
        let (releases, newest) = (releases.collect(), &newest.schema);
        Self { app, releases, newest, lineages: BTreeMap::new(), is_strict: true }
    }

    fn may_be_read(&self, place: Place) -> Result<bool> {
        let effects = self.releases.iter().map(|it| self.app.effects(*it));
        Ok(effects.collect::<Result<Vec<_>>>()?.iter().any(|it| it.reads(place)))
    }

    /// Where the releases after the client's take a column's values. A copy that is dropped in its
    /// turn passes them on, as a backup does. Any other is an ordinary column, whatever is later computed from it.
    ///
    /// Every copy counts, however many follow it. Nothing tells a repair and then a move from a move and
    /// then an archive.
    fn heirs(&mut self, from: Place) -> Result<Heirs> {
        let mut all = Heirs::new();
        for version in self.releases.clone() {
            let (effects, mut filled) = (self.app.effects(version)?, Heirs::new());
            let is_backup = |(place, heir): &(&Place, &Heir)| {
                self.is_strict && self.app.is_backup(from.0, place.0, heir, self.newest)
            };
            let holders = all.iter().filter(|it| !has(self.newest, *it.0) || is_backup(it));
            let holders = Vec::from_iter(holders.map(|(place, it)| (*place, Some(*it))));
            for (holder, held) in [(from, None)].into_iter().chain(holders) {
                let copies = self.copies(version, &effects, holder)?;
                for (copy, is_known) in copies.into_iter().filter(|it| it.0 != from) {
                    let heir = Heir {
                        is_sure: is_known && held.is_none_or(|it| it.is_sure),
                        copied_in: held.map_or(version, |it| it.copied_in),
                        first: held.map_or(copy, |it| it.first),
                        has_rows: copy.0 != from.0
                            && effects.changes().any(|it| it.inserts.contains(&copy.0)),
                    };
                    filled.entry(copy).and_modify(|it| *it = it.and(heir)).or_insert(heir);
                }
            }
            for (place, mut heir) in filled {
                if let Some(&had) = all.get(&place) {
                    heir = match self.app.renews(version, place, had.has_rows)? {
                        true => Heir { is_sure: heir.is_sure || had.is_sure, ..heir },
                        false => heir.and(had),
                    };
                }
                all.insert(place, heir);
            }
        }
        all.retain(|it, _| has(self.newest, *it));
        Ok(all)
    }

    /// The columns that one release may fill from this one, each with whether it is known to.
    fn copies(
        &mut self,
        version: Version,
        effects: &Effects,
        from: Place,
    ) -> Result<BTreeMap<Place, bool>> {
        let mut copies = BTreeMap::new();
        let pair =
            effects.reads(from).then(|| self.app.steps(Version(version.0 - 1), version).next());
        let Some([before, after]): Option<[Arc<AppVersion>; 2]> = pair.flatten() else {
            return Ok(copies);
        };
        let lineage = match self.lineages.entry((version, from.0)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(room) => room.insert(Lineage::of_statements(&after, from.0)?),
        };
        let mut flow = Flow { table: from.0, columns: Some(vec![from.1]), ..Flow::default() };
        flow.follow(effects, &before.schema, lineage);
        for table in after.schema.tables.iter().filter(|it| holds_values(it) && flow.reaches(it.id))
        {
            for column in table.columns.iter().filter(|it| it.generated.is_none()) {
                let place = (table.id, column.id);
                let is_known = lineage.inputs(table.id, column.id).map(|it| it.contains(&from.1));
                // A rebuild gives the columns that the table keeps their own values.
                let stays =
                    table.id == from.0 && effects.copies(table.id) && has(&before.schema, place);
                let is_inserted = flow.inserts.contains(&table.id) && is_known.unwrap_or(!stays);
                let is_set = flow.updates.contains(&place) && is_known != Some(false);
                // A release that also drops the original has kept whatever it took from that.
                let is_consulted = || -> Result<bool> {
                    Ok(has(&after.schema, from)
                        && self.app.only_consults(
                            &after,
                            [from, place],
                            &flow.updates,
                            !self.is_strict,
                        )?)
                };
                if place != from && (is_inserted || is_set && !is_consulted()?) {
                    copies.insert(place, is_known.is_some());
                }
            }
            // A flag may become the rows of a table, in which no column has its values.
            let is_chosen = self.is_strict && lineage.is_chosen_by(table.id, from.1);
            if is_chosen && copies.keys().all(|it| it.0 != table.id) {
                let ordinary = table.columns.iter().filter(|it| it.generated.is_none());
                copies.extend(ordinary.map(|it| ((table.id, it.id), false)));
            }
        }
        // Triggers may fill a column that an earlier release has added.
        for links in
            [&before, &after].into_iter().filter(|_| self.is_strict).map(|it| Links::of(&it.schema))
        {
            let filled = links.all().filter(|[one, to]| *one == from && effects.sets(to.0, to.1));
            let filled = filled.filter(|[_, to]| !self.app.is_as_old(*to, from, version));
            copies.extend(filled.map(|[_, to]| (to, true)));
        }
        Ok(copies)
    }
}
