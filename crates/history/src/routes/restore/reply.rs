//! What a restore says of the tables and releases that it meets.

use crate::releases::ReleaseReport;
use crate::routes::json;
use serde_json::{Value, json};
use tidewater_lake::Database;
use tidewater_model::changes::Op;
use tidewater_model::{Code, Error, ValueRef, Version};
use tidewater_schema::sql::commas;
use tidewater_transfer::{Difference, TableSummary, is_same};

/// How the stored names of dropped tables and columns begin.
const HIDDEN: &str = "__hidden__";

pub fn table(table: &TableSummary, is_listed: bool) -> Value {
    let TableSummary { table: name, inserted, updated, deleted, left_out, listed, .. } = table;
    let mut reply =
        json!({"table": name, "inserted": inserted, "updated": updated, "deleted": deleted});
    if *left_out > 0 {
        reply["left_out"] = json!(left_out);
    }
    if !is_listed {
        return reply;
    }
    // A column that only older versions have is shown if it is why a row changes.
    let first = usize::from(table.has_rowid);
    let is_shown = |place: &usize| {
        let differs = |row: &Difference| {
            let both = row.before.as_ref().zip(row.after.as_ref());
            both.is_some_and(|(before, after)| {
                !is_same(before[first + place].as_ref(), after[first + place].as_ref())
            })
        };
        !table.columns[*place].starts_with(HIDDEN) || listed.iter().any(differs)
    };
    let shown: Vec<_> = (0..table.columns.len()).filter(is_shown).collect();
    let name = |place: &usize| match &table.columns[*place] {
        name if name.starts_with(HIDDEN) => "(a dropped column)",
        name => name.as_str(),
    };
    let kept = table.columns.len() - table.dropped;
    let dropped = shown.partition_point(|at| *at < kept)..shown.len();
    let describe = |row: &Difference| {
        let either = row.after.as_ref().or(row.before.as_ref()).expect("a row at one moment");
        let [before, after] = [&row.before, &row.after].map(|side| {
            side.as_ref().map(|row| Vec::from_iter(shown.iter().map(|at| value(row, first + at))))
        });
        let op = match (&before, &after) {
            (None, _) => Op::Insert,
            (_, None) => Op::Delete,
            _ => Op::Update,
        };
        let rowid = either[..first].first().map_or(ValueRef::Null, |rowid| rowid.as_ref());
        let key = Vec::from_iter(table.primary_key.iter().map(|at| either[first + at].as_ref()));
        let mut difference = json::difference(op, &key, rowid, before.as_deref(), after.as_deref());
        if op == Op::Insert && !dropped.is_empty() {
            difference["absent"] = dropped.clone().collect();
        }
        difference
    };
    if !dropped.is_empty() {
        reply["dropped"] = dropped.clone().collect();
    }
    reply["columns"] = shown.iter().map(name).collect();
    reply["key_columns"] = match &table.primary_key[..] {
        [] => json!(["rowid"]),
        key => key.iter().map(name).collect(),
    };
    reply["rows"] = listed.iter().map(describe).collect();
    reply["truncated"] = json!(table.changed() > listed.len() as u64);
    reply
}

fn value(row: &[tidewater_model::Value], place: usize) -> ValueRef<'_> {
    row.get(place).map_or(ValueRef::Null, |it| it.as_ref())
}

/// For the undo of an upgrade that the database never took.
pub fn never_upgraded(current: &Database, is_preview: bool) -> Value {
    let lsn = Some(current.position().lsn).filter(|_| !is_preview);
    json!({
        "restored": null, "upgraded": null, "current": json::state(current),
        "schema": [], "columns": [], "tables": [], "releases": [], "left": [], "notes": [],
        "doubts": [],        "applied": false, "lsn": lsn, "moment": lsn.map(|lsn| json::moment(current, lsn)),
    })
}

/// The refusal of a restore whose rows wouldn't survive their way through some releases.
pub fn in_the_way(past: &Database, blocking: &[Version], all: &[ReleaseReport]) -> Error {
    let describe = |release: &ReleaseReport| {
        let tables = release.tables.iter().map(|it| {
            if !it.lacks.is_empty() {
                let dropped = commas(&it.lacks);
                return format!("drops {dropped}, whose values can't all be found in {}", it.table);
            }
            let counts =
                [(it.inserted, "inserts"), (it.updated, "changes"), (it.deleted, "deletes")];
            let counts = counts.iter().filter(|(count, _)| *count > 0);
            let counts: Vec<_> = counts.map(|(count, verb)| format!("{verb} {count}")).collect();
            format!("{} of the rows of {}", counts.join(" and "), it.table)
        });
        let differs = match release.differs {
            true => {
                ", and not as it did at the home, so a row may get another's id or random value"
            }
            false => "",
        };
        let still = if release.left_out { ", though it is left out," } else { "" };
        format!(
            "release {}{still} {}{differs}",
            release.version,
            Vec::from_iter(tables).join(", and ")
        )
    };
    let is_told = |it: &&ReleaseReport| !it.left_out || blocking.contains(&it.version);
    let changing = all.iter().filter(is_told).filter(|it| !it.tables.is_empty());
    let effects: Vec<_> = changing.map(describe).collect();
    let options = |option: &str, versions: &[Version]| {
        Vec::from_iter(versions.iter().map(|it| format!("--{option}-release {it}"))).join(" ")
    };
    let mut applied = blocking.to_vec();
    // Without its changes to rows, a move would bring none of the values.
    let is_move = |it: &ReleaseReport| it.tables.iter().any(|it| !it.lacks.is_empty());
    let may_help = |it: &ReleaseReport| !it.left_out && !is_move(it);
    applied.retain(|version| all.iter().any(|it| it.version == *version && may_help(it)));
    let export = match all.iter().any(|it| blocking.contains(&it.version) && is_move(it)) {
        true => format!(
            ". A copy has the dropped values only under a version that still has their columns, \
             and `tidewater db export {}@{} FILE` always does",
            past.name,
            json::moment(past, past.position().lsn)
        ),
        false => String::new(),
    };
    let leave_out = match applied[..] {
        [] => String::new(),
        _ => format!("`{}` to leave that out, or ", options("without", &applied)),
    };
    Code::Conflict.error(format!(
        "the rows would not come back as they were, so {} is unchanged. On their way from that \
         moment, {}. Only conversions that provably keep each value pass unasked, and that takes at \
         least two different values. Add {leave_out}`{}` to accept it. Or take the rows from a copy, made with \
         {}{export}",
        past.name,
        effects.join("; "),
        options("with", blocking),
        super::fork_command(past)
    ))
}
