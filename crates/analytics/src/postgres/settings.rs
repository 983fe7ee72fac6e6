//! What a connection remembers: `SET`, `SHOW`, `RESET` and transactions.

use datafusion::sql::sqlparser::ast::{self, Set, TransactionIsolationLevel, TransactionMode};
use pgwire::api::results::{Response, Tag};
use std::collections::HashMap;
use std::time::Duration;
use tidewater_lake::View;
use tidewater_model::{Code, Moment, Result, SnapshotId};

pub const SERVER_VERSION: &str = "16.6";
const UTF8_NAMES: [&str; 4] = ["UTF8", "UTF-8", "UNICODE", "SQL_ASCII"];
const MAX_SETTINGS: usize = 256;
const MAX_SETTING_BYTES: usize = 4096;

/// Settings that answers depend on, and that therefore can't be changed.
const FIXED: [(&str, &str); 7] = [
    ("server_version", SERVER_VERSION),
    ("server_version_num", "160006"),
    ("server_encoding", "UTF8"),
    ("timezone", "UTC"),
    ("standard_conforming_strings", "on"),
    ("max_identifier_length", "63"),
    ("transaction_read_only", "on"),
];

/// Settings that drivers change and read back, to no effect here.
const DEFAULTS: [(&str, &str); 7] = [
    ("client_encoding", "UTF8"),
    ("datestyle", "ISO, YMD"),
    ("search_path", "public"),
    ("application_name", ""),
    ("lc_collate", "C"),
    ("statement_timeout", "0"),
    ("tidewater.at", ""),
];

#[derive(Default)]
pub struct Settings {
    values: HashMap<String, String>,
    /// From `SET LOCAL`.
    transaction_values: HashMap<String, String>,
    repeatable_by_default: bool,
    transaction: Option<Transaction>,
    pub last_snapshot: Option<SnapshotId>,
}

struct Transaction {
    repeatable: bool,
    /// The newest snapshot when a repeatable transaction first asked for it.
    pinned: Option<SnapshotId>,
    /// The connection's settings when it began. A rollback undoes `SET`.
    values_before: HashMap<String, String>,
}

impl Settings {
    /// Takes libpq's `options`, such as `-c tidewater.at=4182`.
    pub fn apply_options(&mut self, options: &str) -> Result<()> {
        for (name, value) in options.split_whitespace().filter_map(|word| word.split_once('=')) {
            self.set(name.trim_start_matches("-c").trim_start_matches("--"), value, false)?;
        }
        Ok(())
    }

    pub fn moment(&self) -> Option<Moment> {
        let pinned = self.transaction.as_ref().and_then(|transaction| transaction.pinned);
        self.value("tidewater.at")?.parse().ok().or(pinned.map(Moment::Snapshot))
    }

    /// Notes the view that a statement got for `moment`.
    pub fn read(&mut self, moment: Option<Moment>, view: &View) {
        self.last_snapshot = Some(view.cut.snapshot);
        if let Some(transaction) = self.transaction.as_mut().filter(|it| it.repeatable)
            && moment.is_none()
        {
            transaction.pinned = self.last_snapshot;
        }
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        duration(self.value("statement_timeout")?).filter(|limit| !limit.is_zero())
    }

    pub fn show(&self, name: &str) -> Result<String> {
        let repeatable = self.transaction.as_ref().map(|transaction| transaction.repeatable);
        Ok(match name {
            "tidewater.snapshot" => self.last_snapshot.map(|id| id.to_string()).unwrap_or_default(),
            "transaction.isolation.level" | "transaction_isolation" => {
                let repeatable = repeatable.unwrap_or(self.repeatable_by_default);
                if repeatable { "repeatable read" } else { "read committed" }.into()
            }
            "time.zone" => "UTC".into(),
            _ => (self.value(name).map(String::from))
                .ok_or_else(|| Code::BadRequest.error(format!("there is no setting {name}")))?,
        })
    }

    /// Runs a statement for which [`is_command`] holds.
    pub fn command(&mut self, statement: &ast::Statement) -> Result<Response> {
        use ast::Statement::*;
        let done = |tag| Ok(Response::Execution(Tag::new(tag)));
        match statement {
            StartTransaction { modes, .. } => {
                let repeatable = is_repeatable(modes).unwrap_or(self.repeatable_by_default);
                let values_before = self.values.clone();
                self.transaction.get_or_insert(Transaction {
                    repeatable,
                    pinned: None,
                    values_before,
                });
                Ok(Response::TransactionStart(Tag::new("BEGIN")))
            }
            // With nothing to undo, this only has to clear the transaction's failed state.
            Rollback { savepoint: Some(_), .. } => {
                Ok(Response::TransactionStart(Tag::new("ROLLBACK")))
            }
            Commit { .. } | Rollback { .. } => {
                let commits = matches!(statement, Commit { .. });
                if let Some(undone) = self.transaction.take().filter(|_| !commits) {
                    self.values = undone.values_before;
                }
                self.transaction_values.clear();
                let tag = if commits { "COMMIT" } else { "ROLLBACK" };
                Ok(Response::TransactionEnd(Tag::new(tag)))
            }
            Set(set) => self.apply(set).and_then(|()| done("SET")),
            Reset(ast::ResetStatement { reset: ast::Reset::ConfigurationParameter(name) }) => {
                self.set(&dotted(name), "default", false).and_then(|()| done("RESET"))
            }
            Reset(_) | Discard { .. } => {
                self.values.clear();
                done("RESET")
            }
            Savepoint { .. } => done("SAVEPOINT"),
            ReleaseSavepoint { .. } => done("RELEASE"),
            _ => done("DEALLOCATE"),
        }
    }

