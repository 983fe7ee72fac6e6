//! `tidewater db restore --undo-upgrade`, for one database or for all of an app's.

use super::report::{self, draw, literal};
use crate::db::List;
use crate::remote::Remote;
use crate::table::{self, count, field, list};
use anyhow::{Result, ensure};
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// Most of each one's time goes into waiting for the lake and the home.
const DATABASES_AT_ONCE: usize = 16;

pub fn one(remote: &Remote, db: &str, body: &Value) -> Result<()> {
    remote.show(&undo(remote, db, body)?, |reply| describe(db, &body["undo_upgrade"], reply))
}

fn undo(remote: &Remote, db: &str, body: &Value) -> Result<Value> {
    remote.post(&format!("/v1/history/{db}/restore"), body.clone())
}

pub fn all(remote: &Remote, app: &str, body: &Value) -> Result<()> {
    let version = &body["undo_upgrade"];
    remote.get(&format!("/v1/apps/{app}/versions/{version}"))?;
    let names = Vec::from_iter(List::of_app(app).fetch(remote)?.iter().map(|it| field(it, "name")));
    let mut reports = crate::fleet::for_each(remote, &names, DATABASES_AT_ONCE, |db| {
        match undo(remote, db, body) {
            Ok(reply) if reply["upgraded"].is_null() => Value::Null,
            Ok(reply) => in_brief(db, reply),
            Err(error) => in_doubt(remote, db, body)
                .unwrap_or_else(|| json!({"db": db, "error": format!("{error:#}")})),
        }
    });
    reports.retain(|it| !it.is_null());
    let (failed, done): (Vec<_>, Vec<_>) =
        reports.into_iter().partition(|it| it["error"].is_string());
    let (skipped, done): (Vec<_>, Vec<_>) =
        done.into_iter().partition(|it| it["needs"].is_string());
    let reply = json!({"preview": body["preview"], "databases": done, "in_doubt": skipped, "failed": failed});
    remote.show(&reply, |reply| describe_all(version, reply))?;
    let failed_on = count(failed.len(), "database");
    ensure!(
        failed.is_empty(),
        "it failed on {failed_on}. Running it again harms none of the others"
    );
    let in_doubt = count(skipped.len(), "database");
    ensure!(
        skipped.is_empty() || body["preview"] == true,
        "it skipped {in_doubt} with doubts. Running it again with --accept harms none of the others"
    );
    Ok(())
}

/// The report on a database that was refused, if its preview shows doubts as the cause.
fn in_doubt(remote: &Remote, db: &str, body: &Value) -> Option<Value> {
    let mut body = body.clone();
    body["preview"] = json!(true);
    Some(in_brief(db, undo(remote, db, &body).ok()?)).filter(|it| it["needs"].is_string())
}

fn total(items: &Value, keys: &[&str]) -> u64 {
    list(items).iter().flat_map(|item| keys.iter().filter_map(|key| item[key].as_u64())).sum()
}

fn in_brief(db: &str, mut reply: Value) -> Value {
    let open = list(&reply["doubts"]).iter().filter(|it| it["accepted"] == false);
    let open = BTreeSet::from_iter(open.map(|it| format!("--accept {}", field(it, "name"))));
    json!({
        "db": db,
        "needs": (!open.is_empty()).then(|| Vec::from_iter(open).join(" ")),
        "doubts": reply["doubts"].take(),
        "rows_undone": total(&reply["tables"], &["inserted", "updated", "deleted"]),
        "rows_left": total(&reply["left"], &["count"]),
        "moment": reply["moment"].take(),
        "tables": reply["tables"].take(),
        "left": reply["left"].take(),
        "notes": reply["notes"].take(),
    })
}

fn describe_all(version: &Value, reply: &Value) -> String {
    let all = &reply["databases"];
    let notes = list(all).iter().flat_map(|it| list(&it["notes"])).map(|it| table::text(it) + ".");
    let mut lines = Vec::from_iter(BTreeSet::from_iter(notes));
    let partly: Value = list(all).iter().filter(|it| it["rows_left"] != 0).cloned().collect();
    if !list(&partly).is_empty() {
        let columns = [("Database", "db"), ("Rows undone", "rows_undone"), ("Left", "rows_left")];
        lines.push(table::records(&columns, &partly));
        lines.push(format!(
            "To see what is left: tidewater db restore DB --undo-upgrade {version} --preview"
        ));
    }
    let skipped = list(&reply["in_doubt"]);
    if !skipped.is_empty() {
        lines.push(table::records(&[("In doubt", "db"), ("Needs", "needs")], &reply["in_doubt"]));
        lines.push(format!(
            "To see the doubts: tidewater db restore DB --undo-upgrade {version} --preview"
        ));
    }
    if !list(&reply["failed"]).is_empty() {
        lines.push(table::records(&[("Failed", "db"), ("Cause", "error")], &reply["failed"]));
    }
    let [undone, left] = ["rows_undone", "rows_left"].map(|key| count(total(all, &[key]), "row"));
    let mut took =
        format!("{} took version {version}", count(list(all).len() + skipped.len(), "database"));
    if !skipped.is_empty() {
        took += &format!(". Skipped for doubts: {}", skipped.len());
    }
    lines.push(match reply["preview"] == true {
        true => {
            format!("{took}. This would put back {undone}, and leave {left}. Nothing was changed.")
        }
        false => format!("{took}. Put back {undone}, and left {left}."),
    });
    lines.join("\n")
}

fn describe(db: &str, version: &Value, reply: &Value) -> String {
    if reply["upgraded"].is_null() {
        return format!(
            "{db} has never upgraded to version {version}, so there is nothing to undo."
        );
    }
    let mut lines = Vec::from_iter(list(&reply["tables"]).iter().filter_map(report::written));
    lines.extend(list(&reply["left"]).iter().map(left_rows));
    lines.extend(list(&reply["notes"]).iter().map(|note| table::text(note) + "."));
    lines.extend(report::doubts(reply));
    lines.push(if reply["lsn"].is_null() {
        format!("That was a preview: {db} is unchanged.")
    } else if reply["applied"] == true {
        format!("Undid version {version} in {db}, as record r{}.", reply["lsn"])
    } else {
        format!("There was nothing to put back, so {db} is unchanged.")
    });
    lines.join("\n")
}

fn left_rows(left: &Value) -> String {
    let rows = list(&left["rows"]);
    let mut heading =
        format!("{}: {} left", field(left, "table"), count(left["count"].clone(), "row"));
    if left["count"] != rows.len() {
        heading += &format!(". The first {} are shown: raise --limit for more", rows.len());
    }
    let mut lines = Vec::new();
    for row in rows {
        let key = Vec::from_iter(list(&row["key"]).iter().map(literal)).join(", ");
        let mut first = Some([key, field(row, "reason")]);
        for (place, column) in list(&row["columns"]).iter().enumerate() {
            let [before, upgraded, now] = ["before", "upgraded", "now"]
                .map(|side| row[side].get(place).map(literal).unwrap_or_default());
            let [key, reason] = first.take().unwrap_or_default();
            lines.push(json!([key, column, before, upgraded, now, reason]));
        }
    }
    let headings = [&*field(left, "key_columns"), "Column", "Before", "Upgraded", "Now", "Why"];
    if lines.is_empty() { heading } else { format!("{heading}\n{}\n", draw(&headings, &lines)) }
}
