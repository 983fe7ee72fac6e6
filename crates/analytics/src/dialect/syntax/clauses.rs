//! The list of clauses. The parser's structs are taken apart in full, so a field that a newer
//! parser adds has to be looked at before the program builds.

use super::expressions::{call, condition, function_call, number};
use super::{Lowering, each_own_expr, refusal};
use crate::dialect::binder::SUBQUERY;
use crate::dialect::{sets, totals};
use crate::walk;
use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::*;
use tidewater_model::Result;

const CLAUSES: &[&[&str]] = &[
    &["WITH", "WITH RECURSIVE", "VALUES", "UNION", "UNION ALL", "INTERSECT", "EXCEPT"],
    &["DISTINCT", "DISTINCT ON", "*", "* EXCLUDE", "* REPLACE", "WHERE", "HAVING", "QUALIFY"],
    &["GROUP BY", "GROUP BY ALL", "ROLLUP", "CUBE", "GROUPING SETS"],
    &["ORDER BY", "LIMIT", "OFFSET", "FETCH"],
    &["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "CROSS JOIN", "USING", "NATURAL", "LATERAL"],
    &["subquery in FROM", "generate_series", "range", "unnest"],
    &["a subquery", "EXISTS", "ANY", "ALL"],
    &["OVER", "WINDOW", "PARTITION BY", "ROWS", "RANGE", "GROUPS", "IGNORE NULLS"],
    &["FILTER", "DISTINCT in a call", "ORDER BY in a call", "WITHIN GROUP", "approx_distinct"],
    &["CAST", "TRY_CAST", "escape string", "dollar quotes", "hexadecimal bytes"],
];

pub fn clauses() -> impl Iterator<Item = &'static str> {
    CLAUSES.iter().copied().flatten().copied()
}

