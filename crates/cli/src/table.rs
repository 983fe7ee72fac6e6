//! JSON as text for people. Stored text is shown, never obeyed: control characters are escaped.

use base64::Engine;
use bytesize::ByteSize;
use comfy_table::{Cell, CellAlignment, Table, TableComponent, presets};
use serde_json::Value;
use serde_json::value::RawValue;
use std::collections::HashMap;
use tidewater_client::json;

/// A query's result. Numbers line up on the right.
pub fn rows<'a>(columns: impl IntoIterator<Item = &'a str>, rows: &[Value]) -> String {
    let cells = |row: &Value| list(row).iter().map(|value| cell(value, text(value))).collect();
    draw(columns, rows.iter().map(cells))
}

/// The same for the `rows` of a reply's text. Each number keeps all of its digits.
pub fn exact_rows<'a>(
    columns: impl IntoIterator<Item = &'a str>,
    reply: &str,
) -> serde_json::Result<String> {
    let fields: HashMap<String, &RawValue> = serde_json::from_str(reply)?;
    let rows: Vec<Vec<&RawValue>> =
        serde_json::from_str(fields.get("rows").map_or("[]", |it| it.get()))?;
    let exact = |raw: &&RawValue| {
        let value = json::parse(raw.get())?;
        Ok(cell(&value, if value.is_number() { raw.get().into() } else { text(&value) }))
    };
    let cells = rows.iter().map(|row| row.iter().map(exact).collect());
    Ok(draw(columns, cells.collect::<serde_json::Result<Vec<_>>>()?.into_iter()))
}

/// A list of objects, with a heading and a key for each column.
pub fn records(columns: &[(&str, &str)], records: &Value) -> String {
    let cells = |record: &Value| {
        columns.iter().map(|(_, key)| cell(&record[key], field(record, key))).collect()
    };
    draw(columns.iter().map(|(heading, _)| *heading), list(records).iter().map(cells))
}

/// One object, with a label and a key for each line.
pub fn properties(lines: &[(&str, &str)], record: &Value) -> String {
    let width = lines.iter().map(|(label, _)| label.len()).max().unwrap_or_default();
    let line = |(label, key): &(&str, &str)| format!("{label:width$}  {}", field(record, key));
    lines.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// A field of a management reply. A key's ending gives its unit.
pub fn field(record: &Value, key: &str) -> String {
    match (&record[key], record[key].as_f64()) {
        (Value::Null, _) => "-".into(),
        (Value::Bool(truth), _) => if *truth { "yes" } else { "no" }.into(),
        (Value::Array(items), _) => items.iter().map(text).collect::<Vec<_>>().join(", "),
        (_, Some(bytes)) if key.ends_with("_bytes") => ByteSize(bytes as u64).to_string(),
        (_, Some(seconds)) if key.ends_with("_seconds") => format!("{seconds:.1} s"),
        (value, Some(number)) if value.is_f64() => format!("{number:.0}"),
        (value, _) => text(value),
    }
}

/// A value from a database.
pub fn text(value: &Value) -> String {
    match value {
        Value::Null => "NULL".into(),
        Value::String(text) => escape(text),
        Value::Object(blob) if blob.contains_key("base64") => {
            let encoded = blob["base64"].as_str().unwrap_or_default().trim_end_matches('=');
            let bytes = base64::engine::general_purpose::STANDARD_NO_PAD.decode(encoded);
            let hex: String =
                bytes.unwrap_or_default().iter().map(|b| format!("{b:02x}")).collect();
            match value["type"] == "text" {
                true => format!("CAST(x'{hex}' AS TEXT)"),
                false => format!("x'{hex}'"),
            }
        }
        infinite if infinite["real"].is_string() => text(&infinite["real"]),
        other => other.to_string(),
    }
}

pub fn escape(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() && character != '\n' {
            true => shown.extend(character.escape_default()),
            false => shown.push(character),
        }
    }
    shown
}

/// The items of an array, or none.
pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// Such as `1 row` or `2 rows`.
pub fn count(number: impl Into<Value>, noun: &str) -> String {
    let number = number.into();
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

fn cell(value: &Value, text: String) -> Cell {
    let alignment = if value.is_number() { CellAlignment::Right } else { CellAlignment::Left };
    Cell::new(text).set_alignment(alignment)
}

fn draw<'a>(
    headings: impl IntoIterator<Item = &'a str>,
    rows: impl Iterator<Item = Vec<Cell>>,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(headings.into_iter().map(escape)).add_rows(rows);
    table.set_style(TableComponent::HeaderLines, '─');
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn values_keep_their_types_and_cannot_drive_the_terminal() {
        let found = [json!([7, "a\u{1b}[2J", null]), json!([1.0, "", {"base64": "AP8"}])];
        let drawn = rows(["n", "text", "other"], &found);
        let lines: Vec<_> = drawn.lines().collect();
        assert_eq!(lines[2..], ["  7  a\\u{1b}[2J  NULL", "1.0              x'00ff'"]);
    }
}
