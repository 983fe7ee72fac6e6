//! Which of a table's columns the values that migrations write elsewhere can't have come from.
//!
//! It knows a copy from that table alone, and an update of its rows from themselves. Whatever else
//! writes a table may have drawn on any column.

use super::{Effect, Effects};
use crate::App;
use crate::copies::named;
use crate::plan::{Action, Merge, Plan};
use crate::sql::copy::{CopyStatement, Source};
use crate::sql::insert::Insert;
use crate::sql::tokens::Span;
use crate::sql::{Tokens, mentioned};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::schema::{AppVersion, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, Result, TableId, Version};

/// `None` stands for any.
type Inputs = Option<BTreeSet<ColumnId>>;

#[derive(Debug, Default)]
pub struct Lineage {
    inputs: BTreeMap<(TableId, ColumnId), Inputs>,
    /// The tables that a copy fills, each with a column of the source that chooses its rows.
    chosen: BTreeSet<(TableId, ColumnId)>,
}

impl Lineage {
    /// Follows the columns of `source` through the versions from `first` to `last`.
    pub fn of(app: &App, source: TableId, [first, last]: [Version; 2]) -> Result<Self> {
        let mut lineage = Self::default();
        for version in app.between(first, last) {
            lineage.follow_plan(&version, source, true)?;
        }
        Ok(lineage)
    }

    /// Follows them through one version's own statements, and says nothing of what triggers write.
    pub(crate) fn of_statements(version: &AppVersion, source: TableId) -> Result<Self> {
        let mut lineage = Self::default();
        lineage.follow_plan(version, source, false).map(|()| lineage)
    }

    fn follow_plan(
        &mut self,
        version: &AppVersion,
        source: TableId,
        with_triggers: bool,
    ) -> Result<()> {
        for stage in Plan::of(version)?.stages {
            stage.merge.iter().for_each(|merge| self.merge(merge));
            if with_triggers {
                self.doubt_triggers(&stage.schema, source);
            }
            for step in &stage.steps {
                if let Action::Run { sql, .. } = &step.action {
                    self.follow(sql, &stage.schema, source);
                }
            }
        }
        Ok(())
    }

    /// All that a written column may be computed from, if that is known.
    pub fn inputs(&self, table: TableId, column: ColumnId) -> Option<&BTreeSet<ColumnId>> {
        self.inputs.get(&(table, column))?.as_ref()
    }

    /// Whether a copy fills the table with the rows that this column of the source picks.
    pub(crate) fn is_chosen_by(&self, table: TableId, column: ColumnId) -> bool {
        self.chosen.contains(&(table, column))
    }

    /// Whether another column of the source may be computed from this one.
    pub(super) fn may_spread(&self, source: TableId, column: ColumnId) -> bool {
        let mut others = self.inputs.iter().filter(|(it, _)| it.0 == source && it.1 != column);
        others.any(|(_, inputs)| inputs.as_ref().is_none_or(|it| it.contains(&column)))
    }

    fn follow(&mut self, sql: &str, schema: &Schema, source: TableId) {
        let (tokens, old) = (Tokens::new(sql), schema.table(source));
        let table = written_table(&tokens).and_then(|name| schema.table_named(&name));
        let known = table.zip(old).and_then(|(table, old)| match table.id == source {
            true => assigned(&tokens, old),
            false => copied(sql, old, table),
        });
        if let Some(((table, old), known)) = table.zip(old).zip(known.as_ref()) {
            let traced =
                Vec::from_iter(known.iter().map(|(id, read)| (*id, self.trace(old, read))));
            traced.into_iter().for_each(|(id, inputs)| self.add((table.id, id), inputs));
            let filter =
                tokens.level(tokens.all()).find(|at| tokens.is_any(*at, &["WHERE", "GROUP"]));
            let filter =
                filter.map(|at| tokens.until(at, |at| tokens.is_any(at, &["ORDER", "ON"])));
            let choosing = filter.unwrap_or_default().filter_map(|at| named(old, &tokens.name(at)));
            self.chosen.extend(choosing.filter(|_| table.id != source).map(|it| (table.id, it.id)));
        }
        if let Some(table) = table.filter(|_| known.is_none()) {
            self.follow_within(&tokens, table);
        }
    }

    /// An update of another table passes on what the columns that it reads were computed from.
    fn follow_within(&mut self, tokens: &Tokens, table: &Table) {
        let Some(sets) = assigned(tokens, table) else {
            return table.columns.iter().for_each(|column| self.add((table.id, column.id), None));
        };
        let passed_on = |read: &[ColumnId]| {
            read.iter()
                .try_fold(BTreeSet::new(), |all, it| Some(&all | self.inputs(table.id, *it)?))
        };
        let traced = Vec::from_iter(sets.iter().map(|(id, read)| (*id, passed_on(read))));
        traced.into_iter().for_each(|(id, inputs)| self.add((table.id, id), inputs));
    }

    /// A trigger may write any table that it names. In the source, it sets only the columns that it names.
    fn doubt_triggers(&mut self, schema: &Schema, source: TableId) {
        let triggers = schema.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
        let words = mentioned(triggers.map(|it| &it.sql));
        let is_named = |name: &str| words.contains(&name.to_ascii_lowercase());
        for table in schema.tables.iter().filter(|it| is_named(&it.name)) {
            let columns =
                table.columns.iter().filter(|it| table.id != source || is_named(&it.name));
            columns.for_each(|column| self.add((table.id, column.id), None));
        }
    }

