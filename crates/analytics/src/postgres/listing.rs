//! The columns that the catalogs list. They have the types that a query's result would have.

use super::rows;
use crate::Engine;
use crate::sql::{AppAt, Statement};
use crate::tables::Kind;
use datafusion::arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use datafusion::sql::sqlparser::ast;
use std::time::{Duration, Instant};
use tidewater_model::schema::Table;
use tidewater_model::{AppId, Result, TableId, Timestamp};
use tidewater_schema::sql::quote;

/// Tools ask many questions in a row. Types that took longer than this to find are used again,
/// for so many times as long as they took.
const SLOW: Duration = Duration::from_secs(2);
const REUSE: u32 = 20;
const VIEW_TIME: Duration = Duration::from_secs(10);
const SLOW_RELATIONS: u64 = 1024;

/// Stands for the type `unknown`. The library of the catalogs has none for that, and no column that
/// they list has this one.
pub const UNKNOWN: DataType = DataType::Time64(TimeUnit::Microsecond);

pub struct Relation {
    pub schema: &'static str,
    pub name: String,
    pub columns: Schema,
}

impl Relation {
    pub fn of(app: &AppAt, (schema, kind, table): (&'static str, Kind, &Table)) -> Self {
        let columns = rows::sent_schema(&app.columns(table, kind));
        Self { schema, name: table.name.clone(), columns }
    }

    /// For a view that wasn't computed. Its declared types need not be those of its values.
    fn with_unknown_types(self, view: &Table) -> Self {
        let mut fields = self.columns.fields().to_vec();
        for field in &mut fields[..view.columns.len()] {
            *field = Field::new(field.name(), UNKNOWN, true).into();
        }
        Self { columns: Schema::new(fields), ..self }
    }

    /// Its name in SQL, in lower case.
    pub fn path(&self) -> String {
        path_of(self.schema, &self.name)
    }
}

pub fn path_of(schema: &str, table: &str) -> String {
    format!("{schema}.{}", quote(&table.to_ascii_lowercase()))
}

/// Whether a query of the catalogs may tell its client the types of the app's columns.
pub fn tells_types(statement: &ast::Statement) -> bool {
    let sql = statement.to_string().to_ascii_lowercase();
    let has = |words: &[&str]| words.iter().any(|it| sql.contains(it));
    // As they connect, ADBC and Npgsql look for the fields of composite types.
    let is_greeting = sql.ends_with("pg_attribute order by attrelid, attnum") || has(&["typrelid"]);
    has(&["pg_attribute", "columns"])
        && has(&["atttypid", "data_type", "udt_", "*"])
        && !is_greeting
}

/// The app with the types of one relation's computed columns. A view that can't be computed keeps
/// its declared types, and only a query of its rows fails.
pub async fn computed(engine: &Engine, app: &AppAt, schema: &str, table: &Table) -> Result<AppAt> {
    let all = Statement::parse_one(&format!("SELECT * FROM {}", path_of(schema, &table.name)))?;
    if !app.computes(&all.words) {
        return Ok(app.clone());
    }
    match engine.with_computed_types(app.clone(), &all.words).await {
        Err(error) if !error.code.is_transient() => Ok(app.clone()),
        outcome => outcome,
    }
}

/// `None` for a view that takes too long. It mustn't keep clients from the app's tables.
pub async fn unless_slow_view<T>(kind: Kind, work: impl Future<Output = T>) -> Option<T> {
    match kind {
        Kind::View => tokio::time::timeout(VIEW_TIME, work).await.ok(),
        _ => Some(work.await),
    }
}

/// The relations whose types were slow to find, by their version's time, and until when they count.
pub struct Lister(moka::sync::Cache<(AppId, Timestamp, TableId), (Schema, Instant)>);

impl Default for Lister {
    fn default() -> Self {
        Self(moka::sync::Cache::new(SLOW_RELATIONS))
    }
}

impl Lister {
    pub async fn list(&self, engine: &Engine, app: &AppAt) -> Result<Vec<Relation>> {
        let (version, mut all) = (&app.app.version, Vec::new());
        let is_recent = engine.reader().lake.now().since(app.view.time) < REUSE * VIEW_TIME;
        for relation @ (schema, kind, table) in Vec::from_iter(app.relations()) {
            let (key, began) = ((version.app, version.published_at, table.id), Instant::now());
            let may_reuse = kind != Kind::History && is_recent;
            if let Some((columns, _)) = self.0.get(&key).filter(|it| may_reuse && began < it.1) {
                all.push(Relation { schema, name: table.name.clone(), columns });
                continue;
            }
            let typed = unless_slow_view(kind, computed(engine, app, schema, table)).await;
            let found = match typed.transpose()? {
                Some(typed) => Relation::of(&typed, relation),
                None => Relation::of(app, relation).with_unknown_types(table),
            };
            if may_reuse && began.elapsed() > SLOW {
                self.0.insert(key, (found.columns.clone(), began + REUSE * began.elapsed()));
            }
            all.push(found);
        }
        Ok(all)
    }
}
