//! What a connection remembers: `SET`, `SHOW` and `RESET`.

use super::transaction::Transaction;
use datafusion::sql::sqlparser::ast::{self, Set, TransactionIsolationLevel, TransactionMode};
use pgwire::messages::response::TransactionStatus;
use std::collections::HashMap;
use std::time::Duration;
use tidewater_lake::View;
use tidewater_model::{Code, Moment, Result, SnapshotId};

pub const SERVER_VERSION: &str = "16.6";
const UTF8_NAMES: [&str; 4] = ["UTF8", "UTF-8", "UNICODE", "SQL_ASCII"];
const ISOLATION: &str = "default_transaction_isolation";
const WITHOUT_ERASED: &str = "tidewater.without_erased";
/// The settings that can change, and whose changes the protocol announces.
const REPORTED: [&str; 2] = ["application_name", "DateStyle"];
const MAX_SETTINGS: usize = 256;
const MAX_SETTING_BYTES: usize = 4096;

/// Settings that answers depend on, and that therefore can't be changed.
const FIXED: [(&str, &str); 9] = [
    ("jit", "off"),
    ("default_table_access_method", "heap"),
    ("server_version", SERVER_VERSION),
    ("server_version_num", "160006"),
    ("server_encoding", "UTF8"),
    ("timezone", "UTC"),
    ("standard_conforming_strings", "on"),
    ("max_identifier_length", "63"),
    ("transaction_read_only", "on"),
];

/// Settings that drivers change and read back, to no effect here.
const DEFAULTS: [(&str, &str); 10] = [
    (ISOLATION, "read committed"),
    ("intervalstyle", "postgres"),
    ("client_encoding", "UTF8"),
    ("datestyle", "ISO, YMD"),
    ("search_path", "public"),
    ("application_name", ""),
    ("lc_collate", "C"),
    ("statement_timeout", "0"),
    ("tidewater.at", ""),
    (WITHOUT_ERASED, "off"),
];

#[derive(Default)]
pub struct Settings {
    /// What the client connected with, and `RESET` goes back to.
    at_start: HashMap<String, String>,
    reported: HashMap<&'static str, String>,
    pub transaction: Transaction,
    /// What the last query of the app's tables read. A read at a time has none.
    pub last_snapshot: Option<SnapshotId>,
    /// What the first query of this cycle that named no moment has read.
    pub newest_read: Option<View>,
}

impl Settings {
    /// Takes the startup message's parameters, among them libpq's `options`.
    pub fn start(&mut self, parameters: &HashMap<String, String>) -> Result<()> {
        let options = parameters.get("options").map(|options| settings_in(options)).transpose()?;
        // Drivers send their machine's zone and encoding unasked, and heed what they are told back.
        let ignored = ["user", "database", "options", "replication", "timezone", "client_encoding"];
        let named = parameters.iter().map(|(name, value)| (name.to_lowercase(), value.clone()));
        let named = named.filter(|(name, _)| !ignored.contains(&&**name));
        for (name, value) in options.into_iter().flatten().chain(named) {
            self.set(&name, &value, false)?;
        }
        self.at_start = std::mem::take(&mut self.transaction.values.session);
        // The greeting has them.
        self.unreported();
        Ok(())
    }

    /// The announced settings that have changed since this was last asked.
    pub fn unreported(&mut self) -> Vec<(&'static str, String)> {
        let now = REPORTED.map(|name| (name, self.show(&name.to_lowercase()).unwrap_or_default()));
        let is_new = |(name, value): &(_, String)| {
            self.reported.insert(*name, value.clone()).as_ref() != Some(value)
        };
        now.into_iter().filter(is_new).collect()
    }

    pub fn moment(&self) -> Option<Moment> {
        let own = self.transaction.imported.or(self.transaction.pinned.map(Moment::Snapshot));
        self.value("tidewater.at")?.parse().ok().or(own)
    }

    pub fn is_without_erased(&self) -> bool {
        self.value(WITHOUT_ERASED).and_then(truth) == Some(true)
    }

