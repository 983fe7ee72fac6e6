//! A retyped column picks the rows that a table declared with its newest type does.

use super::grammar::Query;
use super::{conclude, database, difference_from, rows, seeds};
use crate::PLENTY;
use crate::lab::Lab;
use rand::prelude::*;
use rusqlite::params_from_iter;
use tidewater_model::StorageClass;
use tidewater_model::updates::ClusterVersion;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::to_sqlite;

const TYPES: &[&str] = &["TEXT", "INTEGER", "REAL", "NUMERIC", "BLOB", "TEXT COLLATE NOCASE"];
/// Each seed writes only the first few, so that columns come out typed, widened and mixed.
const VALUES: &[&str] = &[
    "7", "NULL", "12", "9", "-3", "100", "7.5", "0.1", "'007'", "'7'", "7.0", "'7.0'", "'7.5'",
    "' 12'", "'1e1'", "'+9'", "'x'", "'X'", "''",
];
const REST: &str = "CREATE TABLE o(id INTEGER PRIMARY KEY, x TEXT, y INTEGER, z);
    CREATE VIEW v AS SELECT id, a, b FROM t";
const SOURCES: &[&str] = &[
    "t",
    "t",
    "v",
    "(SELECT * FROM t ORDER BY id LIMIT 99)",
    "(SELECT id, a, b FROM t WHERE id > 7 UNION ALL SELECT id, a, b FROM t WHERE id <= 7)",
    "(WITH m AS (SELECT id, b, a FROM t) SELECT id, a, b FROM m)",
];
/// `$t` is a source, `$c` one of its retyped columns, `$o` a plain column, `$v` a value, `$=` a sign.
/// `$e` is a `$c` that passes through an expression, and `$q` the `$v` that this is compared with.
const QUERIES: &[&str] = &[
    "SELECT id FROM $t WHERE $c $= $v",
    "SELECT id FROM $t WHERE $v $= $c AND $c $= $v",
    "SELECT id FROM $t WHERE $c = $v OR $c = $v OR $c $= $c",
    "SELECT id FROM $t WHERE $c BETWEEN $v AND $v OR $c NOT BETWEEN $c AND $v",
    "SELECT id FROM $t WHERE $c IN ($v, $v, $v) OR $c NOT IN ($v, $v)",
    "SELECT id FROM $t WHERE ($c, $c) $= ($v, $v)",
    "SELECT id FROM $t WHERE $c IN (SELECT $o FROM o)",
    "SELECT id FROM $t WHERE coalesce($e, $v) $= $q",
    "SELECT id FROM $t WHERE CASE WHEN id > 5 THEN $e ELSE $e END $= $q",
    "SELECT id FROM $t WHERE nullif($c, $v) IS NULL OR $c IS NOT DISTINCT FROM $c",
    "SELECT id FROM o WHERE $o $= $v",
    "SELECT id FROM o WHERE $o NOT IN (SELECT $c FROM $t WHERE id < 4)",
    "SELECT id FROM o WHERE $o $= (SELECT $c FROM $t ORDER BY id LIMIT 1)",
    "SELECT id FROM o WHERE EXISTS (SELECT 1 FROM $t WHERE $c $= $o)",
    "SELECT id, (SELECT count(*) FROM $t WHERE $c = $o) FROM o",
    "SELECT s.id, o.id FROM $t s, o WHERE $c $= $o",
    "SELECT s.id, o.id FROM o LEFT JOIN $t s ON $o $= $c",
    "SELECT s.id, o.id FROM $t s FULL JOIN o ON o.id = $c",
    "SELECT s.id, u.id FROM $t s JOIN $t u ON s.$c $= u.$c",
    "SELECT s.id, u.id FROM $t s JOIN $t u USING ($c)",
    "SELECT id, CASE $c WHEN $v THEN 1 WHEN $c THEN 2 END, $c $= $v FROM $t",
    "SELECT min(id), count(*) FROM $t GROUP BY $c",
    "SELECT min(id) FROM $t GROUP BY a, b HAVING $c $= $v",
    "SELECT id % 3 FROM $t GROUP BY 1 HAVING max($e) $= $q OR min($c) $= min($c)",
    "SELECT count(DISTINCT $c) FROM $t",
    "SELECT count(*) FROM (SELECT DISTINCT $c, id % 2 FROM $t)",
    "SELECT count(*) FROM (SELECT a FROM t WHERE id < 9 UNION SELECT a FROM $t)",
    "SELECT id FROM (SELECT id, lag($e) OVER (ORDER BY id) AS k FROM $t) WHERE k $= $q",
    "SELECT id FROM (SELECT id, CASE WHEN id > 2 THEN $e END AS k FROM $t) WHERE k $= $q",
    "SELECT id FROM (SELECT id FROM $t ORDER BY $c DESC NULLS LAST, id LIMIT 4)",
    "SELECT id FROM t WHERE a = (SELECT max(a) FROM $t) OR b = (SELECT min(b) FROM $t)",
    "SELECT id, rank() OVER (PARTITION BY $c ORDER BY $c NULLS FIRST) FROM $t",
    "SELECT count(*) FROM (SELECT $c FROM $t EXCEPT SELECT $o FROM o)",
    "SELECT count(*) FROM (SELECT $o FROM o INTERSECT SELECT $c FROM $t)",
    "WITH RECURSIVE r AS (SELECT id AS i, a AS k FROM t WHERE id < 4 UNION ALL \
     SELECT id, a FROM r JOIN t ON id = i + 4 WHERE k $= $v) SELECT i FROM r",
];
/// More of those in which a quoted number can stand beside a column.
const CHOICES: &[&str] = &[
    "SELECT id FROM t WHERE coalesce($e, $v) $= $q",
    "SELECT id FROM t WHERE nullif($c, $v) IS NULL",
];

