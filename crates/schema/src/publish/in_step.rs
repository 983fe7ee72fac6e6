//! Refuses a release after which an original and its copy would fall out of step, though triggers are
//! there to pass on an older client's writes. [`super::successors`] refuses one that has no such triggers.

mod corrections;
mod parents;

pub use corrections::check_corrections;

use super::successors::{is_named, options};
use super::trial::{Missed, Trial};
use super::{Migration, Mistake};
use crate::App;
use crate::departures::{Departure, Place, has, name_of};
use crate::effects::{Write, table_of};
use crate::lens::{Stray, unabandoned, unreturned};
use crate::plan::{FIRES_FORMER_TRIGGERS, Plan};
use crate::sql::insert::Insert;
use crate::sql::trigger::TriggerText;
use std::collections::BTreeSet;
use tidewater_model::planted::planted;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::{Result, TableId, Version};

/// A reason to refuse the release, unless it abandons the writes to an original.
struct Fault {
    from: Place,
    with_table: bool,
    cause: String,
}

/// The columns whose writes the app's newest version abandons for such a reason, as its migration asks.
pub fn abandoned(app: &App, migration: &Migration) -> Result<BTreeSet<Place>, Mistake> {
    let (mut abandoned, last) = (BTreeSet::new(), Version(app.newest().0 - 1));
    let step = app.steps(last, app.newest()).next().filter(|_| !planted("let-writes-stray"));
    let Some([previous, newest]) =
        step.filter(|_| migration.cluster_version >= FIRES_FORMER_TRIGGERS)
    else {
        return Ok(abandoned);
    };
    let mut release = Release::new(app, [&previous, &newest])?;
    let (mut first, mut names) = (None, BTreeSet::new());
    for client in app.between(previous.oldest_live, last).rev() {
        for Fault { from, with_table, cause } in release.faults(&client)? {
            if is_named(migration, [&client, &previous], from) {
                abandoned.insert(from);
            } else {
                first.get_or_insert(cause);
                names.extend(name_of(&client.schema, from, with_table));
            }
        }
    }
    first.map_or(Ok(abandoned), |cause| {
        let options = options(&Vec::from_iter(names));
        Err(Mistake::new(format!("{cause}. If that doesn't matter, publish with {options}")))
    })
}

struct Release<'a> {
    app: &'a App,
    previous: &'a AppVersion,
    newest: &'a AppVersion,
    /// The tables whose definitions or triggers it changes.
    changed: BTreeSet<TableId>,
    /// The originals that have had their trial.
    tried: BTreeSet<Place>,
}

