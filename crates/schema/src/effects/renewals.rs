//! Whether a migration leaves anything of what a column held before it.
//!
//! A second copy makes up for the writes that the first has missed only if nothing of the first survives
//! it. One that picks its rows, or that looks at the copy's values, may pass over the stale ones.

use super::lineage::written_table;
use crate::App;
use crate::departures::{Place, column_at};
use crate::plan::{Action, Plan};
use crate::sql::Tokens;
use crate::sql::writes::assigned_columns;
use tidewater_model::schema::Schema;
use tidewater_model::{Result, Version};

impl App {
    /// Whether a version deletes every row of the column's table. Unless `with_rows`, it may set the
    /// column in every row instead. Either must come before anything reads or otherwise sets the column.
    pub(crate) fn renews(&self, version: Version, place: Place, with_rows: bool) -> Result<bool> {
        let effects = self.effects(version)?;
        let statements = effects.statements.iter().filter(|it| !it.is_copy).map(|it| &it.own);
        let mut uses = statements.filter(|it| {
            it.reads.contains(&place)
                || it.updates.contains(&place)
                || it.deletes.contains(&place.0)
        });
        if uses.next().is_none_or(|first| first.reads.contains(&place)) {
            return Ok(false);
        }
        for stage in Plan::of(&self.version(version).expect("it has effects"))?.stages {
            for step in &stage.steps {
                let Action::Run { sql, .. } = &step.action else { continue };
                let tokens = Tokens::new(sql);
                if let Some(deletes) = clears(&tokens, &stage.schema, place) {
                    let picks = |at| tokens.is_any(at, &["WHERE", "LIMIT", "IGNORE"]);
                    let is_joined = |at| !deletes && tokens.is(at, "FROM");
                    let takes_all =
                        !tokens.level(tokens.all()).any(|at| picks(at) || is_joined(at));
                    return Ok(takes_all && (deletes || !with_rows));
                }
            }
        }
        Ok(false)
    }
}

/// `true` for a statement that deletes from the column's table, and `false` for one that sets the column.
pub(super) fn clears(tokens: &Tokens, schema: &Schema, place: Place) -> Option<bool> {
    let (table, column) = column_at(schema, place)?;
    let mut level = tokens.level(tokens.all());
    let verb = level.find(|at| tokens.is_any(*at, &["INSERT", "REPLACE", "UPDATE", "DELETE"]))?;
    if tokens.is(verb, "DELETE") {
        return tokens.eat_name(&mut (verb + 2)).eq_ignore_ascii_case(&table.name).then_some(true);
    }
    let is_its = written_table(tokens)?.eq_ignore_ascii_case(&table.name);
    let set = level.find(|at| is_its && tokens.is(verb, "UPDATE") && tokens.is(*at, "SET"))?;
    let mut set = assigned_columns(tokens, set + 1).into_iter();
    set.any(|it| it.eq_ignore_ascii_case(&column.name)).then_some(false)
}
