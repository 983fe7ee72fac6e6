//! Reads the plans of formats 1 to 4. They keep their meaning, except where it was to wipe values.

use crate::describe::Ids;
use crate::plan::{Action, Merge, Pairing, Plan, PlanStep, Stage, StatementSettings};
use crate::retypes::Retypes;
use crate::seeing::{self, Columns};
use crate::sql::affinity::Affinity;
use crate::sql::copy::{self, CopyStatement};
use crate::sql::tokens::Span;
use crate::sql::{Tokens, mentions, quote, same_value, type_tests};
use crate::storage::Storage;
use crate::{App, passing};
use serde::Deserialize;
use tidewater_formats::stored::PLAN;
use tidewater_model::schema::{AppVersion, Column, Schema, Table};
use tidewater_model::{ColumnId, TableId, Version};

/// The first format whose stages are as today's. The keys of format 1 have no stamps, so they are
/// ordered by values as written.
pub const STAGED: u8 = 3;

/// Their bodies are in LZ4.
pub fn plan(format: u8, body: &[u8], sql: &str) -> Option<Plan> {
    let body = lz4_flex::decompress_size_prepended(body).ok()?;
    if format < STAGED { decode(format, &body, sql) } else { PLAN.decode_body(format, &body).ok() }
}

#[derive(Deserialize)]
struct EarlierStage {
    line: u32,
    schema: Schema,
    storage: Storage,
    merge: Option<EarlierMerge>,
    /// Each with its line, and whether foreign keys are on.
    statements: Vec<(u32, String, bool)>,
}

#[derive(Deserialize)]
struct EarlierMerge {
    table: TableId,
    replacement: TableId,
    columns: Vec<(ColumnId, ColumnId)>,
    unchanged: Vec<ColumnId>,
    pairing: Pairing,
}

/// `sql` is the migration that the plan was made from.
fn decode(format: u8, body: &[u8], sql: &str) -> Option<Plan> {
    let (storage, ids, stages): (Storage, Ids, Vec<EarlierStage>) =
        PLAN.decode_body(format, body).ok()?;
    // The values that a rebuild retypes reach its later statements unconverted.
    let may_rebuild = !stages.is_empty() && drops_a_table(sql);
    let step = |(line, sql, foreign_keys): (u32, String, bool)| PlanStep {
        line,
        action: Action::Run {
            sql: if may_rebuild { type_tests::by_declared_type(&sql) } else { sql },
            settings: StatementSettings {
                foreign_keys,
                is_counted: true,
                ..StatementSettings::default()
            },
        },
    };
    let stage = |EarlierStage { line, schema, storage, merge, statements }| Stage {
        line,
        schema,
        storage,
        checks_keys: true,
        awaited: Vec::new(),
        merge: merge.map(|EarlierMerge { table, replacement, columns, unchanged, pairing }| {
            Merge { table, replacement, columns, unchanged, earlier: Some(pairing) }
        }),
        steps: statements.into_iter().map(step).collect(),
    };
    let mut stages: Vec<_> = stages.into_iter().map(stage).collect();
    for at in 0..stages.len() {
        pair_by_origin(&mut stages[..=at]);
    }
    Some(Plan { storage, ids, stages, ..Plan::default() })
}

fn drops_a_table(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    tokens.all().any(|mut at| tokens.eat(&mut at, &["DROP", "TABLE"]))
}

/// A change of a column's type from one version to the next.
struct Retype {
    column: (TableId, ColumnId),
    from: Affinity,
    /// Otherwise it was by `ALTER COLUMN`.
    by_rebuild: bool,
}

/// Those of the columns in `storage` up to a version, in order.
fn retypes_up_to(app: &App, last: Version, storage: &Storage) -> Vec<Retype> {
    let (retyped, mut found) = (seeing::retyped_in(storage), Vec::new());
    if retyped.is_empty() {
        return found;
    }
    for pair in app.steps(Version(1), last) {
        for &(table, column) in &retyped {
            let affinity = |version: &AppVersion| {
                let (stored, known) = (storage.table(table)?, version.schema.table(table)?);
                known.columns.iter().find(|it| it.id == column)?;
                Some(stored.affinity(stored.column(column)?, Some(known)))
            };
            if let (Some(from), Some(to)) = (affinity(&pair[0]), affinity(&pair[1]))
                && from != to
            {
                let by_rebuild = drops_a_table(&pair[1].sql);
                found.push(Retype { column: (table, column), from, by_rebuild });
            }
        }
    }
    found
}

/// What the plan of an app's newest version would say, were it of today's format.
pub fn retypes(app: &App, storage: &Storage) -> Retypes {
    let (mut retypes, mut retyped) = (Retypes::default(), Columns::new());
    for Retype { column, from, by_rebuild } in retypes_up_to(app, app.newest(), storage) {
        match (by_rebuild, retyped.insert(column)) {
            (true, true) => {}
            (true, false) => retypes.rebuilt(column, from),
            (false, _) => retypes.alter(column, true),
        }
    }
    retypes
}

