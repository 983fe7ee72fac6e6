//! SQLite's limits on depth multiply. Whatever passes the bound on its stack gets an error.

use crate::support::*;
use tidewater_model::Code;

fn chain(links: usize, link: impl Fn(usize) -> String) -> String {
    let rest: String = (0..links).map(|n| format!(", c{}(x) AS ({})", n + 1, link(n))).collect();
    format!("WITH c0(x) AS (SELECT x FROM t){rest} SELECT x FROM c{links}")
}

#[track_caller]
fn assert_too_deep(home: &mut Home, sql: &str) {
    let error = home.request(single(sql)).expect_err(&sql[..sql.len().min(100)]);
    assert!(error.code == Code::TooLarge && error.message.contains("too deeply"), "{error}");
    assert_eq!(home.value("SELECT x FROM t"), 1.into());
}

fn home() -> Home {
    Home::with("CREATE TABLE t(x); INSERT INTO t VALUES (1)")
}

#[test]
fn each_of_sqlites_own_limits_can_be_reached() {
    let mut home = home();
    assert_eq!(home.value(&format!("SELECT x{} FROM t", "+1".repeat(990))), 991.into());
    assert_eq!(home.value(&vec!["SELECT x FROM t"; 500].join(" UNION ")), 1.into());
    assert_eq!(home.value(&chain(300, |n| format!("SELECT x + 1 FROM c{n}"))), 301.into());
}

#[test]
fn statements_whose_depths_multiply_are_refused() {
    let (mut home, sum) = (home(), "+1".repeat(900));
    let (open, close) = ("1+(".repeat(700), ")".repeat(700));
    let unions = " EXCEPT SELECT 2".repeat(400);
    for sql in [
        chain(200, |n| format!("SELECT (SELECT x FROM c{n}){sum}")),
        chain(200, |n| format!("SELECT {open}SELECT x FROM c{n}{close}")),
        chain(200, |n| format!("SELECT x{sum} FROM c{n}")),
        chain(200, |n| format!("SELECT x FROM c{n}{unions}")),
        chain(200, |n| format!("SELECT x FROM c{n}{}", " UNION ALL SELECT 1".repeat(450))),
    ] {
        assert_too_deep(&mut home, &sql);
    }
}

#[test]
fn generated_columns_whose_depths_multiply_are_refused() {
    let (mut home, sum) = (home(), "+1".repeat(900));
    let columns: String = (0..200).map(|n| format!(", c{} AS (c{n}{sum})", n + 1)).collect();
    assert_too_deep(&mut home, &format!("CREATE TABLE g(c0{columns})"));
}
