//! What is known of the file that a push is from.

use crate::notes::{Departures, Origin, Placed};
use crate::pushed::{self, Ddl};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_model::Version;
use tidewater_model::sql::Step;

/// It is kept in the file's trail.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pusher {
    /// Otherwise it may not have pulled since the update from 0.4.0.
    takes_notes: bool,
    /// That of its present pages, if it has said so.
    pub(crate) origin: Option<Origin>,
    /// The version that it had when it last said so, before a pull.
    #[serde(default)]
    pub(crate) former_version: Option<Version>,
    pub(crate) departures: Departures,
    /// It is there while a batch runs, from cluster version 3.
    #[serde(skip)]
    pub(crate) placed: Option<Placed>,
    /// Those that it has made on an app's tables. The home would refuse them, and no row depends on them.
    local_indexes: BTreeSet<String>,
    /// Whether it last pushed at cluster version 3 or later. Before that, no file takes notes or is tied.
    pub(crate) is_finalized: bool,
    /// The tables that it has made since its last pull, in lower case.
    made: BTreeSet<String>,
    /// Those that its applied changes have dropped since then, and not made again.
    #[serde(default)]
    dropped: BTreeSet<String>,
}

impl Pusher {
    /// The one whose names it uses.
    pub fn version(&self) -> Option<Version> {
        self.origin.as_ref()?.version
    }

    pub(crate) fn after_pull(self) -> Self {
        let former_version = self.version().or(self.former_version);
        let Self { takes_notes, departures, is_finalized, .. } = self;
        Self { takes_notes, former_version, departures, is_finalized, ..Self::default() }
    }

    pub(crate) fn learn(&mut self, origin: Option<&Origin>, changes: &[Step]) {
        if origin.is_some() {
            (self.takes_notes, self.origin) = (true, origin.cloned());
        }
        for bare in changes.iter().map(|it| &it.statement).filter(|it| it.args.is_empty()) {
            self.local_indexes.extend(self.local_index_made_by(&bare.sql));
            if let Some((table, Ddl::Create(_))) = Ddl::of(&bare.sql) {
                self.made.insert(table);
            }
        }
    }

    /// Only applied changes count, as a push may also drop a temporary table that it must be refused for.
    pub(crate) fn learn_drops(&mut self, applied: &[Step]) {
        for bare in applied.iter().map(|it| &it.statement).filter(|it| it.args.is_empty()) {
            match Ddl::of(&bare.sql) {
                Some((table, Ddl::Drop)) => _ = self.dropped.insert(table),
                Some((table, Ddl::Create(_))) => _ = self.dropped.remove(&table),
                _ => {}
            }
        }
    }

    pub(crate) fn has_pulled_table(&self, table: &str) -> bool {
        self.origin.as_ref().is_some_and(|it| it.has_table(table)) && !self.dropped.contains(table)
    }

    fn local_index_made_by(&self, sql: &str) -> Option<String> {
        let (tokens, at) =
            (pushed::tokens(sql.strip_prefix("CREATE INDEX IF NOT EXISTS ")?)?, &mut 0);
        let index = tokens.eat_name(at);
        (tokens.eat(at, &["ON"]) && self.origin.as_ref()?.is_of_app(&tokens.eat_name(at)))
            .then(|| index.to_ascii_lowercase())
    }

    pub(crate) fn is_of_local_index(&self, sql: &str) -> bool {
        let is_local = |index: &str| self.local_indexes.contains(&index.to_ascii_lowercase());
        sql.strip_prefix("DROP index ").is_some_and(is_local)
            || self.local_index_made_by(sql).is_some()
    }

    /// A refusal would keep a file of 0.4.0 from the pull that brings its triggers.
    pub(crate) fn may_go_by_rowid(&self, table: &str) -> bool {
        !self.is_finalized || !(self.takes_notes || self.made.contains(table))
    }

    /// A table has no triggers until a pull has brought it.
    pub(crate) fn may_lack_notes(&self, table: &str) -> bool {
        (self.is_finalized && !self.takes_notes)
            || self.origin.as_ref().is_some_and(|it| !it.has_table(table))
            || self.made.contains(table)
    }
}
