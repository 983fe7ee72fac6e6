//! Finds the children that already have the key which a user gives to a parent.
//!
//! Without a foreign key, a deleted parent leaves its children behind. They may have been anybody's.

use super::Caller;
use super::definition::PrimaryKey;
use super::ops::{Operation, Speller};
use super::permits::{Keys, encoded, new_key};
use std::collections::BTreeMap;
use tidewater_model::schema::{Schema, Table};
use tidewater_model::sql::Statement;
use tidewater_model::{ColumnId, Result, TableId};
use tidewater_schema::sql::quote;

/// SQL for whether a child has the key in its one argument, unless the schema lacks that column.
pub fn has_children(
    schema: &Schema,
    (child, column): (TableId, ColumnId),
    parent: &Table,
) -> Option<String> {
    let child = schema.table(child)?;
    let column = quote(&child.columns.iter().find(|it| it.id == column)?.name);
    let (child, collation) = (quote(&child.name), quote(PrimaryKey::of(parent).collation()));
    Some(format!("EXISTS (SELECT 1 FROM {child} WHERE {column} = ? COLLATE {collation})"))
}

impl Speller {
    /// The push itself can read only the tables of its own version. So this asks beforehand, under other
    /// live versions, which of the keys that these operations give have children in the other tables.
    pub async fn find_hidden_children(
        &self,
        caller: &Caller,
        ops: Vec<&Operation>,
    ) -> Result<Keys> {
        let (rules, mut found) = (self.user.as_ref().and_then(|it| it.1.as_ref()), Keys::new());
        let Some((rules, spoken)) = rules.zip(self.spoken.as_ref()) else { return Ok(found) };
        let (mut queries, mut asked) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for operation in ops {
            let Some(parent) = spoken.schema.table(operation.table) else { continue };
            let Some(key) = new_key(operation, parent).filter(|it| it.len() == 1) else { continue };
            let queries = queries.entry(parent.id).or_insert_with(|| {
                let children = rules.children_of(parent.id);
                let hidden =
                    children.filter(|it| has_children(&spoken.schema, *it, parent).is_none());
                Vec::from_iter(hidden.filter_map(|child| {
                    let mut live = self.app.between(self.app.oldest_live(), rules.version()).rev();
                    live.find_map(|it| Some((it.version, has_children(&it.schema, child, parent)?)))
                }))
            });
            for (version, test) in queries {
                let query = Statement::new(format!("SELECT 1 WHERE {test}"), vec![key[0].clone()]);
                asked.entry(*version).or_default().push((encoded(parent, &key), query));
            }
        }
        for (version, asked) in asked {
            let (keys, queries): (Vec<_>, Vec<_>) = asked.into_iter().unzip();
            for (key, rows) in
                keys.into_iter().zip(caller.read_all(Some(version), queries).await?.0)
            {
                found.extend(rows?.values().next().map(|_| key));
            }
        }
        Ok(found)
    }
}
