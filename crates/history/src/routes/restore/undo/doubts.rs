//! What keeps an undo from being proven right. Only a table to which something goes back has doubts.

use super::dropped::Outflow;
use super::references::Reference;
use super::revert::{Reverting, Tried};
use super::table::Part;
use super::upgrade::Sides;
use super::{Findings, Undo, Upgrade, Work, is_stamp, written};
use crate::releases::{ReleaseReport, TableReport, owner_name};
use crate::routes::json;
use crate::routes::restore::doubts::Doubt;
use crate::routes::restore::files::Source;
use crate::routes::restore::identity::records_of;
use crate::routes::restore::links::{Conversion, Links};
use crate::routes::steps::is_written;
use crate::{items, tables, wait};
use itertools::Itertools;
use tidewater_lake::Database;
use tidewater_model::changes::Op;
use tidewater_model::record::{Cause, Event};
use tidewater_model::schema::Table;
use tidewater_model::{Code, ColumnId, Result, TableId, Version};
use tidewater_transfer::{Scope, Summary, shown};

/// What an undo of all that a version did would find today. It is empty if that can't be undone.
fn findings(source: Source<'_>, state: &Database, version: Version) -> Result<Findings> {
    let source = Source { scope: &Scope::default(), ..source };
    let found = wait(Upgrade::find(&source.shared.lake, state, version)).and_then(|it| {
        let Some(upgrade) = &it else { return Ok(Findings::default()) };
        Ok(Undo { upgrade, listed: 0, keeps_saved: false }.attempt(source, state, false)?.1)
    });
    found.or_else(|it| if it.code == Code::Conflict { Ok(Findings::default()) } else { Err(it) })
}

/// The doubt of a restore that would take rows through a release whose changes have been undone.
pub fn reversed(
    source: Source<'_>,
    (state, release): (&Database, &ReleaseReport),
    summary: &Summary,
) -> Result<Option<Doubt>> {
    let is_written = |table: &&TableReport| {
        summary
            .tables
            .iter()
            .any(|it| it.changed() > 0 && table.names().any(|name| name == it.table))
    };
    let is_restored = |table: &&TableReport| {
        let mut changes = items(source.shared.lake.changes(source.past, state, table.id));
        changes.any(|row| row.map_or(true, |it| it.cause == Some(Cause::Restore)))
    };
    let (version, table) =
        (release.version, release.tables.iter().filter(is_written).find(is_restored));
    let Some(TableReport { table, .. }) = table else { return Ok(None) };
    let reason = format!(
        "What release {version} did to rows has been undone, and this restore would do it again to \
         {table}. Add --without-release {version} to leave that out"
    );
    Ok(findings(source, state, version)?
        .has_undone
        .then(|| Doubt::new(format!("undone:{version}"), table, reason)))
}

