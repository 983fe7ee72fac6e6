//! Reads the plans of formats 1 and 2. They keep their meaning, except where it was to wipe values.

use crate::describe::Ids;
use crate::passing;
use crate::plan::{Manner, Merge, Pairing, Plan, Stage, Step};
use crate::sql::copy::{self, Copy};
use crate::sql::{Tokens, type_tests};
use crate::storage::Storage;
use serde::Deserialize;
use tidewater_model::schema::Schema;
use tidewater_model::{ColumnId, TableId};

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
pub fn decode(body: &[u8], sql: &str) -> Option<Plan> {
    let (storage, ids, stages): (Storage, Ids, Vec<EarlierStage>) =
        postcard::from_bytes(body).ok()?;
    // The values that a rebuild retypes reach its later statements unconverted.
    let may_rebuild = !stages.is_empty() && {
        let tokens = Tokens::new(sql);
        tokens.all().any(|mut at| tokens.eat(&mut at, &["DROP", "TABLE"]))
    };
    let step = |(line, sql, foreign_keys): (u32, String, bool)| Step {
        line,
        sql: if may_rebuild { type_tests::by_declared_type(&sql) } else { sql },
        manner: Manner { foreign_keys, is_counted: true, ..Manner::default() },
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
    Some(Plan { storage, ids, stages })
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
        let is_copy = |step: &&mut Step| {
            copy::target(&step.sql, &old.name).is_some_and(|it| it.eq_ignore_ascii_case(&new.name))
        };
        let step = stage.steps.iter_mut().find(is_copy)?;
        step.sql = Copy::read(&step.sql, old, new).with_origins?;
        Some((at, passing::origins(old)))
    })?;
    for stage in &mut before[from..] {
        passing::add(&mut stage.storage, merge.replacement, &origins);
    }
    merge.earlier = None;
    Some(())
}
