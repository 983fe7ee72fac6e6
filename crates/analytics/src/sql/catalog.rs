//! An app at one moment, and its tables as DataFusion's schemas.

use crate::tables::{Column, Kind, LakeTable, Reader, columns_of};
use datafusion::catalog::{CatalogProvider, MemorySchemaProvider, SchemaProvider};
use std::sync::Arc;
use tidewater_lake::{App, View};
use tidewater_model::schema::Table;
use tidewater_model::{Code, Moment, Result, check_name};

pub const LIVE_SCHEMA: &str = "public";
pub const HISTORY_SCHEMA: &str = "history";

#[derive(Clone)]
pub struct AppAt {
    reader: Reader,
    pub view: View,
    pub app: App,
}

impl AppAt {
    pub async fn resolve(reader: &Reader, name: &str, at: Option<Moment>) -> Result<Self> {
        check_name("app", name)?;
        Self::of_view(reader, name, reader.lake.view(at).await?).await
    }

    pub async fn of_view(reader: &Reader, name: &str, view: View) -> Result<Self> {
        let app = reader.lake.app(name, view.cut).await?.ok_or_else(|| {
            Code::NotFound.error(format!(
                "the lake has no app named {name} at {}: check the name and the moment. A new app \
                 takes a few seconds to arrive",
                view.time
            ))
        })?;
        Ok(Self { reader: reader.clone(), view, app })
    }

    pub fn name(&self) -> &str {
        &self.app.version.app_name
    }

    /// Leaves out the tables in which FTS5 and R*Tree keep their indexes.
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.app.version.schema.tables.iter().filter(|table| !table.shadow)
    }

    pub fn provider(&self, table: &Table, kind: Kind, columns: Vec<Column>) -> LakeTable {
        LakeTable::new(self.reader.clone(), self.view, self.app.version.app, table, kind, columns)
    }

    /// Puts every table into `catalog`, with its names passed through `spell`.
    pub fn register(
        &self,
        catalog: &dyn CatalogProvider,
        spell: fn(&str) -> String,
        named: impl Fn(&str) -> bool,
    ) -> datafusion::common::Result<()> {
        for (schema_name, kind) in [(LIVE_SCHEMA, Kind::Live), (HISTORY_SCHEMA, Kind::History)] {
            let schema = MemorySchemaProvider::new();
            for table in self.tables() {
                let mut columns = columns_of(&self.app, table, kind, &named);
                columns.iter_mut().for_each(|column| column.name = spell(&column.name));
                let provider = self.provider(table, kind, columns);
                schema.register_table(spell(&table.name), Arc::new(provider))?;
            }
            catalog.register_schema(schema_name, Arc::new(schema))?;
        }
        Ok(())
    }
}
