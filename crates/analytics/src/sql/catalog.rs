//! An app at one moment, and its tables as DataFusion's schemas.

use super::statement::Words;
use crate::computed::{AppView, virtual_columns};
use crate::declared::{Declarations, Rules};
use crate::tables::{
    Column, Erased, Kind, LakeTable, Reader, Source, Typing, columns_of, deleted_databases,
    every_shred,
};
use datafusion::arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use datafusion::catalog::{CatalogProvider, MemorySchemaProvider, SchemaProvider, TableProvider};
use std::sync::Arc;
use tidewater_lake::{App, View};
use tidewater_model::schema::{self, Table};
use tidewater_model::{Code, Moment, Result, check_name};

pub const LIVE_SCHEMA: &str = "public";
pub const HISTORY_SCHEMA: &str = "history";

#[derive(Clone)]
pub struct AppAt {
    reader: Reader,
    pub view: View,
    pub app: Arc<App>,
    pub views: Arc<[AppView]>,
    pub declarations: Arc<Declarations>,
    typing: Typing,
    pub erased: Erased,
}

impl AppAt {
    pub async fn resolve(reader: &Reader, name: &str, at: Option<Moment>) -> Result<Self> {
        check_name("app", name)?;
        let is_committed = match reader.lake.commit_erasures().await {
            Err(error) if at.is_none() => return Err(error),
            outcome => outcome.is_ok(),
        };
        let mut app = Self::of_view(reader, name, reader.lake.view(at).await?).await?;
        if !is_committed {
            app.erased.to = reader.lake.erased_to_without_a_commit().await?;
        }
        Ok(if at.is_none() { app.before_later_erasures() } else { app })
    }

    /// For a query that named no moment. An erasure that came after its snapshot came after it began.
    pub fn before_later_erasures(mut self) -> Self {
        self.erased.to = self.erased.to.min(self.view.cut.snapshot);
        self
    }

    pub fn without_erased(mut self, are_left_out: bool) -> Self {
        self.erased.are_left_out = are_left_out;
        self
    }

    pub async fn of_view(reader: &Reader, name: &str, view: View) -> Result<Self> {
        let app = reader.lake.app(name, view.cut).await?.ok_or_else(|| {
            Code::NotFound.error(format!(
                "the lake has no app named {name} at {}: check the name and the moment. A new app \
                 takes a few seconds to arrive",
                view.time
            ))
        })?;
        let rules = Rules::at(&reader.lake, view.cut.snapshot, &app.version).await?;
        let (views, declarations) =
            (reader.views_of(&app), reader.declarations_of(&app, rules).await?);
        let (erased, typing) =
            (Erased { to: reader.lake.erased_to(), are_left_out: false }, Typing::Held);
        Ok(Self {
            reader: reader.clone(),
            view,
            app: app.into(),
            views,
            declarations,
            typing,
            erased,
        })
    }

    pub fn typed(self, typing: Typing) -> Self {
        Self { typing, ..self }
    }

    pub fn name(&self) -> &str {
        &self.app.version.app_name
    }

