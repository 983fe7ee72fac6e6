//! What a release changes beside rows, as the tables and columns on which an older client's write must
//! wait for it. A write that came first would escape a new rule, obey one that is gone, or break one
//! and stop the upgrade.
//!
//! The two versions are compared part by part, and any difference holds writes back unless it is one of
//! these, which commute with every write:
//!
//! - a name, or the order of columns, since older clients keep their own;
//! - a new table, or a new column whose [default](super::defaults) breaks no rule;
//! - a dropped table or column, apart from its rules, since older clients keep it;
//! - a column's type or collation, unless a rule, formula or trigger uses the column;
//! - an index that isn't unique, or a formula's inputs, if [computing it](super::formulas) can't fail;
//! - a view that no trigger uses.

use super::{Access, Effect, defaults, formulas};
use crate::describe::COUNTERS;
use crate::lens::trigger_views::reached;
use crate::names::{Names, column_mark, table_mark};
use crate::plan::Stage;
use crate::sql::definition::ClauseKind::{Collate, ForeignKey, Generated, NotNull, Nothing};
use crate::sql::{mentioned, mentions};
use crate::storage::{Storage, StoredColumn, StoredTable, StoredTrigger};
use crate::virtual_table::VirtualTable;
use std::collections::BTreeSet;
use tidewater_model::schema::{Object, ObjectKind, Schema};
use tidewater_model::{ColumnId, TableId};

/// One release. Each pair is from before it, and from after it.
pub struct Release<'a> {
    pub storages: [&'a Storage; 2],
    pub schemas: [&'a Schema; 2],
    pub stages: &'a [Stage],
    pub sql: &'a str,
}

/// A constraint or a unique index: the column that it stands beside, and its template.
type Rule<'a> = (Option<ColumnId>, &'a str);

/// Mostly as reads. A column that a formula now gives other values counts as updated.
pub(super) fn at_stake(release: &Release<'_>, statements: &[Effect]) -> Access {
    let (storages @ [before, after], mut done) = (release.storages, Access::default());
    statements.iter().for_each(|it| done.add(&it.all));
    let mut access = defaults::at_stake(storages, release.schemas[1], |it| done.writes(it));
    access.add(&formulas::at_stake(storages, &done.updates));
    let kept = || after.tables.iter().filter_map(|new| Some((before.table(new.id)?, new)));
    let retyped = Vec::from_iter(kept().flat_map(|(old, new)| {
        changed_columns([old, new], &BTreeSet::new()).into_iter().map(move |id| (new, id))
    }));
    for (old, new) in kept() {
        compare_tables(&mut access, [old, new]);
        let (had, has) = (rules(before, old), rules(after, new));
        // A rule that the migration adds and drops again still tests the rows.
        let stages = release.stages.iter().map(|it| &it.storage);
        let passing = stages.filter_map(|it| Some(rules(it, it.table(old.id)?))).flatten();
        let added = has.iter().copied().chain(passing).filter(|it| !had.contains(it));
        let changed = changed_columns([old, new], &done.updates);
        let stays_as_it_was = |rule @ &(beside, template): &Rule<'_>| {
            let tests =
                |id: &ColumnId| beside == Some(*id) || template.contains(&column_mark(old.id, *id));
            let is_not_null =
                old.clauses().any(|it| it.1.kind == NotNull && it.1.template == template);
            has.contains(rule)
                && (is_not_null || !changed.iter().any(tests))
                && !retyped
                    .iter()
                    .any(|(parent, id)| is_key(template) && refers_to(template, parent, *id))
        };
        for rule in added.chain(had.iter().copied().filter(|it| !stays_as_it_was(it))) {
            note_rule(&mut access, before, old, rule);
        }
        let triggers =
            storages.map(|it| Vec::from_iter(it.triggers.iter().filter(|it| it.table == old.id)));
        if triggers[0] != triggers[1]
            || !triggers[0].iter().all(|it| release.keeps_meaning(it, &retyped, &done))
        {
            read(&mut access, old, |_| true);
        }
    }
    // With foreign keys off, no statement reads the parents of the rows that it inserts.
    let filled = statements.iter().filter(|it| !it.is_copy).flat_map(|it| &it.all.inserts);
    let keys = filled.filter_map(|id| after.table(*id)).flat_map(|it| it.clauses());
    for (_, key) in keys.filter(|it| it.1.kind == ForeignKey) {
        read_parents(&mut access, before, &key.template);
    }
    release.note_virtual_tables(&mut access, &done);
    release.note_counters(&mut access, &done, !statements.is_empty());
    access
}

