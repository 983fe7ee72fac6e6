//! A result that only repeats a retyped column stays as written. If it is a subquery's, it is retyped
//! in its turn, and if duplicates are removed, the keys that tell them convert. A result that may also
//! have other values can't be converted afterwards without those, so it gets its views at once.

use super::comparing::Viewer;
use super::keys::{convert_field, sort_flag};
use super::{By, is_retyped, retype, retyped};
use crate::sys::*;

/// Begins the name of a subquery that only hands a write its values, which must stay as they are.
const SOURCE: &str = "__tw_";

fn is_source_of_write(table: Table) -> bool {
    table.name().is_some_and(|name| name.starts_with(SOURCE))
}

/// The retyped column that a result repeats, if it does.
pub fn repeated(mut result: Expr) -> Option<Column> {
    loop {
        result = match result.op() {
            TK_COLLATE | TK_IF_NULL_ROW => result.left()?,
            TK_SELECT => result.select().filter(|it| it.prior().is_none())?.results().expr(0)?,
            _ => return retyped(result),
        };
    }
}

#[unsafe(export_name = "twRepeatsAny")]
pub extern "C" fn repeats_any(results: ExprList) -> bool {
    results.exprs().any(|it| repeated(it).is_some())
}

/// The result at this place in the first arm in which it repeats a retyped column, if there is one.
#[unsafe(export_name = "twFirstRepeat")]
extern "C" fn first_repeat(select: Select, place: i32) -> Option<Expr> {
    results_at(select, place).filter(|it| repeated(*it).is_some()).last()
}

fn results_at(select: Select, place: i32) -> impl Iterator<Item = Expr> {
    select.arms().filter_map(move |arm| arm.results().expr(place))
}

/// Has a field of a key convert, if `value` fills it with a retyped column's values.
#[unsafe(export_name = "twMarkField")]
extern "C" fn mark_field(parse: Parse, key: KeyInfo, field: i32, value: Option<Expr>) {
    if parse.db().has_retyped()
        && let Some(column) = value.and_then(repeated)
    {
        convert_field(key, field, By::of(parse).order_of(column));
    }
}

/// Whether a view of this type is right for every value of a result.
fn agrees(result: Expr, affinity: u8, by: By) -> bool {
    match (repeated(result), result.op()) {
        (Some(column), _) => by.type_of(column) == affinity,
        (_, TK_NULL) => true,
        (_, TK_STRING) => affinity == SQLITE_AFF_TEXT,
        (_, TK_INTEGER) => affinity == SQLITE_AFF_NUMERIC,
        (_, TK_COLUMN) if result.affinity() == SQLITE_AFF_INTEGER => affinity == SQLITE_AFF_NUMERIC,
        (_, TK_COLUMN) => affinity == result.affinity(),
        _ => false,
    }
}

/// Makes a subquery's column retyped, or else gives its arms their views.
#[unsafe(export_name = "twDescribeSubqueryColumn")]
extern "C" fn describe_column(parse: Parse, table: Table, select: Select, place: i32) {
    let Some(viewer) = Viewer::of(parse).filter(|_| !is_source_of_write(table)) else { return };
    let Some(column) = table.columns().get(place) else { return };
    let select = select.last_arm();
    let is_itself = |result: Expr| result.op() == TK_COLUMN && result.column() == Some(column);
    let suits_all_arms = |first: &Column| {
        let affinity = viewer.by.type_of(*first);
        results_at(select, place).all(|it| is_itself(it) || agrees(it, affinity, viewer.by))
    };
    if let Some(first) = first_repeat(select, place).and_then(repeated).filter(suits_all_arms) {
        retype(column, By::Client.type_of(first), By::Newest.type_of(first));
    } else {
        let results = select.arms().filter_map(|arm| arm.results().items().get(place));
        results.for_each(|result| viewer.view_result(result));
    }
}

/// Gives the table of a `CREATE TABLE … AS` the client's type for each retyped column that it repeats. A
/// temporary one is left alone, as a migration that makes one must replay as it ran.
#[unsafe(export_name = "twTypeCopy")]
extern "C" fn type_copy(table: Table, schema: i32) {
    const TEMP: i32 = 1;
    for column in table.columns().iter().filter(|it| schema != TEMP && is_retyped(*it)) {
        column.affinity_mut().set(By::Client.type_of(column));
    }
}

/// A compound can only be sorted by its result columns, so it must become a subquery.
#[unsafe(export_name = "twSortsCompoundOutside")]
extern "C" fn sorts_compound_outside(parse: Parse) -> bool {
    parse.db().has_retyped() && !parse.is_renaming()
}

/// A subquery whose first arm is `REAL` makes reals of the other arms' integers. A compound that
/// became one just to be sorted must not.
fn pass_through(sources: Array<Source>) {
    let only = sources.get(0).filter(|it| sources.len() == 1 && it.subquery().is_some());
    if let Some(table) = only.and_then(Source::table) {
        table.columns().iter().for_each(|it| it.passes_through_mut().set(true));
    }
}

impl Viewer {
    /// For the results of one `SELECT`, and of those that it reads.
    pub fn view_results_of(self, select: Select) {
        if select.flags().has(SF_Converted) {
            pass_through(select.sources());
        }
        if select.flags().has(SF_Recursive) {
            self.convert_queue(select);
        }
        if select.flags().has(SF_Distinct) {
            self.view_computed(select.results());
        }
        for source in select.sources().iter() {
            let (Some(query), Some(table)) = (source.subquery(), source.table()) else { continue };
            if !table.flags().has(TF_Ephemeral) {
                self.view_stored_query(table, query);
            } else if is_source_of_write(table) {
                // Any other subquery gives all its values the affinity of its first arm.
                table.columns().iter().for_each(|it| it.affinity_mut().set(SQLITE_AFF_BLOB));
            }
        }
    }

    /// Views the results that don't just repeat a column.
    pub fn view_computed(self, results: ExprList) {
        for result in results.iter().filter(|it| it.expr().and_then(repeated).is_none()) {
            self.view_operand(result.expr_mut());
        }
    }

    /// A result that is viewed keeps its name.
    fn view_result(self, result: Item) {
        if let Some(column) = result.expr().and_then(retyped)
            && result.is_named_by_its_text()
        {
            result.rename(self.db, column.name());
        }
        self.view_operand(result.expr_mut());
    }

    /// An SQL view's columns were described from another copy of its query, so this one lacks views.
    fn view_stored_query(self, table: Table, query: Select) {
        for arm in query.arms() {
            for (column, result) in table.columns().iter().zip(arm.results().iter()) {
                if !is_retyped(column) {
                    self.view_result(result);
                }
            }
        }
    }

    /// A recursive compound is sorted by a queue, whose keys can convert as an index's do.
    fn convert_queue(self, select: Select) {
        let Some(first) = select.order_by().items().get(0) else { return };
        for term in select.order_by().iter() {
            let place = i32::from(term.result_number()) - 1;
            if let Some(column) = first_repeat(select, place).and_then(repeated) {
                term.sort_flags_mut().insert(sort_flag(self.by.order_of(column)));
                first.sort_flags_mut().insert(TW_KEY_CONVERTS);
            }
        }
    }
}
