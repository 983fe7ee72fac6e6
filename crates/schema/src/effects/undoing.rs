//! What an undo needs to know of the migration that it undoes, and of those that came after.

use super::lineage::written_table;
use super::{Access, Effect, Effects};
use crate::App;
use crate::copies::named;
use crate::departures::has;
use crate::plan::{Action, Merge, Plan, Stage};
use crate::sql::Tokens;
use crate::sql::copy::{CopyStatement, Source};
use crate::sql::insert::Insert;
use crate::sql::tokens::Span;
use crate::sql::writes::assignments;
use std::collections::BTreeSet;
use tidewater_model::schema::{ObjectKind, Schema, Table};
use tidewater_model::{Result, TableId, Version};

impl Effects {
    /// Whether it may write one row of a table from another, as a merge or a split does.
    pub fn mixes_rows(&self, table: TableId) -> bool {
        let mut own = self.statements.iter().filter(|it| !it.is_copy).map(|it| &it.own);
        self.copies_back(table) || own.any(|it| it.writes(table) && it.revisits.contains(&table))
    }

    /// The inserts and updates that may take a table's values elsewhere. With `of_removed`, only the
    /// values of the rows that it removes count, and updates of the same table may take them too.
    pub fn copies_of(&self, table: TableId, of_removed: bool) -> Access {
        let last = self.statements.iter().rposition(|it| it.all.removes.contains(&table));
        let last = last.filter(|_| of_removed && !self.copies(table));
        let (mut copies, mut holders) = (Access::default(), BTreeSet::new());
        for (at, Effect { all, is_copy, .. }) in self.statements.iter().enumerate() {
            let is_passed_on = !all.sources.is_disjoint(&holders);
            if is_passed_on || (all.sources.contains(&table) && last.is_none_or(|it| at <= it)) {
                let mixes_rows = is_passed_on || (!is_copy && all.revisits.contains(&table));
                let is_elsewhere = |it: TableId| it != table || (of_removed && mixes_rows);
                copies.inserts.extend(all.inserts.iter().filter(|it| **it != table || mixes_rows));
                copies.updates.extend(all.updates.iter().filter(|it| is_elsewhere(it.0)));
                holders.extend(copies.written().filter(|it| *it != table));
            }
        }
        copies
    }
}

impl App {
    /// Whether some of a version's changes may be meant to balance others, as the two sides of a transfer are.
    ///
    /// Nothing records that. So they may, unless one statement made them all, and it treats each row alike.
    /// Undoing some of those gives what that statement would have with a narrower `WHERE`.
    pub fn may_balance_changes(
        &self,
        version: Version,
        counts: &dyn Fn(&Table) -> bool,
    ) -> Result<bool> {
        let Some([before, after]) = self.steps(Version(version.0 - 1), version).next() else {
            return Ok(false);
        };
        let changes_the_old = |access: &Access| {
            let counted = |id: &TableId| before.schema.table(*id).is_some_and(counts);
            access.inserts.iter().chain(&access.removes).any(counted)
                || access.updates.iter().any(|it| counted(&it.0) && has(&before.schema, *it))
        };
        // A write to something new may reach the rest through triggers and keys.
        let is_indirect = |it: &Effect| changes_the_old(&it.all) && !changes_the_old(&it.own);
        if self.effects(version)?.statements.iter().any(is_indirect) {
            return Ok(true);
        }
        let (stages, mut changes) = (Plan::of(&after)?.stages, Vec::new());
        for stage in &stages {
            for step in &stage.steps {
                if let Action::Run { sql, .. } = &step.action {
                    let schemas = [&before.schema, &stage.schema];
                    changes.extend(treats_rows_alike(sql, schemas, &stages, counts));
                }
            }
        }
        Ok(!matches!(changes[..], [] | [true]))
    }

    /// Whether a version's migration leaves the same rows if `writes` come before it or after it.
    pub fn commutes_with(&self, version: Version, writes: &Access) -> Result<bool> {
        let stages = Plan::of(&self.version(version).expect("a database has run it"))?.stages;
        let merges = stages.iter().filter_map(|it| it.merge.as_ref());
        let converted = merges.filter(|it| !only_repeats(&stages, it, writes));
        let converted = BTreeSet::from_iter(converted.map(|it| it.table));
        Ok(self.effects(version)?.statements.iter().all(|Effect { own, all, is_copy }| {
            let is_plain = *is_copy && own.inserts.is_disjoint(&converted) && own == all;
            is_plain || all.written().next().is_none() || all.commutes_with(writes)
        }))
    }
}

