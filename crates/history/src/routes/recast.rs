//! Finds a row on the other side of an upgrade that converted its key to another type, as from '007' to 7.

use super::json;
use super::lineage::Generation;
use crate::{Shared, items, tables, wait};
use itertools::Itertools;
use serde_json::{Value, json};
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::record::Cause;
use tidewater_model::{Lsn, Moment, Result};

/// The same for all that a cast makes of one number.
fn spelling(value: &Value) -> String {
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let whole = text.trim().parse::<i64>().map(|it| it.to_string());
    whole.or_else(|_| text.trim().parse::<f64>().map(|it| it.to_string())).unwrap_or(text)
}

fn is_recast(keys: [&Value; 2]) -> bool {
    let [one, other] = keys.map(|key| key.as_array().into_iter().flatten());
    let class = |it: &Value| (it.is_string(), it.is_f64());
    keys[0] != keys[1]
        && one.zip(other).all(|(a, b)| a == b || class(a) != class(b) && spelling(a) == spelling(b))
}

/// For a delete or an insert, `{"table", "key", "moment"}` of the row that stands on its other side.
pub fn other_side(
    shared: &Shared,
    to: &Database,
    (row, of): (&StoredRow, &Generation),
) -> Result<Option<Value>> {
    if row.cause != Some(Cause::Upgrade)
        || !of.has_retyped_key()
        || to.first_lsn.is_none_or(|first| row.lsn <= first)
    {
        return Ok(None);
    }
    let state = |lsn| wait(shared.lake.database(to.db, Some(Moment::Record { lsn, db: None })));
    let Some((before, after)) = state(Lsn(row.lsn.0 - 1))?.zip(state(row.lsn)?) else {
        return Ok(None);
    };
    let (key, is_deleted) = (json::key(row, &of.key), row.op == Op::Delete);
    let found = items(shared.lake.changes(&before, &after, of.id))
        .filter_ok(|it| (it.op == Op::Delete) != is_deleted)
        .map_ok(|it| json::key(&it, &of.key))
        .filter_ok(|it| is_recast([&key, it]));
    let (found, side) =
        (found.collect::<Result<Vec<_>>>()?, if is_deleted { after } else { before });
    let named = tables::visible(shared.live_release(side.app, side.version)?.app.as_ref(), &side);
    let ([key], Some(table)) = (&found[..], named.iter().find(|it| it.id == of.id)) else {
        return Ok(None);
    };
    Ok(Some(
        json!({"table": table.name, "key": key, "moment": json::moment(to, side.position().lsn)}),
    ))
}
