//! What a refusal says: the name of the thing, and what to write instead.

use super::binder::Value;
use super::overloads;
use super::types::Type;
use crate::mixed;
use datafusion::common::{DataFusionError, exec_datafusion_err, plan_datafusion_err};

const UNREPEATABLE: &str = "it gives another answer each time, and a query must always give the \
    same one. To take a sample, filter on a hash of a key, such as md5(_db) < '1'";

/// The names, and the advice for each of them.
const INSTEAD: &[(&[&str], &str)] = &[
    (&["random()", "rand()", "uuid()", "gen_random_uuid()", "clock_timestamp()"], UNREPEATABLE),
    (&["TABLESAMPLE"], "it can't be repeated, so filter on a hash, such as md5(_db) < '1'"),
    (
        &["approx_median()", "approx_percentile_cont()", "approx_percentile_cont_with_weight()"],
        "it depends on the order in which rows are read. Use median or percentile_cont",
    ),
    (
        &["INTERSECT ALL", "EXCEPT ALL"],
        "it would miscount repeated rows, so leave out ALL, or number the repeats with row_number()",
    ),
    (&["strftime()", "date_format()"], "use to_char(t, 'YYYY-MM-DD')"),
    (&["datetime()"], "use t::timestamp, and add or subtract an interval"),
    (
        &["julianday()", "unixepoch()"],
        "use extract(epoch FROM t), or subtract one time from another",
    ),
    (
        &["datediff()", "date_diff()", "dateadd()", "date_add()"],
        "use - and + on dates and intervals",
    ),
    (&["year()", "month()", "day()", "hour()"], "use extract(year FROM t) and the like"),
    (
        &["to_timestamp_millis()", "to_timestamp_micros()"],
        "use to_timestamp(n / 1000.0) and the like",
    ),
    (&["to_local_time()"], "use t AT TIME ZONE 'Europe/Berlin'"),
    (&["group_concat()", "listagg()"], "use string_agg(c, ',')"),
    (&["total()"], "use coalesce(sum(c), 0)"),
    (&["iif()", "if()", "nvl2()", "nanvl()"], "use CASE"),
    (&["printf()", "format()"], "use ||, concat or to_char"),
    (&["hex()"], "use encode(bytes, 'hex') or to_hex(n)"),
    (&["arrow_cast()", "CONVERT"], "use CAST"),
    (&["arrow_typeof()", "pg_typeof()"], "use typeof, or DESCRIBE"),
    (&["generate_series()", "range()"], "put it in FROM"),
    (&["make_array()"], "write ARRAY[a, b]"),
    (&["digest()"], "use md5 or sha256"),
    (&["REGEXP"], "use ~, or regexp_like"),
    (&["COLLATE"], "compare lower(c), or declare the collation on the column"),
    (&["TOP", "FETCH … PERCENT"], "use LIMIT"),
    (&["FETCH … WITH TIES"], "filter on rank() with QUALIFY"),
    (&["SEMI JOIN", "ANTI JOIN"], "use EXISTS or NOT EXISTS"),
    (&["APPLY"], "use JOIN LATERAL"),
    (&["BY NAME"], "list the columns in the same order on both sides"),
    (&["WITH ORDINALITY"], "use row_number()"),
    (&["WITH ROLLUP"], "write GROUP BY ROLLUP (a, b)"),
    (&["FOR UPDATE"], "the lake is read-only, so leave it out"),
    (&["the operator //", "the operator DIV"], "/ divides integers as integers"),
    (&["the operator <=>"], "use IS NOT DISTINCT FROM"),
    (&["the operator XOR"], "use <> between two conditions"),
    (&["the type char"], "use text or varchar"),
];

pub fn not_in_dialect(name: &str) -> String {
    let advice = INSTEAD.iter().find(|(names, _)| names.contains(&name)).map(|it| it.1);
    let advice = advice.unwrap_or("docs/dialect.md lists what there is");
    format!("{name} is not in the SQL of queries across databases: {advice}")
}

pub fn no_overload(name: &str, arguments: &[Value]) -> DataFusionError {
    let list = |all: Vec<String>| all.join(", ");
    let types = list(arguments.iter().map(|it| it.of.to_string()).collect());
    let takes = overloads::named(name).iter().map(|it| it.signature[name.len()..].to_owned());
    let hint = arguments.iter().map(|it| on(it.of)).find(|it| !it.is_empty());
    let hint = hint.unwrap_or_else(|| format!(": cast to one of {}", list(takes.collect())));
    plan_datafusion_err!("{name} doesn't take ({types}){hint}")
}

/// How to go on with a value of a type that little can be done with.
pub fn on(of: Type) -> String {
    match of {
        Type::Mixed => format!(": a column that is used here {}", mixed::ADVICE),
        Type::Json | Type::Jsonb => ": take text out of it with ->>, or cast it to text".into(),
        Type::Array => ": use array_to_string or unnest".into(),
        _ => String::new(),
    }
}

pub fn unreadable(text: &str, what: &str) -> DataFusionError {
    exec_datafusion_err!(
        "'{text:.100}' can't be read as {what}. TRY_CAST gives NULL for such a value"
    )
}