    fn apply(&mut self, set: &Set) -> Result<()> {
        match set {
            Set::SingleAssignment { scope, variable, values, .. } => {
                let values: Vec<_> = values.iter().map(plain).collect();
                let local = *scope == Some(ast::ContextModifier::Local);
                self.set(&dotted(variable), &values.join(", "), local)
            }
            Set::SetTimeZone { value, local } => self.set("timezone", &plain(value), *local),
            Set::SetTransaction { modes, session, .. } => {
                match (is_repeatable(modes), &mut self.transaction) {
                    (Some(repeatable), _) if *session => self.repeatable_by_default = repeatable,
                    (Some(repeatable), Some(transaction)) => transaction.repeatable = repeatable,
                    _ => {}
                }
                Ok(())
            }
            Set::SetNames { .. } | Set::SetNamesDefault {} => Ok(()),
            _ => Err(Code::BadRequest.error("write it as SET name = 'value'")),
        }
    }

    fn set(&mut self, name: &str, value: &str, local: bool) -> Result<()> {
        let name = name.to_ascii_lowercase();
        let reset = value.is_empty() || value.eq_ignore_ascii_case("default");
        if !reset {
            check(&name, value)?;
        }
        self.transaction_values.remove(&name);
        let values = if local { &mut self.transaction_values } else { &mut self.values };
        if values.len() >= MAX_SETTINGS || name.len() + value.len() > MAX_SETTING_BYTES {
            return Err(Code::TooLarge.error("the connection has too many settings, or too long"));
        }
        let default = built_in(&name).unwrap_or_default();
        if !local || self.transaction.is_some() {
            values.insert(name, if reset { default } else { value }.into());
        }
        Ok(())
    }

    fn value(&self, name: &str) -> Option<&str> {
        let set = self.transaction_values.get(name).or(self.values.get(name));
        set.map(String::as_str).or(built_in(name))
    }
}

pub fn is_command(statement: &ast::Statement) -> bool {
    use ast::Statement::*;
    matches!(
        statement,
        StartTransaction { .. }
            | Commit { .. }
            | Rollback { .. }
            | Savepoint { .. }
            | ReleaseSavepoint { .. }
            | Set(_)
            | Reset(_)
            | Discard { .. }
            | Deallocate { .. }
            | Close { .. }
    )
}

fn built_in(name: &str) -> Option<&'static str> {
    FIXED.iter().chain(&DEFAULTS).find(|setting| setting.0 == name).map(|setting| setting.1)
}

fn check(name: &str, value: &str) -> Result<()> {
    let refuse = |why: String| Err(Code::BadRequest.error(why));
    let fixed = FIXED.iter().find(|setting| setting.0 == name);
    match (name, fixed) {
        ("tidewater.at", _) => value.parse::<Moment>().map(drop),
        ("statement_timeout", _) if duration(value).is_none() => {
            refuse(format!("{value:?} is not a time limit: give milliseconds, or one like '30s'"))
        }
        ("client_encoding", _) if !UTF8_NAMES.iter().any(|it| it.eq_ignore_ascii_case(value)) => {
            refuse("text is always sent as UTF8: convert it in the client".into())
        }
        ("search_path", _) if value.contains("history") => {
            refuse("the search path can't be changed: write history.TABLE".into())
        }
        (_, Some((_, only))) if !only.eq_ignore_ascii_case(value.trim_start_matches("Etc/")) => {
            refuse(format!("{name} is always {only}, so that a query has one answer"))
        }
        _ if name.starts_with("tidewater.") => {
            refuse(format!("{name} can't be set: tidewater.at picks the moment"))
        }
        _ => Ok(()),
    }
}

fn duration(text: &str) -> Option<Duration> {
    let milliseconds = text.parse().map(Duration::from_millis).ok();
    milliseconds.or_else(|| text.parse::<jiff::SignedDuration>().ok()?.try_into().ok())
}

fn is_repeatable(modes: &[TransactionMode]) -> Option<bool> {
    use TransactionIsolationLevel::{ReadCommitted, ReadUncommitted};
    modes.iter().find_map(|mode| match mode {
        TransactionMode::IsolationLevel(level) => {
            Some(!matches!(level, ReadCommitted | ReadUncommitted))
        }
        TransactionMode::AccessMode(_) => None,
    })
}

fn dotted(name: &ast::ObjectName) -> String {
    let parts = name.0.iter().filter_map(|part| Some(part.as_ident()?.value.as_str()));
    parts.collect::<Vec<_>>().join(".")
}

fn plain(value: &ast::Expr) -> String {
    match value {
        ast::Expr::Value(it) => it.value.clone().into_string().unwrap_or_else(|| it.to_string()),
        ast::Expr::Identifier(word) => word.value.clone(),
        other => other.to_string(),
    }
}
