//! A retyped column has no affinity, so nothing that stores or returns its values converts them.
//! Wherever a statement compares, sorts, groups or calculates with them, it gets a view instead.
//! Views are put in once names are resolved, so they reach subqueries, SQL views, triggers,
//! constraints and index definitions alike.

use super::views::{is_view, view};
use super::{By, retyped};
use crate::sys::*;

/// The functions whose result may be one of their arguments, untouched.
#[rustfmt::skip]
const PASSING: &[&str] = &[
    "coalesce", "ifnull", "iif", "if", "lag", "lead", "first_value", "last_value", "nth_value",
    "likely", "unlikely", "likelihood",
];

/// The functions that compare their arguments, or calculate with them. All others read them as they
/// are written.
const CALCULATING: &[&str] = &[
    "min", "max", "nullif", "sum", "total", "avg", "abs", "sign", "round", "ceil", "ceiling",
    "floor", "trunc", "sqrt", "exp", "ln", "log", "log2", "log10", "pow", "power", "mod",
    "degrees", "radians", "sin", "cos", "tan", "asin", "acos", "atan", "atan2", "sinh", "cosh",
    "tanh", "asinh", "acosh", "atanh",
];

/// Puts views into a statement.
#[derive(Clone, Copy)]
pub struct Viewer {
    pub db: Db,
    pub(super) by: By,
}

/// For an expression outside any `SELECT`. Its subqueries have been through [`view_select`].
#[unsafe(export_name = "twViewExpr")]
extern "C" fn view_expr(names: NameContext, expr: Option<Expr>) {
    let (Some(mut viewer), Some(expr)) = (Viewer::of(names.parse()), expr) else { return };
    if names.select().is_some() || names.flags().has(NC_NoSelect) {
        return;
    }
    if names.goes_by_newest() || names.flags().has(NC_SelfRef) {
        viewer.by = By::Newest;
    }
    expr.for_each_node(|node| viewer.visit(node));
}

#[unsafe(export_name = "twViewSelect")]
extern "C" fn view_select(parse: Parse, select: Select) {
    if let Some(viewer) = Viewer::of(parse) {
        select.walk(parse, |select| viewer.visit_select(select), |node| viewer.visit(node));
    }
}

impl Viewer {
    /// There is none where there is nothing to view.
    #[inline]
    pub fn of(parse: Parse) -> Option<Self> {
        let db = parse.db();
        (db.has_retyped() && parse.errors() == 0 && !db.is_out_of_memory() && !parse.is_renaming())
            .then(|| Self { db, by: By::of(parse) })
    }

    fn visit_select(self, select: Select) {
        self.view_order(select.group_by());
        if select.prior().is_none() {
            self.view_order(select.order_by());
        }
        self.view_results_of(select);
    }

    /// Views those of a node's operands that it compares or calculates with.
    fn visit(self, node: Expr) {
        match node.op() {
            TK_EQ | TK_NE | TK_LT | TK_LE | TK_GT | TK_GE | TK_IS | TK_ISNOT | TK_PLUS
            | TK_MINUS | TK_STAR | TK_SLASH | TK_REM | TK_UMINUS | TK_BITAND | TK_BITOR
            | TK_BITNOT | TK_LSHIFT | TK_RSHIFT => {
                self.view_operand(node.left_mut());
                self.view_operand(node.right_mut());
            }
            TK_CAST if !is_view(node) && node.affinity() >= SQLITE_AFF_NUMERIC => {
                self.view_operand(node.left_mut());
            }
            TK_IN | TK_BETWEEN => {
                self.view_operand(node.left_mut());
                self.view_subquery(node);
                self.view_list(node.list());
            }
            TK_CASE if node.left().is_some() => {
                self.view_operand(node.left_mut());
                // Each `WHEN` is followed by its `THEN`, and the last item may be an `ELSE`.
                for when in node.list().iter().step_by(2).take(node.list().len() as usize / 2) {
                    self.view_operand(when.expr_mut());
                }
            }
            TK_ORDER => _ = self.view_list(node.list()),
            TK_FUNCTION | TK_AGG_FUNCTION => self.visit_call(node),
            _ => {}
        }
    }

    fn visit_call(self, call: Expr) {
        if call.is_call_of(CALCULATING) {
            self.view_list(call.list());
        }
        if call.flags().has(EP_Distinct) {
            self.view_computed(call.list());
        }
        if let Some(window) = call.window() {
            self.view_list(window.partition_by());
            self.view_list(window.order_by());
        }
    }

    /// Views each retyped column whose value an operand may have. Returns whether that is a change.
    pub fn view_operand(self, operand: Field<Option<Expr>>) -> bool {
        let Some(expr) = operand.get() else { return false };
        if let Some(column) = retyped(expr) {
            let view = view(self.db, expr, self.by.type_of(column));
            // `OLD` and `NEW` have no affinity, except in a foreign key's action.
            let has_none = expr.op() == TK_TRIGGER && expr.given_affinity() == 0;
            operand.set(Some(if has_none { view.enclosed(self.db, TK_UPLUS, None) } else { view }));
            return true;
        }
        match expr.op() {
            TK_COLLATE | TK_UPLUS => self.view_operand(expr.left_mut()),
            TK_SELECT => {
                self.view_subquery(expr);
                true
            }
            TK_VECTOR | TK_CASE => self.view_list(expr.list()),
            _ => expr.is_call_of(PASSING) && self.view_list(expr.list()),
        }
    }

    fn view_list(self, list: ExprList) -> bool {
        let mut is_changed = false;
        for item in list.iter() {
            is_changed |= self.view_operand(item.expr_mut());
        }
        is_changed
    }

    fn view_subquery(self, expr: Expr) {
        let Some(select) = expr.select() else { return };
        for arm in select.arms() {
            self.view_list(arm.results());
        }
    }

    /// A term that is viewed no longer repeats a result column.
    fn view_order(self, terms: ExprList) {
        for term in terms.iter() {
            if self.view_operand(term.expr_mut()) {
                term.result_number_mut().set(0);
            }
        }
    }
}
