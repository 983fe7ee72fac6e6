//! Exports a database, reads the file with SQLite, and imports it with the `tidewater` command.

use super::Workload;
use crate::app;
use crate::record::{Answer, Call, Fork, Import, Look, Moment, Table, Via, blob, failure};
use anyhow::{Result, ensure};
use rand::prelude::*;
use reqwest::Method;
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::Command;
use tidewater_dev::{Client, Failure, send};

const TIMEOUT_SECONDS: u64 = 20;

impl Workload {
    pub(super) fn import_now_and_then(&self, rng: &mut StdRng) {
        self.rest(rng, 3_000);
        self.export_and_import(rng);
    }

    /// The imported database is then used as a fork is. Says whether that got to its end.
    pub(super) fn export_and_import(&self, rng: &mut StdRng) -> bool {
        let mut fork = self.next_fork(rng);
        let (source, file) = (&fork.source, self.file_of(&fork));
        let look = Look { db: Some(source.clone()), at: fork.at, version: None, via: Via::Export };
        let exported = self.ask_any(rng, TIMEOUT_SECONDS, Call::Look(look), |client| {
            export(client, source, fork.at, &file).map(Answer::Rows)
        });
        let is_restored = exported.is_ok_and(|answer| {
            let Answer::Rows(table) = answer else { return false };
            let (tip, version) = (table.tip(), table.version());
            let into_app = version == self.newest_version() && rng.random_ratio(2, 3);
            if !into_app {
                let padded = Connection::open(&file).and_then(|it| it.execute_batch(app::PAD));
                padded.expect("a file that was just read can be written");
            }
            fork.import = Some(Import { tip, version, into_app });
            self.make_and_restore(rng, &fork)
        });
        let _ = std::fs::remove_file(file);
        is_restored
    }

    pub(super) fn import(&self, client: &Client, fork: &Fork, region: &str) -> Result<(), Failure> {
        let mut command = Command::new(&self.tools().program);
        command.args(["db", "create", &fork.name, "--region", region, "--url", &client.url]);
        command.arg("--from").arg(self.file_of(fork)).env("TIDEWATER_TOKEN", &self.tools().token);
        if fork.import.is_some_and(|import| import.into_app) {
            command.args(["--app", &self.header.app]);
        }
        let output = command.output().map_err(|error| failure("UNREADABLE", error))?;
        let said = String::from_utf8_lossy(&output.stderr);
        if output.status.success() { Ok(()) } else { Err(refusal(said.trim())) }
    }

    fn file_of(&self, fork: &Fork) -> PathBuf {
        self.tools().folder.join(format!("{}.sqlite", fork.name))
    }
}

/// What a person would take the command's last words to mean.
fn refusal(said: &str) -> Failure {
    let named = said.strip_suffix(')').and_then(|said| said.rsplit_once('(')).map(|it| it.1);
    let code = match named.filter(|code| code.chars().all(|it| it == '_' || it.is_uppercase())) {
        Some("OUTCOME_UNKNOWN") | None if said.contains("was not imported") => "UNAVAILABLE",
        Some(code) => code,
        None if said.contains("outcome is unknown") => "OUTCOME_UNKNOWN",
        None if said.contains("can't reach") => "UNAVAILABLE",
        None => "UNREADABLE",
    };
    failure(code, said)
}

fn export(client: &Client, db: &str, at: Moment, file: &Path) -> Result<Table, Failure> {
    let at = at.to_json().unwrap_or(json!("now")).to_string();
    let request = client.prepare(Method::GET, &format!("/v1/history/{db}/export"));
    let bytes = send(request.query(&[("at", at.trim_matches('"'))]))?.bytes()?;
    std::fs::write(file, bytes).expect("the cluster's disk has room");
    look(file).map_err(|error| failure("UNREADABLE", format!("{error:#}")))
}

pub(super) fn look(file: &Path) -> Result<Table> {
    let sqlite = Connection::open(file)?;
    let verdict: String = sqlite.query_row("PRAGMA integrity_check", [], |row| row.get(0))?;
    ensure!(verdict == "ok", "the file is damaged: {verdict}");
    let mut statement = sqlite.prepare(&app::look_in(None))?;
    let columns: Vec<String> = statement.column_names().map(Into::into).collect();
    let cells =
        |row: &rusqlite::Row| (0..columns.len()).map(|at| row.get_ref(at).map(value)).collect();
    let rows = statement.query_map([], cells)?.collect::<Result<_, _>>()?;
    Ok(Table { snapshot: None, columns, rows })
}

fn value(cell: ValueRef) -> Value {
    match cell {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => json!(number),
        ValueRef::Real(number) => json!(number),
        ValueRef::Text(text) => json!(String::from_utf8_lossy(text)),
        ValueRef::Blob(bytes) => blob(bytes),
    }
}
