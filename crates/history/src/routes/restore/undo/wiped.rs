//! A column or table that a release made anew under its old name, and didn't copy, has another id. To
//! a user the release has emptied it, so an undo takes the old one's values for its earlier ones.

use super::upgrade::Sides;
use crate::namesakes::Namesake;
use crate::releases::Stop;
use crate::routes::json::is_keyed_by_rowid;
use std::collections::BTreeSet;
use tidewater_engine::App;
use tidewater_model::schema::{Column, Schema, Table};
use tidewater_model::{ColumnId, Result, TableId, Version};
use tidewater_schema::sql::Tokens;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};

/// Each has only the columns that are to get the old values, which may be none.
pub fn by(app: &App, version: Version) -> Result<Vec<Namesake>> {
    let mut all = Namesake::all_in(app, Version(version.0 - 1), version)?;
    let Some(new) = app.version(version).filter(|_| !all.is_empty()) else { return Ok(all) };
    let effects = app.effects(version)?;
    all.retain_mut(|Namesake { tables: [was, table], columns, .. }| {
        columns
            .retain(|it| !effects.copies_from(*was, (was == table).then_some(it[0]), &new.schema));
        !columns.is_empty()
    });
    let Some(old) = app.version(Version(version.0 - 1)) else { return Ok(all) };
    for Namesake { tables: [was, table], columns, .. } in &mut all {
        let count = columns.len();
        columns.retain(|&[from, to]| {
            let from = Definition::of([&old.schema, &new.schema], *was, from);
            let to = Definition::of([&new.schema; 2], *table, to);
            from.zip(to).is_some_and(|(from, to)| to.stands_for(&from))
        });
        // No row is to come back without some of its values.
        if was != table && columns.len() < count {
            columns.clear();
        }
    }
    Ok(all)
}

/// What a table says of a column's values. A limit is a list of words, and a reference one of names.
struct Definition {
    affinity: Affinity,
    limits: BTreeSet<Vec<String>>,
    references: BTreeSet<Vec<String>>,
}

impl Definition {
    /// In the first of two schemas.
    fn of(schemas: [&Schema; 2], table: TableId, id: ColumnId) -> Option<Self> {
        let table = schemas[0].table(table)?;
        let column = table.columns.iter().find(|it| it.id == id)?;
        let tokens = Tokens::new(&table.sql);
        let TableDefinition { columns, constraints, strict } = TableDefinition::new(&tokens);
        let is_named = |at: usize| tokens.names(at, &column.name);
        let own = columns.iter().find(|it| is_named(it.span.start))?;
        let word = |at: usize| match tokens.word(at) {
            text if text.starts_with('\'') => text.to_owned(),
            _ => tokens.name(at).to_ascii_lowercase(),
        };
        let is_id = is_keyed_by_rowid(table) && table.primary_key.contains(&id);
        let (mut limits, mut references) = (BTreeSet::new(), BTreeSet::new());
        let shared = constraints.iter().filter(|it| it.1.clone().any(is_named));
        for (kind, span) in own.clauses.iter().chain(shared) {
            match kind {
                ClauseKind::NotNull | ClauseKind::Unique if is_id => {}
                ClauseKind::Check | ClauseKind::NotNull | ClauseKind::Unique => {
                    limits.insert(span.clone().map(word).collect());
                }
                ClauseKind::ForeignKey => {
                    let parent = span.clone().find(|at| tokens.follows(*at, &["REFERENCES"]))?;
                    let open = (span.start..parent).find(|at| tokens.is(*at, "("));
                    let from = open.map_or(vec![column.name.clone()], |at| tokens.names_in(at));
                    // It may have been named only as a parent's column.
                    if from.iter().any(|it| it.eq_ignore_ascii_case(&column.name)) {
                        let names = from.into_iter().chain(target(schemas, &tokens, parent)?);
                        references.insert(names.map(|it| it.to_ascii_lowercase()).collect());
                    }
                }
                _ => {}
            }
        }
        Some(Self { affinity: Affinity::of(&column.declared_type, strict), limits, references })
    }

    /// Whether it takes all of the `old` one's values as they are, and refers to the same with them.
    fn stands_for(&self, old: &Self) -> bool {
        [old.affinity, Affinity::None].contains(&self.affinity)
            && self.limits.is_subset(&old.limits)
            && self.references == old.references
    }
}

/// The parent that a foreign key names `at` some place and its columns, by their names in the later
/// schema. One that is gone keeps its name, unless a table that was there beside it has taken that.
fn target([schema, later]: [&Schema; 2], tokens: &Tokens, at: usize) -> Option<Vec<String>> {
    let parent = schema.table_named(&tokens.name(at))?;
    let kept = later.table(parent.id).or_else(|| {
        later.table_named(&parent.name).filter(|it| schema.table(it.id).is_none()).map(|_| parent)
    })?;
    let named = |name: &String| parent.columns.iter().find(|it| it.name.eq_ignore_ascii_case(name));
    let ids = match tokens.is(at + 1, "(") {
        true => {
            tokens.names_in(at + 1).iter().map(|it| Some(named(it)?.id)).collect::<Option<_>>()?
        }
        false => parent.primary_key.clone(),
    };
    let name = |id: &ColumnId| kept.columns.iter().chain(&parent.columns).find(|it| it.id == *id);
    let columns = ids.iter().map(|id| name(id).map(|it| it.name.clone()));
    [Some(kept.name.clone())].into_iter().chain(columns).collect()
}

/// The table in whose place the upgrade made this one.
pub fn forerunner(sides: &Sides, table: TableId) -> Option<&Table> {
    let name = &sides.left.tables.iter().find(|it| it.id == table)?.name;
    let mut wiped = sides.found.tables.iter().filter(|it| sides.wiped.contains(&it.id));
    wiped.find(|it| it.id != table && it.name.eq_ignore_ascii_case(name))
}

/// Lets what the upgrade `found` be read by the new ids too.
pub fn pair(namesake: &Namesake, found: &mut Stop, left: &Stop) -> Option<()> {
    namesake.columns.first()?;
    let old = found.tables.iter_mut().find(|it| it.id == namesake.tables[0])?;
    let new = left.tables.iter().find(|it| it.id == namesake.tables[1])?;
    let columns = Vec::from_iter(namesake.columns.iter().filter_map(|&[was, id]| {
        Some(Column { id, ..old.columns.iter().find(|it| it.id == was)?.clone() })
    }));
    if old.id == new.id {
        old.columns.extend(columns);
        return Some(());
    }
    let key = old.primary_key.iter();
    let key = key.map(|id| Some(namesake.columns.iter().find(|it| it[0] == *id)?[1]));
    // With another key, it is a table of other things.
    let primary_key = key.collect::<Option<Vec<_>>>().filter(|key| new.primary_key == *key)?;
    let table = Table { id: new.id, columns, primary_key, ..old.clone() };
    found.tables.push(table);
    Some(())
}
