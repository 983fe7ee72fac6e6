//! What keeps an undo from being proven right. Only a table to which something goes back has doubts.

use super::dropped::Outflow;
use super::references::Reference;
use super::revert::{Reverting, Tried};
use super::table::Part;
use super::upgrade::Sides;
use super::{Undo, Upgrade, Work, written};
use crate::releases::owner_name;
use crate::routes::json;
use crate::routes::restore::doubts::Doubt;
use crate::routes::restore::files::Source;
use crate::routes::restore::identity::records_of;
use crate::{tables, wait};
use itertools::Itertools;
use tidewater_model::record::Event;
use tidewater_model::schema::Table;
use tidewater_model::{Code, Result, TableId, Version};
use tidewater_transfer::Scope;

impl Work<'_> {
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
                        true => !table.held.is_empty(),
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
            if !app.commutes_with(later, &writes)? && !self.is_undone(later)? {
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

    /// Whether restores have put back all that a later version did to rows.
    fn is_undone(&self, version: Version) -> Result<bool> {
        let source = Source { scope: &Scope::default(), ..self.source };
        let findings =
            wait(Upgrade::find(&source.shared.lake, self.state, version)).and_then(|it| {
                let Some(upgrade) = &it else { return Ok(false) };
                let undo = Undo { upgrade, listed: 0, keeps_saved: false };
                Ok(undo.attempt(source, self.state, false)?.1.is_undone)
            });
        findings.or_else(|error| if error.code == Code::Conflict { Ok(false) } else { Err(error) })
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