    /// Keeps a repeatable transaction at the view that a statement got for `moment`.
    pub fn pin(&mut self, moment: Option<Moment>, view: &View) {
        if self.is_repeatable() && moment.is_none() {
            self.transaction.pinned = Some(view.cut.snapshot);
            self.newest_read = Some(*view);
        }
    }

    /// What `SET TRANSACTION SNAPSHOT` takes, to read the same moment on another connection.
    pub fn exported_snapshot(&self) -> Result<String> {
        let picked = self.value("tidewater.at").filter(|it| !it.is_empty()).map(String::from);
        let picked = picked.or(self.transaction.imported.map(|it| it.to_string()));
        picked.or(self.transaction.pinned.map(|it| it.to_string())).ok_or_else(|| {
            Code::BadRequest.error("only a REPEATABLE READ transaction has a snapshot to export")
        })
    }

    fn is_repeatable(&self) -> bool {
        let by_default = || self.value(ISOLATION).and_then(level_is_repeatable) == Some(true);
        self.transaction.repeatable.unwrap_or_else(by_default)
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        duration(self.value("statement_timeout")?).filter(|limit| !limit.is_zero())
    }

    pub fn show(&self, name: &str) -> Result<String> {
        Ok(match name {
            "tidewater.snapshot" => self.last_snapshot.map(|id| id.to_string()).unwrap_or_default(),
            "transaction.isolation.level" | "transaction_isolation" => {
                level(self.is_repeatable()).into()
            }
            "time.zone" => "UTC".into(),
            _ => (self.value(name).map(String::from))
                .ok_or_else(|| Code::BadRequest.error(format!("there is no setting {name}")))?,
        })
    }

    pub fn begin(&mut self, repeatable: Option<bool>) {
        if self.transaction.status == TransactionStatus::Idle {
            let repeatable = repeatable.unwrap_or(self.is_repeatable());
            self.transaction.repeatable = Some(repeatable);
            self.transaction.status = TransactionStatus::Transaction;
        }
    }

    pub fn reset_all(&mut self) {
        self.transaction.values = Default::default();
    }

    /// Runs a command that touches only settings, and gives its tag.
    pub fn command(&mut self, statement: &ast::Statement) -> Result<&'static str> {
        use ast::Statement::*;
        match statement {
            StartTransaction { modes, .. } => {
                // Drivers send a `BEGIN` of their own before the user's.
                if let Some(repeatable) = is_repeatable(modes) {
                    self.set("transaction_isolation", level(repeatable), false)?;
                }
                self.begin(self.transaction.repeatable);
                Ok("BEGIN")
            }
            Savepoint { name } => self.transaction.save(&name.value).map(|()| "SAVEPOINT"),
            ReleaseSavepoint { name } => self.transaction.release(&name.value).map(|()| "RELEASE"),
            Rollback { savepoint: Some(name), .. } => {
                self.transaction.roll_back_to(&name.value).map(|()| "ROLLBACK")
            }
            Set(set) => self.apply(set).map(|()| "SET"),
            Reset(ast::ResetStatement { reset: ast::Reset::ConfigurationParameter(name) }) => {
                self.set(&dotted(name), "default", false).map(|()| "RESET")
            }
            Reset(_) => {
                self.reset_all();
                Ok("RESET")
            }
            other => Err(Code::BadRequest.error(format!("{other} changes no setting"))),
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
            Set::SetTransaction { snapshot: None, modes, session } => {
                let name = if *session { ISOLATION } else { "transaction_isolation" };
                is_repeatable(modes).map_or(Ok(()), |it| self.set(name, level(it), false))
            }
            Set::SetTransaction { snapshot: Some(moment), .. } => {
                let moment = moment.clone().into_string().unwrap_or_default();
                self.set("tidewater.at", &moment, true)?;
                self.transaction.imported = moment.parse().ok();
                Ok(())
            }
            Set::SetNames { charset_name, .. } => {
                self.set("client_encoding", &charset_name.value, false)
            }
            Set::SetNamesDefault {} => Ok(()),
            _ => Err(Code::BadRequest.error("write it as SET name = 'value'")),
        }
    }

    fn set(&mut self, name: &str, value: &str, local: bool) -> Result<()> {
        let name = name.to_ascii_lowercase();
        let value = match value.eq_ignore_ascii_case("default") {
            true => self.default_of(&name).unwrap_or_default().to_owned(),
            false if value.is_empty() => built_in(&name).unwrap_or_default().into(),
            false => check(&name, value).map(|()| value.into())?,
        };
        if name == "transaction_isolation" {
            if self.transaction.pinned.is_some() && level_is_repeatable(&value) == Some(false) {
                return Err(Code::BadRequest
                    .error("the transaction already reads one snapshot: end it first"));
            }
            self.transaction.repeatable = level_is_repeatable(&value);
            return Ok(());
        }
        let values = &mut self.transaction.values;
        values.local.remove(&name);
        let values = if local { &mut values.local } else { &mut values.session };
        if values.len() >= MAX_SETTINGS || name.len() + value.len() > MAX_SETTING_BYTES {
            return Err(Code::TooLarge.error("the connection has too many settings, or too long"));
        }
        values.insert(name, value);
        Ok(())
    }

    fn value(&self, name: &str) -> Option<&str> {
        let values = &self.transaction.values;
        let set = values.local.get(name).or(values.session.get(name));
        set.map(String::as_str).or(self.default_of(name))
    }

    fn default_of(&self, name: &str) -> Option<&str> {
        self.at_start.get(name).map(String::as_str).or(built_in(name))
    }
}

