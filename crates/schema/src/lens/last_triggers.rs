//! The triggers that a release had to drop along with a table or column, and what each of them does.

use super::Captured;
use crate::App;
use crate::copies::named;
use crate::departures::{Place, has};
use crate::effects::{Access, Triggered, Write, table_of};
use crate::keys::may_drop;
use crate::links::Links;
use crate::names::Names;
use crate::plan::Plan;
use crate::sql::trigger::TriggerText;
use crate::sql::{Tokens, cause, mentioned, mentions};
use crate::storage::StoredTrigger;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Object, ObjectKind, Schema};
use tidewater_model::{Code, Result, TableId, Version};

/// A trigger of one version that uses something which the next drops.
#[derive(Debug)]
pub struct LastTrigger {
    pub stored: StoredTrigger,
    /// Set if it is only those writes of another trigger that go to what is dropped. That one's place.
    pub part_of: Option<usize>,
    /// Whether its own table is dropped.
    pub with_table: bool,
    pub fired_by: Write,
    pub access: Access,
    /// The dropped columns that it reads.
    pub reads: Vec<Place>,
    /// The columns that it may write: those that are dropped, and those that last.
    pub dropped: Vec<Place>,
    pub lasting: Vec<Place>,
    /// The other tables that triggers for the same write pass its row on to, with how they write them.
    onward: Vec<(TableId, Write)>,
    /// Whether it writes a copy's values back to the dropped original, and nothing else.
    pub passes_back: bool,
    /// Whether it writes a copy whose values are passed back, or has a part that passes them back.
    pub converts: bool,
    /// The dropped columns that it writes by a rule of its own, and that other triggers keep in step with a copy.
    pub originals: Vec<Place>,
}

impl App {
    /// The triggers of `last` that go with something which `next` drops.
    pub(super) fn last_triggers(
        &self,
        [last, next]: [&AppVersion; 2],
    ) -> Result<Arc<[LastTrigger]>> {
        if let Some(known) = self.known_last_triggers().get(&next.version) {
            return Ok(known.clone());
        }
        let has_any = last.schema.objects.iter().any(|it| it.kind == ObjectKind::Trigger);
        let found = match has_any && self.stored(next.version).is_some_and(|it| may_drop(it)) {
            true => LastTrigger::all(last, &next.schema)?,
            false => Vec::new(),
        };
        crate::sql::effort::end_if_stopped();
        Ok(self.known_last_triggers().entry(next.version).or_insert(found.into()).clone())
    }
}

impl LastTrigger {
    fn all(version: &AppVersion, next: &Schema) -> Result<Vec<Self>> {
        let (last, mut found) = (&version.schema, Vec::new());
        let suspects = may_use_dropped(last, next);
        if suspects.is_empty() {
            return Ok(found);
        }
        let (had, names) = (Plan::storage_of(version)?, Names::of(last));
        let mut parts = Vec::new();
        for (object, access) in suspects.iter().zip(accesses(last, &suspects)?) {
            let Some(stored) = had.triggers.iter().find(|it| it.name == object.name) else {
                continue;
            };
            let mut trigger = Self::new(stored.clone(), access, [last, next]);
            let is_mixed = !trigger.dropped.is_empty() && !trigger.lasting.is_empty();
            let is_dropped = |place| !has(next, place);
            let part =
                is_mixed.then(|| part(&stored.template, &names, last, &is_dropped)).flatten();
            // It stays, and goes on with whatever has taken the dropped names.
            if next.objects.contains(object) {
                trigger.reads.clear();
                trigger.dropped.retain(|_| !is_mixed);
            }
            if trigger.with_table
                || part.is_some()
                || !trigger.dropped.is_empty()
                || !trigger.reads.is_empty()
            {
                parts.extend(
                    part.map(|template| {
                        (found.len(), StoredTrigger { template, ..stored.clone() })
                    }),
                );
                found.push(trigger);
            }
        }
        Self::add_parts(&mut found, parts, [last, next])?;
        let links = Links::of(last);
        for at in 0..found.len() {
            found[at].originals = found[at].originals(&found, &links);
        }
        // A client that may not fire a trigger's writes to originals still fires those to other dropped columns.
        let rest = |(at, it): (usize, &Self)| {
            let keeps = |place| it.dropped.contains(&place) && !it.originals.contains(&place);
            let template = part(&it.stored.template, &names, last, &keeps)?;
            Some((at, StoredTrigger { template, ..it.stored.clone() }))
        };
        let wholes = found.iter().enumerate();
        let wholes = wholes.filter(|(_, it)| it.writes_only_dropped() && !it.originals.is_empty());
        let parts = wholes.filter_map(rest).collect();
        Self::add_parts(&mut found, parts, [last, next]).map(|()| found)
    }