/// Takes every field apart, so that a new one can't be added without a decision here.
fn compare_tables(access: &mut Access, [old, new]: [&StoredTable; 2]) {
    // `constraints` are among the rules. The counters' names follow the table's.
    let StoredTable {
        id: _,
        columns,
        constraints: _,
        key,
        primary_key,
        strict,
        as_declared: _,
        counters,
    } = new;
    if (key, primary_key, strict) != (&old.key, &old.primary_key, &old.strict) {
        read(access, old, |_| true);
    }
    if counters.is_empty() != old.counters.is_empty() {
        read(access, old, |_| false);
    }
    let changed = changed_columns([old, new], &BTreeSet::new());
    for (was, is) in columns.iter().filter_map(|it| Some((old.column(it.id)?, it))) {
        // Its type and clauses are among the changed columns and the rules. The rest says how the
        // rows that exist are stored.
        let StoredColumn {
            id,
            declared_type: _,
            retyped: _,
            default,
            added_default: _,
            first_default: _,
            late: _,
            generated,
            clauses: _,
        } = is;
        if *default != was.default {
            read(access, old, |it| it == *id);
        }
        if generated.or(was.generated).is_some() && changed.contains(id) {
            access.updates.insert((old.id, *id));
            access.tables.insert(old.id);
        }
    }
}

fn is_key(template: &str) -> bool {
    mentions(template, "REFERENCES")
}

fn rules<'a>(storage: &'a Storage, table: &'a StoredTable) -> Vec<Rule<'a>> {
    // These say how a column compares and what it computes, or only mark it as retyped.
    let clauses = table.clauses().filter(|it| !matches!(it.1.kind, Collate | Generated | Nothing));
    let indexes = storage.unique_indexes(table.id).map(|it| (None, &*it.template));
    clauses.map(|(beside, it)| (beside, &*it.template)).chain(indexes).collect()
}