impl Lowering<'_> {
    pub(super) fn check_query(&self, query: &mut Query) -> Result<()> {
        let Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        self.accept_present([
            ("WITH", with.is_some()),
            ("WITH RECURSIVE", with.as_ref().is_some_and(|it| it.recursive)),
            ("FOR UPDATE", !locks.is_empty() || for_clause.is_some()),
            ("SETTINGS", settings.is_some()),
            ("FORMAT", format_clause.is_some()),
            ("|>", !pipe_operators.is_empty()),
        ])?;
        if let Some(OrderBy { kind, interpolate }) = order_by {
            self.accept_present([
                ("ORDER BY", true),
                ("ORDER BY ALL", matches!(kind, OrderByKind::All(_))),
                ("INTERPOLATE", interpolate.is_some()),
            ])?;
        }
        let (mut limit, offset) = match limit_clause.take() {
            Some(LimitClause::LimitOffset { limit_by, .. }) if !limit_by.is_empty() => {
                return Err(refusal("LIMIT BY"));
            }
            Some(LimitClause::LimitOffset { limit, offset, .. }) => (limit, offset),
            Some(LimitClause::OffsetCommaLimit { offset, limit }) => {
                (Some(limit), Some(Offset { value: offset, rows: OffsetRows::None }))
            }
            None => (None, None),
        };
        self.accept_present([("LIMIT", limit.is_some()), ("OFFSET", offset.is_some())])?;
        if let Some(Fetch { with_ties, percent, quantity }) = fetch.take() {
            self.accept_present([
                ("FETCH", true),
                ("FETCH … WITH TIES", with_ties),
                ("FETCH … PERCENT", percent),
                ("LIMIT with FETCH", limit.is_some()),
            ])?;
            limit = quantity.or(Some(Expr::value(Value::Number("1".into(), false))));
        }
        if limit.is_some() || offset.is_some() {
            *limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
        }
        self.check_body(body)
    }

    fn check_body(&self, body: &SetExpr) -> Result<()> {
        match body {
            SetExpr::Select(_) | SetExpr::Query(_) => Ok(()),
            SetExpr::Values(_) => self.accept("VALUES"),
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                self.accept(&match set_quantifier {
                    SetQuantifier::None | SetQuantifier::Distinct => op.to_string(),
                    SetQuantifier::All => format!("{op} ALL"),
                    _ => "BY NAME".into(),
                })?;
                self.check_body(left).and_then(|()| self.check_body(right))
            }
            SetExpr::Table(_) => Err(refusal("TABLE")),
            // The planner refuses these as writes.
            SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_) | SetExpr::Merge(_) => {
                Ok(())
            }
        }
    }

    pub(super) fn check_select(&self, select: &mut Select) -> Result<()> {
        let Select {
            select_token: _,
            optimizer_hints: _,
            top_before_distinct: _,
            window_before_qualify: _,
            into: _,
            distinct,
            select_modifiers,
            top,
            projection,
            exclude,
            from,
            lateral_views,
            prewhere,
            selection,
            connect_by,
            group_by,
            cluster_by,
            distribute_by,
            sort_by,
            having,
            named_window,
            qualify,
            value_table_mode,
            flavor,
        } = select;
        self.accept_present([
            ("DISTINCT", matches!(distinct, Some(Distinct::Distinct))),
            ("DISTINCT ON", matches!(distinct, Some(Distinct::On(_)))),
            ("WHERE", selection.is_some()),
            ("HAVING", having.is_some()),
            ("WINDOW", !std::mem::take(named_window).is_empty()),
            ("QUALIFY", qualify.is_some()),
            ("TOP", top.is_some()),
            (
                "a modifier of SELECT",
                select_modifiers.is_some() || value_table_mode.is_some() || exclude.is_some(),
            ),
            ("LATERAL VIEW", !lateral_views.is_empty()),
            ("PREWHERE", prewhere.is_some()),
            ("CONNECT BY", !connect_by.is_empty()),
            ("CLUSTER BY", !cluster_by.is_empty()),
            ("DISTRIBUTE BY", !distribute_by.is_empty()),
            ("SORT BY", !sort_by.is_empty()),
            ("FROM before SELECT", *flavor != SelectFlavor::Standard),
            ("SELECT with no columns", projection.is_empty()),
        ])?;
        let (name, is_present, modifiers) = match group_by {
            GroupByExpr::All(modifiers) => ("GROUP BY ALL", true, modifiers),
            GroupByExpr::Expressions(keys, modifiers) => ("GROUP BY", !keys.is_empty(), modifiers),
        };
        self.accept_present([(name, is_present), ("WITH ROLLUP", !modifiers.is_empty())])?;
        projection.iter().try_for_each(|item| self.check_item(item))?;
        if let GroupByExpr::All(_) = group_by {
            *group_by = GroupByExpr::Expressions(places_of_keys(projection)?, Vec::new());
        }
        // DataFusion makes the one group of all rows only for an aggregate.
        if let Some(having) = having.as_mut().filter(|_| !is_present) {
            let binary = |left: Expr, op, right: Expr| Expr::BinaryOp {
                left: left.into(),
                op,
                right: right.into(),
            };
            let always =
                binary(function_call("count", [number(1)]), BinaryOperator::GtEq, number(0));
            *having = binary(having.clone(), BinaryOperator::And, always);
        }
        from.iter().flat_map(|it| &it.joins).try_for_each(|join| self.check_join(join))
    }

    fn check_item(&self, item: &SelectItem) -> Result<()> {
        let options = match item {
            SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. } => return Ok(()),
            SelectItem::ExprWithAliases { .. } => return Err(refusal("a list of aliases")),
            SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => options,
        };
        let WildcardAdditionalOptions {
            wildcard_token: _,
            opt_ilike,
            opt_exclude,
            opt_except,
            opt_replace,
            opt_rename,
            opt_alias,
        } = options;
        self.accept_present([
            ("*", true),
            ("* EXCLUDE", opt_exclude.is_some() || opt_except.is_some()),
            ("* REPLACE", opt_replace.is_some()),
            ("* ILIKE", opt_ilike.is_some()),
            ("* RENAME", opt_rename.is_some() || opt_alias.is_some()),
        ])
    }

    fn check_join(&self, Join { relation: _, global, join_operator }: &Join) -> Result<()> {
        use JoinOperator::*;
        let (name, constraint) = match join_operator {
            Join(by) | Inner(by) => ("JOIN", by),
            Left(by) | LeftOuter(by) => ("LEFT JOIN", by),
            Right(by) | RightOuter(by) => ("RIGHT JOIN", by),
            FullOuter(by) => ("FULL JOIN", by),
            CrossJoin(by @ JoinConstraint::None) => ("CROSS JOIN", by),
            Semi(by) | LeftSemi(by) | RightSemi(by) => ("SEMI JOIN", by),
            Anti(by) | LeftAnti(by) | RightAnti(by) => ("ANTI JOIN", by),
            CrossApply | OuterApply => return Err(refusal("APPLY")),
            _ => return Err(refusal("this kind of JOIN")),
        };
        self.accept_present([
            (name, true),
            ("GLOBAL JOIN", *global),
            ("USING", matches!(constraint, JoinConstraint::Using(_))),
            ("NATURAL", matches!(constraint, JoinConstraint::Natural)),
            (
                "an outer join with no ON",
                matches!(constraint, JoinConstraint::None)
                    && !["JOIN", "CROSS JOIN"].contains(&name),
            ),
        ])
    }

    pub(super) fn lower_table(&mut self, table: &mut TableFactor) -> Result<()> {
        match table {
            TableFactor::Table {
                name,
                alias,
                args,
                with_hints,
                version,
                with_ordinality,
                partitions,
                json_path,
                sample,
                index_hints,
            } => {
                let has_hint =
                    !with_hints.is_empty() || !index_hints.is_empty() || !partitions.is_empty();
                self.accept_present([
                    ("TABLESAMPLE", sample.is_some()),
                    ("WITH ORDINALITY", *with_ordinality),
                    ("a hint on a table", has_hint || version.is_some() || json_path.is_some()),
                ])?;
                args.as_mut()
                    .map_or(Ok(()), |it| self.lower_series(&name.to_string(), &mut it.args, alias))
            }
            TableFactor::Derived { lateral, subquery: _, alias, sample } => {
                self.tables += 1;
                alias.get_or_insert_with(|| table_alias(&format!("TABLE {}", self.tables)));
                self.accept_present([
                    ("subquery in FROM", true),
                    ("LATERAL", *lateral),
                    ("TABLESAMPLE", sample.is_some()),
                ])
            }
            TableFactor::NestedJoin { table_with_joins, alias: _ } => {
                table_with_joins.joins.iter().try_for_each(|join| self.check_join(join))?;
                lower_joins(table_with_joins);
                Ok(())
            }
            TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset,
                with_offset_alias: _,
                with_ordinality,
            } => {
                name_column(alias, "unnest");
                self.accept_present([
                    ("unnest", true),
                    ("WITH ORDINALITY", *with_offset || *with_ordinality),
                    ("unnest of several arrays", array_exprs.len() > 1),
                ])
            }
            TableFactor::Pivot { .. } => Err(refusal("PIVOT")),
            TableFactor::Unpivot { .. } => Err(refusal("UNPIVOT")),
            other => Err(refusal(&format!("FROM {other}"))),
        }
    }

    fn lower_series(
        &self,
        name: &str,
        arguments: &mut [FunctionArg],
        alias: &mut Option<TableAlias>,
    ) -> Result<()> {
        if !["generate_series", "range"].contains(&name) {
            return Err(refusal(&format!("FROM {name}()")));
        }
        for (place, argument) in arguments.iter_mut().enumerate() {
            let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = argument else {
                return Err(refusal("a named argument"));
            };
            *expr = call(if place < 2 { "SERIES BOUND" } else { "SERIES STEP" }, [expr.clone()]);
        }
        if !self.keeps_value {
            name_column(alias, name);
        }
        self.accept(name)
    }
}