    /// Leaves out the tables in which FTS5 and R*Tree keep their indexes.
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.app.version.schema.tables.iter().filter(|table| !table.shadow)
    }

    /// Each table and view that a query can read, with its schema's name.
    pub fn relations(&self) -> impl Iterator<Item = (&'static str, Kind, &Table)> {
        let views = self.views.iter().filter_map(|view| view.table.as_ref().ok());
        let live = self.tables().map(|table| (LIVE_SCHEMA, Kind::Live, table));
        let schema = &self.app.version.schema;
        let ours = Some(deleted_databases()).filter(|it| schema.table_named(&it.name).is_none());
        let history = self.tables().chain(ours).map(|table| (HISTORY_SCHEMA, Kind::History, table));
        live.chain(views.map(|view| (LIVE_SCHEMA, Kind::View, view))).chain(history)
    }

    fn provider(&self, table: &Table, kind: Kind, columns: Vec<Column>) -> LakeTable {
        LakeTable::new(
            self.reader.clone(),
            (self.view, self.erased),
            (self.app.clone(), self.declarations.clone()),
            table,
            kind,
            columns,
        )
    }

    /// The columns of `SELECT *`.
    pub fn columns(&self, table: &Table, kind: Kind) -> SchemaRef {
        let mut columns = columns_of(self, table, kind, |_| false);
        columns.iter_mut().for_each(Column::show_bare);
        columns.iter_mut().for_each(|column| self.typing.apply(table, kind, column));
        let schema = self.provider(table, kind, columns.clone()).schema();
        let noted = |(field, column): (&FieldRef, Column)| match column.source {
            Source::Declared(reading) => reading.declaration.of.noted_on(Field::clone(field)),
            _ => Field::clone(field),
        };
        Schema::new(Vec::from_iter(schema.fields().iter().zip(columns).map(noted))).into()
    }

    /// The live tables and views with computed columns whose types follow their values, and those columns.
    fn computed(&self) -> Vec<(Kind, &Table, Vec<&schema::Column>)> {
        let all = self.relations().map(|(_, kind, table)| {
            let mut columns = match kind {
                Kind::Live => virtual_columns(table).collect(),
                Kind::View => table.columns.iter().collect(),
                Kind::History => Vec::new(),
            };
            columns
                .retain(|it| self.declarations.get(table.id, it.id).is_none_or(|it| it.is_retyped));
            (kind, table, columns)
        });
        all.filter(|(.., columns)| !columns.is_empty()).collect()
    }

    /// Whether [`Self::with_computed_types`] would read any rows.
    pub fn computes(&self, words: &Words) -> bool {
        let is_used = |(_, table, columns): &(_, &Table, Vec<&schema::Column>)| {
            columns.iter().any(|column| words.may_read_live(&table.name, &column.name))
        };
        self.computed().iter().any(is_used)
    }

    /// Gives each computed column that a statement may read the type of its values at this moment.
    /// The others are mixed, which fits any values.
    pub async fn with_computed_types(self, words: &Words, cores: usize) -> Result<Self> {
        let mut app = self.app.clone();
        for (kind, table, columns) in self.computed() {
            let (used, unused): (Vec<_>, Vec<_>) =
                columns.iter().copied().partition(|it| words.may_read_live(&table.name, &it.name));
            let used: Vec<_> = used.iter().map(|column| column.id).collect();
            let held = match used.is_empty() {
                true => Default::default(),
                false => self.provider(table, kind, Vec::new()).held_in(used, cores).await?,
            };
            let app = Arc::make_mut(&mut app);
            let shreds = app.shreds.entry(table.id).or_default();
            shreds.retain(|shred| columns.iter().all(|column| column.id != shred.column));
            shreds.extend(held.shreds.into_iter().chain(unused.into_iter().flat_map(every_shred)));
            app.wide_columns.extend(held.wide.into_iter().map(|column| (table.id, column)));
        }
        Ok(Self { app, ..self })
    }

    /// Puts every table into `catalog`, with its names in lower case.
    pub fn register(
        &self,
        catalog: &dyn CatalogProvider,
        words: &Words,
    ) -> datafusion::common::Result<()> {
        let named = |name: &str| words.contains(name);
        for schema_name in [LIVE_SCHEMA, HISTORY_SCHEMA] {
            let schema = MemorySchemaProvider::new();
            for (_, kind, table) in self.relations().filter(|it| it.0 == schema_name) {
                let mut columns = columns_of(self, table, kind, named);
                for column in &mut columns {
                    column.name.make_ascii_lowercase();
                    self.typing.apply(table, kind, column);
                }
                let provider = self.provider(table, kind, columns);
                schema.register_table(table.name.to_ascii_lowercase(), Arc::new(provider))?;
            }
            catalog.register_schema(schema_name, Arc::new(schema))?;
        }
        Ok(())
    }
}
