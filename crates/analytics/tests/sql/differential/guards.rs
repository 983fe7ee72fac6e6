//! Says when a guard can go: DataFusion, left to itself, must still get one of its queries wrong.

use super::mended::{GUARDED, ROWS, TABLE, lab_with_rows};
use super::{database, rows};
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::common::ScalarValue;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::{Column, is_not_null};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::filter::FilterExecBuilder;
use datafusion::physical_plan::memory::MemoryStream;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::streaming::PartitionStream;
use datafusion::physical_plan::{PhysicalExpr, collect};
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion_proto::bytes::{physical_plan_from_bytes, physical_plan_to_bytes};
use serde_json::Value as Json;
use std::sync::Arc;
use tidewater_model::ValueRef;
use tidewater_model::planted::plant;

/// These go wrong only in the plans that our own rules and scans make, so the first two have tests
/// of their own below. The third leaves out a rule that is of no use to us, right or wrong.
const ONLY_IN_OUR_PLANS: [&str; 3] = [
    "optimizer/filters.rs: constants go last",
    "optimizer/mod.rs: projections are pushed down once",
    "optimizer/mod.rs: totals are not taken from statistics",
];

/// The planted bugs that switch a guard off, each with a query that then goes wrong.
const SWITCHED_OFF: [(&str, &str); 3] = [
    (
        "constants-stay-first",
        "SELECT id, (SELECT count(*) FROM (SELECT 1 AS c FROM t y WHERE y.a = t.a) WHERE c = t.a) FROM t",
    ),
    (
        "merge-filter-as-swapped",
        "SELECT x.id, y.id FROM t x LEFT JOIN (SELECT * FROM t WHERE s = 'b') y \
         ON x._db = y._db AND x.id > y.b + 1",
    ),
    (
        "projections-into-merge-joins",
        "SELECT DISTINCT x._db, y._db FROM t x JOIN t y ON x._db = y._db AND x.a > y.b",
    ),
];

/// The guards whose queries SQLite doesn't take, each with PostgreSQL's answer.
const BEYOND_SQLITE: &[(&str, &str, &str)] = &[
    ("dialect/syntax/grammar.rs: IS DISTINCT FROM", "SELECT 1 IS DISTINCT FROM 2 AND true", "true"),
    ("dialect/syntax/grammar.rs: precedence", "SELECT 'a' || 1 + 2", "a3"),
    (
        "dialect/syntax/windows.rs",
        "SELECT max(n) FROM (SELECT count(*) OVER (w) AS n FROM t WINDOW w AS (PARTITION BY id))",
        "1",
    ),
    ("dialect/syntax/names.rs: repeated names", "SELECT 1 AS a, 2 AS a", "1,2"),
    ("dialect/syntax/names.rs: aliases", "SELECT -id AS id FROM t ORDER BY id + 0 LIMIT 1", "-1"),
    (
        "dialect/sets.rs: UNION",
        "SELECT arrow_typeof(x) FROM (SELECT 1e-20 AS x UNION SELECT 1::numeric(2, 1)) LIMIT 1",
        "Float64",
    ),
    (
        "dialect/sets.rs: recursion",
        "WITH RECURSIVE n AS (SELECT 2 AS x UNION ALL SELECT x * 1.75 FROM n WHERE x < 3) SELECT max(x) FROM n",
        "3.5",
    ),
    (
        "sql/session.rs: the two planners' schemas",
        "SELECT count(*) FROM (SELECT DISTINCT x FROM (SELECT a > 1 IS TRUE AS x FROM t))",
        "2",
    ),
    ("dialect/casts.rs", "SELECT 2.7::bigint", "3"),
    ("dialect/totals.rs: ranks", "SELECT row_number() OVER () / 2", "0"),
    (
        "dialect/totals.rs: lag",
        "SELECT lag(a, 1, id) OVER (ORDER BY id) FROM t ORDER BY id LIMIT 1",
        "1",
    ),
    (
        "dialect/totals.rs: percentiles",
        "SELECT round(percentile_cont(0.123456789) WITHIN GROUP (ORDER BY x)) FROM (VALUES (0.0), (1e9)) v(x)",
        "123456789",
    ),
    (
        "dialect/functions/logic.rs: conditions in order",
        "SELECT count(*) FILTER (WHERE id <> 1 AND 6 / (id - 1) > 2) FROM t",
        "2",
    ),
    (
        "dialect/functions/arrays.rs: ANY",
        "SELECT (1 = ANY (array_agg(a + 5))) IS NULL FROM t",
        "true",
    ),
    ("dialect/time/interval.rs", "SELECT interval '25 hours' > interval '1 day'", "true"),
    (
        "dialect/time/zone.rs",
        "SELECT extract(hour FROM (timestamptz '2026-01-31 23:30:00Z' AT TIME ZONE 'Asia/Tokyo')::timestamp)",
        "8",
    ),
    ("dialect/time/formats.rs", "SELECT to_char(date '2026-01-31', 'YYYY-MM')", "2026-01"),
    (
        "optimizer/repeats.rs",
        "SELECT first_value(id ORDER BY id, id) FROM t WHERE a = 1 GROUP BY a",
        "2",
    ),
    ("repeatable/checked.rs", "SELECT 9223372036854775807 + id > 0 FROM t LIMIT 1", "an error"),
    ("repeatable/sum.rs", "SELECT sum(9223372036854775807 + 0 * id) FROM t", "an error"),
    (
        "sql/using.rs",
        "SELECT id FROM (SELECT 1 AS id) x RIGHT JOIN (SELECT 2 AS id) y USING (id)",
        "2",
    ),
];

