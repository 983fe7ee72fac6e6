//! Refuses a statement that would be too large or too deep to plan, before anything copies it.
//!
//! Planning writes each `WITH` query, alias and named window out where it is used, and spells out
//! row values and grouping sets. A short text can so stand for a plan that fills any memory.

use crate::walk;
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashMap;
use std::ops::ControlFlow;
use tidewater_model::{Code, Error, Result};

/// Planning nested arithmetic takes time that grows with about the cube of its depth.
pub const MAX_DEPTH: usize = 100;
/// Each set operation, table of a join, subquery and `WITH` query is a level, and takes stack.
const MAX_LEVELS: usize = 500;
/// Choosing the order of joins takes time that grows with the cube of their number.
const MAX_JOINED: usize = 64;
/// Twice as many as a table can have.
const MAX_COLUMNS: usize = 4000;
const MAX_TABLES: usize = 2000;
const MAX_COPIED_PARTS: usize = 100_000;

/// Gives the number of expressions that the statements have once they are written out.
pub fn measure(statements: &[Statement]) -> Result<usize> {
    let mut measuring = Measuring::default();
    let outcome = statements.iter().try_for_each(|it| walk::visit(it, &mut measuring));
    outcome.break_value().map_or(Ok(measuring.total.parts), Err)
}

#[derive(Clone, Copy, Default)]
struct Size {
    parts: usize,
    tables: usize,
}

#[derive(Default)]
struct Measuring {
    total: Size,
    copied_parts: usize,
    spelled_parts: usize,
    /// How deep the expression that is being visited is. `AND`, `OR` and brackets don't count.
    depth: usize,
    /// The total at the start of each query and expression that is being visited.
    starts: Vec<Size>,
    /// For each query that is being visited, its own levels, and the most of any that it reads.
    levels: Vec<(usize, usize)>,
    /// What had been copied at the start of each query that is being visited.
    copied_before: Vec<usize>,
    sizes: HashMap<*const Expr, Size>,
    /// Each `WITH` query's name, until it has been visited.
    names: HashMap<*const Query, String>,
    /// The size and the levels of `WITH` queries. Of those with one name, the greatest count.
    named: HashMap<String, (Size, usize)>,
}

fn refuse(message: String) -> ControlFlow<Error> {
    ControlFlow::Break(Code::TooLarge.error(message))
}

fn step(expr: &Expr) -> usize {
    use BinaryOperator::{And, Or};
    usize::from(!matches!(expr, Expr::BinaryOp { op: And | Or, .. } | Expr::Nested(_)))
}

fn levels_of(body: &SetExpr) -> usize {
    let (mut most, mut unseen) = (0, vec![(body, 1)]);
    while let Some((body, level)) = unseen.pop() {
        most = most.max(level);
        if let SetExpr::SetOperation { left, right, .. } = body {
            unseen.extend([(&**left, level + 1), (&**right, level + 1)]);
        }
    }
    most
}

fn tables_in(from: &TableWithJoins) -> usize {
    let tables = [&from.relation].into_iter().chain(from.joins.iter().map(|it| &it.relation));
    let count = |table: &TableFactor| match table {
        TableFactor::NestedJoin { table_with_joins, .. } => tables_in(table_with_joins),
        _ => 1,
    };
    tables.map(count).sum()
}

impl Measuring {
    /// For a copy that is made even if nothing reads the query that it is in.
    fn copy(&mut self, size: Size, times: usize) -> ControlFlow<Error> {
        self.spelled_parts = self.spelled_parts.saturating_add(size.parts.saturating_mul(times));
        self.add(size, times)
    }

