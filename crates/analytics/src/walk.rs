//! Walks over a statement's syntax.
//!
//! `sqlparser` compiles its walk, which covers hundreds of types, anew for each kind of visitor.
//! These functions hide the visitor behind one type, so the walk is compiled once. Use them in place
//! of `sqlparser`'s own.

use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, Query, Select, Statement, TableFactor, ValueWithSpan, Visit, VisitMut,
    Visitor, VisitorMut,
};
use std::ops::ControlFlow;

/// The only visitor that `sqlparser` sees.
struct Erased<'a, V: ?Sized>(&'a mut V);

/// Keeps what a visitor breaks with, so that its type doesn't show.
struct Catching<'a, V, B>(&'a mut V, Option<B>);

macro_rules! forward {
    ($visitor:ident, $($hook:ident: $node:ty),* $(,)?) => {
        impl $visitor for Erased<'_, dyn $visitor<Break = ()> + '_> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$hook(node)
            })*
        }

        impl<V: $visitor> $visitor for Catching<'_, V, V::Break> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$hook(node).map_break(|reason| self.1 = Some(reason))
            })*
        }
    };
}

macro_rules! forward_every_hook {
    ($visitor:ident $(, $mutable:tt)?) => {
        forward!(
            $visitor,
            pre_visit_query: &$($mutable)? Query,
            post_visit_query: &$($mutable)? Query,
            pre_visit_select: &$($mutable)? Select,
            post_visit_select: &$($mutable)? Select,
            pre_visit_relation: &$($mutable)? ObjectName,
            post_visit_relation: &$($mutable)? ObjectName,
            pre_visit_table_factor: &$($mutable)? TableFactor,
            post_visit_table_factor: &$($mutable)? TableFactor,
            pre_visit_expr: &$($mutable)? Expr,
            post_visit_expr: &$($mutable)? Expr,
            pre_visit_statement: &$($mutable)? Statement,
            post_visit_statement: &$($mutable)? Statement,
            pre_visit_value: &$($mutable)? ValueWithSpan,
            post_visit_value: &$($mutable)? ValueWithSpan,
        );
    };
}

/// A hook that a later `sqlparser` adds must be forwarded too.
#[deny(clippy::missing_trait_methods)]
const _: () = {
    forward_every_hook!(Visitor);
    forward_every_hook!(VisitorMut, mut);
};

pub fn visit<V: Visitor>(node: &impl Visit, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut catching = Catching(visitor, None);
    let _ = node.visit(&mut Erased::<dyn Visitor<Break = ()>>(&mut catching));
    catching.1.map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

pub fn visit_mut<V: VisitorMut>(
    node: &mut impl VisitMut,
    visitor: &mut V,
) -> ControlFlow<V::Break> {
    let mut catching = Catching(visitor, None);
    let _ = node.visit(&mut Erased::<dyn VisitorMut<Break = ()>>(&mut catching));
    catching.1.map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

macro_rules! visit_each {
    ($(#[$doc:meta])* $name:ident, $walk:ident, $visitor:ident::$hook:ident, $tree:ty, $node:ty) => {
        $(#[$doc])*
        pub fn $name<B>(tree: $tree, each: impl FnMut($node) -> ControlFlow<B>) -> ControlFlow<B> {
            struct Each<F>(F);
            impl<B, F: FnMut($node) -> ControlFlow<B>> $visitor for Each<F> {
                type Break = B;

                fn $hook(&mut self, node: $node) -> ControlFlow<B> {
                    self.0(node)
                }
            }
            $walk(tree, &mut Each(each))
        }
    };
}

visit_each! {
    /// Each expression comes before its parts.
    visit_expressions, visit, Visitor::pre_visit_expr, &impl Visit, &Expr
}
visit_each! {
    /// Each expression comes after its parts.
    visit_expressions_mut, visit_mut, VisitorMut::post_visit_expr, &mut impl VisitMut, &mut Expr
}
visit_each! {
    visit_relations, visit, Visitor::pre_visit_relation, &impl Visit, &ObjectName
}
visit_each! {
    visit_relations_mut, visit_mut, VisitorMut::post_visit_relation, &mut impl VisitMut, &mut ObjectName
}
