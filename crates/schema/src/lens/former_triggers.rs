//! The triggers that a release had to drop along with a table or column, and that older clients go on
//! firing. That keeps a new column up with the old one after the release that drops the old one.

use super::Captured;
use crate::App;
use crate::departures::{Place, has};
use crate::effects::{Access, Triggered, Write, table_of};
use crate::keys::may_drop;
use crate::plan::Plan;
use crate::sql::{cause, mentioned, mentions};
use crate::storage::StoredTrigger;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Object, ObjectKind, Schema};
use tidewater_model::{Code, Result, TableId, Version};

/// A trigger of one version that uses something which the next drops.
#[derive(Debug)]
pub struct LastTrigger {
    pub stored: StoredTrigger,
    /// Whether its own table is dropped.
    with_table: bool,
    fired_by: Write,
    access: Access,
    /// The dropped columns that it reads.
    reads: Vec<Place>,
    /// All columns that it may write.
    writes: Vec<Place>,
    writes_only_dropped: bool,
}

/// The triggers of one version, by their places among those that it is the last to have.
pub struct FormerTriggers {
    pub last: Arc<AppVersion>,
    all: Arc<[LastTrigger]>,
    fired: BTreeSet<usize>,
}

impl FormerTriggers {
    /// Those that `client` fires. One former trigger may fire another, as when a column has been
    /// converted twice.
    pub fn all(app: &App, [newest, client]: [&AppVersion; 2]) -> Result<Vec<Self>> {
        let (span, mut found) =
            (Vec::from_iter(app.between(client.version, newest.version)), Vec::new());
        for (at, pair) in span.windows(2).enumerate() {
            let all = app.last_triggers([&pair[0], &pair[1]])?;
            if !all.is_empty() {
                found.push((
                    Self { last: pair[0].clone(), all, fired: BTreeSet::new() },
                    &span[at..],
                ));
            }
        }
        let (mut written, mut is_done) = (BTreeSet::<Place>::new(), false);
        while !std::mem::replace(&mut is_done, true) {
            for (Self { last, all, fired }, later) in &mut found {
                for (at, it) in all.iter().enumerate() {
                    let reaches =
                        |place: &Place| has(&client.schema, *place) || written.contains(place);
                    let table = it.stored.table;
                    let may_fire = !fired.contains(&at)
                        && (client.schema.table(table).is_some()
                            || written.iter().any(|it| it.0 == table))
                        && it.has_its_objects([&last.schema, &newest.schema], &client.schema);
                    if may_fire
                        && (it.with_table
                            || it.writes_only_dropped && it.writes.iter().any(reaches)
                            || it.reads.iter().any(reaches) && !it.is_replaced(later)?)
                    {
                        fired.insert(at);
                        written.extend(&it.writes);
                        is_done = false;
                    }
                }
            }
        }
        Ok(found.into_iter().map(|it| it.0).filter(|it| !it.fired.is_empty()).collect())
    }

    pub fn triggers(&self) -> impl Iterator<Item = &StoredTrigger> {
        self.fired.iter().map(|at| &self.all[*at].stored)
    }
}

impl App {
    /// The triggers of `last` that go with something which `next` drops.
    fn last_triggers(&self, [last, next]: [&AppVersion; 2]) -> Result<Arc<[LastTrigger]>> {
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
        let columns = |table: TableId| {
            last.table(table).into_iter().flat_map(|it| &it.columns).map(move |it| (table, it.id))
        };
        let is_dropped = |place: &Place| !has(next, *place);
        let tables = last.tables.iter().filter(|it| columns(it.id).any(|it| is_dropped(&it)));
        let mut names = Vec::from_iter(tables.map(|it| it.name.to_ascii_lowercase()));
        if names.is_empty() {
            return Ok(found);
        }
        let views = last.objects.iter().filter(|it| it.kind == ObjectKind::View);
        names.extend(views.map(|it| it.name.to_ascii_lowercase()));
        let may_use_one = |it: &&Object| {
            let words = mentioned([&it.sql]);
            it.kind == ObjectKind::Trigger && names.iter().any(|name| words.contains(name))
        };
        let suspects = Vec::from_iter(last.objects.iter().filter(may_use_one));
        if suspects.is_empty() {
            return Ok(found);
        }
        let had = Plan::storage_of(version)?;
        for (object, access) in suspects.iter().zip(accesses(last, &suspects)?) {
            let Some(stored) = had.triggers.iter().find(|it| it.name == object.name) else {
                continue;
            };
            // A virtual table is shared by all versions, so what is dropped of it is gone for all.
            let is_plain = |it: &Place| last.table(it.0).is_some_and(|it| !it.shadow);
            let whole = access.inserts.iter().chain(&access.deletes).flat_map(|it| columns(*it));
            let writes = Vec::from_iter(whole.chain(access.updates.iter().copied()));
            let reads = access
                .reads
                .iter()
                .filter(|it| is_plain(it) && is_dropped(it) && !writes.is_empty());
            let trigger = Self {
                stored: stored.clone(),
                with_table: next.table(stored.table).is_none(),
                fired_by: Write::firing(&object.sql),
                reads: reads.copied().filter(|_| !next.objects.contains(object)).collect(),
                writes_only_dropped: !writes.is_empty()
                    && writes.iter().all(|it| is_plain(it) && is_dropped(it)),
                writes,
                access,
            };
            if trigger.with_table || trigger.writes_only_dropped || !trigger.reads.is_empty() {
                found.push(trigger);
            }
        }
        Ok(found)
    }

    /// Whether a newer trigger does its work, which would otherwise be done twice. `span` runs from the
    /// trigger's own version to the newest. Setting a column of the same table twice does no harm, so
    /// that counts only in the release that dropped it.
    fn is_replaced(&self, span: &[Arc<AppVersion>]) -> Result<bool> {
        let table = self.stored.table;
        for (at, pair) in span.windows(2).enumerate() {
            let (before, after) = (&pair[0].schema, &pair[1].schema);
            let is_rival = |it: &&Object| {
                table_of(after, it).is_some_and(|it| it.id == table)
                    && Write::firing(&it.sql) == self.fired_by
                    && !before.objects.contains(it)
            };
            let overlaps = |new: &Access| {
                let shares_rows = |it: TableId| {
                    let adds_or_removes =
                        |of: &Access| of.inserts.contains(&it) || of.deletes.contains(&it);
                    new.writes(it) && (adds_or_removes(new) || adds_or_removes(&self.access))
                };
                let mut columns = new.updates.intersection(&self.access.updates);
                self.access.written().any(shares_rows) || columns.any(|it| at == 0 || it.0 != table)
            };
            let rivals = Vec::from_iter(after.objects.iter().filter(is_rival));
            if accesses(after, &rivals)?.iter().any(overlaps) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the client has the trigger's views. A virtual table is shared by all versions, so once
    /// another table has the name of the trigger's, its rows are that one's.
    fn has_its_objects(&self, [last, newest]: [&Schema; 2], client: &Schema) -> bool {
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
