//! What DuckDB is told when it reads the catalogs.

use super::generations::{Generations, Scanner, pages_of};
use super::{binary, text, type_for};
use crate::dialect::selects;
use crate::postgres::listing::{Relation, computed, unless_slow_view};
use crate::postgres::tools::expression;
use crate::sql::{self, AppAt};
use crate::tables::{ColumnTypes, Kind, Listed, Typing};
use crate::walk;
use crate::{Engine, notes};
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::ParamValues;
use datafusion::sql::sqlparser::ast::*;
use futures::TryStreamExt;
use std::ops::ControlFlow;
use tidewater_model::Result;
use tidewater_model::schema::{Generated, Table};
use tidewater_schema::sql::quote;

/// If this is its query of the columns, gives those, and has the query tell it what its scans need.
pub async fn list(
    engine: &Engine,
    app: &AppAt,
    statement: &mut Statement,
    scanner: Scanner<'_>,
) -> Result<Option<Vec<Relation>>> {
    let only = only_table(statement);
    let Statement::Query(query) = statement else { return Ok(None) };
    let Some(select) = selects(&mut query.body).into_iter().next() else { return Ok(None) };
    let [_, table_name, pages, _, type_name, ..] = &mut select.projection[..] else {
        return Ok(None);
    };
    let SelectItem::ExprWithAlias { expr: type_name, alias } = type_name else { return Ok(None) };
    if alias.value != "type_name" || !pages.to_string().contains("relpages") {
        return Ok(None);
    }
    let (mut all, mut told) = (Vec::new(), Vec::new());
    for relation in Vec::from_iter(app.relations()) {
        let listing = list_one(engine, app, relation);
        let found = match &only {
            // It asks for a view that is left out when a query names it.
            None => unless_slow_view(relation.1, listing).await,
            Some(name) if *name == relation.2.name => Some(listing.await),
            Some(_) => None,
        };
        if let Some((listed, types)) = found.transpose()? {
            told.push((listed.path(), types));
            all.push(listed);
        }
    }
    let note = |known: &mut Generations| {
        Vec::from_iter(told.iter().map(|(table, types)| known.note(table, types)))
    };
    let lake = &engine.reader().lake;
    let generations =
        notes::update(&**lake.store(), &Generations::path(lake, app, scanner), note).await?;
    // A look-up of one name may find nothing in its schema, and DuckDB then keeps what it had.
    if only.is_none() {
        scanner.met.note_listing(told.iter().map(|it| &it.0).zip(&generations));
    }

    let [schema, table] = match table_name {
        SelectItem::ExprWithAlias { .. } => ["table_schema", "table_name"],
        _ => ["pg_namespace.nspname", "relname"],
    };
    let parsed = |sql: String| expression(&sql).expect("it is an expression");
    *type_name =
        parsed(format!("CASE WHEN {type_name} = 'text' THEN 'any text' ELSE {type_name} END"));
    let mut sizes = parsed("CASE WHEN false THEN 0 ELSE 0 END".into());
    if let Expr::Case { conditions, .. } = &mut sizes {
        let is = |name: &str, value| binary(parsed(name.into()), BinaryOperator::Eq, text(value));
        conditions.extend(all.iter().zip(generations).filter(|it| it.1 > 0).map(|(it, number)| {
            CaseWhen {
                condition: binary(is(schema, it.schema), BinaryOperator::And, is(table, &it.name)),
                result: parsed(pages_of(number).to_string()),
            }
        }));
    }
    *pages = SelectItem::ExprWithAlias { expr: sizes, alias: "relpages".into() };
    Ok(Some(all))
}

/// It asks again for any name that it doesn't know.
fn only_table(statement: &Statement) -> Option<String> {
    let found = walk::visit_expressions(statement, |expr| match expr {
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
            if ["relname", "table_name"].contains(&&*left.to_string())
                && let Expr::Value(name) = &**right =>
        {
            ControlFlow::Break(name.value.clone().into_string())
        }
        _ => ControlFlow::Continue(()),
    });
    found.break_value().flatten()
}

/// Also gives the types that aren't text.
async fn list_one(
    engine: &Engine,
    app: &AppAt,
    relation @ (schema, kind, table): (&'static str, Kind, &Table),
) -> Result<(Relation, ColumnTypes)> {
    let app = computed(engine, app, schema, table).await?;
    let mut listed = Relation::of(&app, relation);
    let (mut fields, mut types) = (listed.columns.fields().to_vec(), ColumnTypes::new());
    for (column, field) in table.columns.iter().zip(&mut fields) {
        let (name, declared) =
            (field.name().to_ascii_lowercase(), Listed::of(&column.declared_type));
        let of = match type_for(&app, table, column, field) {
            Listed::Text if declared == Listed::Text => Listed::Text,
            // Finding out what it has held would take computing all of history.
            Listed::Text
                if kind == Kind::History && column.generated == Some(Generated::Virtual) =>
            {
                declared
            }
            Listed::Text => fitting(engine, &app, &listed, &name, declared).await?,
            of => of,
        };
        if !matches!(of, Listed::Declared(_)) {
            *field = Field::new(field.name(), of.data_type(), true).into();
        }
        types.extend((of != Listed::Text).then_some((name, of)));
    }
    listed.columns = Schema::new(fields);
    Ok((listed, types))
}

/// The type that all values fit of a column that has held text, though it isn't declared for that.
/// An odd value may have been mended, and old text may spell numbers.
async fn fitting(
    engine: &Engine,
    app: &AppAt,
    relation: &Relation,
    column: &str,
    declared: Listed,
) -> Result<Listed> {
    let count = format!("SELECT count({}) FROM {}", quote(column), relation.path());
    for of in [declared].into_iter().chain((declared == Listed::Bigint).then_some(Listed::Double)) {
        let app =
            app.clone().typed(Typing::Listed(ColumnTypes::from([(column.into(), of)]).into()));
        let reading = async {
            let planner = engine.planner(app, sql::Statement::parse_one(&count)?).await?;
            let planned = planner.plan(ParamValues::List(Vec::new())).await?;
            engine.run(planned).try_collect::<Vec<_>>().await
        };
        match reading.await {
            Ok(_) => return Ok(of),
            Err(error) if error.code.is_transient() => return Err(error),
            Err(_) => {}
        }
    }
    Ok(Listed::Text)
}