    /// These columns of the source, and what has been written to them so far.
    fn trace(&self, old: &Table, read: &[ColumnId]) -> Inputs {
        let mut all = BTreeSet::from_iter(read.iter().copied());
        for column in old.columns.iter().filter(|it| read.contains(&it.id)) {
            column.generated.is_none().then_some(())?;
            if let Some(written) = self.inputs.get(&(old.id, column.id)) {
                all.extend(written.as_ref()?);
            }
        }
        Some(all)
    }

    fn add(&mut self, place: (TableId, ColumnId), inputs: Inputs) {
        let known = self.inputs.entry(place).or_insert(Some(BTreeSet::new()));
        *known = known.take().zip(inputs).map(|(known, more)| &known | &more);
    }

    fn merge(&mut self, merge: &Merge) {
        for (from, to) in &merge.columns {
            if let Some(inputs) = self.inputs.remove(&(merge.replacement, *from)) {
                self.add((merge.table, *to), inputs);
            }
        }
    }
}

impl Effects {
    /// The tables to which it may pass something on from this one, be it by way of others.
    pub fn derived_from(&self, table: TableId) -> BTreeSet<TableId> {
        let mut reached = BTreeSet::new();
        for Effect { all, .. } in &self.statements {
            if all.sources.contains(&table) || !all.sources.is_disjoint(&reached) {
                reached.extend(all.written());
            }
        }
        reached
    }
}

pub(super) fn written_table(tokens: &Tokens) -> Option<String> {
    Insert::of(tokens).map(|insert| insert.table).or_else(|| {
        let update = tokens.level(tokens.all()).find(|at| tokens.is(*at, "UPDATE"))?;
        Some(tokens.eat_name(&mut (update + if tokens.is(update + 1, "OR") { 3 } else { 1 })))
    })
}

/// Each column of `new`, with those of `old` that a plain copy reads for it.
fn copied(sql: &str, old: &Table, new: &Table) -> Option<Vec<(ColumnId, Vec<ColumnId>)>> {
    let tokens = Tokens::new(sql);
    let insert = Insert::of(&tokens)?;
    let upsert = insert.source.end..tokens.all().end;
    let from = tokens.level(insert.source).find(|at| tokens.is(*at, "FROM"))?;
    let mut sources = tokens.until(from, |at| tokens.is_any(at, &["WHERE", "GROUP", "ORDER"]));
    if sources.any(|at| tokens.is_any(at, &["JOIN", ","]))
        || tokens.all().filter(|at| tokens.is(*at, "SELECT")).count() > 1
    {
        return None;
    }
    let mut copy = CopyStatement::read(tokens.text(0..upsert.start), old, new);
    // An order alone changes no value.
    if !tokens.all().any(|at| tokens.is_any(at, &["WHERE", "GROUP", "HAVING", "WINDOW", "LIMIT"])) {
        copy.in_clauses.clear();
    }
    if tokens.is(upsert.start, "ON")
        && !(copy.in_clauses.is_empty() && only_copies(&tokens, upsert))
    {
        return None;
    }
    let read = |id| match copy.sources.iter().find(|it| it.0 == id).map(|it| &it.1) {
        None => Some(Vec::new()),
        Some(Source::Plain(id) | Source::Cast(id, _)) => Some(vec![*id]),
        Some(Source::Filled(id, others)) => Some([&[*id], &others[..]].concat()),
        Some(Source::Computed(ids)) => Some([&ids[..], &copy.in_clauses].concat()),
        Some(Source::Unknown) => None,
    };
    new.columns.iter().map(|column| Some((column.id, read(column.id)?))).collect()
}

/// Whether `ON CONFLICT` clauses give a column no other value than the one that was to be inserted.
fn only_copies(tokens: &Tokens, clauses: Span) -> bool {
    let lists = clauses.filter(|at| tokens.follows(*at, &["SET"]));
    let lists = lists.map(|at| tokens.until(at, |at| tokens.is_any(at, &["WHERE", "ON"])));
    lists.flat_map(|list| tokens.list(list)).all(|it| {
        it.len() == 5
            && tokens.names(it.start + 2, "excluded")
            && tokens.names(it.start + 4, &tokens.name(it.start))
    })
}

/// Each column that an update sets from its own row, with those that it reads for that.
fn assigned(tokens: &Tokens, table: &Table) -> Option<Vec<(ColumnId, Vec<ColumnId>)>> {
    if !tokens.is(0, "UPDATE") || tokens.all().any(|at| tokens.is(at, "FROM")) {
        return None;
    }
    let set = tokens.all().find(|at| tokens.follows(*at, &["SET"]))?;
    let list = tokens.until(set, |at| tokens.is(at, "WHERE"));
    let columns = |span: Span| span.filter_map(|at| Some(named(table, &tokens.name(at))?.id));
    let each = tokens.list(list.clone()).into_iter().flat_map(|item| {
        let value = tokens.after(item.start);
        // A value may also be chosen by the rows that the statement picks.
        let read =
            Vec::from_iter(columns(value..item.end).chain(columns(list.end..tokens.all().end)));
        columns(item.start..value).map(move |id| (id, read.clone()))
    });
    Some(each.collect())
}