fn fill_in(random: &mut StdRng, template: &str, values: &[&'static str]) -> String {
    let mut pieces = template.split('$');
    let start = pieces.next().unwrap().to_owned();
    pieces.fold(start, |sql, piece| {
        let choices = match &piece[..1] {
            "t" => SOURCES,
            "c" | "e" => &["a", "b"],
            "o" => &["x", "y", "z"],
            "v" | "q" => values,
            _ => &["=", "=", "<", ">=", "<>"],
        };
        let mark = if "eq".contains(&piece[..1]) { &format!("«{}", &piece[..1]) } else { "" };
        sql + mark + choices.choose(random).unwrap() + &piece[1..]
    })
}

/// A quoted number is a number beside an expression that can give nothing else, as in PostgreSQL.
/// Gives the query without its marks, and the same in SQLite's words.
fn unmarked(sql: &str, has_only_numbers: [bool; 2]) -> (String, String) {
    let is_number = |text: &str| text.trim().parse::<f64>().is_ok();
    let plain = |sql: &str| sql.replace("«e", "").replace("«q", "");
    let Some((before, after)) = sql.split_once("«q'") else { return (plain(sql), plain(sql)) };
    let (number, rest) = after.split_once('\'').unwrap();
    let gives_numbers =
        before.split("«e").skip(1).all(|it| has_only_numbers[usize::from(it.starts_with('b'))])
            && before.split('\'').nth(1).is_none_or(is_number);
    match gives_numbers && is_number(number) {
        true => (plain(sql), plain(&format!("{before}{number}{rest}"))),
        false => (plain(sql), plain(sql)),
    }
}

/// Beside a column that has held only numbers, a quoted number is a number, as in PostgreSQL,
/// unless it is then compared with text. SQLite always takes it for text, so this says the same in
/// its words. The flag is for a fraction beside integers, which PostgreSQL refuses.
fn for_sqlite(
    mut sql: String,
    column: &str,
    declared: &str,
    held: &[StorageClass],
) -> (String, bool) {
    use StorageClass::{Integer, Real};
    let (is_text, has_reals) = (declared.starts_with("TEXT"), held.contains(&Real));
    let is_mixed = held.iter().any(|it| ![Integer, Real].contains(it))
        || (is_text && has_reals && held.contains(&Integer));
    let mut may_be_refused = false;
    for quoted in VALUES.iter().filter(|it| it.starts_with('\'') && !is_mixed) {
        let number = quoted.trim_matches(['\'', ' ']);
        let coalesce = format!("coalesce({column}, {quoted})");
        if number.parse::<f64>().is_err() {
            continue;
        }
        if sql.contains(&coalesce) && !is_text && !sql.ends_with('\'') {
            may_be_refused = !has_reals && declared != "REAL" && number.parse::<i64>().is_err();
            sql = sql.replace(&coalesce, &format!("coalesce({column}, {number})"));
        }
        let nullif = format!("nullif({column}, {quoted})");
        sql = sql.replace(&nullif, &format!("iif({column} = {quoted}, NULL, {column})"));
    }
    (sql, may_be_refused)
}

#[tokio::test(flavor = "multi_thread")]
async fn retyped_columns_pick_the_rows_of_declared_ones() {
    // A `BLOB` column takes only blobs now, and one with no type converts as little.
    let types = Vec::from_iter(TYPES.iter().map(|it| it.trim_start_matches("BLOB")));
    compare_with_declared(ClusterVersion(4), &types).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retyped_columns_pick_those_rows_at_a_snapshot_with_no_declared_types() {
    compare_with_declared(ClusterVersion(3), TYPES).await;
}

async fn compare_with_declared(version: ClusterVersion, types: &[&str]) {
    for seed in seeds(4) {
        let random = &mut StdRng::seed_from_u64(seed);
        let [first, second] = [(); 2].map(|()| [(); 2].map(|()| *types.choose(random).unwrap()));
        let create = |[a, b]: [&str; 2]| {
            format!("CREATE TABLE t(id INTEGER PRIMARY KEY, a {a}, b {b}); {REST}")
        };
        let [a, b] = second;
        let retype =
            format!("ALTER TABLE t ALTER COLUMN a TO a {a}; ALTER TABLE t ALTER COLUMN b TO b {b}");
        let written = &VALUES[..*[6, 8, 11, 16, VALUES.len()].choose(random).unwrap()];
        let (mut lab, declared) =
            (Lab::migrated_under(version, 1, &create(first)).await, database(&create(second)));
        let new_rows = *[0, 6].choose(random).unwrap();
        let mut held = [Vec::new(), Vec::new()];
        for (db, types, ids) in [(0, first, 0..10), (1, second, 10..10 + new_rows)] {
            let writer = database(&create(types));
            for id in ids {
                let inserts =
                    "INSERT INTO t VALUES (?, $v, $v); INSERT INTO o VALUES (?, $v, $v, $v)";
                let inserts = fill_in(random, inserts, written).replace('?', &id.to_string());
                writer.execute_batch(&inserts).unwrap();
            }
            for (name, places) in [("t", "?, ?, ?"), ("o", "?, ?, ?, ?")] {
                let rows = rows(&writer, &format!("SELECT * FROM {name}"));
                lab.insert(db, name, &rows);
                for row in &rows {
                    for (held, value) in held.iter_mut().zip(&row[1..]).filter(|_| name == "t") {
                        held.extend(value.as_ref().class());
                    }
                    let row = params_from_iter(row.iter().map(|value| to_sqlite(value.as_ref())));
                    declared
                        .execute(&format!("INSERT INTO {name} VALUES ({places})"), row)
                        .unwrap();
                }
            }
            if db == 0 {
                lab.migrate(&retype);
            }
        }
        lab.commit().await;
        let (lake, mut differences) = (lab.analyst(0, 2, PLENTY, false), Vec::new());
        let has_only_numbers = [0, 1].map(|place| {
            let is_number =
                |it: &StorageClass| matches!(it, StorageClass::Integer | StorageClass::Real);
            !second[place].starts_with("TEXT") && held[place].iter().all(is_number)
        });
        for template in QUERIES.iter().chain(QUERIES).chain(CHOICES.iter().cycle().take(24)) {
            let (ours, theirs) = unmarked(&fill_in(random, template, VALUES), has_only_numbers);
            let query = Query { sql: ours, is_ordered: false };
            let (sql, for_a) = for_sqlite(theirs, "a", a, &held[0]);
            let (sql, for_b) = for_sqlite(sql, "b", b, &held[1]);
            let difference = difference_from(&lake, &declared, &query, &sql).await;
            // A column that wasn't retyped has misfits here.
            let is_plain = |place: usize| {
                Affinity::of(first[place], false) == Affinity::of(second[place], false)
            };
            let plain = [("a", is_plain(0)), ("b", is_plain(1)), ("x", true), ("y", true)];
            let is_excused = |it: &str| {
                ((for_a || for_b) && it.contains("be read as an integer"))
                    || plain
                        .iter()
                        .any(|(name, is)| *is && it.contains(&format!("as_written({name})")))
            };
            let difference = difference.filter(|it| !is_excused(it));
            differences.extend(difference.map(|it| format!("{it}\n  {first:?} to {second:?}")));
        }
        conclude("retyped_columns_pick", seed, &differences);
    }
}