/// Whether a statement only deletes rows, or sets one column from constants and its own value. `None` if it changes
/// nothing that was there `before` its migration, in a table that `counts`.
fn treats_rows_alike(
    sql: &str,
    [before, schema]: [&Schema; 2],
    stages: &[Stage],
    counts: &dyn Fn(&Table) -> bool,
) -> Option<bool> {
    let tokens = Tokens::new(sql);
    tokens.is_any(0, &["WITH", "INSERT", "REPLACE", "UPDATE", "DELETE"]).then_some(())?;
    let mut level = tokens.level(tokens.all());
    let verb = level.find(|at| tokens.is_any(*at, &["INSERT", "REPLACE", "UPDATE", "DELETE"]))?;
    let deletes = tokens.is(verb, "DELETE");
    let name = if deletes { tokens.eat_name(&mut (verb + 2)) } else { written_table(&tokens)? };
    let Some(table) = schema.table_named(&name) else {
        // The triggers of a view may do anything.
        let mut views = schema.objects.iter().filter(|it| it.kind == ObjectKind::View);
        return views.any(|it| it.name.eq_ignore_ascii_case(&name)).then_some(false);
    };
    // What a rebuild's replacement is given, its table gets.
    let mut merges = stages.iter().filter_map(|it| it.merge.as_ref());
    if let Some(merge) = merges.find(|it| it.replacement == table.id) {
        let repeats = tokens.is(verb, "INSERT") && only_repeats(stages, merge, &Access::default());
        return (!repeats && before.table(merge.table).is_some_and(counts)).then_some(false);
    }
    let had = before.table(table.id).filter(|it| counts(it))?;
    if !tokens.is(verb, "UPDATE") {
        return Some(deletes);
    }
    let mut all = assignments(&tokens, level.find(|at| tokens.is(*at, "SET"))? + 1);
    let is_joined = all.last().is_some_and(|it| tokens.is(it.1.end, "FROM"));
    let is_old = |name: &String| {
        named(table, name).is_none_or(|it| had.columns.iter().any(|old| old.id == it.id))
    };
    all.retain(|it| it.0.iter().any(is_old));
    let is_alike = |(columns, span): &(Vec<String>, Span)| {
        !span.clone().filter(|at| !tokens.is_literal(*at)).any(|at| {
            let is_other = named(table, &tokens.name(at)).is_some()
                && !columns.iter().any(|it| tokens.names(at, it));
            is_other || tokens.is_any(at, &["SELECT", "rowid", "_rowid_", "oid"])
        })
    };
    (!all.is_empty())
        .then(|| !is_joined && matches!(&all[..], [one] if one.0.len() == 1 && is_alike(one)))
}

/// Whether a rebuild takes every row, and gives no column another value than it had, NULLs aside. A
/// constant for a new column matters only if `writes` insert rows, which would lack it.
fn only_repeats(stages: &[Stage], merge: &Merge, writes: &Access) -> bool {
    let steps = stages.iter().flat_map(|stage| stage.steps.iter().map(move |it| (stage, it)));
    let copies = steps.filter_map(|(stage, step)| {
        let Action::Run { sql, .. } = &step.action else { return None };
        let (old, new) = (stage.schema.table(merge.table)?, stage.schema.table(merge.replacement)?);
        let fills_it = Insert::of(&Tokens::new(sql))?.table.eq_ignore_ascii_case(&new.name);
        fills_it.then(|| CopyStatement::read(sql, old, new))
    });
    let [copy] = &Vec::from_iter(copies)[..] else { return false };
    copy.filter.is_none()
        && copy.on_conflict.is_none()
        && copy.sources.iter().all(|(new, source)| match source {
            Source::Filled(_, others) if !others.is_empty() => false,
            Source::Plain(id) | Source::Filled(id, _) | Source::Cast(id, _) => {
                merge.unchanged.contains(id) && merge.columns.contains(&(*new, *id))
            }
            Source::Computed(ids) => ids.is_empty() && !writes.inserts.contains(&merge.table),
            Source::Unknown => false,
        })
}
