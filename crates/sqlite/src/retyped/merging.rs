//! `UNION`, `INTERSECT` and `EXCEPT` merge their arms in the order of their results, so those are
//! viewed. While it is merged, a row is twice as long: the second half has the values as they were
//! written, or `NULL` where nothing was viewed. The outermost merge puts them back.

use super::comparing::Viewer;
use super::results::{repeated, repeats_any};
use crate::sys::*;

/// In the sort flags of each result of the second half.
const CARRIED: u8 = 0x20;

#[unsafe(export_name = "twComparedColumns")]
extern "C" fn compared_columns(select: Select) -> i32 {
    let results = select.results();
    let is_doubled = results.last().is_some_and(|it| it.sort_flags().has(CARRIED));
    if is_doubled { results.len() / 2 } else { results.len() }
}

/// Returns whether it made the rows longer, which it does once for a whole compound.
#[unsafe(export_name = "twCarryWritten")]
extern "C" fn carry_written(parse: Parse, select: Select) -> bool {
    let Some(viewer) = Viewer::of(parse) else { return false };
    let count = select.results().len();
    let compares = |arm: Select| arm.prior().is_some() && arm.op() != TK_ALL;
    if compared_columns(select) < count || !select.arms().any(compares) {
        return false;
    }
    let carries = select.arms().any(|arm| repeats_any(arm.results()));
    for arm in select.arms() {
        // By place, since each push may move the list.
        for result in (0..count).filter_map(|place| arm.results().items().get(place)) {
            let written =
                result.expr().filter(|_| carries).and_then(|it| as_written(viewer.db, it));
            viewer.view_operand(result.expr_mut());
            if let Some(carried) = written.and_then(|it| arm.push_result(viewer.db, it)) {
                carried.sort_flags_mut().set(CARRIED);
            }
        }
    }
    carries
}

fn as_written(db: Db, result: Expr) -> Option<Expr> {
    if repeated(result).is_some() { db.copy(result) } else { db.new_leaf(TK_NULL, None) }
}

/// For a row that has passed a merge. Only the outermost one asks for half of it.
#[unsafe(export_name = "twGiveWritten")]
extern "C" fn give_written(v: Vdbe, select: Select, row: Destination) {
    let (first, count) = (row.first_register(), row.registers());
    if count < select.results().len() {
        for viewed in first..first + count {
            v.jump_over(OP_IsNull, [viewed + count], || {
                _ = v.add(OP_Copy, [viewed + count, viewed])
            });
        }
    }
}

#[unsafe(export_name = "twDropWritten")]
extern "C" fn drop_written(parse: Parse, select: Select) {
    for arm in select.arms().take_while(|_| !parse.db().is_out_of_memory()) {
        arm.truncate_results(parse, compared_columns(arm));
    }
}