/// What `GROUP BY ALL` stands for: the places of the items that have no aggregate or window.
fn places_of_keys(items: &mut [SelectItem]) -> Result<Vec<Expr>> {
    let mut places = Vec::new();
    for (place, item) in (1..).zip(items) {
        let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
            return Err(refusal("GROUP BY ALL with *"));
        };
        let mut is_key = true;
        each_own_expr(expr, |part| {
            if let Expr::Function(call) = part
                && let Some(name) = call.name.0.last().and_then(|it| it.as_ident())
            {
                is_key &= !totals::names().chain(["approx_distinct"]).any(|it| it == name.value);
            }
        });
        places.extend(is_key.then(|| Expr::value(Value::Number(format!("{place}"), false))));
    }
    Ok(places)
}

/// The one column of a function in `FROM` is named as its table is.
fn name_column(alias: &mut Option<TableAlias>, function: &str) {
    let alias = alias.get_or_insert_with(|| table_alias(function));
    if alias.columns.is_empty() {
        alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
}

pub fn table_alias(name: &str) -> TableAlias {
    TableAlias { explicit: true, name: Ident::with_quote('"', name), columns: Vec::new(), at: None }
}

pub fn lower_select(select: &mut Select) {
    [&mut select.selection, &mut select.having, &mut select.qualify]
        .into_iter()
        .flatten()
        .for_each(condition);
    select.from.iter_mut().for_each(lower_joins);
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by
        && !keys.is_empty()
    {
        let items = select.projection.iter_mut().filter_map(|item| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        });
        for key in keys.iter_mut().chain(items).flat_map(super::names::group_keys) {
            if matches!(key, Expr::Exists { .. } | Expr::Subquery(_)) {
                *key = call(SUBQUERY, [key.clone()]);
            }
        }
    }
}