impl Release<'_> {
    /// Whether a trigger whose text stays does the same afterwards. It does if all that it names, also
    /// by way of views, is as it was.
    fn keeps_meaning(
        &self,
        trigger: &StoredTrigger,
        retyped: &[(&StoredTable, ColumnId)],
        done: &Access,
    ) -> bool {
        let [before, after] = self.schemas;
        let names = Names::of(after);
        let mut words = mentioned([&names.render(&trigger.template)]);
        let views = reached(after, words.clone());
        let in_views = mentioned(views.iter().map(|it| &it.sql));
        let has_same_views = views == reached(before, words.clone());
        let mut behind_views =
            after.tables.iter().filter(|it| in_views.contains(&it.name.to_ascii_lowercase()));
        words.extend(in_views.iter().cloned());
        let is_named = |name: &str| words.contains(&name.to_ascii_lowercase());
        let is_remade = |it: &Object| {
            it.kind == ObjectKind::VirtualTable
                && is_named(&it.name)
                && !before.objects.contains(it)
        };
        // `*` and a missing list of columns use columns without their names.
        let uses = |(table, _): &(&StoredTable, ColumnId)| is_named(&names.table(table.id));
        has_same_views
            && behind_views.all(|it| before.table(it.id) == Some(it))
            && !after.objects.iter().any(is_remade)
            && !retyped.iter().any(uses)
            && (!is_named(COUNTERS) || done.inserts.is_empty())
    }

    /// No statement shows that a virtual table is dropped, or that a full-text table reads its content.
    fn note_virtual_tables(&self, access: &mut Access, done: &Access) {
        let [before, after] = self.schemas;
        let gone = before.tables.iter().filter(|it| it.shadow && after.table(it.id) != Some(it));
        access.tables.extend(gone.clone().map(|it| it.id));
        access.removes.extend(gone.map(|it| it.id));
        for behind in after.tables.iter().filter(|it| it.shadow && done.writes(it.id)) {
            let index = VirtualTable::claiming(after, &behind.name);
            let content = index
                .and_then(|it| after.table_named(&it.tokens.name(it.content?)).map(|it| it.id));
            if let Some(content) = content.and_then(|id| self.storages[0].table(id)) {
                read(access, content, |_| true);
            }
        }
    }

    /// `sqlite_sequence` has no id. To use it is to use each table that moves a counter.
    fn note_counters(&self, access: &mut Access, done: &Access, has_statements: bool) {
        let objects = || self.schemas.iter().flat_map(|it| &it.objects);
        let is_in_objects = objects().any(|it| mentions(&it.sql, COUNTERS));
        if has_statements && (is_in_objects || mentions(self.sql, COUNTERS)) {
            let counted = self.storages[0].tables.iter().filter(|it| !it.counters.is_empty());
            counted.for_each(|table| read(access, table, |_| false));
        }
        // Any write may read a counter through a view.
        if objects().any(|it| it.kind == ObjectKind::View && mentions(&it.sql, COUNTERS))
            && !done.inserts.is_empty()
        {
            self.storages[0].tables.iter().for_each(|table| read(access, table, |_| true));
        }
    }
}

/// A foreign key may leave the columns of a primary key unnamed.
fn refers_to(template: &str, parent: &StoredTable, column: ColumnId) -> bool {
    template.contains(&column_mark(parent.id, column))
        || (parent.primary_key.contains(&column) && template.contains(&table_mark(parent.id)))
}

/// Those that get other values, or whose values compare otherwise.
pub fn changed_columns(
    [old, new]: [&StoredTable; 2],
    updates: &BTreeSet<(TableId, ColumnId)>,
) -> Vec<ColumnId> {
    let meaning = |table: &StoredTable, column: &StoredColumn| {
        let clauses = column.clauses.iter().filter(|it| matches!(it.kind, Collate | Generated));
        (table.affinity(column, None), Vec::from_iter(clauses.cloned()))
    };
    let changed = old.columns.iter().filter(|was| {
        updates.contains(&(old.id, was.id))
            || new.column(was.id).is_some_and(|it| meaning(new, it) != meaning(old, was))
    });
    new.with_generated_from(changed.map(|it| it.id).collect())
}

/// A rule on nothing but new columns is left to [`super::defaults`].
fn note_rule(
    access: &mut Access,
    before: &Storage,
    table: &StoredTable,
    (beside, template): Rule<'_>,
) {
    let is_tested = |id| beside == Some(id) || template.contains(&column_mark(table.id, id));
    let mut tested = table.columns.iter().filter(|it| is_tested(it.id)).peekable();
    let names_no_column = beside.is_none() && Names::default().render(template) == template;
    if tested.peek().is_some() || names_no_column {
        let is_computed = tested.any(|it| it.generated.is_some());
        read(access, table, |id| is_computed || names_no_column || is_tested(id));
        read_parents(access, before, template);
    }
}

pub fn read_parents(access: &mut Access, before: &Storage, template: &str) {
    for parent in before.tables.iter().filter(|it| template.contains(&table_mark(it.id))) {
        read(access, parent, |id| refers_to(template, parent, id));
    }
}

pub fn read(access: &mut Access, table: &StoredTable, is_read: impl Fn(ColumnId) -> bool) {
    let columns = table.columns.iter().filter(|it| is_read(it.id));
    access.tables.insert(table.id);
    access.reads.extend(columns.map(|it| (table.id, it.id)));
}
