//! The replies of the history routes, as text.

use crate::table::{self, count, list};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde_json::{Value, json};

pub fn diff(reply: &Value) -> String {
    let mut parts: Vec<_> =
        list(&reply["schema"]).iter().map(|line| table::text(line) + ".").collect();
    parts.extend(list(&reply["tables"]).iter().map(changed_rows));
    match parts.is_empty() {
        true => "Nothing differs.".into(),
        false => parts.join("\n").trim_start().into(),
    }
}

fn changed_rows(changes: &Value) -> String {
    let mut heading = format!("\n{}: {}", table::text(&changes["table"]), counts(changes));
    if changes["truncated"] == true {
        let shown = list(&changes["rows"]).len();
        heading += &format!(". The first {shown} are shown: raise --limit for more");
    }
    let key = list(&changes["key_columns"]).iter().map(table::text).collect::<Vec<_>>().join(", ");
    let rows: Vec<_> = list(&changes["rows"]).iter().flat_map(|row| cells(row, changes)).collect();
    heading + "\n" + &draw(&["Change", &key, "Column", "Before", "After"], &rows)
}

/// A line for each cell that changed. The row is named on the first.
fn cells(row: &Value, changes: &Value) -> Vec<Value> {
    let key = list(&row["key"]).iter().map(literal).collect::<Vec<_>>().join(", ");
    let (columns, is_among) = (&changes["columns"], |all, place| list(all).contains(&json!(place)));
    let differs = |place: &usize| match row["op"] == "update" {
        true => is_among(&row["changed"], *place),
        false => !is_among(&row["absent"], *place),
    };
    let side = |values: &Value, place: usize| values.get(place).map(literal).unwrap_or_default();
    let line = |(line, place): (usize, usize)| {
        let (op, key) =
            if line == 0 { (table::text(&row["op"]), key.as_str()) } else { (String::new(), "") };
        let note = if is_among(&changes["dropped"], place) { " (dropped)" } else { "" };
        json!([
            op,
            key,
            table::text(&columns[place]) + note,
            side(&row["before"], place),
            side(&row["after"], place)
        ])
    };
    (0..list(columns).len()).filter(differs).enumerate().map(line).collect()
}

/// Text is quoted, so that '7' and 7 can be told apart.
pub fn literal(value: &Value) -> String {
    match value {
        Value::String(text) => format!("'{text}'"),
        _ => table::text(value),
    }
}

fn counts(table: &Value) -> String {
    let phrase = |verb| {
        table[verb].as_u64().filter(|n| *n > 0).map(|n| format!("{} {verb}", count(n, "row")))
    };
    ["inserted", "updated", "deleted"].into_iter().filter_map(phrase).collect::<Vec<_>>().join(", ")
}

/// What a restore writes to one table.
pub fn written(changes: &Value) -> Option<String> {
    let (name, counts) = (table::text(&changes["table"]), counts(changes));
    match list(&changes["rows"]).is_empty() {
        false => Some(changed_rows(changes).trim_start().to_owned() + "\n"),
        true => (!counts.is_empty()).then(|| format!("{name}: {counts}")),
    }
}

/// A line for each of a restore's doubts.
pub fn doubts(reply: &Value) -> impl Iterator<Item = String> {
    list(&reply["doubts"]).iter().map(|doubt| {
        let state = if doubt["accepted"] == true { "Accepted" } else { "Needs --accept" };
        format!("{state} {}: {}.", table::text(&doubt["name"]), table::text(&doubt["reason"]))
    })
}

pub fn restore(db: &str, reply: &Value, only: &[String], only_deleted: bool) -> String {
    let mut lines: Vec<_> = list(&reply["schema"]).iter().map(table::text).collect();
    lines.extend(list(&reply["columns"]).iter().map(|line| table::text(line) + "."));
    for changes in list(&reply["tables"]) {
        let name = table::text(&changes["table"]);
        lines.extend(written(changes));
        lines.extend(changes["left_out"].as_u64().map(|rows| {
            format!(
                "{name}: {} left out. A deleted row stays out if a newer one has its key, a \
                 unique value or, with no key, all its values, if it may only have got another key, \
                 if it breaks a newer CHECK, if the row that it refers to is gone, or if only an \
                 index held it.",
                count(rows, "row")
            )
        }));
    }
    lines.extend(releases(reply).into_iter().chain(doubts(reply)));
    lines.push(if reply["lsn"].is_null() {
        format!("That was a preview: {db} is unchanged.")
    } else if reply["applied"] == true {
        let before = table::text(&reply["current"]["moment"]);
        let is_plain = |name: &str| name.chars().all(|sign| sign.is_alphanumeric() || sign == '_');
        // Undoing it must not take away what is written to other tables meanwhile.
        let written = list(&reply["tables"]).iter().filter(|it| !counts(it).is_empty());
        let written = Vec::from_iter(written.map(|it| table::text(&it["table"])));
        let only = if only_deleted { &written } else { only };
        let narrow = String::from_iter(only.iter().map(|name| match is_plain(name) {
            true => format!(" --table {name}"),
            false => format!(" --table '{}'", name.replace('\'', r"'\''")),
        }));
        format!("Restored {db}. To undo that, and what is written after it: tidewater db restore {db} {before}{narrow}")
    } else if list(&reply["tables"]).iter().any(|it| it["left_out"].is_u64()) {
        format!("None of the deleted rows can be put back, so {db} is unchanged.")
    } else if only.is_empty() && !only_deleted && list(&reply["releases"]).is_empty() {
        format!("{db} is already as it was then.")
    } else {
        format!("There was nothing to put back, so {db} is unchanged.")
    });
    lines.join("\n")
}