fn lower_joins(from: &mut TableWithJoins) {
    use JoinOperator::*;
    for join in &mut from.joins {
        if let Join(by) | Inner(by) | Left(by) | LeftOuter(by) | Right(by) | RightOuter(by)
        | FullOuter(by) = &mut join.join_operator
            && let JoinConstraint::On(on) = by
        {
            condition(on);
        }
    }
}

/// `(SELECT …) ORDER BY` sorts as if it had no brackets.
pub fn unbracket_sorted(query: &mut Query) {
    while let (SetExpr::Query(inner), Some(_)) = (&mut *query.body, &query.order_by) {
        let body = std::mem::replace(&mut *inner.body, no_rows());
        if **inner != query_of(no_rows()) {
            *inner.body = body;
            return;
        }
        *query.body = body;
    }
}

pub fn lower_query(query: &mut Query) {
    into_table(&mut query.body);
    // DataFusion knows a recursive query by the `UNION` at its top.
    let recursive =
        query.with.iter_mut().filter(|it| it.recursive).flat_map(|it| &mut it.cte_tables);
    for table in recursive {
        let refers_to_itself = walk::visit_relations(&table.query, |name| {
            match name.0.last().and_then(|it| it.as_ident()) {
                Some(name) if name.value == table.alias.name.value => {
                    std::ops::ControlFlow::Break(())
                }
                _ => std::ops::ControlFlow::Continue(()),
            }
        });
        if let SetExpr::Select(select) = &*table.query.body
            && let [
                TableWithJoins {
                    relation: TableFactor::Derived { subquery, alias: Some(alias), .. },
                    ..
                },
            ] = &select.from[..]
            && alias.name.value == sets::ALIAS
            && refers_to_itself.is_break()
        {
            table.query.body = subquery.body.clone();
            if let SetExpr::SetOperation { left, .. } = &mut *table.query.body {
                **left = all_of(derived(left.as_ref().clone(), Some(table_alias(sets::ALIAS))));
            }
        }
    }
}

/// Puts each set operation and each `VALUES` into a `FROM` of its own, for [`sets`] to plan.
fn into_table(body: &mut SetExpr) {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().for_each(|it| into_table(it))
        }
        SetExpr::Values(_) => {}
        _ => return,
    }
    *body = all_of(derived(std::mem::replace(body, no_rows()), Some(table_alias(sets::ALIAS))));
}

pub fn no_rows() -> SetExpr {
    SetExpr::Values(Values { explicit_row: false, value_keyword: false, rows: Vec::new() })
}

pub fn query_of(body: SetExpr) -> Query {
    Query {
        with: None,
        body: body.into(),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    }
}

pub fn derived(body: SetExpr, alias: Option<TableAlias>) -> TableFactor {
    TableFactor::Derived { lateral: false, subquery: query_of(body).into(), alias, sample: None }
}

/// `SELECT * FROM relation`.
pub fn all_of(relation: TableFactor) -> SetExpr {
    SetExpr::Select(Box::new(Select {
        projection: vec![SelectItem::Wildcard(Default::default())],
        from: vec![TableWithJoins { relation, joins: Vec::new() }],
        group_by: GroupByExpr::Expressions(Vec::new(), Vec::new()),
        flavor: SelectFlavor::Standard,
        select_token: AttachedToken::empty(),
        optimizer_hints: Vec::new(),
        distinct: None,
        select_modifiers: None,
        top: None,
        top_before_distinct: false,
        exclude: None,
        into: None,
        lateral_views: Vec::new(),
        prewhere: None,
        selection: None,
        connect_by: Vec::new(),
        cluster_by: Vec::new(),
        distribute_by: Vec::new(),
        sort_by: Vec::new(),
        having: None,
        named_window: Vec::new(),
        qualify: None,
        window_before_qualify: false,
        value_table_mode: None,
    }))
}
