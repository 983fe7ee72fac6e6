//! SQLite's own walk over a tree, with closures for its callbacks.
//!
//! It visits a node before its children, and so goes on into whatever a visit has put there.

use super::*;
use std::cell::UnsafeCell;

/// SQLite hands each callback the walker, which is at the start of this.
#[repr(C)]
struct Walk<E, S> {
    walker: UnsafeCell<[u64; Walker::BYTES / 8]>,
    stops_at: E,
    on_select: S,
}

impl<E: Fn(Expr) -> bool, S: Fn(Select)> Walk<E, S> {
    /// It enters queries only if it has a parser. Returns whether it was stopped.
    fn run(
        parse: Option<Parse>,
        stops_at: E,
        on_select: S,
        go: impl FnOnce(Walker) -> i32,
    ) -> bool {
        let walk = Self { walker: UnsafeCell::new([0; _]), stops_at, on_select };
        let walker = Walker(NonNull::from(&walk).cast());
        walker.on_expr_mut().set(Self::visit_expr as Address);
        if parse.is_some() {
            walker.parse_mut().set(parse);
            walker.on_select_mut().set(Self::visit_select as Address);
        }
        go(walker) == WRC_Abort
    }

    extern "C" fn visit_expr(&self, expr: Expr) -> i32 {
        if (self.stops_at)(expr) { WRC_Abort } else { WRC_Continue }
    }

    extern "C" fn visit_select(&self, select: Select) -> i32 {
        (self.on_select)(select);
        WRC_Continue
    }
}

impl Expr {
    /// Whether any of its nodes passes, not counting those in subqueries.
    pub fn any_node(self, passes: impl Fn(Self) -> bool) -> bool {
        Walk::run(None, passes, |_| (), |walker| walker.walk_expr(Some(self)))
    }

    /// Visits its nodes, but not those in subqueries.
    pub fn for_each_node(self, visit: impl Fn(Self)) {
        self.any_node(never_stopping(visit));
    }
}

impl Select {
    /// Visits it, and every query and node of an expression within it.
    pub fn walk(self, parse: Parse, on_select: impl Fn(Self), on_expr: impl Fn(Expr)) {
        Walk::run(Some(parse), never_stopping(on_expr), on_select, |it| it.walk_select(self));
    }
}

fn never_stopping(visit: impl Fn(Expr)) -> impl Fn(Expr) -> bool {
    move |expr| {
        visit(expr);
        false
    }
}
