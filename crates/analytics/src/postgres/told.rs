//! A client is sent the columns that it was told of, though a release or a value may change their types.
//!
//! A binary `COPY` names no types. Its client has had the query described or has run it, or else
//! goes by the catalogs.

use super::reading::ClientStatement;
use super::{error_info, failure, names, numerics, rows};
use crate::errors::for_user;
use crate::sql::{AppAt, LIVE_SCHEMA, Planned};
use crate::tables::{Kind, Listed};
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem, SetExpr, TableFactor};
use pgwire::api::Type;
use pgwire::api::portal::Format;
use pgwire::api::results::FieldInfo;
use pgwire::error::{PgWireError, PgWireResult};
use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use tidewater_model::schema::Table;
use tidewater_model::{Code, Result};

/// A client may ask a few other things between describing a query and copying it.
const REMEMBERED_QUERIES: usize = 8;

/// The names and types of a result's columns.
pub type Columns = Vec<(String, Type)>;

pub fn columns_in(fields: &[FieldInfo]) -> Columns {
    fields.iter().map(|field| (field.name().into(), field.datatype().clone())).collect()
}

/// Drivers know these words, and prepare the statement again.
pub fn stale() -> PgWireError {
    let mut stale = error_info("ERROR", "0A000", "cached plan must not change result type".into());
    stale.routine = Some("RevalidateCachedQuery".into());
    PgWireError::UserError(stale)
}

/// A planned query, and the types that its columns are sent in.
pub struct Query {
    pub planned: Planned,
    /// `None` for a query of the catalogs.
    pub app: Option<AppAt>,
    /// Whether it names any of the app's tables, as a keep-alive's `SELECT 1` doesn't.
    pub reads_tables: bool,
    pub conversions: Conversions,
}

/// The places of the columns that are sent in another type than they have.
#[derive(Default)]
pub struct Conversions(Vec<(usize, Listed)>);

impl Conversions {
    pub fn schema(&self, schema: &Schema) -> SchemaRef {
        let mut fields = schema.fields().to_vec();
        for (place, to) in &self.0 {
            fields[*place] = Field::new(fields[*place].name(), to.data_type(), true).into();
        }
        Schema::new(fields).into()
    }

    pub fn apply(&self, schema: &SchemaRef, batch: RecordBatch) -> Result<RecordBatch> {
        if self.0.is_empty() {
            return Ok(batch);
        }
        let mut columns: Vec<ArrayRef> = batch.columns().into();
        for (place, to) in &self.0 {
            columns[*place] =
                to.fit(schema.field(*place).name(), &columns[*place]).map_err(for_user)?;
        }
        RecordBatch::try_new(schema.clone(), columns).map_err(|error| for_user(error.into()))
    }
}

impl Query {
    /// Gives the columns the names that Postgres would.
    pub fn of(mut planned: Planned, statement: &ClientStatement, app: Option<AppAt>) -> Self {
        if let Some(ast) = statement.ast() {
            planned.schema = names::as_in_postgres(ast, &planned.schema);
        }
        if let (Ok(exact), Some(_)) = (&statement.exact, &app) {
            planned.schema = names::as_written(exact, &planned.schema);
        }
        let reads_tables = app.as_ref().is_some_and(|app| statement.reads_tables_of(app));
        Self { planned, app, reads_tables, conversions: Conversions::default() }
    }

    pub fn schema(&self) -> SchemaRef {
        self.conversions.schema(&self.planned.schema)
    }

    pub fn columns(&self) -> PgWireResult<Columns> {
        Ok(columns_in(&rows::fields(&self.planned.schema, &Format::UnifiedText)?))
    }

    /// A parameter's value can decide whether a result is an integer, a numeric or a double.
    pub fn keep_numbers(&mut self, told: &Columns) -> PgWireResult<()> {
        let mut fields = self.planned.schema.fields().to_vec();
        for (place, (has, told)) in self.columns()?.iter().zip(told).enumerate() {
            if [Type::NUMERIC, Type::INT8].contains(&has.1) && told.1 == Type::FLOAT8 {
                self.conversions.0.push((place, Listed::Double));
            } else if [Type::FLOAT8, Type::INT8].contains(&has.1) && told.1 == Type::NUMERIC {
                fields[place] = numerics::marked(&fields[place]).into();
            }
        }
        self.planned.schema = Schema::new(fields).into();
        Ok(())
    }