/// A sentence for each release that changes the rows on their way from the past.
fn releases(reply: &Value) -> Vec<String> {
    let sentence = |release: &Value| {
        let version = &release["version"];
        let effect = |it: &Value| match counts(it) {
            counts if counts.is_empty() => table::text(&it["table"]),
            counts => format!("{}: {counts}", table::text(&it["table"])),
        };
        let effects = list(&release["tables"]).iter().map(effect).collect::<Vec<_>>().join("; ");
        let lack = |it: &Value| {
            let columns = Vec::from_iter(list(&it["lacks"]).iter().map(table::text)).join(", ");
            let table = table::text(&it["table"]);
            (!columns.is_empty())
                .then(|| format!(" The values of {columns} can't all be found in {table}."))
        };
        let lacks = String::from_iter(list(&release["tables"]).iter().filter_map(lack));
        if release["left_out"] == true {
            return format!("What release {version} did to rows is left out.{lacks}");
        }
        let verb = if release["loses"] == true { "loses some of" } else { "changes" };
        let differs = match release["differs"] == true {
            true => {
                " It doesn't give them what it gave at the home, so a row may get another's id or random value."
            }
            false => "",
        };
        let ending = match lacks.is_empty() {
            true => format!(" To leave that out, add --without-release {version}."),
            false => lacks,
        };
        format!(
            "Release {version} {verb} the rows' values on their way ({effects}).{differs}{ending}"
        )
    };
    let mut lines = Vec::new();
    for release in list(&reply["releases"]) {
        if release["left_out"] == true || !list(&release["tables"]).is_empty() {
            lines.push(sentence(release));
        }
        let dropped = Vec::from_iter(list(&release["dropped"]).iter().map(table::text));
        lines.extend((!dropped.is_empty()).then(|| {
            format!(
                "Release {} dropped {}, so the newest version doesn't get those values back. \
                 To read them, export that moment.",
                release["version"],
                dropped.join(", ")
            )
        }));
    }
    lines
}

pub fn fork(reply: &Value) -> Vec<String> {
    let held_back = reply.get("held_back").map(|misfit| {
        format!(
            "The rows don't fit version {} ({}), so the copy stays at version {}. \
             It upgrades by itself once you have mended them.",
            misfit["by_version"],
            table::text(&misfit["cause"]),
            reply["schema_version"]
        )
    });
    releases(reply).into_iter().chain(held_back).collect()
}

pub fn timeline(reply: &Value) -> String {
    let mut records: Vec<_> =
        list(&reply["records"]).iter().chain(list(&reply["events"])).collect();
    records.sort_by_key(|record| record["lsn"].as_u64());
    records.dedup_by_key(|record| record["lsn"].as_u64());
    let line = |record: &&Value| {
        let region = table::text(&record["region"]);
        let what = match record["kind"].as_str().unwrap_or_default() {
            "create" => format!("created in {region}"),
            "upgrade" => format!("upgraded to version {}", record["schema_version"]),
            "check" => "checked for damage".into(),
            "seal" => "began to move".into(),
            "move" => format!("settled in {region}"),
            "write" if record["writer_version"] != 0 => {
                format!("write by version {}", record["writer_version"])
            }
            other => other.into(),
        };
        let rows = |it: &Value| format!("{}: {}", table::text(&it["table"]), counts(it));
        let schema = list(&record["schema"]).iter().map(table::text);
        let did: Vec<_> = schema.chain(list(&record["tables"]).iter().map(rows)).collect();
        let number = format!("r{}", record["lsn"]);
        json!([local(&record["time"]), number, record["snapshot"], what, did.join("; ")])
    };
    let lines: Vec<_> = records.iter().map(line).collect();
    let writes = count(reply["writes"].as_u64().unwrap_or_default(), "write");
    format!(
        "{}\n{writes} since {}.",
        draw(&["Time", "Record", "Snapshot", "What", "Effect"], &lines),
        local(&reply["start"])
    )
}

pub fn row(reply: &Value) -> String {
    let columns: Vec<_> = list(&reply["columns"]).iter().map(table::text).collect();
    let line = |change: &Value| {
        let exists = |place| !list(&change["absent"]).contains(&json!(place));
        let value = |place| change["values"].get(place).filter(|_| exists(place)).cloned();
        let values = (0..columns.len()).map(|place| value(place).unwrap_or(json!("")));
        let number = format!("r{}", change["lsn"]);
        [json!(local(&change["time"])), number.into(), change["op"].clone()]
            .into_iter()
            .chain(values)
            .collect()
    };
    let lines: Vec<Value> = list(&reply["changes"]).iter().map(line).collect();
    let headings: Vec<_> = ["Time", "Record", "Change"]
        .into_iter()
        .chain(columns.iter().map(String::as_str))
        .collect();
    match (lines.is_empty(), reply["truncated"] == true) {
        (true, _) => "History has no change to a row with that key.".into(),
        (_, true) => {
            draw(&headings, &lines) + "\nEarlier changes are left out: see them with --at."
        }
        (_, false) if reply["start"] == "replaced" => {
            draw(&headings, &lines)
                + "\nThis row may be a copy from an earlier table, in which it can't be told apart: \
                   see that table's with --at."
        }
        (_, false) => draw(&headings, &lines),
    }
}

pub fn draw(headings: &[&str], rows: &[Value]) -> String {
    table::rows(headings.iter().copied(), rows)
}

fn local(time: &Value) -> String {
    match time.as_str().and_then(|time| time.parse::<Timestamp>().ok()) {
        Some(time) => time.to_zoned(TimeZone::system()).strftime("%F %T%.3f %Z").to_string(),
        None => table::text(time),
    }
}