/// Gives each statement that chooses its rows by a column which a rebuild retyped a stage of its own,
/// in which that column is converted. Other statements go on reading what was written. With `guards`, one
/// that computes from such a column fails if SQLite would have had other values there.
pub fn converting_for_filters(
    app: &App,
    version: Version,
    stages: Vec<Stage>,
    guards: bool,
) -> Vec<Stage> {
    let mut split: Vec<Stage> = Vec::new();
    for mut stage in stages {
        let mut retyped = Columns::new();
        for Retype { column, by_rebuild, .. } in retypes_up_to(app, version, &stage.storage) {
            _ = if by_rebuild { retyped.insert(column) } else { retyped.remove(&column) };
        }
        let (steps, storage) = (std::mem::take(&mut stage.steps), stage.storage.clone());
        for step in steps {
            let mut wanted = storage.clone();
            if let Action::Run { sql, .. } = &step.action {
                let seen = seeing::may_read(&without_new_values(sql), &stage.schema, &retyped);
                for (table, column) in seen {
                    if !type_tests::converts(&Tokens::new(sql), &column.name) {
                        passing::add(&mut wanted, table.id, &[passing::written(column.id)]);
                    }
                }
            }
            if wanted != stage.storage {
                let next = Stage {
                    schema: stage.schema.clone(),
                    storage: wanted,
                    merge: None,
                    awaited: Vec::new(),
                    steps: Vec::new(),
                    ..stage
                };
                split.push(std::mem::replace(&mut stage, next));
            }
            if let (true, Action::Run { sql, .. }) = (guards, &step.action) {
                let refusals = unconverted(sql, &stage, &retyped).into_iter();
                stage.steps.extend(refusals.map(|action| PlanStep { line: step.line, action }));
            }
            stage.steps.push(step);
        }
        split.push(stage);
    }
    split
}

/// A test of each of the `retyped` columns that a statement would compute from as it was written.
fn unconverted(sql: &str, stage: &Stage, retyped: &Columns) -> Vec<Action> {
    let refusal = |(table, column): (&Table, &Column)| {
        let is_exposed = !type_tests::converts(&Tokens::new(sql), &column.name)
            && is_computed_from(sql, &column.name)
            && stage.storage.affinity(table.id, passing::written(column.id)).is_none();
        let stored = stage.storage.affinity(table.id, column.id).filter(|_| is_exposed)?;
        let (name, value) = (quote(&table.name), quote(&column.name));
        let same = same_value(&value, &stored.stored(&value));
        let cause = format!(
            "this statement would read values of {}.{} as they were written, where SQLite has \
             converted them: convert them first, with UPDATE {name} SET {value} = {value}",
            table.name, column.name
        );
        Some(Action::Refuse { select: format!("SELECT 1 FROM {name} WHERE NOT {same}"), cause })
    };
    seeing::may_read(sql, &stage.schema, retyped).into_iter().filter_map(refusal).collect()
}

/// Whether one of the statement's new values names the column, and is more than a copy of it.
fn is_computed_from(sql: &str, column: &str) -> bool {
    let tokens = Tokens::new(sql);
    tokens.list(new_values(&tokens)).into_iter().any(|item| {
        let value = tokens.text(item);
        mentions(value, column) && !type_tests::only_copies(value)
    })
}

/// A statement's assignments, or the results that it inserts, with the word before them.
fn new_values(tokens: &Tokens) -> Span {
    let head = tokens.until(0, |at| tokens.is_any(at, &["SET", "SELECT", "VALUES"]));
    tokens.until(head.end, |at| tokens.is_any(at, &["FROM", "WHERE"]))
}

/// The statement without its assignments, or the results that it inserts.
fn without_new_values(sql: &str) -> String {
    let tokens = Tokens::new(sql);
    let values = new_values(&tokens);
    let head = 0..values.start;
    // An insert's list of columns reads none.
    let head = if tokens.is(head.end, "SELECT") { "" } else { tokens.text(head) };
    format!("{head} {}", tokens.text(values.end..tokens.all().end))
}

/// If the last stage's merge would lose hidden columns for want of a way to pair rows, has its copy
/// note where each row came from.
fn pair_by_origin(stages: &mut [Stage]) -> Option<()> {
    let (last, before) = stages.split_last_mut()?;
    let merge = last.merge.as_mut()?;
    let is_hidden = |id| merge.columns.iter().all(|(_, becomes)| *becomes != id);
    let hides = last.storage.table(merge.table)?.columns.iter().any(|column| is_hidden(column.id));
    merge.earlier.as_ref().filter(|it| hides && !it.same_rowids && it.same_key.is_empty())?;
    let (from, origins) = before.iter_mut().enumerate().find_map(|(at, stage)| {
        let (old, new) = (stage.schema.table(merge.table)?, stage.schema.table(merge.replacement)?);
        let sql = stage.steps.iter_mut().find_map(|step| {
            let Action::Run { sql, .. } = &mut step.action else { return None };
            copy::target(sql, &old.name)?.eq_ignore_ascii_case(&new.name).then_some(sql)
        })?;
        *sql = CopyStatement::read(sql, old, new).with_origins?;
        Some((at, passing::origins(old)))
    })?;
    for stage in &mut before[from..] {
        passing::add(&mut stage.storage, merge.replacement, &origins);
    }
    merge.earlier = None;
    Some(())
}
