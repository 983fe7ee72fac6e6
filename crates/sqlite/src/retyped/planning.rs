//! The planner may use an index of a retyped column for just the views that it is ordered by, so that
//! seeks agree with scans.

use super::retyped;
use super::views::{self, is_view, viewed};
use crate::sys::*;

/// What the planner should take an operand or a sorting term for: a column if its indexes are in
/// that order, and otherwise something that is no column.
#[unsafe(export_name = "twIndexedColumn")]
extern "C" fn indexed_column(expr: Option<Expr>, op: u8) -> Option<Expr> {
    let expr = expr?;
    if let Some(column) = viewed(expr) {
        return if expr.affinity() == column.key_as() { expr.left() } else { Some(expr) };
    }
    match (retyped(expr).map(Column::key_as), op) {
        (None | Some(SQLITE_AFF_BLOB), _) | (_, TK_ISNULL) => Some(expr),
        // The only ranges without a view are those that `LIKE` and `GLOB` imply.
        (Some(SQLITE_AFF_TEXT), TK_GE | TK_LT) => Some(expr),
        _ => Some(Expr::nothing()),
    }
}

/// Whether a term compares text with a column that has no type, whose numbers a seek would convert.
#[unsafe(export_name = "twProbesUntyped")]
extern "C" fn probes_untyped(term: WhereTerm) -> bool {
    let expr = term.expr();
    let other = match expr.select() {
        Some(select) if expr.op() == TK_IN => select.results().expr(term.field()),
        _ => expr.right(),
    };
    let is_text_view = |it: Expr| is_view(it) && it.affinity() == SQLITE_AFF_TEXT;
    other.is_some_and(|other| {
        term.left().and_then(Expr::without_collation).is_some_and(is_text_view)
            && other.affinity() == SQLITE_AFF_BLOB
    })
}

/// Whether a term may only drive an automatic index, whose keys spell their infinities.
#[unsafe(export_name = "twIsLoose")]
extern "C" fn is_loose(term: WhereTerm) -> bool {
    term.expr().left().and_then(views::name_of).is_some_and(|it| it.as_c_str() == views::LOOSE)
}

/// Gives one of a comparison's operands.
type Side = fn(Expr) -> Field<Option<Expr>>;

/// Values that are equal as text are equal as numbers, unless they are infinite: 'Inf' is no number.
/// So an older client can seek by that and by the infinities, and then test its own term.
#[unsafe(export_name = "twAddNumericProbe")]
extern "C" fn add_numeric_probe(from: SourceList, clause: WhereClause, term: i32) {
    let parse = clause.plan().parse();
    if !parse.db().has_retyped() || clause.op() != TK_AND {
        return;
    }
    let term = clause.terms().get(term).filter(|it| !it.flags().has(TERM_VIRTUAL));
    let is_equality = |it: &Expr| matches!(it.op(), TK_EQ | TK_IS | TK_IN);
    let Some(term) = term.map(WhereTerm::expr).filter(is_equality) else { return };
    let imply = |probe: Option<Expr>| {
        // The clause can't own an `OR`.
        let probe = probe.and_then(|it| parse.take_over(it));
        if let Some(probe) = probe.filter(|_| !parse.db().is_out_of_memory()) {
            probe.join_as(term);
            clause.add_implied(from, probe);
        }
    };
    let (left, right): (Side, Side) = (Expr::left_mut, Expr::right_mut);
    for (side, other) in [(left, right), (right, left)] {
        if side(term).get().is_some_and(is_text_over_numbers) {
            imply(exact_probe(parse, term, side));
            if term.op() != TK_IN {
                imply(loose_probe(parse.db(), term, side, other));
            }
        }
    }
}

fn is_text_over_numbers(expr: Expr) -> bool {
    viewed(expr).is_some_and(|it| it.key_as() == SQLITE_AFF_NUMERIC)
        && expr.affinity() == SQLITE_AFF_TEXT
}

/// A copy of a term in which one side is viewed as a number, and that also holds where that side is
/// infinite, or is the text for that. Without memory it may lack parts.
fn exact_probe(parse: Parse, term: Expr, side: Side) -> Option<Expr> {
    let (db, probe) = (parse.db(), parse.db().copy(term)?);
    let Some(view) = side(probe).get() else { return Some(probe) };
    view.respell(views::NUMBER);
    let infinities =
        [(TK_FLOAT, c"9e999"), (TK_FLOAT, c"-9e999"), (TK_STRING, c"Inf"), (TK_STRING, c"-Inf")];
    infinities.into_iter().try_fold(probe, |probe, (op, spelling)| {
        let infinity = db.new_leaf(op, Some(Text::of(spelling)));
        parse.new_operator(TK_OR, Some(probe), parse.new_operator(TK_EQ, db.copy(view), infinity))
    })
}

/// The same without the infinities, which is enough for an automatic index.
fn loose_probe(db: Db, term: Expr, side: Side, other: Side) -> Option<Expr> {
    let probe = db.copy(term)?;
    if let (Some(view), Some(operand)) = (side(probe).get(), other(probe).get()) {
        view.respell(views::LOOSE);
        // It must not be used to seek the other side.
        other(probe).set(Some(operand.enclosed(db, TK_UPLUS, None)));
    }
    Some(probe)
}
