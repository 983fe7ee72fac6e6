//! The triggers that a release had to drop along with a table or column, and that older clients go on
//! firing. That keeps a new column up with the old one after the release that drops the old one. If
//! other triggers kept the old one up with the new, newer clients go on firing those.

use super::last_triggers::LastTrigger;
use super::strays::unabandoned;
use crate::departures::{Place, has};
use crate::effects::{Access, Effects, Write};
use crate::names::{Names, column_mark};
use crate::plan::{FIRES_FORMER_TRIGGERS, KEEPS_IN_STEP};
use crate::publish::mark_triggers;
use crate::sql::same_value;
use crate::sql::trigger::TriggerText;
use crate::storage::{Storage, StoredTrigger};
use crate::{App, published_under};
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{ColumnId, Result, TableId};
use tidewater_sqlite::clients::{FORMER_TRIGGER, PASSING_BACK};

/// The triggers of one version, by their places among those that it is the last to have.
pub struct FormerTriggers {
    pub last: Arc<AppVersion>,
    /// Whether the client is newer than that version.
    pub is_earlier: bool,
    /// The one in force when the release that dropped them was published.
    dropped_under: ClusterVersion,
    all: Arc<[LastTrigger]>,
    fired: BTreeSet<usize>,
}

/// What decides whether a client fires one of them.
struct Firing<'a> {
    app: &'a App,
    client: &'a Schema,
    /// The versions from the trigger's own to the newest.
    span: &'a [Arc<AppVersion>],
    /// What the client's other former triggers write.
    written: &'a BTreeSet<Place>,
}

