//! What no oracle can judge: refusals, the exceptions to PostgreSQL, and the manual.

use crate::PLENTY;
use crate::lab::{APP, Analyst, Lab, value};
use datafusion::prelude::SessionContext;
use serde_json::json;
use tidewater_analytics::accepted;

const MANUAL: &str = include_str!("../../../../../docs/dialect.md");

async fn jobs() -> (Lab, Analyst) {
    let table = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, crew TEXT, done BOOLEAN, opened TEXT)";
    let mut lab = Lab::migrated(1, table).await;
    let rows = [
        json!([1, "a", 1, "2026-01-31 23:30:00"]),
        json!([2, "b", 0, ""]),
        json!([3, "b", 1, null]),
    ];
    lab.insert(1, "jobs", &rows.map(|row| row.as_array().unwrap().iter().map(value).collect()));
    lab.commit().await;
    let analyst = lab.analyst(0, 2, PLENTY, false);
    (lab, analyst)
}

fn function_names() -> impl Iterator<Item = String> {
    let names = accepted().into_iter().map(|it| it.split('(').next().unwrap().to_owned());
    names.filter(|it| it.starts_with(char::is_lowercase) && !it.contains(' '))
}

#[tokio::test(flavor = "multi_thread")]
async fn each_function_of_datafusions_that_is_not_listed_is_refused_by_name() {
    let (_lab, sql) = jobs().await;
    let stock = SessionContext::new().state();
    let all = stock.scalar_functions().keys().chain(stock.aggregate_functions().keys());
    let all =
        all.chain(stock.window_functions().keys()).chain(stock.higher_order_functions().keys());
    // The parser reads these by rules of their own, under other names.
    let listed: Vec<_> = function_names()
        .chain(["position", "substring", "overlay", "trim", "struct"].map(String::from))
        .collect();
    let own = ["comparison_key", "checked_add", "exact_sum", "as_is", "cast_as_text"];
    for name in
        all.map(String::as_str).chain(own).filter(|name| !listed.iter().any(|it| it == name))
    {
        sql.refuses(
            &format!("SELECT \"{name}\"(id) FROM jobs"),
            "BAD_REQUEST",
            &format!("{name}() is not in"),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_names_what_it_refuses_and_gives_advice() {
    let (_lab, sql) = jobs().await;
    for (query, words) in [
        ("SELECT strftime('%Y', opened) FROM jobs", "use to_char"),
        ("SELECT id // 2 FROM jobs", "the operator //"),
        ("SELECT id::char(3) FROM jobs", "use text"),
        ("SELECT id::uuid FROM jobs", "the type uuid"),
        ("SELECT id::date FROM jobs", "bigint can't be cast to date"),
        ("SELECT upper(opened::date) FROM jobs", "upper doesn't take (date)"),
        ("SELECT id FROM jobs ORDER BY id FETCH FIRST 1 ROW WITH TIES", "rank()"),
        ("SELECT id FROM jobs FOR UPDATE", "FOR UPDATE"),
        ("SELECT id FROM jobs UNION BY NAME SELECT 1 AS id", "BY NAME"),
        ("SELECT a.id FROM jobs a LEFT SEMI JOIN jobs b ON a.id = b.id", "EXISTS"),
        ("SELECT abs(id) FILTER (WHERE done) FROM jobs", "abs() takes no FILTER"),
        ("SELECT count(*) OVER (ROWS 18446744073709551615 PRECEDING) FROM jobs", "UNBOUNDED"),
        ("SELECT nth_value(id, 0) OVER () FROM jobs", "from 1"),
        ("SELECT lag(id, id) OVER () FROM jobs", "offset"),
        (
            "SELECT count(*) OVER (w PARTITION BY id) FROM jobs WINDOW w AS ()",
            "write the window out",
        ),
        ("SELECT crew ~ '(a)\\1' FROM jobs", "\\1"),
        ("SELECT '03/04/2026'::date", "2026-01-31"),
        ("SELECT '1'::jsonb AS j ORDER BY j", "->>"),
        ("SELECT repeat('x', 1000000000000)", "16 MiB"),
        (
            "WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x * 1.5 FROM n WHERE x < 9) SELECT x FROM n",
            "cast its first",
        ),
    ] {
        sql.refuses(query, "BAD_REQUEST", words).await;
    }
    let doubling = (0..60).fold("id".to_owned(), |inner, _| format!("nullif({inner}, 1.5)"));
    sql.refuses(&format!("SELECT {doubling} FROM jobs"), "BAD_REQUEST", "too long").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_exceptions_to_postgresql_are_those_of_the_manual() {
    let (_lab, sql) = jobs().await;
    let nested = (10..100).fold("id = 1".to_owned(), |inner, n| format!("(id = {n} OR {inner})"));
    let chain = (0..450).map(|n| format!(" OR crew::bytea = '{n}'::bytea")).collect::<String>();
    for (query, rows) in [
        (&*format!("SELECT id FROM jobs WHERE id = 2 {chain}"), json!([[2]])),
        (
            "SELECT 2147483647 + 1, sum(id) / 4, 7.5::real % 2 FROM jobs",
            json!([[2_147_483_648i64, 1, 1.5]]),
        ),
        (
            "SELECT sum(done), max(done), count(*) FILTER (WHERE done = 2) FROM jobs",
            json!([[2, 1, 0]]),
        ),
        ("SELECT id FROM jobs WHERE done", json!([[1], [3]])),
        ("SELECT id FROM jobs WHERE done AND done = true AND done IS TRUE", json!([[1], [3]])),
        ("SELECT (5 / 2.0)::text, coalesce(1, 0.25)::text", json!([["2.5", "1.00"]])),
        ("SELECT 1 UNION SELECT 'a' ORDER BY 1", json!([[1], ["a"]])),
        ("SELECT id FROM jobs WHERE opened <> '' AND opened::date < '2026-02-01'", json!([[1]])),
        ("SELECT interval '1 day' - interval '90 minutes'", json!([["1 day -01:30:00"]])),
        ("SELECT value FROM generate_series(1, 2)", json!([[1], [2]])),
        ("SELECT id FROM jobs ORDER BY id LIMIT 1, 1", json!([[2]])),
        (&format!("SELECT id FROM jobs WHERE {nested}"), json!([[1]])),
    ] {
        assert_eq!(sql.rows(query).await, rows, "{query}");
    }
    let reply =
        sql.reply("SELECT id AS a, crew AS a, +crew FROM jobs WHERE id = 1", json!(null)).await;
    assert_eq!(
        (&reply["columns"], &reply["rows"]),
        (&json!(["a", "a", "+crew"]), &json!([[1, "a", "a"]]))
    );
}

/// Each function gets the ends of each type's range, in every place.
#[tokio::test(flavor = "multi_thread")]
async fn no_argument_makes_a_function_panic() {
    let (_lab, sql) = jobs().await;
    let extremes = |of: &str| -> &[&str] {
        match of.trim_end_matches('…') {
            "bigint" => &["9223372036854775807", "-9223372036854775808", "0"],
            "double" => &["'NaN'::float8", "'-inf'::float8", "1e308::float8"],
            "numeric" => &["99999999999999999999999999999.9", "-0.000000000000000001", "0.0"],
            "text" => &["''::text", "'é\\'::text", "'day'::text"],
            "date" => &["date '0001-01-01'", "date '9999-12-31'"],
            "timestamp" => &["timestamp '0001-01-01'", "timestamp '9999-12-31 23:59:59'"],
            "timestamptz" => &["timestamptz '0001-01-01'", "timestamptz '9999-12-31 23:59:59'"],
            "time" => &["time '24:00'"],
            "interval" => &[
                "interval '2147483647 mons 2147483647 days 2562047 hours'",
                "interval '-2147483648 days'",
            ],
            "json" => &["'[]'::json", "'1e999999999999'::json"],
            "bytea" => &["''::bytea"],
            "array" => &["ARRAY[1]", "string_to_array('', '')"],
            _ => &["NULL", "true"],
        }
    };
    for signature in accepted() {
        let Some((name, types)) = signature.trim_end_matches(')').split_once('(') else { continue };
        let types: Vec<_> = types.split(", ").filter(|it| !it.is_empty()).map(extremes).collect();
        for round in 0..4 {
            let pick = |(place, all): (usize, &&[&'static str])| {
                all[(round + place * (round / 2)) % all.len()]
            };
            let call = match &types.iter().enumerate().map(pick).collect::<Vec<_>>()[..] {
                _ if name.starts_with(char::is_uppercase) => break,
                all if name.starts_with(char::is_lowercase) => {
                    format!("{name}({})", all.join(", "))
                }
                [only] if name.starts_with("::") => format!("({only}){name}"),
                [only] => format!("{name} ({only})"),
                all => all.join(&format!(" {name} ")),
            };
            let reply = sql.post(json!({"app": APP, "sql": format!("SELECT {call}")})).await.1;
            let reply = String::from_utf8_lossy(&reply);
            assert!(!reply.contains("a bug"), "{call}: {reply}");
        }
    }
}

#[test]
fn the_manual_names_every_function() {
    let missing: Vec<_> =
        function_names().filter(|it| !MANUAL.contains(&format!("`{it}`"))).collect();
    assert!(missing.is_empty(), "docs/dialect.md lacks {missing:?}");
}
