//! Picks the order of inner joins, and the side that each hash join holds in memory.
//!
//! Of the pairs of parts that have a key between them, it joins the one that should give the fewest
//! rows, until one part is left. The order in which the query names its tables plays no part.

use super::estimate::{Estimate, share_kept};
use super::graph::{Graph, Plan, among, columns_in, is_name};
use super::groups::drop_unmatched_groups;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::{PhysicalExprRef, conjunction_opt};
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use datafusion::physical_plan::joins::*;
use datafusion::physical_plan::projection::ProjectionExec;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A bit for each of a graph's inputs.
type Inputs = u64;

/// One core builds a table that all share. With more rows than this, each builds its own part.
const MOST_SHARED_ROWS: f64 = 1_000_000.0;
/// With this few, that is quicker than any shuffle.
const FEW_ROWS: f64 = 16_384.0;
/// Building takes about this many times as long for a row as shuffling does.
const BUILD_COST: f64 = 2.0;

pub fn in_best_order(plan: Plan, cores: usize) -> Result<Plan> {
    if let Some(mut graph) = Graph::of(&plan)?.filter(|it| it.inputs.len() <= Inputs::BITS as usize)
        && Estimate::of(&plan).is_some()
    {
        drop_unmatched_groups(&mut graph)?;
        return JoinOrder::new(graph, cores)?.finish(&plan.schema());
    }
    let plan = plan.map_children(|input| in_best_order(input, cores).map(Transformed::yes))?.data;
    let Some(join) = plan.downcast_ref::<HashJoinExec>().filter(|it| !it.null_aware) else {
        return Ok(plan);
    };
    match Estimate::of(join.left()).zip(Estimate::of(join.right())) {
        Some((left, right)) if left.rows > right.rows => join.swap_inputs(mode(right, left, cores)),
        Some((left, right)) => {
            let join = join.builder().with_partition_mode(mode(left, right, cores));
            join.recompute_properties().build_exec()
        }
        None => Ok(plan),
    }
}

fn mode(build: Estimate, probe: Estimate, cores: usize) -> PartitionMode {
    let most = (probe.rows / (BUILD_COST * cores as f64)).clamp(FEW_ROWS, MOST_SHARED_ROWS);
    match cores == 1 || build.rows <= most {
        true => PartitionMode::CollectLeft,
        false => PartitionMode::Partitioned,
    }
}

/// Some of the inputs, joined.
struct Part {
    plan: Plan,
    inputs: Inputs,
    /// The graph's index of each of the plan's columns.
    columns: Vec<usize>,
    estimate: Estimate,
}

/// An expression, with the inputs whose columns it has.
#[derive(Clone)]
struct Term {
    expr: PhysicalExprRef,
    inputs: Inputs,
}

impl Term {
    fn is_within(&self, inputs: Inputs) -> bool {
        self.inputs & !inputs == 0
    }

    /// A constant is of no part.
    fn is_of(&self, part: Inputs) -> bool {
        self.inputs != 0 && self.is_within(part)
    }
}

/// Keys that are all equal, so that any two of them can join their inputs.
struct EqualKeys {
    terms: Vec<Term>,
    /// Of those that a join has already compared, only one stays here.
    open: Vec<Term>,
    /// Whether they are `_db`.
    are_names: bool,
    /// A guess at how many distinct values they have.
    values: f64,
}

struct JoinOrder {
    parts: Vec<Part>,
    /// For each input, its rows before any condition.
    sizes: Vec<f64>,
    equal: Vec<EqualKeys>,
    /// Those that no join has applied yet.
    conditions: Vec<Term>,
    output: Vec<PhysicalExprRef>,
    cores: usize,
}

impl JoinOrder {
    fn new(graph: Graph, cores: usize) -> Result<Self> {
        let mut parts = Vec::new();
        for (place, input) in graph.inputs.iter().enumerate() {
            let plan = in_best_order(input.clone(), cores)?;
            let estimate = Estimate::of(&plan).expect("the whole tree has one");
            parts.push(Part {
                plan,
                inputs: 1 << place,
                columns: graph.columns_of(place),
                estimate,
            });
        }
        let Graph { owners, keys, conditions, output, .. } = graph;
        let sizes: Vec<_> = parts.iter().map(|part| part.estimate.unfiltered).collect();
        let term = |expr: PhysicalExprRef| Term {
            inputs: columns_in(&expr).fold(0, |all, it| all | 1 << owners[it]),
            expr,
        };
        let keys: Vec<_> = keys.into_iter().map(|pair| pair.map(term)).collect();
        let conditions = conditions.into_iter().map(term).collect();
        parts.sort_by(|a, b| a.estimate.rows.total_cmp(&b.estimate.rows));
        Ok(Self { equal: equal_keys(&keys, &sizes), parts, sizes, conditions, output, cores })
    }

