//! Exports a database as the start of a copy that clients sync from.

use crate::load::Loader;
use crate::retyped::Retyped;
use crate::routes::at_least;
use crate::{History, Shared, export, failed, wait};
use std::cell::Cell;
use tidewater_lake::Database;
use tidewater_model::{Code, Lsn, Result, TableId};
use tidewater_schema::own_views_for;
use tidewater_sync::{Export, Shape, Subject, as_shown};

impl History {
    pub(crate) async fn export_to_sync(self, subject: Subject, lsn: Lsn) -> Result<Export> {
        let database = at_least(&self.0.lake, subject.db, lsn).await?;
        if database.position().epoch.last_outranking() != subject.history {
            return Err(
                Code::NotYet.error("the database is being reseeded or recovered: try again")
            );
        }
        // The home answers reads from a preview of such an upgrade.
        if subject.version > Some(database.version) {
            return Err(Code::NotYet.error("the database's upgrade is put off: try again"));
        }
        self.on_tool_thread(move |shared| write(shared, &subject, &database)).await
    }
}

/// Rows are kept by the ids of their tables and columns, so an older version's schema reads them too.
fn write(shared: &Shared, subject: &Subject, database: &Database) -> Result<Export> {
    let release = shared.live_release(database.app, database.version)?;
    let version = |number| {
        let found = release.app.as_ref().and_then(|app| app.version(number));
        found.ok_or_else(|| Code::VersionRetired.error(format!("version {number} is retired")))
    };
    let own_schema = database.own_schema.clone().unwrap_or_default();
    let (app_schema, shown_own, retyped) = match subject.version.map(version).transpose()? {
        Some(seen) => {
            let (seen, newest) = (&seen.schema, version(database.version)?);
            let own = own_views_for(seen, &newest.schema, &own_schema).map_err(failed)?;
            let app = as_shown(seen, &newest.schema)?;
            (Some(app), own, Retyped::in_schema(&newest, seen)?)
        }
        None => (None, (*own_schema).clone(), Retyped::default()),
    };
    let schemas = || app_schema.iter().chain([&shown_own]);
    let tables = schemas().flat_map(|it| &it.tables).map(|it| it.id).chain([TableId::SEQUENCE]);
    wait(shared.fetch_ahead(database, None, &Vec::from_iter(tables)));
    let mut shape = Shape::new(subject.features, app_schema.as_ref());
    let loading = Cell::new(TableId::SEQUENCE);
    let file = loop {
        let schemas = Vec::from_iter(schemas().map(|it| shape.of(it)));
        let written = export::write_to_sync(shared, &schemas, retyped.clone(), &|out, table| {
            let _turn = shared.turn_to_scan(&[(database, table.id)])?;
            loading.set(table.id);
            let rows = shared.lake.rows(database, table.id);
            Loader::new(table, rows, false).write(out, &mut { usize::MAX }).map(drop)
        });
        match written {
            Ok(file) => break file,
            Err(failure) => shape.loosen(loading.get(), failure)?,
        }
    };
    let (lsn, app_schema) = (database.position().lsn, app_schema.unwrap_or_default());
    Ok(Export { file, shape, app_schema, lsn, version: database.version, own_schema })
}
