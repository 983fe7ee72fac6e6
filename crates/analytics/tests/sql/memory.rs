//! Queries whose groups or values are large, and queries that are in each other's way.

use crate::PLENTY;
use crate::lab::{APP, Lab, table};
use futures::{StreamExt, TryStreamExt};
use serde_json::json;
use tidewater_model::changes::Op::Insert;

/// Each of two databases has so many rows `(id, g, s)`, with three rows to a `g`. One in seven has no text.
async fn lab_with_texts(lake_nodes: u32, rows: usize, text: impl Fn(usize) -> String) -> Lab {
    let mut lab = Lab::start(lake_nodes, vec![table(1, "t", &["id", "g", "s"])]).await;
    let row = |id| json!([id, id / 3, (id % 7 > 0).then(|| text(id))]);
    for db in 1..=2 {
        for ids in Vec::from_iter(0..rows).chunks(rows.div_ceil(20)) {
            lab.write(db, 1, Insert, json!(Vec::from_iter(ids.iter().copied().map(row))));
        }
        lab.commit().await;
    }
    lab
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_and_distinct_counts_by_group_are_right_when_spread_and_when_spilled() {
    const ROWS: usize = 105_000;
    let text = |id| format!("a title of some length, no. {:06}", id / 2);
    let lab = lab_with_texts(2, ROWS, text).await;
    let [spread, _worker] = [0, 1].map(|node| lab.analyst(node, 3, PLENTY, true));
    let texts = |g: usize| Vec::from_iter((3 * g..3 * g + 3).filter(|id| id % 7 > 0).map(text));
    let groups = (0..ROWS / 3).map(|g| {
        let mut distinct = texts(g);
        distinct.dedup();
        let twice = Vec::from_iter(texts(g).into_iter().rev().flat_map(|it| [it.clone(), it]));
        json!([g, 6, distinct.len(), distinct.len(), twice.join(","), distinct.join("|")])
    });
    let expected = json!(Vec::from_iter(groups));
    let query = "SELECT g, count(*), count(DISTINCT s), count(DISTINCT s::bytea),
        array_to_string(array_agg(s ORDER BY id DESC) FILTER (WHERE s IS NOT NULL), ','),
        string_agg(DISTINCT s, '|') FROM t GROUP BY 1 ORDER BY 1";
    for analyst in [spread, lab.analyst(0, 2, 48 << 20, false)] {
        assert!(analyst.rows(query).await == expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_of_mixed_values_and_of_distinct_rows_spill() {
    let mut lab = Lab::start(1, vec![table(1, "t", &["id", "m", "s"])]).await;
    let row = |id: i64| {
        let mixed = if id % 2 == 0 { json!(id) } else { json!(format!("x{id}")) };
        json!([id, mixed, (id % 3 > 0).then(|| format!("a title of some length, no. {}", id / 2))])
    };
    lab.write(1, 1, Insert, json!(Vec::from_iter((0..120_000).map(row))));
    lab.commit().await;
    let sql = lab.analyst(0, 2, 32 << 20, false);
    let keys = "SELECT count(m), max(n) FROM (SELECT m, count(*) n FROM t GROUP BY 1) groups";
    assert_eq!(sql.rows(keys).await, json!([[120_000, 1]]));
    let most = "SELECT count(most) FROM (SELECT max(m) most FROM t GROUP BY id) groups";
    assert_eq!(sql.rows(most).await, json!([[120_000]]));
    // Six ids have three texts and a NULL.
    let rows = "SELECT count(*), count(DISTINCT (s, id / 6)) n FROM t GROUP BY id / 6";
    assert_eq!(sql.rows(&format!("SELECT DISTINCT * FROM ({rows}) groups")).await, json!([[6, 4]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_a_query_widens_or_multiplies_come_in_small_batches() {
    let lab = Lab::start(1, vec![table(1, "t", &["id"])]).await;
    let sql = lab.analyst(0, 1, PLENTY, false);
    for (query, rows) in [
        ("SELECT n || repeat('x', 20000 + n % 2) FROM range(5000) r(n)", 5000),
        (
            "SELECT n, s FROM range(5000) r(n) JOIN
                (SELECT k, k || repeat('x', 20000) s FROM range(2) l(k) GROUP BY 1, 2) w ON k = n % 2",
            5000,
        ),
        ("SELECT count(*) FROM range(50) r(n) GROUP BY CUBE (n, n + 1, n + 2, n + 3, n + 4, n + 5)", 3151),
    ] {
        let answer = sql.1.query(APP, query, None).await.unwrap();
        let sizes: Vec<_> = answer.map_ok(|batch| batch.num_rows()).try_collect().await.unwrap();
        assert_eq!(sizes.iter().sum::<usize>(), rows);
        assert!(sizes.iter().all(|rows| *rows < 300), "{query}: {sizes:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_window_is_charged_for_its_short_lists_and_not_for_their_batch() {
    let lab = lab_with_texts(1, 12_000, |id| format!("a title of some length, no. {id}")).await;
    let sql = lab.analyst(0, 1, 128 << 20, false);
    for list in ["array_agg(id)", "array_agg(s)"] {
        let lists = format!("SELECT {list} OVER (PARTITION BY _db, g) AS items FROM t");
        let query = format!("SELECT sum(cardinality(items))::bigint FROM ({lists}) lists");
        assert_eq!(sql.rows(&query).await, json!([[72_000]]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wide_rows_are_grouped_and_sorted_in_batches_that_fit() {
    let lab = lab_with_texts(1, 700, |id| format!("{id:04}{}", "x".repeat(100_000))).await;
    let sql = lab.analyst(0, 2, 96 << 20, false);
    assert_eq!(sql.rows("SELECT count(DISTINCT _db || s) FROM t").await, json!([[1200]]));
    let last = "SELECT id FROM t ORDER BY s NULLS FIRST, _db OFFSET 1399";
    assert_eq!(sql.rows(last).await, json!([[699]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_whose_client_is_idle_gives_way_and_later_goes_on_where_it_was() {
    const ROWS: usize = 300_000;
    let lab = Lab::start(1, vec![table(1, "t", &["id"])]).await;
    let sql = lab.analyst(0, 1, 64 << 20, false);
    let wide = format!("SELECT n, n || repeat('x', 100) s FROM range({ROWS}) r(n)");
    let join =
        format!("SELECT a.n, a.s, b.s FROM ({wide}) a JOIN ({wide}) b ON a.n = b.n ORDER BY 1");
    let whole = "SELECT max(total) FROM (SELECT count(n) OVER () total FROM range(2000000) r(n)) w";
    let mut idle = sql.1.query(APP, &join, None).await.unwrap();
    let mut batches = vec![idle.next().await.unwrap().unwrap()];

    assert_eq!(sql.rows(whole).await, json!([[2_000_000]]));

    batches.extend(idle.try_collect::<Vec<_>>().await.unwrap());
    let numbers = batches.iter().flat_map(|batch| {
        use datafusion::arrow::{array::AsArray, datatypes::Int64Type};
        batch.column(0).as_primitive::<Int64Type>().values().to_vec()
    });
    assert!(numbers.eq(0..ROWS as i64));
}
