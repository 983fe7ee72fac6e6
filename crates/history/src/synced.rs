//! Exports a database as the start of a copy that clients sync from.

use crate::load::Loader;
use crate::retyped::Retyped;
use crate::routes::at_least;
use crate::{History, Shared, export, wait};
use std::cell::Cell;
use tidewater_lake::Database;
use tidewater_model::{Code, Lsn, Result, TableId};
use tidewater_sync::{Export, Shape, Subject};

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
    let seen = subject.version.map(version).transpose()?;
    let retyped = match &seen {
        Some(seen) => Retyped::in_schema(&*version(database.version)?, &seen.schema)?,
        None => Retyped::default(),
    };
    let own_schema = database.own_schema.clone().unwrap_or_default();
    let schemas = || seen.iter().map(|it| &it.schema).chain([&*own_schema]);
    let tables = schemas().flat_map(|it| &it.tables).map(|it| it.id).chain([TableId::SEQUENCE]);
    wait(shared.fetch_ahead(database, None, &Vec::from_iter(tables)));
    let mut shape = Shape::new(subject.features, seen.as_ref().map(|it| &it.schema), &own_schema);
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
    Ok(Export { file, shape, lsn: database.position().lsn, version: database.version, own_schema })
}
