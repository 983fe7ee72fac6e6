//! Refuses a feed's bound if a column that it reads has come to show the same stored values otherwise, as
//! when a release states a unit or an update brings declared types. No change tells of that.

use super::remade::{Follower, Since, Unseen};
use super::{Reader, held_shreds};
use crate::declared::{Declarations, DeclaredType, Rules};
use std::sync::Arc;
use tidewater_lake::{App, Lake, Scan};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Code, Result};
use tidewater_schema::TimeUnit;

/// A scan of history, at the moment of `app` and its `declarations`.
pub struct Respelling<'a> {
    pub reader: &'a Reader,
    pub app: &'a App,
    pub declarations: &'a Declarations,
    pub table: &'a Table,
    /// Those that it reads in their types, and not just as they were written.
    pub columns: Vec<&'a Column>,
    /// Whether the consumer may have had rows that a staged release wrote.
    pub has_seen_a_stage: bool,
}

/// All that decides how a column shows its stored values. The flag is for one that has had other units.
type Spelling = (DeclaredType, Option<TimeUnit>, bool);

impl Respelling<'_> {
    pub async fn check(&self, follower: &Follower, scan: &Scan, unseen: &Unseen) -> Result<()> {
        self.check_units(follower)?;
        if !follower.replays || self.columns.is_empty() {
            return Ok(());
        }
        let Some(oldest) = self.oldest_rules(scan, unseen).await? else { return Ok(()) };
        let versions = follower.versions.iter().filter(|it| it.app == scan.app);
        for version in versions.chain([&self.app.version]) {
            let possible = oldest.max(Rules::of_release(version))..=self.declarations.rules;
            for rules in Rules::ALL.into_iter().filter(|it| possible.contains(it)) {
                let is_now = Arc::ptr_eq(version, &self.app.version);
                let staged = self.app.staged.clone().filter(|_| is_now);
                let app = App { version: version.clone(), staged, ..self.app.clone() };
                let then = self.reader.declarations_of(&app, rules).await?;
                let knew = |it: &Column| {
                    version
                        .schema
                        .table(self.table.id)
                        .is_some_and(|table| table.columns.iter().any(|old| old.id == it.id))
                };
                let differs = |it: &&&Column| {
                    knew(it) && self.spelling(&then, it) != self.spelling(self.declarations, it)
                };
                if let Some(column) = self.columns.iter().find(differs) {
                    return Err(Code::PastRetention.error(format!(
                        "a release has changed the type or the unit of the column {} of {} since this bound, or \
                         an update of Tidewater has, and no change says so: read the whole table \
                         again, and follow its changes from the snapshot of that reply, as a constant \
                         or a parameter",
                        column.name, self.table.name
                    )));
                }
            }
        }
        Ok(())
    }

    /// The first rules read all of history in the newest unit, even after a release had converted the rows.
    fn check_units(&self, follower: &Follower) -> Result<()> {
        let is_misread = |column: &&&Column| {
            let mut others = self.declarations.other_units(self.table.id, column.id).iter();
            others.any(|it| it.corrected_to.is_none() && !follower.has_passed(*it.writers.end()))
        };
        match self.columns.iter().find(is_misread) {
            Some(Column { name, .. }) if self.declarations.rules == Rules::First => {
                Err(Code::BadRequest.error(format!(
                    "earlier changes of {name} are in another unit, which a snapshot from before the \
                     update to 0.5.1 was finalized doesn't heed: read as_written({name}) beside \
                     _schema_version, or name a later snapshot"
                )))
            }
            _ => Ok(()),
        }
    }

    /// `None` if it shows them as they are stored.
    fn spelling(&self, declarations: &Declarations, column: &Column) -> Option<Spelling> {
        let declared = declarations.get(self.table.id, column.id).filter(|it| !it.is_retyped)?;
        let (of, unit) = (declared.declaration.of, declared.declaration.unit);
        let held = held_shreds(self.app, self.table, column.id);
        // Such a type converts only JSON's numbers, and what a staged retype has written.
        let may_convert = declared.declaration.is_json() || self.has_seen_a_stage;
        let is_own =
            of.own_class().is_some_and(|own| !may_convert || held.iter().all(|it| it.class == own));
        let of = match of {
            _ if is_own => return None,
            DeclaredType::Boolean => return None,
            DeclaredType::Numeric { scale, .. } => DeclaredType::Numeric { precision: 0, scale },
            other => other,
        };
        Some((of, unit, declared.declaration.other_units().next().is_some()))
    }

    /// The oldest under which a consumer may have left off. `None` if it can have had no rows.
    async fn oldest_rules(&self, scan: &Scan, unseen: &Unseen) -> Result<Option<Rules>> {
        let (lake, mut seen, mut others) = (&self.reader.lake, None, Vec::new());
        for since in Since::seen_by(scan) {
            seen = seen.max(self.rules_at(lake, since, scan).await?);
        }
        for since in unseen {
            others.extend(self.rules_at(lake, *since, scan).await?);
        }
        Ok(seen.or(others.into_iter().min()))
    }

    async fn rules_at(&self, lake: &Lake, since: Since, scan: &Scan) -> Result<Option<Rules>> {
        if !since.is_moment() {
            return Ok(Some(Rules::Values));
        }
        let Some(then) = since.app(lake, self.app, scan.cut).await? else { return Ok(None) };
        Ok(Some(match since {
            Since::Snapshot(it) => {
                Rules::at(lake, it.min(scan.cut.snapshot), &then.version).await?
            }
            Since::Time(it) => Rules::at_time(lake, it),
            _ => Rules::Values,
        }))
    }
}