    /// For a binary `COPY` of a query that was described.
    pub fn copy_as(&mut self, told: Columns) -> PgWireResult<()> {
        let has = self.columns()?;
        if told.len() != has.len() {
            return Err(stale());
        }
        for (place, (has, told)) in has.iter().zip(told).enumerate().filter(|(_, it)| *it.0 != it.1)
        {
            let to = match told.1 {
                _ if !has.0.eq_ignore_ascii_case(&told.0) => return Err(stale()),
                _ if has.1 == told.1 => continue,
                Type::BOOL => Listed::Boolean,
                Type::INT8 => Listed::Bigint,
                Type::FLOAT8 => Listed::Double,
                Type::TEXT => Listed::Text,
                Type::BYTEA => Listed::Bytea,
                _ => {
                    let advice = format!("the column {} has changed its type: ask again", has.0);
                    return Err(failure(Code::BadRequest.error(advice)));
                }
            };
            self.conversions.0.push((place, to));
        }
        Ok(())
    }

    pub fn only_table<'s>(
        &self,
        statement: &'s ast::Statement,
    ) -> Option<(&'s ast::Select, (&'static str, Kind, &Table))> {
        only_table(statement, self.app.as_ref()?)
    }
}

/// The queries that a connection has last described, newest first.
#[derive(Default)]
pub struct Described(VecDeque<(u64, Columns)>);

impl Described {
    pub fn note(&mut self, statement: &ast::Statement, columns: Columns) {
        if let ast::Statement::Query(query) = statement {
            self.0.truncate(REMEMBERED_QUERIES - 1);
            self.0.push_front((fingerprint(query), columns));
        }
    }

    /// DuckDB's `postgres_query` describes a query, and copies some columns of it as a subquery.
    pub fn of(&self, statement: &ast::Statement) -> Option<Columns> {
        let ast::Statement::Query(query) = statement else { return None };
        let find = |query| {
            let sought = fingerprint(query);
            self.0.iter().find(|it| it.0 == sought).map(|it| &it.1)
        };
        if let Some(columns) = find(query) {
            return Some(columns.clone());
        }
        let (select, TableFactor::Derived { subquery, .. }) = only_source(statement)? else {
            return None;
        };
        let inner = find(subquery)?;
        let column = |item| {
            let name = column_in(item)?;
            inner.iter().find(|it| it.0.eq_ignore_ascii_case(name)).cloned()
        };
        let is_bare = |item: &SelectItem| matches!(item, SelectItem::UnnamedExpr(_));
        select.projection.iter().map(|item| column(item).filter(|_| is_bare(item))).collect()
    }
}

/// Clients add a `LIMIT` to find a query's types.
fn fingerprint(query: &ast::Query) -> u64 {
    let mut hasher = DefaultHasher::new();
    ast::Query { limit_clause: None, ..query.clone() }.to_string().hash(&mut hasher);
    hasher.finish()
}

pub fn column_in(item: &SelectItem) -> Option<&str> {
    let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
        return None;
    };
    match expr {
        Expr::Identifier(name) => Some(&name.value),
        Expr::CompoundIdentifier(parts) => Some(&parts.last()?.value),
        _ => None,
    }
}

pub fn only_source(statement: &ast::Statement) -> Option<(&ast::Select, &TableFactor)> {
    let ast::Statement::Query(query) = statement else { return None };
    let SetExpr::Select(select) = &*query.body else { return None };
    let [from] = &select.from[..] else { return None };
    (query.with.is_none() && from.joins.is_empty()).then_some((select, &from.relation))
}

/// The table or view of a query that selects from nothing else.
pub fn only_table<'s, 'a>(
    statement: &'s ast::Statement,
    app: &'a AppAt,
) -> Option<(&'s ast::Select, (&'static str, Kind, &'a Table))> {
    let (select, TableFactor::Table { name, args: None, .. }) = only_source(statement)? else {
        return None;
    };
    let mut parts = name.0.iter().rev().filter_map(|part| Some(&*part.as_ident()?.value));
    let (name, schema) = (parts.next()?, parts.next().unwrap_or(LIVE_SCHEMA));
    let mut all = app.relations();
    Some((select, all.find(|it| it.0 == schema && it.2.name.eq_ignore_ascii_case(name))?))
}