impl<'a> Release<'a> {
    fn new(app: &'a App, [previous, newest]: [&'a AppVersion; 2]) -> Result<Self> {
        let (had, has) = (Plan::storage_of(previous)?, Plan::storage_of(newest)?);
        let tables = had.tables.iter().filter(|it| has.table(it.id) != Some(it)).map(|it| it.id);
        let gone = had.triggers.iter().filter(|it| !has.triggers.contains(it));
        let new = has.triggers.iter().filter(|it| !had.triggers.contains(it));
        let changed = tables.chain(gone.chain(new).map(|it| it.table)).collect();
        Ok(Self { app, previous, newest, changed, tried: BTreeSet::new() })
    }

    fn faults(&mut self, client: &AppVersion) -> Result<Vec<Fault>> {
        let (app, previous, newest) = (self.app, self.previous, self.newest);
        let moves = |to| unabandoned(app, [newest, client], app.departures([client, to])?);
        let now = moves(newest)?;
        let earlier = if now.is_empty() { Vec::new() } else { moves(previous)? };
        let (old, new): (Vec<_>, Vec<_>) =
            now.iter().cloned().partition(|it| earlier.iter().any(|had| had.from == it.from));
        if client.version < newest.oldest_live {
            // What its clients have written so far is as lost. A copy that this release makes has it all.
            let mut made = app.without_known_copies(new, client)?;
            made.iter_mut().for_each(|it| it.heirs.retain(|_, it| it.copied_in < newest.version));
            return self.missed_in_trials(client, previous, &made, false);
        }
        let mut copies = match self.may_end_a_conversion() {
            true => unabandoned(app, [newest, client], app.kept_copies([client, previous])?)?,
            false => Vec::new(),
        };
        for Departure { from, heirs, .. } in &mut copies {
            heirs.retain(|it, _| {
                has(&newest.schema, *it) && !is_log(&previous.schema, it.0, from.0)
            });
        }
        copies.retain(|it| !it.heirs.is_empty() && now.iter().all(|moved| moved.from != it.from));
        copies.retain(|it| self.bears_on(it));

        let mut faults = self.ended(client, &copies)?;
        faults.extend(self.one_way(client, &now, &earlier)?);
        faults.extend(parents::faults(app, [previous, newest], client)?);
        if faults.is_empty() {
            copies.extend(old.into_iter().filter(|it| self.bears_on(it)));
            faults.extend(self.missed_in_trials(client, newest, &new, false)?);
            faults.extend(self.missed_in_trials(client, newest, &copies, true)?);
        }
        Ok(faults)
    }

    fn bears_on(&self, copy: &Departure) -> bool {
        copy.heirs.keys().chain([&copy.from]).any(|it| self.changed.contains(&it.0))
    }

    fn may_end_a_conversion(&self) -> bool {
        let schema = &self.previous.schema;
        let mut triggers = schema.objects.iter().filter_map(|it| table_of(schema, it));
        !self.changed.is_empty() && triggers.next().is_some()
    }

    /// Those of the `copies` that all of the client's writes reached, and that some no longer would.
    fn ended(&self, client: &AppVersion, copies: &[Departure]) -> Result<Vec<Fault>> {
        let mut strays = Stray::among(self.app, [self.newest, client], copies)?;
        if !strays.is_empty() {
            let known = Stray::among(self.app, [self.previous, client], copies)?;
            strays.retain(|it| known.iter().all(|had| (had.from, had.heir) != (it.from, it.heir)));
        }
        let fault = |it: Stray| {
            let [from, to] = self.names(client, it.from, it.heir);
            let cause = format!(
                "version {} is live, and its {}s of {from} would no longer reach {to}, since this file drops \
                 the trigger that passes them on. Rebuilding a table drops its triggers, so create them \
                 again in this file, or publish with --retire-before {}",
                client.version,
                it.write.keyword().to_ascii_lowercase(),
                client.version.next()
            );
            Fault { from: it.from, with_table: false, cause }
        };
        Ok(strays.into_iter().map(fault).collect())
    }

    /// The moves in which newer clients' writes would not come back. An app is never refused for its past.
    fn one_way(
        &self,
        client: &AppVersion,
        now: &[Departure],
        earlier: &[Departure],
    ) -> Result<Vec<Fault>> {
        let mut all = unreturned(self.app, self.newest, now)?;
        if !all.is_empty() {
            let known = unreturned(self.app, self.previous, earlier)?;
            all.retain(|it| known.iter().all(|had| had.from != it.from));
        }
        let fault = |it: Stray| {
            let from = name_of(&client.schema, it.from, it.with_table).unwrap_or_default();
            let to = name_of(&self.newest.schema, it.heir, it.has_rows).unwrap_or_default();
            let cause = format!(
                "version {} is live and would never see newer clients' {}s of {to} in its {from}, so it \
                 could save stale rows over them. First publish triggers that pass those writes back, \
                 or publish with --retire-before {}",
                client.version,
                it.write.keyword().to_ascii_lowercase(),
                client.version.next()
            );
            Fault { from: it.from, with_table: it.with_table, cause }
        };
        Ok(all.into_iter().map(fault).collect())
    }

    /// The copies that miss a sample write on a database `at` some version. With `only_new`, what they missed
    /// before this release doesn't count.
    fn missed_in_trials(
        &mut self,
        client: &AppVersion,
        at: &AppVersion,
        copies: &[Departure],
        only_new: bool,
    ) -> Result<Vec<Fault>> {
        let mut faults = Vec::new();
        for copy in copies {
            if !self.tried.insert(copy.from) {
                continue;
            }
            let heirs = Vec::from_iter(copy.heirs.keys().copied());
            let Some(trial) = Trial::new(self.app, client, copy.from, &heirs, copies.len()) else {
                continue;
            };
            let Some(Missed { by_newest, write, sql }) = trial.missed_write(at, copy.with_table)
            else {
                continue;
            };
            if only_new && trial.missed_write(self.previous, copy.with_table).is_some() {
                continue;
            }
            let [mut from, mut to] = self.names(client, copy.from, heirs[0]);
            let writer = if by_newest { at.version } else { client.version };
            if by_newest {
                (from, to) = (to, from);
            }
            let hint = match write {
                Write::Insert => {
                    "A trigger that looks for NULL in a column with a default never runs"
                }
                Write::Delete => "A condition may leave that row out",
                Write::Update => {
                    "A condition with = or <> never holds for NULL, where IS and IS NOT do"
                }
            };
            let cause = format!(
                "the triggers that keep {to} up with {from} miss some writes of version {writer}, such as \
                 {sql}. {hint}. Correct the triggers in an earlier file, and copy every row again there, \
                 or leave out the change that stops them until version {} is retired",
                client.version
            );
            faults.push(Fault { from: copy.from, with_table: copy.with_table, cause });
        }
        Ok(faults)
    }

    fn names(&self, client: &AppVersion, from: Place, heir: Place) -> [String; 2] {
        [(client, from), (self.newest, heir)]
            .map(|(version, place)| name_of(&version.schema, place, false).unwrap_or_default())
    }
}

/// Whether a table only gets a further row at each write to its `source`, and passes nothing back.
fn is_log(schema: &Schema, table: TableId, source: TableId) -> bool {
    let mut is_appended = false;
    for (on, object) in schema.objects.iter().filter_map(|it| Some((table_of(schema, it)?, it))) {
        let TriggerText { tokens, steps, fired_by, .. } = TriggerText::read(&object.sql);
        for step in steps {
            let target = step.target.and_then(|it| schema.table_named(&it.1)).map(|it| it.id);
            let appends = Insert::at(&tokens, step.span.start)
                .is_some_and(|it| it.on_conflict.is_none() && it.source.end == step.span.end);
            if on.id == table && target == Some(source) {
                return false;
            } else if on.id == source && target == Some(table) && fired_by != Write::Delete {
                if !appends {
                    return false;
                }
                is_appended |= fired_by == Write::Update;
            }
        }
    }
    is_appended
}