    fn finish(mut self, schema: &Schema) -> Result<Plan> {
        while let Some((a, b, estimate)) = self.best_pair() {
            let (b, a) = (self.parts.remove(b), self.parts.remove(a));
            let (build, probe) = if a.estimate.rows <= b.estimate.rows { (a, b) } else { (b, a) };
            let joined = self.join(build, probe, estimate)?;
            self.parts.push(joined);
        }
        let all = &self.parts[0];
        let named = self.output.iter().zip(schema.fields());
        let named = named.map(|(it, field)| Ok((among(it, &all.columns)?, field.name().clone())));
        let (named, input) = (named.collect::<Result<Vec<_>>>()?, all.plan.clone());
        Ok(Arc::new(ProjectionExec::try_new_with_schema_metadata(named, input, schema)?))
    }

    /// The places of two parts, in order. A pair that is joined on `_db` comes first, as it moves no
    /// rows between nodes, and one with no key between them last.
    fn best_pair(&self) -> Option<(usize, usize, Estimate)> {
        let pairs = (0..self.parts.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
        let judged = pairs.map(|(a, b)| {
            let (left, right) = (&self.parts[a], &self.parts[b]);
            let values = self.key_values(left.inputs, right.inputs);
            let decided =
                self.conditions.iter().filter(|it| it.is_within(left.inputs | right.inputs));
            let share: f64 = decided.map(|it| share_kept(&it.expr)).product();
            let estimate = left.estimate.joined(right.estimate, values.unwrap_or(1.0));
            let is_local =
                self.equal.iter().any(|it| it.are_names && it.link(left.inputs, right.inputs));
            ((!is_local, values.is_none()), (a, b, estimate.keeping(share)))
        });
        let best = judged.min_by(|a, b| a.0.cmp(&b.0).then(a.1.2.rows.total_cmp(&b.1.2.rows)));
        best.map(|it| it.1)
    }

    /// How many distinct values the keys between two parts have together, if there are any keys.
    /// Several keys between two tables, such as `_db` and an id, count as one key of the smaller.
    fn key_values(&self, left: Inputs, right: Inputs) -> Option<f64> {
        let links = |a: Inputs, b: Inputs| {
            self.equal.iter().filter(move |keys| keys.link(a, b)).map(|it| it.values)
        };
        let single = links(left, right).reduce(f64::max)?;
        let tables = places(left).flat_map(|a| places(right).map(move |b| (a, b)));
        let several = tables.map(|(a, b)| {
            links(1 << a, 1 << b).product::<f64>().min(self.sizes[a]).min(self.sizes[b])
        });
        Some(several.fold(single, f64::max))
    }

    fn join(&mut self, build: Part, probe: Part, estimate: Estimate) -> Result<Part> {
        let inputs = build.inputs | probe.inputs;
        let (on, conditions) = self.take_decided(build.inputs, probe.inputs);
        let on = on.iter().map(|[a, b]| Ok((among(a, &build.columns)?, among(b, &probe.columns)?)));
        let on = on.collect::<Result<Vec<_>>>()?;
        let filter = conjunction_opt(conditions).map(|it| join_filter(&it, &build, &probe));
        let (left, right, filter) = (build.plan, probe.plan, filter.transpose()?);
        let plan: Plan = match (on.is_empty(), filter) {
            (true, None) => Arc::new(CrossJoinExec::new(left, right)),
            (true, filter) => {
                Arc::new(NestedLoopJoinExec::try_new(left, right, filter, &JoinType::Inner, None)?)
            }
            (false, filter) => HashJoinExecBuilder::new(left, right, on, JoinType::Inner)
                .with_partition_mode(mode(build.estimate, probe.estimate, self.cores))
                .with_filter(filter)
                .build_exec()?,
        };
        self.narrowed(Part {
            plan,
            inputs,
            columns: [build.columns, probe.columns].concat(),
            estimate,
        })
    }

    /// The keys and the other conditions that a join of two parts must apply.
    fn take_decided(
        &mut self,
        left: Inputs,
        right: Inputs,
    ) -> (Vec<[PhysicalExprRef; 2]>, Vec<PhysicalExprRef>) {
        let is_decided = |it: &mut Term| it.is_within(left | right);
        let mut conditions =
            Vec::from_iter(self.conditions.extract_if(.., is_decided).map(|it| it.expr));
        let mut on = Vec::new();
        for keys in &mut self.equal {
            let mut decided = Vec::from_iter(keys.open.extract_if(.., is_decided));
            decided.sort_by_key(|it| !it.is_of(left));
            let Some((first, others)) = decided.split_first() else { continue };
            for other in others {
                let [a, b] = [first, other].map(|it| it.expr.clone());
                match first.is_of(left) && other.is_of(right) {
                    true => on.push([a, b]),
                    false => conditions.push(Arc::new(BinaryExpr::new(a, Operator::Eq, b))),
                }
            }
            keys.open.push(first.clone());
        }
        (on, conditions)
    }

    /// Drops the columns that nothing above needs.
    fn narrowed(&self, part: Part) -> Result<Part> {
        let keys = self.equal.iter().filter(|keys| keys.open.len() > 1).flat_map(|keys| &keys.open);
        let used = keys.chain(&self.conditions).map(|it| &it.expr).chain(&self.output);
        let (used, schema) = (BTreeSet::from_iter(used.flat_map(columns_in)), part.plan.schema());
        let kept = part.columns.iter().enumerate().filter(|(_, column)| used.contains(column));
        let (exprs, columns): (Vec<_>, Vec<_>) = kept
            .map(|(place, column)| {
                let name = schema.field(place).name();
                ((Arc::new(Column::new(name, place)) as PhysicalExprRef, name.clone()), *column)
            })
            .unzip();
        Ok(Part { plan: Arc::new(ProjectionExec::try_new(exprs, part.plan)?), columns, ..part })
    }
}

impl EqualKeys {
    fn link(&self, left: Inputs, right: Inputs) -> bool {
        [left, right].iter().all(|side| self.terms.iter().any(|it| it.is_of(*side)))
    }
}

fn equal_keys(keys: &[[Term; 2]], sizes: &[f64]) -> Vec<EqualKeys> {
    let mut sets: Vec<Vec<Term>> = Vec::new();
    for pair in keys {
        let has = |set: &[Term], term: &Term| set.iter().any(|it| *it.expr == *term.expr);
        let joined = sets.extract_if(.., |set| pair.iter().any(|it| has(set, it)));
        let mut set: Vec<_> = joined.flatten().collect();
        set.extend(Vec::from_iter(pair.iter().filter(|it| !has(&set, it)).cloned()));
        sets.push(set);
    }
    let with_values = |terms: Vec<Term>| {
        let tables = terms.iter().flat_map(|it| places(it.inputs));
        let rows = tables.map(|it| sizes[it]).reduce(f64::min).unwrap_or(1.0);
        let are_names = terms.iter().any(|it| is_name(&it.expr));
        // A database's name alone is no table's key.
        let values = if are_names { rows.sqrt() } else { rows };
        EqualKeys { open: terms.clone(), terms, are_names, values }
    };
    sets.into_iter().map(with_values).collect()
}

fn places(inputs: Inputs) -> impl Iterator<Item = usize> {
    (0..Inputs::BITS as usize).filter(move |place| inputs >> place & 1 == 1)
}

fn join_filter(condition: &PhysicalExprRef, left: &Part, right: &Part) -> Result<JoinFilter> {
    let used = BTreeSet::from_iter(columns_in(condition));
    let (mut columns, mut sources, mut fields) = (Vec::new(), Vec::new(), Vec::new());
    for (side, part) in [(JoinSide::Left, left), (JoinSide::Right, right)] {
        for (index, column) in part.columns.iter().enumerate().filter(|it| used.contains(it.1)) {
            columns.push(*column);
            sources.push(ColumnIndex { index, side });
            fields.push(part.plan.schema().fields()[index].clone());
        }
    }
    Ok(JoinFilter::new(among(condition, &columns)?, sources, Schema::new(fields).into()))
}
