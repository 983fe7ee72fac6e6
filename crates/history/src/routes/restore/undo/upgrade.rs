//! Finds the record that took a database to a version, and its rows on either side of that version.

use super::{replaced, wiped};
use crate::copy::Copy;
use crate::file::OpenFile;
use crate::namesakes::Namesake;
use crate::releases::Stop;
use crate::routes::steps::fetch_written;
use crate::{Shared, tables, wait};
use futures::TryStreamExt;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_engine::App;
use tidewater_lake::{Database, Lake};
use tidewater_model::record::Event;
use tidewater_model::{Code, Error, Lsn, Moment, Result, TableId, Version};

pub struct Upgrade {
    pub version: Version,
    /// The states around its record, which may have passed other versions too.
    pub before: Database,
    pub after: Database,
}

/// The rows that one version's migration found and left. Only the `written` and `replaced` tables
/// need be there.
pub struct Sides {
    pub found: Stop,
    pub left: Stop,
    pub written: BTreeSet<TableId>,
    /// Those of them that it [`wiped`], wholly or in part.
    pub wiped: BTreeSet<TableId>,
    pub replaced: Vec<Namesake>,
}

impl Upgrade {
    /// `None` if the database has not reached the version, or was made with it.
    pub async fn find(lake: &Lake, current: &Database, version: Version) -> Result<Option<Self>> {
        if current.version < version {
            return Ok(None);
        }
        let (mut batches, mut first) = (lake.records(None, current), None);
        while let Some(records) = batches.try_next().await? {
            for record in records {
                // A reseed may take the version back, and the upgrade before it no longer counts.
                first = (record.version >= version).then(|| first.unwrap_or(record));
            }
        }
        let record = first.unwrap_or_else(|| current.last.clone());
        match record.event {
            Event::Create { .. } => return Ok(None),
            Event::Upgrade => {}
            Event::Reseed(_) => {
                return Err(Code::Conflict.error(format!(
                    "a reseed stands for the record that took {} to version {version}, so what that \
                     changed is unknown: restore an earlier moment with --without-release {version}",
                    current.name
                )));
            }
            _ => return Err(expired(current, version)),
        }
        let state = async |lsn| match lake
            .database(current.db, Some(Moment::Record { lsn, db: None }))
            .await
        {
            Err(error) if error.code != Code::PastRetention => Err(error),
            found => found.ok().flatten().ok_or_else(|| expired(current, version)),
        };
        let lsn = record.position.lsn;
        let (before, after) = tokio::try_join!(state(Lsn(lsn.0 - 1)), state(lsn))?;
        match before.version < version {
            true => Ok(Some(Self { version, before, after })),
            false => Err(expired(current, version)),
        }
    }

    /// `None` if it wrote no row.
    pub fn sides(&self, shared: &Shared, app: &App) -> Result<Option<Sides>> {
        let namesakes = wiped::by(app, self.version)?;
        let wiped = namesakes.iter().flat_map(|it| it.tables).collect();
        let Some(mut sides) = self.sides_by_id(shared, app, wiped)? else { return Ok(None) };
        for namesake in &namesakes {
            wiped::pair(namesake, &mut sides.found, &sides.left);
        }
        Ok(Some(sides))
    }

