//! The pragmas that clients may send, and the settings that a session carries between requests.

use crate::shape::STORED_PRAGMAS;
use crate::sqlite::Handle;
use rusqlite::limits::Limit;
use tidewater_sqlite::text::is_on;

/// Switches that a session may set, each with its default.
const SWITCHES: [(&str, bool); 8] = [
    ("foreign_keys", true),
    ("automatic_index", true),
    ("case_sensitive_like", false),
    ("legacy_alter_table", false),
    ("query_only", false),
    ("read_uncommitted", false),
    ("recursive_triggers", false),
    ("reverse_unordered_selects", false),
];
pub const FOREIGN_KEYS: Switch = Switch(0);
const CASE_SENSITIVE_LIKE: Switch = Switch(2);
pub const QUERY_ONLY: Switch = Switch(4);
const REVERSE_UNORDERED_SELECTS: Switch = Switch(7);

/// These only report, with or without an argument.
const REPORTS: &str = "collation_list compile_options data_version database_list \
    foreign_key_check foreign_key_list freelist_count function_list index_info index_list \
    index_xinfo integrity_check module_list page_count pragma_list quick_check table_info \
    table_list table_xinfo wal_checkpoint";

/// These tune files and caches, which are Tidewater's business. Setting one changes nothing.
const TUNING: &str = "auto_vacuum cache_size cache_spill cell_size_check checkpoint_fullfsync \
    encoding fullfsync page_size synchronous temp_store trusted_schema";
/// The same, but SQLite answers with the setting.
const ECHOED_TUNING: &str = "analysis_limit busy_timeout journal_mode journal_size_limit \
    locking_mode max_page_count mmap_size secure_delete threads wal_autocheckpoint";

/// These may be read but not set.
const FIXED: &str = "count_changes full_column_names ignore_check_constraints schema_version \
    short_column_names writable_schema";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Switch(usize);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Handling {
    Read,
    Write,
    /// A write that reaches the lake as part of the schema.
    Store,
    /// Do nothing.
    Skip,
    /// Answer as if the pragma had no value.
    Echo(&'static str),
    Set(Switch, bool),
    /// It lasts until the next commit, so it is no part of the session.
    DeferForeignKeys(bool),
    /// Ends the refusal of indexes that have [stale entries](crate::stale_entries).
    TrustIndexes,
    /// Lets a withdrawal drop what clients wrote to its release's [additions](crate::upgrade::additions).
    AbandonWrites,
}

impl Handling {
    pub fn is_left_to_sqlite(self) -> bool {
        matches!(self, Self::Read | Self::Write | Self::Store)
    }
}

/// The error is a message for the client.
pub fn handling(name: &str, value: Option<&str>) -> Result<Handling, String> {
    let name = name.to_ascii_lowercase();
    let within = |list: &'static str| list.split(' ').find(|listed| *listed == name);
    let switch = SWITCHES.iter().position(|(switch, _)| *switch == name).map(Switch);
    let stored = STORED_PRAGMAS.contains(&name.as_str());
    let on = value.map(is_on);
    Ok(match (name.as_str(), switch, on) {
        ("incremental_vacuum", ..) => Handling::Write,
        (crate::stale_entries::TRUST, _, None) => Handling::TrustIndexes,
        (crate::upgrade::additions::ABANDON, _, None) => Handling::AbandonWrites,
        ("optimize" | "shrink_memory", ..) => Handling::Skip,
        ("defer_foreign_keys", _, Some(on)) => Handling::DeferForeignKeys(on),
        (_, Some(switch), Some(on)) => Handling::Set(switch, on),
        ("defer_foreign_keys", ..) | (_, Some(_), _) => Handling::Read,
        (.., Some(_)) if stored => Handling::Store,
        _ if stored || within(REPORTS).is_some() => Handling::Read,
        _ => match (within(TUNING), within(ECHOED_TUNING), within(FIXED), on) {
            (None, None, None, _) | (_, _, Some(_), Some(true)) => {
                return Err(format!("PRAGMA {name} is not available here: leave it out"));
            }
            (.., None) => Handling::Read,
            (_, Some(name), ..) => Handling::Echo(name),
            _ => Handling::Skip,
        },
    })
}

/// How a connection differs from a new one. Changing a switch makes SQLite prepare every
/// statement again, so the pool keeps differing connections apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Settings {
    flipped: u8,
    /// Rows land exactly as given.
    pub loading: bool,
    /// The load has asked for [`PASS_BACK`], and its app has such triggers.
    pub passes_back: bool,
}

/// Among the pragmas of a load's session, it says that the rows lack what the app has dropped. The triggers that
/// keep that up for older clients then fire.
pub const PASS_BACK: &str = "pass_back";

impl Settings {
    pub fn from_session(pragmas: &[(String, i64)], loading: bool) -> Self {
        let mut settings = Self { loading, ..Self::default() };
        for (name, value) in pragmas {
            if let Some(switch) = SWITCHES.iter().position(|(switch, _)| switch == name) {
                settings.set(Switch(switch), *value != 0);
            }
        }
        settings
    }

    pub fn to_session(self) -> Vec<(String, i64)> {
        let flipped = SWITCHES.iter().enumerate().filter(|(n, _)| self.flipped >> n & 1 == 1);
        flipped.map(|(_, (name, default))| (name.to_string(), i64::from(!default))).collect()
    }

    pub fn get(self, Switch(n): Switch) -> bool {
        SWITCHES[n].1 != (self.flipped >> n & 1 == 1)
    }

    pub fn set(&mut self, Switch(n): Switch, on: bool) {
        self.flipped = self.flipped & !(1 << n) | u8::from(on != SWITCHES[n].1) << n;
    }

    /// Runs the engine's own SQL without the switches that would upset it.
    pub fn setting_aside(
        self,
        connection: &Handle,
        work: impl FnOnce() -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        let set = |on| {
            let switches = [QUERY_ONLY, REVERSE_UNORDERED_SELECTS].into_iter();
            let mut flipped = switches.filter(|switch| self.get(*switch));
            flipped.try_for_each(|Switch(n)| connection.pragma_update(None, SWITCHES[n].0, on))
        };
        set(false).and_then(|()| work()).and_then(|()| set(true))
    }

    pub fn apply(self, connection: &Handle, before: Self) -> rusqlite::Result<()> {
        for (n, (name, _)) in SWITCHES.iter().enumerate() {
            match (Switch(n), self.get(Switch(n))) {
                (switch, on) if on == before.get(switch) => {}
                (CASE_SENSITIVE_LIKE, on) => connection.set_case_sensitive_like(on)?,
                (_, on) => connection.pragma_update(None, name, on)?,
            }
        }
        if self.loading {
            tidewater_sqlite::start_loading(connection)?;
            // With the defaults of added columns written out, a row can pass what a client may write.
            connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, i32::MAX)?;
        }
        if self.passes_back {
            tidewater_sqlite::load_passing_back(connection)?;
        }
        Ok(())
    }
}
