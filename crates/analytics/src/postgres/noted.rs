//! The types that the catalogs last told a token. A client may read them on one connection, and a
//! binary `COPY`, which names no types, on another.

use super::listing::{Relation, path_of};
use super::rows::sent_schema;
use super::told::{Query, column_in};
use crate::sql::AppAt;
use crate::tables::{ColumnTypes, Listed};
use crate::{Engine, notes};
use datafusion::arrow::datatypes::FieldRef;
use datafusion::sql::sqlparser::ast::{self, SelectItem};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_auth::Grant;
use tidewater_formats::{Format, stored};
use tidewater_lake::manifest::Stored;
use tidewater_model::{Code, Result};

/// By a table's path.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalogued(BTreeMap<String, ColumnTypes>);

impl Stored for Catalogued {
    const FORMAT: Format = stored::CATALOGUED_TYPES;
}

fn path(app: &AppAt, caller: &Grant) -> Path {
    format!("postgres/{}/{}", app.name(), notes::name_of(caller, None)).into()
}

pub async fn note(
    engine: &Engine,
    app: &AppAt,
    caller: &Grant,
    relations: &[Relation],
) -> Result<Catalogued> {
    let typed = |it: &FieldRef| Some((it.name().to_ascii_lowercase(), Listed::sent_as(it)?));
    let types = |it: &Relation| (it.path(), it.columns.fields().iter().filter_map(typed).collect());
    let told = Catalogued(relations.iter().map(types).collect());
    let replace = |known: &mut Catalogued| known.clone_from(&told);
    notes::update(&**engine.reader().lake.store(), &path(app, caller), replace).await?;
    Ok(told)
}

pub async fn read(engine: &Engine, app: &AppAt, caller: &Grant) -> Result<Catalogued> {
    let (told, _) = notes::read(&**engine.reader().lake.store(), &path(app, caller)).await?;
    Ok(told.unwrap_or_default())
}

impl Catalogued {
    /// In a query of one table, that table's own columns must still have these types.
    pub fn check(&self, query: &Query, statement: &ast::Statement) -> Result<()> {
        let Some((select, (schema, _, table))) = query.only_table(statement) else { return Ok(()) };
        let Some(told) = self.0.get(&path_of(schema, &table.name)) else { return Ok(()) };
        let is_star = |item: &&SelectItem| {
            matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..))
        };
        let sent = sent_schema(&query.schema());
        let stars = select.projection.iter().filter(is_star).count();
        let in_stars = (sent.fields().len() + stars).saturating_sub(select.projection.len());
        let mut rest = sent.fields().iter();
        for item in &select.projection {
            for field in rest.by_ref().take(if is_star(&item) { in_stars / stars } else { 1 }) {
                let source = if is_star(&item) { Some(&**field.name()) } else { column_in(item) };
                let told = source.and_then(|it| told.get(&it.to_ascii_lowercase()));
                if told.is_some_and(|it| !it.reads(field.data_type())) {
                    return Err(Code::BadRequest.error(format!(
                        "the column {} has changed its type since this client read the catalogs, \
                         and a binary COPY names no types: read them again, or first run the query \
                         with LIMIT 0, on this connection",
                        field.name()
                    )));
                }
            }
        }
        Ok(())
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::stored::<Catalogued>("catalogued-types", Catalogued::FORMAT);
}