impl Work<'_> {
    /// The tables that triggers keep from what goes back, in ways that the upgrade's record doesn't
    /// show. It adds the tables whose later writes would matter to those that were `read`.
    pub(super) fn followers(&self, all: &[Tried], read: &mut Vec<TableId>) -> Result<Vec<Doubt>> {
        let (shared, version) = (self.source.shared, self.upgrade.version);
        let (links, mut doubts) =
            (Links::between(shared, [&self.upgrade.before, self.state])?, Vec::new());
        let reverted = |name: &String| {
            let tried = self.tables.iter().zip(all).find(|it| it.0.rows.table.name == *name);
            tried.map(|it| it.1).filter(|it| !it.reverted.is_empty())
        };
        for link in links.now.iter().filter(|it| it.is_trigger && !it.is_virtual) {
            let would_fire = reverted(&link.feeder).is_some_and(|tried| match link.causes {
                [Op::Insert] => tried.inserts,
                [Op::Delete] => tried.deletes,
                _ => tried.reverted.iter().any(|it| *it != Part::Row),
            });
            let is_unseen = would_fire && links.is_new(link) && reverted(&link.follower).is_none();
            let misses =
                links.may_miss_a_row(link) && reverted(&link.follower).is_some_and(|it| it.inserts);
            let source = link.reads.iter().find(|it| reverted(it).is_some());
            let feeder = links.tables[1].iter().find(|it| it.name == link.feeder);
            let mut has_fired = false;
            if let Some(feeder) = feeder.filter(|_| misses || source.is_some()) {
                read.push(feeder.id);
                has_fired = wait(is_written(shared, [&self.upgrade.after, self.state], feeder.id))?;
            }
            if is_unseen || has_fired {
                let [follower, feeder] =
                    [&link.follower, source.unwrap_or(&link.feeder)].map(|it| shown(it));
                let reason = format!(
                    "Triggers keep {follower} in step with {feeder}, and don't run again for what \
                     goes back to before version {version}, so a total or a copy may be left wrong"
                );
                doubts.push(Doubt::new(format!("follows:{}", link.follower), follower, reason));
            }
        }
        doubts.extend(links.new_conversions.iter().filter_map(|it| self.left_behind(it, all)));
        Ok(doubts)
    }

    /// The doubt about a converted column that stays while the column which it is computed from goes back.
    fn left_behind(&self, conversion: &Conversion, all: &[Tried]) -> Option<Doubt> {
        let mut tables = self.tables.iter().map(|it| &it.rows).zip(all);
        let (rows, tried) = tables.find(|it| it.0.table.id == conversion.table)?;
        let goes_back = |column| {
            rows.place_of(column).is_some_and(|at| tried.reverted.contains(&Part::Cell(at)))
        };
        if !goes_back(conversion.from) || goes_back(conversion.to) {
            return None;
        }
        let name_of =
            |id: ColumnId| Some(shown(&rows.table.columns.iter().find(|it| it.id == id)?.name));
        let (table, from, to) =
            (shown(&rows.table.name), name_of(conversion.from)?, name_of(conversion.to)?);
        let reason = format!(
            "Triggers keep {table}.{to} in step with {from}, and don't run again for what goes back \
             to before version {}, so the two may no longer match",
            self.upgrade.version
        );
        Some(Doubt::new(format!("follows:{}", rows.table.name), table, reason))
    }

    pub(super) fn doubts(
        &self,
        sides: &Sides,
        stored: &[Table],
        all: &[Tried],
    ) -> Result<Vec<Doubt>> {
        let (span, version) = ([&self.upgrade.after, self.state], self.upgrade.version);
        let reseeds = records_of(self.source.shared, span, |it| matches!(it, Event::Reseed(_)))?;
        let named = tables::as_last_named(Some(self.app), self.state.version)?;
        let name_of = |table: &Table| {
            owner_name(named.iter().find(|it| it.id == table.id).unwrap_or(table)).to_owned()
        };
        let (effects, mut doubts) = (self.app.effects(version)?, Vec::new());
        let may_balance = self.app.may_balance_changes(version, &|it| !is_stamp(it))?;
        for (table, tried) in self.tables.iter().zip(all).filter(|it| !it.1.reverted.is_empty()) {
            let (id, name) = (table.rows.table.id, name_of(table.rows.table));
            let mut doubt = |doubt: &str, reason| doubts.push(Doubt::new(doubt, &name, reason));
            for (later, reason) in self.later_versions(table, tried, &name)? {
                doubt(&format!("later:{later}"), reason);
            }
            for (later, parent) in self.replaced_parents(sides, table, tried)? {
                let reason = format!(
                    "{name} now refers to another table than before version {version}, so a row \
                     that goes back gets whichever row of {} has its parent's key",
                    name_of(parent)
                );
                doubt(&format!("later:{later}"), reason);
            }
            let is_linked = |other: &&Table| {
                let passes = |from, to| effects.derived_from(from).contains(&to);
                self.stays_in_part(other, all)
                    && match other.id == id {
                        true => !table.held.is_empty() || effects.mixes_rows(id),
                        false => passes(id, other.id) || passes(other.id, id),
                    }
            };
            if let Some(other) = written(sides, stored).find(is_linked).map(name_of) {
                let reason = format!(
                    "What version {version} did to {name} is linked with changes to {other} that \
                     don't all go back, so totals and copies may no longer match their rows. If you \
                     accept that, copies of the values that can't go back stay, and are listed"
                );
                doubt("partly", reason);
            } else if let Some(other) = written(sides, stored)
                .find(|it| may_balance && !it.shadow && self.stays_in_part(it, all))
            {
                let reason = format!(
                    "Some of what version {version} did to {name} goes back, while some of what it did \
                     to {} stays. If the two belong together, as the sides of a transfer do, they \
                     will no longer match",
                    name_of(other)
                );
                doubt("partly", reason);
            }
            if tried.saved.count > 0 {
                let keys =
                    tried.saved.keys.iter().map(|key| {
                        key.values().iter().map(|it| json::value(it.as_ref())).join("/")
                    });
                let more =
                    if tried.saved.count > tried.saved.keys.len() { " and more" } else { "" };
                let reason = format!(
                    "Clients have since saved rows of {name} with values that version {version} left, \
                     and may have chosen those (keys {}{more}). Accepting this puts them back too, and \
                     --keep-saved leaves and lists them",
                    keys.format(", ")
                );
                doubt("saved", reason);
            }
            if !reseeds.is_empty() {
                let reason = format!(
                    "A reseed since version {version} hides some writes, so a row of {name} goes \
                     back even if those changed it and changed it back, or used its key"
                );
                doubt("reseed", reason);
            }
        }
        Ok(doubts)
    }

    /// Whether some of what the upgrade wrote to a table has been written since, or doesn't go back.
    fn stays_in_part(&self, table: &Table, all: &[Tried]) -> bool {
        match self.tables.iter().position(|it| it.rows.table.id == table.id) {
            Some(at) => all[at].is_partial,
            None if table.shadow => !self.indexes.is_followed(owner_name(table)),
            None => self.outside.contains(&table.id),
        }
    }

    /// The versions that bear on what goes back to a table, and how.
    fn later_versions(
        &self,
        table: &Reverting<'_>,
        tried: &Tried,
        name: &str,
    ) -> Result<Vec<(Version, String)>> {
        let (app, version, rows) = (self.app, self.upgrade.version, &table.rows);
        let (effects, writes, mut found) = (app.effects(version)?, tried.writes(rows), Vec::new());
        let places = || (1..=rows.columns.len()).map(|at| (at, rows.column(at).id));
        let before = app.version(Version(version.0 - 1)).expect("it upgraded from one");
        let columns = before.schema.table(rows.table.id).map_or(&[][..], |it| &it.columns);
        let is_remade = |(at, id)| {
            let is_written = !writes.inserts.is_empty() || tried.reverted.contains(&Part::Cell(at));
            is_written && !rows.is_added(at) && columns.iter().all(|it| it.id != id)
        };
        if self.wiped.contains(&rows.table.id) && places().any(is_remade) {
            let reason = format!(
                "Version {version} made {name} or some of its columns anew, and only their names \
                 say that the old values belong in them"
            );
            found.push((version, reason));
        }
        if !writes.inserts.is_empty()
            && places().any(|(at, id)| rows.is_added(at) && effects.sets(rows.table.id, id))
        {
            let reason = format!(
                "Version {version} filled a new column of {name}, in which the rows that come back \
                 get only the default"
            );
            found.push((version, reason));
        }
        for &later in &self.following {
            if !app.commutes_with(later, &writes)?
                && !findings(self.source, self.state, later)?.is_undone
            {
                let reason = format!(
                    "Version {later} has since read or changed {name}, and doesn't run again on what \
                     goes back. To undo both, start with version {later}"
                );
                found.push((later, reason));
            }
        }
        for later in (version.0 + 1..=self.state.version.0).map(Version) {
            let outflows = Outflow::all(app, [version, later])?;
            let mut parts = outflows.iter().flat_map(|it| it.parts(rows, &effects));
            if parts.any(
                |it| if it == Part::Row { tried.deletes } else { tried.reverted.contains(&it) },
            ) {
                let reason = format!(
                    "Version {later} dropped a table or column that version {version} read to write \
                     {name}, so the undo may overwrite all that is left of those values"
                );
                found.push((later, reason));
                break;
            }
        }
        Ok(found)
    }

    /// The parents of the rows that go back which are not the tables that those referred to. Each
    /// comes with the version that made it so, or with its name if it is the database's own.
    fn replaced_parents(
        &self,
        sides: &Sides,
        table: &Reverting<'_>,
        tried: &Tried,
    ) -> Result<Vec<(String, &Table)>> {
        let (found, rows) = (&sides.found, &table.rows);
        let (writes, mut replaced) = (tried.writes(rows), Vec::new());
        let former = Reference::all(&found.file.connection, &found.tables, &[])?;
        let has = |tables: &[Table], id: TableId| tables.iter().any(|it| it.id == id);
        for (key, _) in self.references.iter().filter(|it| it.0.child.table.id == rows.table.id) {
            let (child, parent) = (&key.child, key.parent.table);
            let is_set =
                child.columns.iter().any(|it| writes.updates.contains(&(rows.table.id, it.id)));
            let mut same = former.iter().filter(|it| it.child.is(child)).peekable();
            let is_kept = has(&found.tables, parent.id)
                && (same.peek().is_none() || same.any(|it| it.parent.is(&key.parent)));
            // A parent that the undone version made anew has a doubt of its own.
            if (is_set || !writes.inserts.is_empty())
                && !is_kept
                && !self.wiped.contains(&parent.id)
            {
                let made = self.app.versions().find(|it| has(&it.schema.tables, parent.id));
                let made = made
                    .map(|it| it.version)
                    .map(|it| if it < self.upgrade.version { self.state.version } else { it });
                replaced.push((made.map_or(parent.name.clone(), |it| it.to_string()), parent));
            }
        }
        Ok(replaced)
    }
}