impl Firing<'_> {
    /// For a client that has what the trigger was dropped with.
    fn by_older(&self, it: &LastTrigger) -> Result<bool> {
        let reaches = |place: &Place| has(self.client, *place) || self.written.contains(place);
        let writes = it.dropped.iter().any(reaches);
        Ok(match () {
            () if self.client.table(it.stored.table).is_none() && !self.writes_table_of(it) => {
                false
            }
            () if writes && it.lasting.is_empty() => true,
            () => {
                (writes || it.with_table || it.reads.iter().any(reaches))
                    && !it.is_replaced(self.span)?
            }
        })
    }

    /// A write that is passed back also fires the original's own triggers, such as those of its search index.
    fn by_newer(&self, it: &LastTrigger, dropped_under: ClusterVersion) -> Result<bool> {
        let is_reached = match it.with_table {
            true => self.writes_table_of(it),
            false => it.reads.iter().any(|it| self.written.contains(it)),
        };
        if it.passes_back || !is_reached || it.lasting.is_empty() {
            return Ok(it.passes_back || is_reached && it.writes_only_dropped());
        }
        // After an earlier release, an index may lack the entry that such a trigger would delete.
        let is_own_row = it.lasting.iter().any(|place| place.0 == it.stored.table);
        if it.converts
            || is_own_row
            || dropped_under < KEEPS_IN_STEP
            || it.is_replaced(self.span)?
        {
            return Ok(false);
        }
        let indexes = it
            .access
            .written()
            .filter(|id| self.span[0].schema.table(*id).is_some_and(|it| it.shadow));
        let indexes = Vec::from_iter(indexes);
        for later in self.span[1..].iter().filter(|it| it.changes_rows() && !indexes.is_empty()) {
            let effects = self.app.effects(later.version)?;
            if indexes.iter().any(|it| effects.writes(*it) || later.schema.table(*it).is_none()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn writes_table_of(&self, trigger: &LastTrigger) -> bool {
        self.written.iter().any(|it| it.0 == trigger.stored.table)
    }
}

/// The copies that a client's former triggers may not write, since 0.4.1 or earlier dropped their originals. It
/// passed nothing back, so those are stale. The client's writes then count as [stray](super::Stray).
fn stale_copies(
    app: &App,
    versions @ [newest, client]: [&AppVersion; 2],
) -> Result<BTreeSet<Place>> {
    let (tables, columns): (Vec<_>, Vec<_>) =
        app.departures([client, newest])?.into_iter().partition(|it| it.with_table);
    // That did pass on the writes to a table, so abandoning them brings its behaviour back.
    let moves = unabandoned(app, versions, tables)?.into_iter().chain(columns);
    let is_plain = |it: &Place| newest.schema.table(it.0).is_some_and(|it| !it.shadow);
    Ok(moves.flat_map(|it| it.heirs.into_keys()).filter(is_plain).collect())
}

impl FormerTriggers {
    /// Those that `client` fires. One former trigger may fire another, as when a column has been
    /// converted twice.
    pub fn all(app: &App, versions @ [newest, client]: [&AppVersion; 2]) -> Result<Vec<Self>> {
        let span =
            Vec::from_iter(app.between(newest.oldest_live.min(client.version), newest.version));
        let mut found = Vec::new();
        for (at, pair) in span.windows(2).enumerate() {
            let all = app.last_triggers([&pair[0], &pair[1]])?;
            if !all.is_empty() {
                let (last, fired) = (pair[0].clone(), BTreeSet::new());
                let (is_earlier, dropped_under) =
                    (last.version < client.version, published_under(&pair[1])?);
                found.push((Self { last, is_earlier, dropped_under, all, fired }, &span[at..]));
            }
        }
        let stale = match found.iter().any(|it| it.0.has_stale_originals()) {
            true => stale_copies(app, versions)?,
            false => BTreeSet::new(),
        };
        let (mut written, mut is_done) = (BTreeSet::<Place>::new(), false);
        while !std::mem::replace(&mut is_done, true) {
            for (former, span) in &mut found {
                for (at, it) in former.all.iter().enumerate() {
                    if it.part_of.into_iter().chain([at]).any(|it| former.fired.contains(&it))
                        || !it
                            .has_its_objects([&former.last.schema, &newest.schema], &client.schema)
                        || former.has_stale_originals()
                            && it.lasting.iter().any(|it| stale.contains(it))
                    {
                        continue;
                    }
                    let firing = Firing { app, client: &client.schema, span, written: &written };
                    let fires = match former.is_earlier {
                        true => firing.by_newer(it, former.dropped_under)?,
                        false => firing.by_older(it)?,
                    };
                    if fires {
                        former.fired.insert(at);
                        written.extend(it.dropped.iter().chain(&it.lasting));
                        is_done = false;
                    }
                }
            }
        }
        Ok(found.into_iter().map(|it| it.0).filter(|it| !it.fired.is_empty()).collect())
    }

    fn has_stale_originals(&self) -> bool {
        !self.is_earlier && self.dropped_under < FIRES_FORMER_TRIGGERS
    }

    /// Those that pass the client's writes back.
    pub fn passing_back(&self) -> impl Iterator<Item = &LastTrigger> {
        self.fired.iter().map(|at| &self.all[*at]).filter(|it| self.is_earlier && it.passes_back)
    }

    /// The table of a trigger that passes writes back, and that a migration with these effects would fire.
    pub fn missed_by(&self, effects: &Effects) -> Option<TableId> {
        let would_fire = |it: &&LastTrigger| {
            let table = it.stored.table;
            let is_key = |id: &ColumnId| {
                self.last.schema.table(table).is_some_and(|it| it.primary_key.contains(id))
            };
            // A statement that copies the original once more leaves the two in step.
            let uses_original =
                |change: &Access| it.dropped.iter().any(|place| change.reads.contains(place));
            effects.changes().filter(|change| !uses_original(change)).any(|change| {
                match it.fired_by {
                    Write::Insert => change.inserts.contains(&table),
                    Write::Update => change
                        .updates
                        .intersection(&it.access.reads)
                        .any(|set| set.0 == table && !is_key(&set.1)),
                    Write::Delete => change.deletes.contains(&table),
                }
            })
        };
        self.passing_back().find(would_fire).map(|it| it.stored.table)
    }

    /// Their templates, with a mark for each name that the client spells otherwise. They get new names, since
    /// newer triggers may have theirs.
    pub fn triggers(&self, client: &Schema) -> Result<Vec<StoredTrigger>> {
        let mut triggers = Vec::from_iter(self.fired.iter().map(|at| self.stored(&self.all[*at])));
        if self.is_earlier {
            // They were marked only for the versions up to their own.
            let names = Names::of(&self.last.schema);
            triggers.iter_mut().for_each(|it| it.template = names.render(&it.template));
            let mut storage = Storage { triggers, ..Storage::default() };
            mark_triggers(&mut storage, &self.last.schema, &[client])?;
            triggers = storage.triggers;
        }
        for (trigger, at) in triggers.iter_mut().zip(&self.fired) {
            let is_back = self.is_earlier && self.all[*at].writes_only_dropped();
            let kind = if is_back { PASSING_BACK } else { FORMER_TRIGGER };
            trigger.rename(format!("{kind}{}_{at}", self.last.version));
        }
        Ok(triggers)
    }

    /// A client that has both a stale original and its copy may save both. So the original counts only if it changes.
    fn stored(&self, trigger: &LastTrigger) -> StoredTrigger {
        let mut stored = trigger.stored.clone();
        let is_forward = trigger.converts && trigger.fired_by == Write::Update;
        let read = trigger
            .reads
            .iter()
            .filter(|it| it.0 == stored.table)
            .map(|it| column_mark(it.0, it.1));
        let same =
            Vec::from_iter(read.map(|it| same_value(&format!("NEW.{it}"), &format!("OLD.{it}"))));
        if self.has_stale_originals() && is_forward && !same.is_empty() {
            stored.template = TriggerText::read(&stored.template).unless(&same.join(" AND "));
        }
        stored
    }
}

impl App {
    /// The newest version's tables that an import must fill last, since their rows are passed back by way of a
    /// lookup in others.
    pub fn imported_last(&self) -> Result<BTreeSet<String>> {
        let Some(newest) = self.version(self.newest()) else { return Ok(BTreeSet::new()) };
        let formers = FormerTriggers::all(self, [&newest; 2])?;
        let inserts = formers
            .iter()
            .flat_map(FormerTriggers::passing_back)
            .filter(|it| it.fired_by == Write::Insert);
        let looks_up = |it: &&LastTrigger| {
            it.access
                .sources
                .iter()
                .any(|id| *id != it.stored.table && newest.schema.table(*id).is_some())
        };
        let tables = inserts.filter(looks_up).filter_map(|it| newest.schema.table(it.stored.table));
        Ok(tables.map(|it| it.name.clone()).collect())
    }
}