/// Like a scan of the lake, it tells the planner nothing about its rows.
#[derive(Debug)]
struct Part(RecordBatch);

impl PartitionStream for Part {
    fn schema(&self) -> &SchemaRef {
        self.0.schema_ref()
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        Box::pin(MemoryStream::try_new(vec![self.0.clone()], self.0.schema(), None).unwrap())
    }
}

async fn unguarded(cores: usize) -> SessionContext {
    let context = SessionContext::new_with_config(
        SessionConfig::new().with_target_partitions(cores).with_round_robin_repartition(false),
    );
    let table = "CREATE TABLE t(id BIGINT, a BIGINT, b BIGINT, s TEXT, r DOUBLE)";
    for sql in [table, ROWS] {
        context.sql(sql).await.unwrap().collect().await.unwrap();
    }
    let all = context.table("t").await.unwrap().collect().await.unwrap().remove(0);
    let part = |n: usize| Arc::new(Part(all.slice(2 * n, 2))) as Arc<dyn PartitionStream>;
    let table = StreamingTable::try_new(all.schema(), (0..3).map(part).collect()).unwrap();
    context.deregister_table("t").unwrap();
    context.register_table("t", Arc::new(table)).unwrap();
    context
}

async fn answer(context: &SessionContext, sql: &'static str) -> Vec<String> {
    let context = context.clone();
    let running = tokio::spawn(async move { context.sql(sql).await?.collect().await });
    let Ok(Ok(batches)) = running.await else { return vec!["an error".into()] };
    let row = |batch: &RecordBatch, row| {
        let cell =
            |column: &ArrayRef| ScalarValue::try_from_array(column, row).unwrap().to_string();
        batch.columns().iter().map(cell).collect::<Vec<_>>().join(",")
    };
    batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |at| row(batch, at))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn datafusion_still_needs_each_guard() {
    let (contexts, stock) =
        ([unguarded(1).await, unguarded(3).await], database(&format!("{TABLE}; {ROWS}")));
    let cell = |value: ValueRef| match value {
        ValueRef::Integer(n) => n.to_string(),
        ValueRef::Real(x) => x.to_string(),
        ValueRef::Text(text) => String::from_utf8_lossy(text).into(),
        _ => "NULL".into(),
    };
    let mut needless: Vec<&&str> = Vec::new();
    for (guard, queries) in GUARDED.iter().filter(|it| !ONLY_IN_OUR_PLANS.contains(&it.0)) {
        let mut is_needed = false;
        for (sql, context) in
            queries.iter().flat_map(|sql| contexts.iter().map(move |it| (sql, it)))
        {
            let expected = rows(&stock, sql)
                .into_iter()
                .map(|row| row.iter().map(|it| cell(it.as_ref())).collect::<Vec<_>>().join(","));
            let [found, expected] = [answer(context, sql).await, expected.collect::<Vec<_>>()].map(
                |rows: Vec<String>| {
                    let mut rows: Vec<String> = rows
                        .iter()
                        .map(|it| {
                            it.replace("true", "1").replace("false", "0").replace("-0,", "0,")
                        })
                        .collect();
                    if !sql.contains("ORDER BY 1") {
                        rows.sort();
                    }
                    rows
                },
            );
            is_needed |= found != expected;
        }
        needless.extend((!is_needed).then_some(guard));
    }
    for (guard, sql, expected) in BEYOND_SQLITE {
        needless.extend((answer(&contexts[1], sql).await == [*expected]).then_some(guard));
    }
    assert!(
        needless.is_empty(),
        "DataFusion is now right without these, so try taking them out: {needless:#?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn our_own_plans_still_need_their_guards() {
    let lab = lab_with_rows().await;
    let mut needless = Vec::new();
    for (bug, sql) in SWITCHED_OFF {
        let expected = lab.merging_analyst(1).rows(sql).await;
        plant(Some(bug));
        let without = [1, 3].map(|cores| lab.merging_analyst(cores));
        plant(None);
        let mut is_needed = false;
        for lake in without {
            is_needed |= lake.reply(sql, Json::Null).await["rows"] != expected;
        }
        needless.extend((!is_needed).then_some(bug));
    }
    assert!(
        needless.is_empty(),
        "these bugs no longer show, so try taking their guards out: {needless:?}"
    );
}

/// Only a first run of the rule gives a filter a projection. Once this fails, it can run twice.
#[tokio::test]
async fn a_projection_pushed_past_a_filters_own_still_takes_another_column() {
    let column = |n: i64| Arc::new(Int64Array::from(vec![n])) as ArrayRef;
    let rows = RecordBatch::try_from_iter([("b", column(1)), ("b", column(2)), ("c", column(3))]);
    let rows = rows.unwrap();
    let rows = MemorySourceConfig::try_new_exec(&[vec![rows.clone()]], rows.schema(), None);
    let first: Arc<dyn PhysicalExpr> = Arc::new(Column::new("b", 0));
    let filter = FilterExecBuilder::new(is_not_null(first.clone()).unwrap(), rows.unwrap());
    let filter = filter.apply_projection(Some(vec![1, 2])).unwrap().build().unwrap();
    let plan =
        Arc::new(ProjectionExec::try_new([(first, String::from("b"))], Arc::new(filter)).unwrap());
    let pushed = ProjectionPushdown::new().optimize(plan.clone(), &Default::default()).unwrap();
    assert_eq!(collect(plan, Arc::default()).await.unwrap()[0].columns(), [column(2)]);
    assert_eq!(collect(pushed, Arc::default()).await.unwrap()[0].columns(), [column(1)]);
}

/// Once this fails, `has_filtered_window` in `engine.rs` can go.
#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_is_sent_still_loses_the_filter_of_a_window() {
    let context = SessionContext::new();
    let sql = "SELECT count(*) FILTER (WHERE x < 2) OVER () FROM (VALUES (1), (2)) v(x)";
    let plan = context.sql(sql).await.unwrap().create_physical_plan().await.unwrap();
    let bytes = physical_plan_to_bytes(plan.clone()).unwrap();
    let sent = physical_plan_from_bytes(&bytes, &context.task_ctx()).unwrap();
    let here = collect(plan, context.task_ctx()).await.unwrap();
    let there = collect(sent, context.task_ctx()).await.unwrap();
    assert_ne!(here[0].columns(), there[0].columns());
}

/// Three settings guard against races, or against a worker's lack of a value, which no test can
/// bring about at will. The comment beside each says what went wrong.
#[test]
fn the_guards_that_no_query_shows_are_tried_again_on_a_new_datafusion() {
    assert!(
        datafusion::DATAFUSION_VERSION.starts_with("55."),
        "run the tests of joins and of spreading many times, without each of \
         max_spill_file_size_bytes, enable_physical_uncorrelated_scalar_subquery and SPILLS_A_MERGE"
    );
}
