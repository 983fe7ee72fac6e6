//! Phones that pull into a file, each time at another node. The file is then judged as a read at the
//! home is, so it must be whole, and have every write that was acknowledged.

use super::{Workload, files};
use crate::record::{Answer, Call, Look, Moment, Table, Via, failure};
use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use rand::prelude::*;
use reqwest::Method;
use rusqlite::types::Value as Cell;
use rusqlite::{Connection, params_from_iter};
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::atomic::Ordering::SeqCst;
use tempfile::NamedTempFile;
use tidewater_dev::send;

const PULLS: usize = 40;
const TIMEOUT_SECONDS: u64 = 10;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Line {
    Snapshot { schema: Schema },
    Delete { table: u32, keys: Vec<Vec<Value>> },
    Rows { table: u32, rows: Vec<Vec<Value>> },
    End { database: String, cursor: String },
    Error { code: String, message: String },
}

#[derive(Default, Deserialize)]
struct Schema {
    tables: Vec<FileTable>,
}

#[derive(Deserialize)]
struct FileTable {
    id: u32,
    name: String,
    sql: String,
    columns: Vec<Column>,
    key: Vec<u32>,
}

#[derive(Deserialize)]
struct Column {
    id: u32,
    name: String,
}

struct Phone {
    pull: Value,
    schema: Schema,
    file: NamedTempFile,
}

impl Workload {
    /// Up to 0.4.1, Tidewater had no such call.
    pub fn can_phones_pull(&self) -> bool {
        let path = format!("/db/{}/sync/pull", self.header.databases[0]);
        let pull = self.nodes[0].1.prepare(Method::POST, &path).json(&json!({}));
        !send(pull).is_err_and(|failure| failure.status == 404)
    }

    pub(super) fn sync_a_phone(&self, rng: &mut StdRng) {
        if self.phones_wait.load(SeqCst) {
            return self.rest(rng, 600);
        }
        let (db, behind) = (self.any_database(rng), rng.random_range(0..2));
        let file = NamedTempFile::new().expect("the disk has room");
        let mut phone = Phone { pull: json!({}), schema: Schema::default(), file };
        for _ in (0..PULLS).take_while(|_| self.goes_on()) {
            let number = self.newest_version().saturating_sub(behind).max(1);
            let (path, version) = (format!("/db/{db}/schema/{number}/sync/pull"), Some(number));
            let look = Look { db: Some(db.clone()), at: Moment::Now, version, via: Via::Sync };
            let _ = self.ask_any(rng, TIMEOUT_SECONDS, Call::Look(look), |client| {
                let reply = send(client.prepare(Method::POST, &path).json(&phone.pull))?.text()?;
                let lines = reply.lines().map(serde_json::from_str).collect::<Result<Vec<_>, _>>();
                let lines = lines.map_err(|error| failure("UNREADABLE", error))?;
                if let Some(Line::Error { code, message }) = lines.last() {
                    return Err(failure(code, message));
                }
                let rows = phone.take(lines).map(Answer::Rows);
                rows.map_err(|error| failure("UNREADABLE", format!("{error:#}")))
            });
            self.rest(rng, 600);
        }
    }
}

impl Phone {
    fn take(&mut self, lines: Vec<Line>) -> Result<Table> {
        let (file, mut conflict) = (Connection::open(&self.file)?, "ABORT");
        file.execute_batch("PRAGMA synchronous = OFF; BEGIN")?;
        for line in lines {
            match line {
                Line::Snapshot { schema } => {
                    let drops =
                        self.schema.tables.iter().map(|it| format!("DROP TABLE {}", it.name));
                    let mut all = drops.chain(schema.tables.iter().map(|it| it.sql.clone()));
                    all.try_for_each(|sql| file.execute_batch(&sql))?;
                    (self.schema, conflict) = (schema, "REPLACE");
                }
                Line::Delete { table, keys } => {
                    let FileTable { name, columns, key, .. } = self.table(table)?;
                    let key = key.iter().filter_map(|id| columns.iter().find(|it| it.id == *id));
                    let test =
                        Vec::from_iter(key.map(|it| format!("{} = ?", it.name))).join(" AND ");
                    run_for_each(&file, &format!("DELETE FROM {name} WHERE {test}"), &keys)?;
                }
                Line::Rows { table, rows } => {
                    let FileTable { name, columns, .. } = self.table(table)?;
                    let names = Vec::from_iter(columns.iter().map(|it| &*it.name)).join(", ");
                    let values = vec!["?"; columns.len()].join(", ");
                    let insert =
                        format!("INSERT OR {conflict} INTO {name}({names}) VALUES ({values})");
                    run_for_each(&file, &insert, &rows)?;
                }
                Line::End { database, cursor } => {
                    file.execute_batch("COMMIT")?;
                    self.pull = json!({"database": database, "cursor": cursor});
                    return files::look(self.file.path());
                }
                Line::Error { .. } => break,
            }
        }
        bail!("the reply has no end")
    }

    fn table(&self, id: u32) -> Result<&FileTable> {
        self.schema.tables.iter().find(|it| it.id == id).context("the schema lacks a table")
    }
}

fn run_for_each(file: &Connection, sql: &str, rows: &[Vec<Value>]) -> Result<()> {
    let mut statement = file.prepare(sql)?;
    for row in rows {
        statement.execute(params_from_iter(row.iter().map(cell).collect::<Result<Vec<_>>>()?))?;
    }
    Ok(())
}

fn cell(value: &Value) -> Result<Cell> {
    let under = |class: &str| value[class].as_str();
    Ok(match value {
        Value::Null => Cell::Null,
        Value::String(text) => Cell::Text(text.clone()),
        _ if let Some(number) = value.as_i64() => Cell::Integer(number),
        _ if let Some(digits) = under("int") => Cell::Integer(digits.parse()?),
        _ if let Some(digits) = under("real") => Cell::Real(digits.parse()?),
        _ if let Some(bytes) = under("blob") => Cell::Blob(BASE64_STANDARD.decode(bytes)?),
        _ => bail!("{value} is no value that the workload writes"),
    })
}
