//! Queries whose answer DataFusion alone gets wrong. Each expects PostgreSQL's.

use crate::lab::{Analyst, Lab, value};
use serde_json::{Value as Json, json};
use tidewater_model::updates::ClusterVersion;

async fn jobs() -> (Lab, Analyst) {
    let schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, crew TEXT, cost INTEGER, code TEXT, hours NUMERIC)";
    let mut lab = Lab::migrated(1, schema).await;
    for (db, row) in [
        (1, json!([1, "west", 900, "12", 5])),
        (2, json!([2, "east", 50, "n/a", 2.5])),
        (1, json!([3, "west", 7, "30", null])),
        (3, json!([4, "north", 300, null, 8])),
    ] {
        lab.insert(db, "jobs", &[row.as_array().unwrap().iter().map(value).collect()]);
    }
    lab.commit().await;
    let analyst = lab.analyst(0, 3, crate::PLENTY, false);
    (lab, analyst)
}

async fn check(all: &[(&str, Json)]) {
    let (_lab, sql) = jobs().await;
    let mut wrong = Vec::new();
    for (query, expected) in all {
        let reply = sql.reply(query, Json::Null).await;
        wrong.extend((reply["rows"] != *expected).then(|| format!("{query}\n  {reply}")));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_can_fail_is_computed_only_for_the_rows_that_reach_it() {
    check(&[
        ("SELECT id FROM jobs WHERE crew <> 'east' AND code::integer > 20", json!([[3]])),
        ("SELECT id FROM jobs WHERE crew = 'east' OR code::integer > 20", json!([[2], [3]])),
        ("SELECT id FROM jobs WHERE NOT (crew = 'east' OR code::integer > 20)", json!([[1]])),
        (
            "SELECT crew <> 'east' AND code::integer > 20 FROM jobs ORDER BY id",
            json!([[0], [0], [1], [null]]),
        ),
        (
            "SELECT hours > 3 AND code::integer > 20, hours < 3 OR code::integer > 20 FROM jobs ORDER BY id",
            json!([[0, 0], [0, 1], [null, 1], [null, null]]),
        ),
        (
            "SELECT id FROM (SELECT id, code::integer n FROM jobs WHERE code ~ '^[0-9]+$') WHERE n > 20",
            json!([[3]]),
        ),
        (
            "SELECT crew, sum(code::integer) FILTER (WHERE id <> 2), max(code::integer) FILTER (WHERE id = 1)
             FROM jobs GROUP BY 1",
            json!([["east", null, null], ["north", null, null], ["west", 42, 12]]),
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_can_fail_stays_above_a_subquery_a_total_or_a_window_that_guards_it() {
    let guarded = [
        "SELECT id FROM jobs WHERE id IN (SELECT id FROM jobs WHERE crew = 'west') AND code::int > 20",
        "SELECT id FROM jobs WHERE code::int > 20 AND id NOT IN (SELECT id FROM jobs WHERE crew = 'east')",
        "SELECT id FROM jobs WHERE code::int > 20 AND id > (SELECT min(id) + 1 FROM jobs)",
        "SELECT id FROM jobs j WHERE code::int > 20 AND id > (SELECT min(id) FROM jobs WHERE crew = j.crew)",
        "SELECT id FROM jobs j WHERE code::int > 20 AND EXISTS (SELECT 1 FROM jobs WHERE crew = j.crew AND id < j.id)",
        "SELECT id FROM jobs j WHERE id IN (SELECT id FROM jobs) AND code ~ '^[0-9]+$'
         AND 30 = (SELECT j.code::int FROM jobs WHERE id <= j.id ORDER BY id LIMIT 1)",
        "SELECT id FROM jobs WHERE code ~ '^[0-9]+$' AND code::int IN (SELECT id * 10 FROM jobs)",
        "SELECT id FROM jobs WHERE code::int IN (SELECT id * 10 FROM jobs) AND code ~ '^[0-9]+$'",
        "SELECT min(id) FROM jobs GROUP BY code HAVING min(id) <> 2 AND code::int > 20",
        "SELECT id FROM (SELECT code, min(id) id FROM jobs GROUP BY 1) WHERE code::int > 20 AND id <> 2",
        "SELECT id FROM (SELECT code, id, max(id) OVER (PARTITION BY code) m FROM jobs) WHERE m <> 2 AND code::int > 20",
    ];
    check(&guarded.map(|query| (query, json!([[3]])))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offset_with_no_limit_skips_the_first_rows_of_its_order() {
    let rest = |query: &str| {
        format!("WITH r AS (SELECT id, cost + 1 AS more FROM jobs ORDER BY cost OFFSET 2) {query}")
    };
    check(&[
        (&rest("SELECT sum(id), sum(more) FROM r"), json!([[5, 1202]])),
        (&rest("SELECT id FROM r ORDER BY -id"), json!([[4], [1]])),
        (&rest("SELECT id FROM jobs WHERE id IN (SELECT id FROM r)"), json!([[1], [4]])),
        (&rest("SELECT crew FROM r JOIN jobs USING (id)"), json!([["north"], ["west"]])),
        (&rest("SELECT id FROM r UNION ALL SELECT 9"), json!([[1], [4], [9]])),
        (&rest("SELECT sum(id) FROM (SELECT * FROM r OFFSET 1)"), json!([[1]])),
        (&rest("SELECT id, sum(id) OVER (ORDER BY id) FROM r"), json!([[4, 5], [1, 1]])),
        (
            "SELECT sum(id) FROM (SELECT DISTINCT ON (crew) id FROM jobs ORDER BY crew DESC, id OFFSET 1)",
            json!([[6]]),
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_boolean_column_goes_wherever_one_of_integers_does() {
    let tables = "CREATE TABLE flags(id INTEGER PRIMARY KEY, done BOOLEAN);
        CREATE TABLE counts(id INTEGER PRIMARY KEY, done INTEGER)";
    let mut lab = Lab::migrated(1, tables).await;
    for (db, table) in [(1, "flags"), (1, "counts"), (2, "flags"), (2, "counts")] {
        lab.insert(db, table, &[1, 2, 3i64].map(|id| vec![id.into(), (id % 2).into()]));
    }
    lab.commit().await;
    for sql in [lab.analyst(0, 3, crate::PLENTY, false), lab.merging_analyst(2)] {
        for query in [
            "SELECT a.id, a.done, b.done FROM @ a JOIN @ b ON a._db = b._db AND a.id = b.id + 1",
            "SELECT a.done, b.id, c.done FROM @ a JOIN @ b USING (id) JOIN @ c ON c.id = b.id",
            "SELECT b.done, a.done FROM @ a JOIN @ b USING (_db, id)",
            "SELECT a.done, b.done FROM @ a LEFT JOIN @ b ON a.id = b.id + 1",
            "SELECT a.done, b.done FROM @ a FULL JOIN @ b ON a.id < b.id",
            "SELECT a.done, b.done FROM @ a, @ b WHERE a.id < b.id",
            "SELECT a.done, count(*) FROM @ a JOIN @ b ON a.done = b.done GROUP BY 1",
            "SELECT DISTINCT a.done FROM @ a JOIN @ b USING (id)",
            "SELECT a.done, rank() OVER (PARTITION BY b.done ORDER BY id) FROM @ a JOIN @ b USING (id)",
            "SELECT a.done FROM @ a JOIN @ b USING (id) WHERE a.id IN (SELECT id + 1 FROM @)",
            "SELECT done, (SELECT done FROM @ WHERE id = a.id + 1 AND _db = a._db) FROM @ a",
            "SELECT a.done FROM @ a JOIN @ b USING (id) UNION ALL SELECT done FROM @",
            "SELECT done FROM @ EXCEPT SELECT done FROM @ WHERE id = 2",
        ] {
            let [flags, counts] = ["flags", "counts"].map(|table| query.replace('@', table));
            assert_eq!(sql.rows(&flags).await, sql.rows(&counts).await, "{flags}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_means_what_it_does_in_postgres() {
    check(&[
        ("SELECT -id AS cost FROM jobs ORDER BY (cost) LIMIT 2", json!([[-4], [-3]])),
        (
            "SELECT id FROM jobs crew WHERE EXISTS (SELECT 1 FROM jobs WHERE crew = crew.crew AND id > crew.id)",
            json!([[1]]),
        ),
        (
            "SELECT (SELECT max(id) FROM (SELECT id, 1 AS jobs FROM jobs) j WHERE j.id < jobs.id)
             FROM history.jobs WHERE id = 3",
            json!([[2]]),
        ),
        (
            "SELECT n FROM jobs cost, LATERAL (SELECT count(*) n FROM jobs WHERE cost > cost.cost) c WHERE id = 2",
            json!([[2]]),
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn guarded_conditions_may_alternate() {
    let level = |inner, n| format!("(id <> 2 AND ({n} / (id - 2) > 9 OR {inner}))");
    let condition = (1..=6).fold("id = 3".to_string(), level);
    check(&[
        (&format!("SELECT id FROM jobs WHERE {condition}"), json!([[3]])),
        (&format!("SELECT id FROM jobs WHERE NOT {condition}"), json!([[1], [2], [4]])),
        (&format!("SELECT {condition} FROM jobs ORDER BY id"), json!([[0], [0], [1], [0]])),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn text_at_a_time_zone_is_shifted_alike_wherever_it_comes_from() {
    let hour = |text| {
        format!(
            "SELECT extract(hour FROM {text} AT TIME ZONE 'Asia/Tokyo')::int
             FROM (SELECT '2026-01-01 12:00' AS t FROM jobs WHERE id = 1)"
        )
    };
    check(&[
        (&hour("t"), json!([[3]])),
        (&hour("'2026-01-01 12:00'::text"), json!([[3]])),
        (&hour("'2026-01-01 12:00'"), json!([[21]])),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_order_of_a_subquery_is_kept_and_lists_line_up() {
    let dearest =
        |query: &str| format!("WITH d AS (SELECT id, crew FROM jobs ORDER BY cost DESC) {query}");
    check(&[
        (&dearest("SELECT id FROM d WHERE id > 1"), json!([[4], [2], [3]])),
        (
            &dearest("SELECT id, (SELECT count(*) FROM jobs WHERE crew = d.crew) FROM d LIMIT 2"),
            json!([[1, 2], [4, 1]]),
        ),
        (
            &dearest("SELECT id, id IN (SELECT 4) FROM d"),
            json!([[1, 0], [4, 1], [2, 0], [3, 0]]),
        ),
        (
            "SELECT DISTINCT ON (crew) id FROM (SELECT * FROM jobs ORDER BY cost)",
            json!([[2], [4], [3]]),
        ),
        (
            "SELECT DISTINCT ON (crew) id FROM (SELECT * FROM jobs ORDER BY cost) j ORDER BY crew DESC",
            json!([[3], [4], [2]]),
        ),
        (&dearest("SELECT id FROM d WHERE id IN (SELECT id + 1 FROM jobs) LIMIT 2"), json!([[4], [2]])),
        (&dearest("SELECT array_agg(id), first_value(crew) FROM d"), json!([["{1,4,2,3}", "west"]])),
        (
            &dearest("SELECT id, lag(id) OVER (), rank() OVER () FROM d LIMIT 3"),
            json!([[1, null, 1], [4, 1, 1], [2, 4, 1]]),
        ),
        (
            &dearest("SELECT id, row_number() OVER (), count(*) OVER (PARTITION BY crew) FROM d"),
            json!([[1, 1, 2], [4, 2, 1], [2, 3, 1], [3, 4, 2]]),
        ),
        (
            &dearest("SELECT id FROM d QUALIFY row_number() OVER (PARTITION BY crew) = 2"),
            json!([[3]]),
        ),
        ("SELECT array_agg(id), array_agg(cost) FROM jobs", json!([["{1,2,3,4}", "{900,50,7,300}"]])),
        (
            "SELECT string_agg(crew, ' ' ORDER BY cost), string_agg(code, ' ' ORDER BY id DESC) FROM jobs",
            json!([["west east north west", "30 n/a 12"]]),
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_value_that_is_passed_on_keeps_its_class() {
    check(&[
        (
            "SELECT typeof(coalesce(hours, 0)), typeof(greatest(hours, 2.75)) FROM jobs ORDER BY id",
            json!([["integer", "integer"], ["real", "real"], ["integer", "real"], ["integer", "integer"]]),
        ),
        ("SELECT typeof(max(hours)), typeof(min(hours)) FROM jobs", json!([["integer", "real"]])),
        (
            "SELECT as_integer(lag(hours, 1, 0) OVER (ORDER BY id)), as_integer(max(hours) OVER ()) FROM jobs ORDER BY id LIMIT 3",
            json!([[0, 8], [5, 8], [null, 8]]),
        ),
        (
            "SELECT as_integer((SELECT max(hours) FROM jobs b WHERE b.crew = a.crew)) FROM jobs a ORDER BY id",
            json!([[5], [null], [5], [8]]),
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn arrays_are_written_as_postgres_writes_them() {
    let query =
        r#"SELECT ARRAY['Lee, Ann', NULL, '', 'null', 'a"b\c', 'plain'], ARRAY[1.50, NULL]"#;
    check(&[(query, json!([[r#"{"Lee, Ann",NULL,"","null","a\"b\\c",plain}"#, "{1.50,NULL}"]]))])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quoted_number_is_a_number_beside_one() {
    check(&[
        ("SELECT id FROM jobs WHERE coalesce(cost, 0) <= '60' ORDER BY id", json!([[2], [3]])),
        ("SELECT crew FROM jobs GROUP BY 1 HAVING max(cost) IN ('50', 'x')", json!([["east"]])),
        (
            "SELECT crew FROM jobs GROUP BY 1 HAVING min(hours) BETWEEN '3' AND '6'",
            json!([["west"]]),
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_star_begins_with_the_columns_that_are_joined_by_name() {
    let join = |from: &str| {
        format!(
            "WITH a AS (SELECT 1 p, 2 q, 3 r), b AS (SELECT 4 s, 3 r, 2 q), c AS (SELECT 5 t, 4 s) SELECT {from}"
        )
    };
    check(&[
        (&join("* FROM a JOIN b USING (r, q)"), json!([[3, 2, 1, 4]])),
        (&join("* FROM a NATURAL JOIN b"), json!([[2, 3, 1, 4]])),
        (&join("* FROM b LEFT JOIN a USING (q, r) JOIN c USING (s)"), json!([[4, 2, 3, 1, 5]])),
        (&join("* FROM c, a JOIN b USING (q, r) WHERE a.p = 1"), json!([[5, 4, 2, 3, 1, 4]])),
        (&join("*, d.* FROM a JOIN (SELECT r, q FROM b) d USING (q, r)"), json!([[2, 3, 1, 3, 2]])),
        (
            &join("* FROM b z JOIN a y USING (q, r) LEFT JOIN (SELECT q, 6 u FROM a) x USING (q)"),
            json!([[2, 3, 4, 1, 6]]),
        ),
        (&join("a.* FROM a JOIN b USING (r, q)"), json!([[1, 2, 3]])),
    ])
    .await;
}

/// Each answer is PostgreSQL's.
#[tokio::test(flavor = "multi_thread")]
async fn a_shared_column_is_one_column_wherever_it_is_named() {
    let with = |select: &str| {
        format!(
            "WITH z AS (SELECT 1 k, 10 p UNION ALL SELECT 2, 20), b AS (SELECT 1 k, 3 q), \
             r AS (SELECT 1::double precision k), o AS (SELECT 7 k, 8 u) SELECT {select}"
        )
    };
    let four = "z LEFT JOIN b USING (k) LEFT JOIN b a USING (k) LEFT JOIN b c USING (k)";
    check(&[
        (&with(&format!("k, c.k FROM {four} WHERE k > 1")), json!([[2, null]])),
        (&with(&format!("* FROM {four} WHERE b.k IS NULL")), json!([[2, 20, null, null, null]])),
        (
            &with(&format!("k, count(a.k) FROM {four} GROUP BY k ORDER BY -k")),
            json!([[2, 0], [1, 1]]),
        ),
        (
            &with("b.k FROM z LEFT JOIN b USING (k) ORDER BY k DESC NULLS LAST"),
            json!([[1], [null]]),
        ),
        (&with("* EXCLUDE (p) REPLACE (k + 1 AS q) FROM z JOIN b USING (k)"), json!([[1, 2]])),
        (&with("u FROM z JOIN b USING (k) JOIN (SELECT u FROM o) x ON k = 1"), json!([[8]])),
        (&with("x.k, q FROM (z JOIN b USING (k)) x"), json!([[1, 3]])),
        (&with("(SELECT max(k + u) FROM z JOIN b USING (k)) FROM o"), json!([[9]])),
        (&with("(SELECT k + u FROM (SELECT u FROM o) x) FROM z JOIN b USING (k)"), json!([[9]])),
        (&with("(SELECT (SELECT k) FROM o) FROM z JOIN b USING (k)"), json!([[7]])),
        (&with("(SELECT (SELECT k) FROM z JOIN b USING (k)) FROM o"), json!([[1]])),
        (&with("k / 2, z.k / 2 FROM z JOIN r USING (k)"), json!([[0.5, 0]])),
        (&with("k / 2 FROM (SELECT * FROM z JOIN r USING (k)) x"), json!([[0.5]])),
        (&with("* FROM z JOIN r USING (k), o"), json!([[1.0, 10, 7, 8]])),
        (
            &with("(SELECT (SELECT n FROM z JOIN b USING (k), LATERAL (SELECT k n) x)) FROM o"),
            json!([[1]]),
        ),
        (&with("count(k) / 2 FROM r JOIN z USING (k)"), json!([[0]])),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_told_from_its_history() {
    let mut lab = Lab::migrated(1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)").await;
    lab.insert(1, "jobs", &[vec![1i64.into()], vec![2i64.into()]]);
    lab.commit().await;
    let sql = lab.analyst(0, 2, crate::PLENTY, false);
    let later = "jobs.id = history.jobs.id + 1";
    for (query, rows) in [
        ("SELECT id FROM jobs JOIN history.jobs USING (_db, id)".into(), json!([[1], [2]])),
        (
            format!("SELECT jobs.id, history.jobs.id FROM history.jobs JOIN jobs ON {later}"),
            json!([[2, 1]]),
        ),
        (
            format!(
                "SELECT history.jobs.id FROM jobs, history.jobs WHERE {later} ORDER BY history.jobs.id"
            ),
            json!([[1]]),
        ),
        (
            format!(
                "SELECT jobs.id FROM history.jobs WHERE EXISTS (SELECT 1 FROM jobs WHERE {later})"
            ),
            json!([[1]]),
        ),
        (
            format!(
                "SELECT count(*) FROM (SELECT history.jobs.* FROM jobs, history.jobs WHERE {later}) x WHERE id = 1"
            ),
            json!([[1]]),
        ),
    ] {
        assert_eq!(sql.rows(&query).await, rows, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_and_row_numbers_follow_the_order_of_items() {
    let listed = |from: &str| {
        format!(
            "SELECT (SELECT string_agg(x::text, ' ') FROM {from}), count(*) FROM jobs WHERE id = 1"
        )
    };
    check(&[
        (&listed("unnest(ARRAY['b', 'c', 'a']) x"), json!([["b c a", 1]])),
        (&listed("(VALUES (2), (3), (1), (3)) v(x) WHERE x > 0"), json!([["2 3 1 3", 1]])),
        (&listed("generate_series(3, 1, -1) x"), json!([["3 2 1", 1]])),
        (&listed("(SELECT -g x FROM generate_series(1, 3) g) s"), json!([["-1 -2 -3", 1]])),
        (&listed("(SELECT unnest(ARRAY[9]) y, unnest(ARRAY[2, 3, 1]) x) s"), json!([["2 3 1", 1]])),
        (
            &listed("(SELECT unnest(ARRAY[id, -id]) x FROM (SELECT id FROM jobs WHERE id < 3 ORDER BY id DESC) j) s"),
            json!([["2 -2 1 -1", 1]]),
        ),
        (
            "SELECT id, x, row_number() OVER (PARTITION BY id) FROM (
               SELECT id, unnest(CASE WHEN id < 3 THEN ARRAY[crew, code] END) x FROM jobs) s ORDER BY 1, 3",
            json!([[1, "west", 1], [1, "12", 2], [2, "east", 1], [2, "n/a", 2]]),
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outer_column_comes_before_an_alias_but_for_a_group() {
    let outer = |inner: &str| format!("SELECT ({inner}) FROM (SELECT 2 n) o");
    check(&[
        (&outer("SELECT count(*) n FROM jobs HAVING count(*) > n"), json!([[4]])),
        (&outer("SELECT id n FROM jobs ORDER BY abs(id - n) LIMIT 1"), json!([[2]])),
        (
            &outer("SELECT crew n FROM jobs GROUP BY n ORDER BY count(*) DESC LIMIT 1"),
            json!([["west"]]),
        ),
        (&outer("SELECT count(*) m FROM jobs HAVING m > n"), json!([[4]])),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_inner_sort_reads_a_column_before_an_alias() {
    let first = |list: &str| {
        format!(
            "WITH t AS (SELECT 1 id, 1 n UNION ALL SELECT 2, 2), u AS (SELECT 5 m), \
             s AS (SELECT {list} FROM t, u ORDER BY n + 0) SELECT * FROM s LIMIT 1"
        )
    };
    check(&[
        (&first("id, -n AS n"), json!([[1, -1]])),
        (&first("u.*, -n AS n"), json!([[5, -1]])),
        (&first("* EXCLUDE (n), -n AS n"), json!([[1, 5, -1]])),
        ("SELECT 1 ISNULL, NULL + 1 isnull, 1 AS isnull", json!([[0, 1, 1]])),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retyped_column_keeps_its_type_beside_a_number_or_a_word() {
    for version in [4, 5] {
        put_a_retyped_column_beside_others(ClusterVersion(version)).await;
    }
}

async fn put_a_retyped_column_beside_others(version: ClusterVersion) {
    let schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT)";
    let mut lab = Lab::migrated_under(version, 1, schema).await;
    lab.insert(1, "jobs", &[vec![1i64.into(), "007".into()]]);
    lab.migrate("ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER");
    lab.insert(1, "jobs", &[vec![2i64.into(), 7i64.into()]]);
    lab.commit().await;
    let sql = lab.analyst(0, 2, crate::PLENTY, false);
    for costs in [
        "SELECT cost FROM jobs UNION ALL SELECT 'none'",
        "SELECT 0 AS cost UNION ALL SELECT NULL UNION ALL SELECT cost FROM jobs",
        "SELECT cost FROM jobs UNION ALL SELECT count(*) FROM jobs UNION ALL SELECT 'n/a'",
        "SELECT coalesce(cost, 'none') AS cost FROM jobs",
        "SELECT CASE WHEN id < 9 THEN cost ELSE id + 1 END AS cost FROM jobs",
    ] {
        let query = format!("SELECT count(*) FROM ({costs}) WHERE cost = 7");
        assert_eq!(sql.rows(&query).await, json!([[2]]), "{query}");
    }
    for costs in [
        "SELECT cost FROM jobs UNION ALL SELECT 'v1'",
        "SELECT cost FROM jobs UNION ALL SELECT _db FROM jobs",
        "SELECT CASE WHEN id < 9 THEN cost ELSE _db END AS cost FROM jobs",
    ] {
        // From version 5 on, the column is converted before it meets the others.
        if version >= ClusterVersion(5) {
            let query =
                format!("SELECT count(*), count(DISTINCT cost) FROM ({costs}) WHERE cost = 7");
            assert_eq!(sql.rows(&query).await, json!([[2, 1]]), "{query}");
            assert!(sql.rows(costs).await.as_array().unwrap().contains(&json!([7])), "{costs}");
            continue;
        }
        for query in ["count(*) FROM costs WHERE cost = 7", "count(DISTINCT cost) FROM costs"] {
            let query = format!("WITH costs AS ({costs}) SELECT {query}");
            sql.refuses(&query, "BAD_REQUEST", "CAST it there").await;
        }
        assert!(sql.rows(costs).await.as_array().unwrap().contains(&json!(["007"])), "{costs}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_class_that_cannot_be_told_is_refused() {
    let (_lab, sql) = jobs().await;
    for query in [
        "SELECT as_integer(h) FROM (SELECT unnest(array_agg(hours)) h FROM jobs)",
        "SELECT typeof((array_agg(hours ORDER BY id))[1]) FROM jobs",
        "WITH RECURSIVE r(id, h, class) AS (SELECT id, hours, 'none' FROM jobs WHERE id = 1
         UNION ALL SELECT id + 1, h, typeof(h) FROM r WHERE id < 2) SELECT class FROM r",
    ] {
        sql.refuses(query, "BAD_REQUEST", "can't be told").await;
    }
    let sum = "WITH RECURSIVE r(id, h) AS (SELECT id, hours FROM jobs WHERE typeof(hours) = 'real'
        UNION ALL SELECT id + 1, h * 2 FROM r WHERE id < 3) SELECT sum(h) FROM r";
    assert_eq!(sql.rows(sum).await, json!([[7.5]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn string_agg_follows_a_frame_that_moves() {
    let query = "SELECT string_agg(code, '+') OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM jobs ORDER BY id";
    check(&[(query, json!([["12+n/a"], ["n/a+30"], ["30"], [null]]))]).await;
}