    /// Adds `parts`, each after its whole's place, and works out how all the triggers bear on each other.
    fn add_parts(
        found: &mut Vec<Self>,
        parts: Vec<(usize, StoredTrigger)>,
        [last, next]: [&Schema; 2],
    ) -> Result<()> {
        let names = Names::of(last);
        let object = |(_, it): &(usize, StoredTrigger)| Object {
            kind: ObjectKind::Trigger,
            name: it.name.clone(),
            sql: names.render(&it.template),
        };
        let objects = Vec::from_iter(parts.iter().map(object));
        for ((whole, stored), access) in
            parts.into_iter().zip(accesses(last, &Vec::from_iter(&objects))?)
        {
            found.push(Self { part_of: Some(whole), ..Self::new(stored, access, [last, next]) });
        }
        for at in 0..found.len() {
            (found[at].onward, found[at].passes_back) =
                (found[at].onward(found), found[at].passes_back(found));
        }
        for at in 0..found.len() {
            let mut back = found.iter().filter(|it| it.passes_back);
            found[at].converts =
                back.any(|it| it.part_of == Some(at) || it.reads_any(&found[at].lasting));
        }
        Ok(())
    }

    fn new(stored: StoredTrigger, access: Access, [last, next]: [&Schema; 2]) -> Self {
        let columns = |table: &TableId| {
            last.table(*table)
                .into_iter()
                .flat_map(|table| table.columns.iter().map(|it| (table.id, it.id)))
        };
        // A virtual table is shared by all versions, so what is dropped of it is gone for all.
        let is_dropped =
            |it: &Place| !has(next, *it) && last.table(it.0).is_some_and(|it| !it.shadow);
        let whole = access.inserts.iter().chain(&access.deletes).flat_map(columns);
        let (dropped, lasting): (Vec<_>, Vec<_>) =
            whole.chain(access.updates.iter().copied()).partition(is_dropped);
        let writes = !dropped.is_empty() || !lasting.is_empty();
        Self {
            part_of: None,
            with_table: next.table(stored.table).is_none(),
            fired_by: Write::firing(&stored.template),
            reads: access.reads.iter().copied().filter(|it| writes && is_dropped(it)).collect(),
            stored,
            dropped,
            lasting,
            access,
            onward: Vec::new(),
            passes_back: false,
            converts: false,
            originals: Vec::new(),
        }
    }

    pub fn writes_only_dropped(&self) -> bool {
        !self.dropped.is_empty() && self.lasting.is_empty()
    }

    fn reads_any(&self, places: &[Place]) -> bool {
        places.iter().any(|it| self.access.reads.contains(it))
    }

    fn onward(&self, all: &[Self]) -> Vec<(TableId, Write)> {
        let mut onward = Vec::new();
        for Self { access, .. } in all
            .iter()
            .filter(|it| (it.stored.table, it.fired_by) == (self.stored.table, self.fired_by))
        {
            onward.extend(access.inserts.iter().map(|it| (*it, Write::Insert)));
            onward.extend(access.updates.iter().map(|it| (it.0, Write::Update)));
            onward.extend(access.deletes.iter().map(|it| (*it, Write::Delete)));
        }
        onward.retain(|it| it.0 != self.stored.table);
        onward
    }

    fn passes_back(&self, all: &[Self]) -> bool {
        self.writes_only_dropped()
            && !self.with_table
            && all
                .iter()
                .any(|forward| self.reads_any(&forward.lasting) && forward.reads_any(&self.dropped))
    }

    /// Whether it passes writes between an original and its copy, either way.
    pub fn links_a_copy(&self) -> bool {
        self.passes_back || self.converts
    }

    fn originals(&self, all: &[Self], links: &Links) -> Vec<Place> {
        let back = || all.iter().filter(|it| it.passes_back);
        // It may make rows that a write which is passed back only fills in.
        let changes_rows = |table: &TableId| {
            let has =
                |it: &Self| [&it.access.inserts, &it.access.deletes].map(|it| it.contains(table));
            back().any(|it| has(it).into_iter().zip(has(self)).any(|it| it.0 && it.1))
        };
        let is_converted = |place: &Place| {
            let (mut set, mut carried) = (Access::default(), Access::default());
            set.updates.insert(*place);
            carry(&set, all, links, &mut carried);
            back().any(|it| it.dropped.contains(place)) && carried.written().next().is_some()
        };
        let is_original = |it: &&Place| {
            changes_rows(&it.0) || self.access.updates.contains(it) && is_converted(it)
        };
        self.dropped.iter().filter(|_| !self.links_a_copy()).filter(is_original).copied().collect()
    }

