//! `tidewater schema publish --dry-run`. It fails if publishing would, or if any sampled database does.

use crate::migrations::Migration;
use crate::remote::Remote;
use crate::schema::Publish;
use crate::table::{self, count, field, list};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidewater_client::Failure;

pub fn run(publish: &Publish, remote: &Remote) -> Result<()> {
    let (migrations, published) = publish.migrations(remote)?;
    let had = published.len() as u32;
    let reply = ask(publish, (&migrations, had), publish.sample, remote)?;
    remote.show(&reply, forecast)?;
    let failed = failures(&reply).len();
    ensure!(failed == 0, "the upgrade would fail on {}", count(failed, "sampled database"));
    Ok(())
}

/// The forecast for an app that `had` so many of these migrations, or why one would be refused.
pub fn ask(
    publish: &Publish,
    (migrations, had): (&[Migration], u32),
    sample: Option<u32>,
    remote: &Remote,
) -> Result<Value> {
    let versions =
        migrations.iter().map(|m| publish.body(m, had, m.version as usize == migrations.len()));
    let body = json!({"versions": versions.collect::<Vec<_>>(), "sample": sample});
    let reply = remote.post(&format!("/v1/apps/{}/dry-run", publish.app), body)?;
    match migrations.iter().find(|m| reply["refused"]["version"] == m.version) {
        Some(migration) => {
            Err(Failure::new(200, &reply["refused"])).context(migration.file.display().to_string())
        }
        None => Ok(reply),
    }
}

fn failures(reply: &Value) -> Vec<Value> {
    list(&reply["sample"]).iter().filter(|trial| !trial["cause"].is_null()).cloned().collect()
}

fn forecast(reply: &Value) -> String {
    let mut parts = vec![match list(&reply["would_publish"]) {
        [] => "There is nothing new to publish.".to_owned(),
        [version] => format!("This would publish version {version}. Nothing was changed."),
        [first, .., last] => {
            format!("This would publish versions {first} to {last}. Nothing was changed.")
        }
    }];
    parts.extend(list(&reply["versions"]).iter().map(outlook));
    let (sample, failed) = (list(&reply["sample"]), failures(reply));
    if !sample.is_empty() {
        let rows: u64 = sample.iter().filter_map(|trial| trial["rows_changed"].as_u64()).sum();
        parts.push(format!(
            "Tried on {}: {} would upgrade, changing {}, and {} would fail.",
            count(sample.len(), "database"),
            sample.len() - failed.len(),
            count(rows, "row"),
            failed.len()
        ));
    }
    parts.extend(changed_values(sample));
    if !failed.is_empty() {
        let columns =
            [("Database", "database"), ("Fails at", "failed_version"), ("Cause", "cause")];
        parts.push(table::records(&columns, &failed.into()));
    }
    if !list(&reply["not_tried"]).is_empty() {
        let columns = [("Not tried", "database"), ("Reason", "reason")];
        parts.push(table::records(&columns, &reply["not_tried"]));
    }
    if !list(&reply["groups_not_answering"]).is_empty() {
        parts
            .push(format!("These groups didn't answer: {}.", field(reply, "groups_not_answering")));
    }
    parts.join("\n\n")
}

fn changed_values(sample: &[Value]) -> Option<String> {
    let mut rows = Vec::new();
    for trial in sample {
        for value in list(&trial["values"]) {
            let [before, after] =
                ["before", "after"].map(|it| value[it].as_str().unwrap_or("no row"));
            let column = value["column"].as_str().unwrap_or_default();
            rows.push(json!([
                trial["database"],
                value["table"],
                value["key"],
                column,
                before,
                after
            ]));
        }
    }
    let headings = ["For example", "Table", "Key", "Column", "Before", "After"];
    (!rows.is_empty()).then(|| table::rows(headings, &rows))
}

fn outlook(version: &Value) -> String {
    if version["retired"] == true {
        return format!(
            "Version {} would be retired, and its clients refused.",
            version["version"]
        );
    }
    let mut text = format!("Version {}", version["version"]);
    for (key, label) in [("sees", "sees"), ("differences", "note"), ("risks", "risk")] {
        for line in list(&version[key]) {
            text += &format!("\n  {label}  {}", table::text(line));
        }
    }
    text
}
