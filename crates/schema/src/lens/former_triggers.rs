//! The triggers that a release had to drop along with a table or column, and that older clients go on
//! firing. That keeps a new column up with the old one after the release that drops the old one. If
//! other triggers kept the old one up with the new, newer clients go on firing those.

mod imports;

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
use std::iter::successors;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{Result, TableId};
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
            () if writes && it.lasting.is_empty() && it.originals.is_empty() => true,
            () => {
                (writes || it.with_table || it.reads.iter().any(reaches))
                    && !it.is_replaced(self.app, self.span)?
            }
        })
    }

    /// A write that is passed back also fires the original's own triggers, such as those of its search index.
    /// It fires none that would change an original, as the copy would not follow.
    fn by_newer(&self, it: &LastTrigger, dropped_under: ClusterVersion) -> Result<bool> {
        if !it.originals.is_empty() {
            return Ok(false);
        }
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
            || it.is_replaced(self.app, self.span)?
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
                    if former.is_covered(at)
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
        for (former, _) in &mut found {
            // A part may have come to fire before its whole did.
            let is_needed =
                |at: &usize| !former.all[*at].part_of.is_some_and(|it| former.is_covered(it));
            former.fired = former.fired.iter().copied().filter(is_needed).collect();
        }
        Ok(found.into_iter().map(|it| it.0).filter(|it| !it.fired.is_empty()).collect())
    }

    /// Whether a trigger fires, or one that it is a part of.
    fn is_covered(&self, at: usize) -> bool {
        successors(Some(at), |at| self.all[*at].part_of).any(|it| self.fired.contains(&it))
    }

    pub fn fired(&self) -> impl Iterator<Item = &LastTrigger> {
        self.fired.iter().map(|at| &self.all[*at])
    }

    /// Those that pass writes between originals and their copies, whether the client fires them or not.
    pub fn linking(&self) -> impl Iterator<Item = &LastTrigger> {
        self.all.iter().filter(|it| it.links_a_copy())
    }

    fn has_stale_originals(&self) -> bool {
        !self.is_earlier && self.dropped_under < FIRES_FORMER_TRIGGERS
    }

    /// Those that pass the client's writes back.
    pub fn passing_back(&self) -> impl Iterator<Item = &LastTrigger> {
        self.fired().filter(|it| self.is_earlier && it.passes_back)
    }

    /// The table of a trigger that passes writes back, and that a migration with these effects would fire.
    pub fn missed_by(&self, effects: &Effects) -> Option<TableId> {
        let would_fire = |it: &&LastTrigger| {
            let table = it.stored.table;
            let is_key = |place: &Place| {
                self.last.schema.table(place.0).is_some_and(|it| it.primary_key.contains(&place.1))
            };
            // A statement that copies the original once more leaves the two in step.
            let uses_original =
                |change: &Access| it.dropped.iter().any(|place| change.reads.contains(place));
            effects.changes().any(|change| {
                let mut set =
                    change.updates.intersection(&it.access.reads).filter(|it| it.0 == table);
                let fires = match it.fired_by {
                    Write::Insert => change.inserts.contains(&table),
                    Write::Update => set.clone().any(|it| !is_key(it)),
                    Write::Delete => change.deletes.contains(&table),
                };
                // An original in another table is found by the copy's key, so it must get the new one too.
                let is_left = |original: TableId| {
                    original != table
                        && !change.deletes.contains(&original)
                        && !change.updates.iter().any(|it| it.0 == original && is_key(it))
                };
                let is_upsert = change.inserts.contains(&table) && uses_original(change);
                fires && !uses_original(change)
                    || set.any(is_key) && !is_upsert && it.access.written().any(is_left)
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
        let refilled = self.refilled_indexes(client);
        for (trigger, at) in triggers.iter_mut().zip(&self.fired) {
            let kind = if self.fires_in_import(&self.all[*at], &refilled) {
                PASSING_BACK
            } else {
                FORMER_TRIGGER
            };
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
