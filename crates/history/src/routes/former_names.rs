//! The names that the columns of a database's own tables have had.
//!
//! A restore makes a table anew to undo a rename, so its columns have new ids and their former names.

use crate::{Shared, wait};
use itertools::Itertools;
use std::collections::HashMap;
use tidewater_lake::Database;
use tidewater_model::Result;
use tidewater_model::schema::{Column, Schema};

/// For each table's name, the groups of names that renames have joined. All are in lower case.
#[derive(Default)]
pub struct FormerNames(HashMap<String, Vec<Vec<String>>>);

impl FormerNames {
    pub fn up_to(shared: &Shared, state: &Database) -> Result<Self> {
        Ok(Self::of(wait(shared.lake.own_schemas(state))?.iter().map(|it| &it.schema)))
    }

    /// `schemas` are in order.
    pub fn of<'a>(schemas: impl Iterator<Item = &'a Schema> + Clone) -> Self {
        let mut names = Self::default();
        for (before, after) in schemas.clone().zip(schemas.skip(1)) {
            for new in &after.tables {
                let Some(old) = before.table(new.id).filter(|it| it.sql != new.sql) else {
                    continue;
                };
                for column in &new.columns {
                    let was = old.columns.iter().find(|it| it.id == column.id);
                    if let Some(was) = was.filter(|it| it.name != column.name) {
                        names.join(&new.name, [&was.name, &column.name]);
                    }
                }
            }
        }
        names
    }

    fn join(&mut self, table: &str, names: [&String; 2]) {
        let names = names.map(|it| it.to_ascii_lowercase());
        let groups = self.0.entry(table.to_ascii_lowercase()).or_default();
        let joined = groups.extract_if(.., |group| names.iter().any(|it| group.contains(it)));
        let mut group = Vec::from_iter(joined.flatten().filter(|it| !names.contains(it)));
        group.extend(names);
        groups.push(group);
    }

    /// What one of a table's columns is among `others`, those of a table that it was rebuilt from or
    /// into. That is its namesake, or else the only one without a namesake that a rename joins it to.
    pub fn counterpart<'c>(
        &self,
        (table, own): (&str, &[Column]),
        column: &Column,
        others: &'c [Column],
    ) -> Option<&'c Column> {
        let is_named = |it: &Column, name: &str| it.name.eq_ignore_ascii_case(name);
        if let Some(namesake) = others.iter().find(|it| is_named(it, &column.name)) {
            return Some(namesake);
        }
        let is_in = |group: &[String], it: &Column| group.iter().any(|name| is_named(it, name));
        let group = self.0.get(&table.to_ascii_lowercase())?.iter().find(|it| is_in(it, column))?;
        let is_lone = |it: &Column, among: &[Column]| {
            is_in(group, it) && among.iter().all(|other| !is_named(other, &it.name))
        };
        own.iter().filter(|it| is_lone(it, others)).exactly_one().ok()?;
        others.iter().filter(|it| is_lone(it, own)).exactly_one().ok()
    }
}