/// Reads `-c name=value` and `--name=value`. A backslash keeps the next letter in its word.
fn settings_in(options: &str) -> Result<Vec<(String, String)>> {
    let (mut words, mut letters) = (vec![String::new()], options.chars());
    while let Some(letter) = letters.next() {
        match letter {
            space if space.is_whitespace() => words.push(String::new()),
            '\\' => words.last_mut().expect("there is one").extend(letters.next()),
            other => words.last_mut().expect("there is one").push(other),
        }
    }
    let setting = |word: &String| {
        let bare = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
        let pair = bare.split_once('=').map(|(name, it)| (name.replace('-', "_"), it.into()));
        pair.ok_or_else(|| {
            Code::BadRequest.error(format!("write the option {word:?} as -c name=value"))
        })
    };
    words.iter().filter(|word| !["", "-c"].contains(&word.as_str())).map(setting).collect()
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
            | UNLISTEN { .. }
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
        (WITHOUT_ERASED, _) if truth(value).is_none() => {
            refuse(format!("{name} is on or off, not {value:?}"))
        }
        (WITHOUT_ERASED, _) => Ok(()),
        ("statement_timeout", _) if duration(value).is_none() => {
            refuse(format!("{value:?} is not a time limit: give milliseconds, or one like '30s'"))
        }
        ("client_encoding", _) if !UTF8_NAMES.iter().any(|it| it.eq_ignore_ascii_case(value)) => {
            refuse("text is always sent as UTF8: convert it in the client".into())
        }
        ("datestyle", _) if !value.to_ascii_uppercase().starts_with("ISO") => {
            refuse("dates are always sent in the style ISO: use to_char for another".into())
        }
        ("intervalstyle", _) if !value.eq_ignore_ascii_case("postgres") => {
            refuse("intervals are always sent in the style postgres".into())
        }
        (ISOLATION | "transaction_isolation", _) if level_is_repeatable(value).is_none() => {
            refuse(format!("{value:?} is not an isolation level, such as 'repeatable read'"))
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

fn truth(text: &str) -> Option<bool> {
    match &*text.to_ascii_lowercase() {
        "on" | "true" | "yes" | "1" => Some(true),
        "off" | "false" | "no" | "0" => Some(false),
        _ => None,
    }
}

fn duration(text: &str) -> Option<Duration> {
    let milliseconds = text.parse().map(Duration::from_millis).ok();
    milliseconds.or_else(|| text.parse::<jiff::SignedDuration>().ok()?.try_into().ok())
}

fn level(repeatable: bool) -> &'static str {
    if repeatable { "repeatable read" } else { "read committed" }
}

fn level_is_repeatable(level: &str) -> Option<bool> {
    match &*level.to_ascii_lowercase() {
        "repeatable read" | "serializable" => Some(true),
        "read committed" | "read uncommitted" => Some(false),
        _ => None,
    }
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