    fn sides_by_id(
        &self,
        shared: &Shared,
        app: &App,
        wiped: BTreeSet<TableId>,
    ) -> Result<Option<Sides>> {
        // The record ran its own version, even if that has been withdrawn since.
        let app = &app.up_to(self.after.version);
        let ran = Vec::from_iter(app.changing_rows(self.before.version));
        if !ran.contains(&self.version) && wiped.is_empty() {
            return Ok(None);
        }
        let ids = Vec::from_iter(tables::stored(Some(app), &self.after)?.iter().map(|it| it.id));
        let written = wait(fetch_written(shared, [&self.before, &self.after], &ids));
        let written = &BTreeSet::from_iter(written) | &wiped;
        let replaced = replaced::by(app, self.version)?;
        let read = &written | &replaced.iter().flat_map(|it| it.tables).collect();
        if read.is_empty() {
            return Ok(None);
        }
        if ran.iter().any(|it| *it != self.version) {
            return self.replay(shared, app, (&ran, &written), (wiped, replaced)).map(Some);
        }
        let side = |state: &Database| {
            let mut copy = Copy::new(shared, Arc::new(state.clone()))?;
            copy.load(shared, |_, table| !table.shadow && read.contains(&table.id))?;
            stop(shared, app, &copy, state.version)
        };
        // The record's earlier versions changed no row, but what they added is not this one's.
        let last = Version(self.version.0 - 1);
        let columns = |version| {
            let mut all = tables::stored(Some(app), &Database { version, ..self.before.clone() })?;
            all.retain(|it| read.contains(&it.id));
            let ids = all.iter().flat_map(|table| table.columns.iter().map(|it| (table.id, it.id)));
            Ok::<_, Error>(BTreeSet::from_iter(ids))
        };
        let found = match columns(last)?.is_subset(&columns(self.before.version)?) {
            true => side(&self.before)?,
            false => {
                let mut copy = Copy::new(shared, Arc::new(self.before.clone()))?;
                self.reach((shared, app), &mut copy, last)?.0
            }
        };
        Ok(Some(Sides { found, left: side(&self.after)?, written, wiped, replaced }))
    }

    /// A record has only the net changes of the migrations that `ran`, so those are run again apart.
    fn replay(
        &self,
        shared: &Shared,
        app: &App,
        (ran, written): (&[Version], &BTreeSet<TableId>),
        (wiped, replaced): (BTreeSet<TableId>, Vec<Namesake>),
    ) -> Result<Sides> {
        for version in ran.iter().filter(|it| **it <= self.version && !app.draws_alike(**it)) {
            let effects = app.effects(*version)?;
            if written.iter().any(|table| effects.draws_for(*table)) {
                return Err(self.inseparable(&format!("version {version} draws random values")));
            }
        }
        let mut copy = Copy::new(shared, Arc::new(self.before.clone()))?;
        let (found, _) = self.reach((shared, app), &mut copy, Version(self.version.0 - 1))?;
        let (left, written) = self.reach((shared, app), &mut copy, self.version)?;
        Ok(Sides { found, left, written: &written | &wiped, wiped, replaced })
    }

    /// Takes a copy to a version. It gives the rows there, and the tables that were written on the way.
    fn reach(
        &self,
        (shared, app): (&Shared, &App),
        copy: &mut Copy,
        version: Version,
    ) -> Result<(Stop, BTreeSet<TableId>)> {
        let migrated = copy.migrate(shared, Some(app), version, None)?;
        migrated.failure.map_or(Ok(()), |(_, cause)| Err(self.inseparable(&cause)))?;
        Ok((stop(shared, app, copy, version)?, migrated.touched))
    }

    fn inseparable(&self, cause: &str) -> Error {
        Code::Conflict.error(format!(
            "{} took version {} in one step with others, and their changes can't be told apart \
             ({cause}): restore {} with --without-release {1}",
            self.before.name,
            self.version,
            crate::routes::json::moment(&self.before, self.before.position().lsn),
        ))
    }
}

fn stop(shared: &Shared, app: &App, copy: &Copy, version: Version) -> Result<Stop> {
    let tables = tables::stored(Some(app), &Database { version, ..(*copy.database).clone() })?;
    Ok(Stop { file: OpenFile::new(shared, &copy.store)?, tables, version })
}

fn expired(database: &Database, version: Version) -> Error {
    Code::PastRetention.error(format!(
        "{} reached version {version} before the history that the lake keeps, so that can't be \
         undone: mend its rows with a new release",
        database.name
    ))
}