    /// Whether a newer trigger does its work, which would otherwise be done twice. That one may be on
    /// its table, or on one that its row is passed on to, and may write the copies of what this one writes.
    /// `span` runs from its own version to the newest.
    pub fn is_replaced(&self, app: &App, span: &[Arc<AppVersion>]) -> Result<bool> {
        let (own, mut work) = (self.stored.table, self.access.clone());
        for (at, pair) in span.windows(2).enumerate() {
            let (before, after) = (&pair[0].schema, &pair[1].schema);
            let dropped = app.last_triggers([&pair[0], &pair[1]])?;
            if !self.links_a_copy() && dropped.iter().any(|it| it.converts) {
                carry(&work.clone(), &dropped, &Links::of(before), &mut work);
            }
            let rival = |it| {
                let fired = (table_of(after, it)?.id, Write::firing(&it.sql));
                // A later release may merge two tables that it splits rows between.
                let is_onward =
                    self.onward.contains(&fired) && (at == 0 || !self.access.writes(fired.0));
                let is_fired = fired == (own, self.fired_by) || is_onward;
                (is_fired && !before.objects.contains(it)).then_some((it, fired.0))
            };
            let (rivals, tables): (Vec<&Object>, Vec<_>) =
                after.objects.iter().filter_map(rival).unzip();
            for ((mut new, rival), on) in
                accesses(after, &rivals)?.into_iter().zip(rivals).zip(tables)
            {
                // To tidy a copy is not to compute it.
                for place in tidied(&rival.sql, after) {
                    let is_copy =
                        work.updates.contains(&place) && !self.access.updates.contains(&place);
                    if is_copy && !self.tidies(&span[0].schema) {
                        new.updates.remove(&place);
                    }
                }
                if self.overlaps([&work, &new], on) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether there is a dropped column that it only [tidies](tidied). `last` is its own schema.
    fn tidies(&self, last: &Schema) -> bool {
        let sql = Names::of(last).render(&self.stored.template);
        tidied(&sql, last).iter().any(|it| self.dropped.contains(it))
    }

    /// Whether its `work` writes what a `new` trigger on this table does. To set a column of that table's row twice
    /// does no harm, unless it is a running count.
    fn overlaps(&self, [work, new]: [&Access; 2], on: TableId) -> bool {
        let shares_rows = |it: TableId| {
            let adds_or_removes =
                |of: &Access| of.inserts.contains(&it) || of.deletes.contains(&it);
            it != on && new.writes(it) && (adds_or_removes(new) || adds_or_removes(work))
        };
        let mut columns = new.updates.intersection(&work.updates);
        work.written().any(shares_rows) || columns.any(|it| it.0 != on || self.accumulates())
    }

    /// Whether it sets a column from that column's own value.
    fn accumulates(&self) -> bool {
        let tokens = Tokens::new(&self.stored.template);
        let lists = tokens.all().filter(|at| tokens.follows(*at, &["SET"]));
        let lists =
            lists.map(|at| tokens.until(at, |at| tokens.is_any(at, &["WHERE", "FROM", ";"])));
        lists.flat_map(|list| tokens.list(list)).any(|item| {
            let column = tokens.name(item.start);
            item.skip(1).any(|at| {
                tokens.names(at, &column)
                    && !["new", "old", "excluded"].iter().any(|it| tokens.names(at - 2, it))
            })
        })
    }

    /// Whether the client has the trigger's views. A virtual table is shared by all versions, so once
    /// another table has the name of the trigger's, its rows are that one's.
    pub fn has_its_objects(&self, [last, newest]: [&Schema; 2], client: &Schema) -> bool {
        let Some(table) = last.table(self.stored.table) else { return false };
        let is_replaced = newest.table_named(&table.name).is_some_and(|it| it.id != table.id);
        let mut used = last.objects.iter().filter(|it| mentions(&self.stored.template, &it.name));
        used.all(|object| match object.kind {
            ObjectKind::View => client.objects.iter().any(|it| it.name == object.name),
            ObjectKind::VirtualTable => !is_replaced,
            _ => true,
        })
    }
}

/// The columns that a trigger sets only to constants or to functions of themselves, as in `coalesce(cents, 0)`.
fn tidied(sql: &str, schema: &Schema) -> Vec<Place> {
    let TriggerText { tokens, steps, .. } = TriggerText::read(sql);
    let (mut tidied, mut computed) = (Vec::new(), Vec::new());
    for step in steps {
        let Some(table) = step.target.and_then(|it| schema.table_named(&it.1)) else { continue };
        for (columns, span) in step.assignments {
            let is_plain = |at| {
                tokens.is_literal(at)
                    || tokens.is_any(at, &["(", ")", ",", "NULL"])
                    || tokens.is(at + 1, "(") && !tokens.is_any(at, &["+", "-", "*", "/", "||"])
                    || columns.iter().any(|it| tokens.names(at, it))
            };
            let mut value = tokens.after(span.start) + 1..span.end;
            let list = if value.all(is_plain) { &mut tidied } else { &mut computed };
            list.extend(columns.iter().filter_map(|it| Some((table.id, named(table, it)?.id))));
        }
    }
    tidied.retain(|it| !computed.contains(it));
    tidied
}

/// Adds to `carried` the writes to copies that some `writes` lead to, by way of the converting triggers among `all`.
fn carry(writes: &Access, all: &[LastTrigger], links: &Links, carried: &mut Access) {
    for forward in all.iter().filter(|it| it.converts) {
        let (table, access) = (forward.stored.table, &forward.access);
        let set = writes.updates.iter().filter(|it| it.0 == table && forward.reads.contains(it));
        let set = Vec::from_iter(set);
        // A trigger may copy the whole row, of which only the columns that were set count.
        let linked =
            links.all().filter(|[from, to]| set.contains(&from) && forward.lasting.contains(to));
        let linked = Vec::from_iter(linked.map(|[_, to]| to));
        let fires = match forward.fired_by {
            Write::Insert => writes.inserts.contains(&table),
            Write::Update => !set.is_empty(),
            Write::Delete => writes.deletes.contains(&table),
        };
        if fires && linked.is_empty() {
            carried.add(access);
        }
        carried.updates.extend(linked);
    }
}

/// What each of a schema's triggers does by itself. One that is on a view, or that SQLite can't
/// compile, does nothing.
fn accesses(schema: &Schema, triggers: &[&Object]) -> Result<Vec<Access>> {
    if triggers.is_empty() {
        return Ok(Vec::new());
    }
    let tables = Vec::from_iter(schema.tables.iter().map(Captured::from));
    let triggered = Triggered::without_triggers(schema, &tables)
        .map_err(|error| Code::Unavailable.error(cause(&error)))?;
    let access = |it: &&Object| triggered.by_trigger(table_of(schema, it)?, it, |_| true).ok();
    Ok(triggers.iter().map(|it| access(it).unwrap_or_default()).collect())
}

/// By the version that drops them.
pub type LastTriggers = std::collections::BTreeMap<Version, Arc<[LastTrigger]>>;

/// The triggers of `last` that name a view, or a table which loses a column.
fn may_use_dropped<'a>(last: &'a Schema, next: &Schema) -> Vec<&'a Object> {
    let tables = last
        .tables
        .iter()
        .filter(|table| table.columns.iter().any(|it| !has(next, (table.id, it.id))));
    let mut names = Vec::from_iter(tables.map(|it| it.name.to_ascii_lowercase()));
    if names.is_empty() {
        return Vec::new();
    }
    let views = last.objects.iter().filter(|it| it.kind == ObjectKind::View);
    names.extend(views.map(|it| it.name.to_ascii_lowercase()));
    let may_use_one = |it: &&Object| {
        let words = mentioned([&it.sql]);
        it.kind == ObjectKind::Trigger && names.iter().any(|name| words.contains(name))
    };
    last.objects.iter().filter(may_use_one).collect()
}

/// A trigger's template with only its writes to the columns that it `keeps`. `names` are those of `last`.
fn part(
    template: &str,
    names: &Names,
    last: &Schema,
    keeps: &dyn Fn(Place) -> bool,
) -> Option<String> {
    let unmarked = |name: &str| Tokens::new(&names.render(&crate::sql::quote(name))).name(0);
    TriggerText::read(template).only(|table, column| {
        last.table_named(&unmarked(table)).is_some_and(|table| match column {
            Some(column) => {
                named(table, &unmarked(column)).is_some_and(|it| keeps((table.id, it.id)))
            }
            None => table.columns.iter().all(|it| keeps((table.id, it.id))),
        })
    })
}
