//! The formulas that a release adds, drops or gives other inputs, and that may fail on an older
//! client's values.

use super::Access;
use super::rules::{changed_columns, read};
use crate::names::column_mark;
use crate::sql::Tokens;
use crate::sql::definition::ClauseKind::Generated;
use crate::storage::Storage;
use std::collections::BTreeSet;
use tidewater_model::{ColumnId, TableId};

/// As reads. `updates` are the columns that the migration sets.
pub fn at_stake([before, after]: [&Storage; 2], updates: &BTreeSet<(TableId, ColumnId)>) -> Access {
    let mut access = Access::default();
    for (old, new) in after.tables.iter().filter_map(|new| Some((before.table(new.id)?, new))) {
        let changed = changed_columns([old, new], updates);
        let columns = new.clauses().filter(|it| it.1.kind == Generated);
        let columns = columns.map(|it| (&it.1.template, old.clauses().any(|had| had == it)));
        let indexes = after.indexes.iter().filter(|it| it.table == new.id);
        let indexes = indexes.map(|it| (&it.template, before.indexes.contains(it)));
        let dropped = old
            .clauses()
            .filter(|it| it.1.kind == Generated && !new.clauses().any(|has| has == *it));
        let unindexed =
            before.indexes.iter().filter(|it| it.table == new.id && !after.indexes.contains(it));
        let dropped = dropped.map(|it| &it.1.template).chain(unindexed.map(|it| &it.template));
        for (formula, is_old) in columns.chain(indexes).chain(dropped.map(|it| (it, false))) {
            let reads_any =
                |ids: &[ColumnId]| ids.iter().any(|id| formula.contains(&column_mark(new.id, *id)));
            if (!is_old || reads_any(&changed)) && may_fail(formula) {
                read(&mut access, old, |id| reads_any(&new.with_generated_from(vec![id])));
            }
        }
    }
    access
}

/// Comparisons and arithmetic can't.
fn may_fail(formula: &str) -> bool {
    let tokens = Tokens::new(formula);
    tokens.all().any(|at| {
        tokens.is_any(at, &["->", "->>", "||", "LIKE", "GLOB", "REGEXP", "MATCH", "REPLACE"])
            || tokens.is_identifier(at) && tokens.is(at + 1, "(")
    })
}