    fn add(&mut self, size: Size, times: usize) -> ControlFlow<Error> {
        let parts = size.parts.saturating_mul(times);
        self.copied_parts = self.copied_parts.saturating_add(parts);
        self.total.parts = self.total.parts.saturating_add(parts);
        self.total.tables = self.total.tables.saturating_add(size.tables.saturating_mul(times));
        if self.copied_parts.max(self.spelled_parts) > MAX_COPIED_PARTS
            || self.total.tables > MAX_TABLES
        {
            return refuse(format!(
                "with each WITH query, alias, window and grouping set written out where it is used, \
                 the query reads over {MAX_TABLES} tables or repeats over {MAX_COPIED_PARTS} \
                 expressions: split it up"
            ));
        }
        ControlFlow::Continue(())
    }

    fn since_start(&mut self) -> Size {
        let start = self.starts.pop().unwrap_or_default();
        Size { parts: self.total.parts - start.parts, tables: self.total.tables - start.tables }
    }

    fn size_of(&self, expr: &Expr) -> Size {
        self.sizes.get(&std::ptr::from_ref(expr)).copied().unwrap_or(Size { parts: 1, tables: 0 })
    }

    fn reads(&mut self, levels: usize) {
        if let Some((_, deepest)) = self.levels.last_mut() {
            *deepest = levels.max(*deepest);
        }
    }

    /// The items of a select list, where other clauses name them or give their places.
    fn copy_items(&mut self, select: &Select) -> ControlFlow<Error> {
        let (mut by_place, mut by_name) = (Vec::new(), HashMap::new());
        for item in &select.projection {
            by_place.push(match item {
                SelectItem::UnnamedExpr(expr) => self.size_of(expr),
                SelectItem::ExprWithAlias { expr, alias } => {
                    let size = self.size_of(expr);
                    let known: &mut Size = by_name.entry(&alias.value).or_default();
                    *known = std::cmp::max_by_key(*known, size, |it| it.parts);
                    size
                }
                _ => Size::default(),
            });
        }
        let mut keys: Vec<&Expr> = Vec::new();
        match &select.group_by {
            GroupByExpr::All(_) => by_place.iter().try_for_each(|size| self.copy(*size, 1))?,
            GroupByExpr::Expressions(all, _) => keys.extend(all),
        }
        if let Some(Distinct::On(on)) = &select.distinct {
            keys.extend(on);
        }
        for key in &keys {
            let (members, times) = match key {
                Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
                    (sets.iter().flatten().collect(), copies_in_sets(key) + 1)
                }
                _ => (vec![*key], 1),
            };
            for member in members {
                if let Expr::Value(ValueWithSpan { value: Value::Number(place, _), .. }) = member
                    && let Some(size) =
                        place.parse().ok().and_then(|it: usize| by_place.get(it.checked_sub(1)?))
                {
                    self.copy(*size, times)?;
                }
            }
        }
        keys.into_iter().chain(&select.having).chain(&select.qualify).try_for_each(|clause| {
            walk::visit_expressions(clause, |part| match part {
                Expr::Identifier(name) if let Some(size) = by_name.get(&name.value) => {
                    self.copy(*size, 1)
                }
                _ => ControlFlow::Continue(()),
            })
        })
    }

    /// Each use of a window's name is taken for all that the query's windows define.
    fn copy_windows(&mut self, query: &Query, select: &Select) -> ControlFlow<Error> {
        let mut all = Size::default();
        for NamedWindowDefinition(_, window) in &select.named_window {
            let NamedWindowExpr::WindowSpec(window) = window else { continue };
            for key in window.partition_by.iter().chain(window.order_by.iter().map(|it| &it.expr)) {
                let size = self.size_of(key);
                all = Size { parts: all.parts + size.parts, tables: all.tables + size.tables };
            }
        }
        if all.parts == 0 {
            return ControlFlow::Continue(());
        }
        self.copy(all, select.named_window.len())?;
        let mut copy = |part: &Expr| match part {
            Expr::Function(Function { over: Some(_), .. }) => self.copy(all, 1),
            _ => ControlFlow::Continue(()),
        };
        walk::visit_expressions(select, &mut copy)?;
        walk::visit_expressions(&query.order_by, &mut copy)
    }
}

fn copies_in_sets(key: &Expr) -> usize {
    match key {
        Expr::Rollup(keys) => keys.len(),
        Expr::Cube(keys) => 1 << keys.len().min(30),
        _ => 0,
    }
}

impl Visitor for Measuring {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        for table in query.with.iter().flat_map(|it| &it.cte_tables) {
            self.names.insert(&raw const *table.query, table.alias.name.value.clone());
        }
        self.starts.push(self.total);
        self.copied_before.push(self.copied_parts);
        self.levels.push((levels_of(&query.body), 0));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        let mut bodies = vec![&*query.body];
        while let Some(body) = bodies.pop() {
            match body {
                SetExpr::Select(select) => self.copy_windows(query, select)?,
                SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, &**right]),
                _ => {}
            }
        }
        let (size, (own, read)) = (self.since_start(), self.levels.pop().unwrap_or_default());
        let (levels, copied_before) = (own + read, self.copied_before.pop().unwrap_or_default());
        if levels > MAX_LEVELS {
            return refuse(format!(
                "the query's set operations, joins and subqueries go over {MAX_LEVELS} deep: \
                 write constant rows as VALUES, or split it up"
            ));
        }
        let Some(name) = self.names.remove(&std::ptr::from_ref(query)) else {
            self.reads(levels);
            return ControlFlow::Continue(());
        };
        // It counts where it is read.
        self.total =
            Size { parts: self.total.parts - size.parts, tables: self.total.tables - size.tables };
        self.copied_parts = copied_before;
        let (most, deepest) = self.named.entry(name).or_default();
        *most = Size { parts: most.parts.max(size.parts), tables: most.tables.max(size.tables) };
        *deepest = levels.max(*deepest);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        if select.projection.len() > MAX_COLUMNS {
            return refuse(format!(
                "a SELECT lists over {MAX_COLUMNS} columns: split the query up"
            ));
        }
        let joined: usize = select.from.iter().map(tables_in).sum();
        if joined > MAX_JOINED {
            return refuse(format!("a FROM joins over {MAX_JOINED} tables: split the query up"));
        }
        if let Some((own, _)) = self.levels.last_mut() {
            *own += joined.saturating_sub(1);
        }
        self.copy(Size { parts: 0, tables: 1 }, joined.max(1))?;
        self.copy_items(select)
    }

    fn pre_visit_relation(&mut self, relation: &ObjectName) -> ControlFlow<Error> {
        let name = relation.0.last().and_then(ObjectNamePart::as_ident);
        let Some(&(size, levels)) = name.and_then(|it| self.named.get(&it.value)) else {
            return ControlFlow::Continue(());
        };
        self.reads(levels);
        self.add(size, 1)
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        self.depth += step(expr);
        if self.depth > MAX_DEPTH {
            return refuse(format!("an expression nests over {MAX_DEPTH} deep: split it up"));
        }
        self.starts.push(self.total);
        self.total.parts += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        self.depth -= step(expr);
        let start = self.starts.last().copied().unwrap_or_default();
        let own = Size {
            parts: self.total.parts - start.parts,
            tables: self.total.tables - start.tables,
        };
        let is_row = |it: &Expr| matches!(it, Expr::Tuple(_));
        match expr {
            Expr::BinaryOp { left, .. } if is_row(left) => self.copy(own, 1)?,
            Expr::Between { expr, .. } if is_row(expr) => self.copy(own, 3)?,
            Expr::InList { expr, list, .. } if is_row(expr) => {
                self.copy(self.size_of(expr), list.len())?
            }
            _ => self.copy(own, copies_in_sets(expr))?,
        }
        let size = self.since_start();
        if size.parts > 1 || size.tables > 0 {
            self.sizes.insert(expr, size);
        }
        ControlFlow::Continue(())
    }
}
