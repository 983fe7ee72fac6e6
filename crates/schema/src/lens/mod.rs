//! One version's view of a database that is stored at the same or a later version.
//!
//! Every lens lists all stored columns, indexes and triggers, so a write through any of them keeps
//! the b-trees whole and obeys the newest constraints. Only the names differ, and the
//! [rules that a client keeps](former_rules).

mod captured;
mod conversions;
mod entries;
mod former_rules;
mod former_triggers;
mod kept_up;
mod key_guards;
mod last_triggers;
mod listing;
mod newer_keys;
mod own_ddl;
mod saves;
mod search;
mod strays;
pub(crate) mod trigger_views;
mod unreturned;
mod withdrawn_checks;

pub use captured::{Captured, CapturedColumn};
pub(crate) use former_triggers::FormerTriggers;
pub(crate) use last_triggers::LastTriggers;
pub(crate) use strays::{Stray, unabandoned};
pub(crate) use unreturned::unreturned;

use crate::effects::table_of;
use crate::keys::LooseKey;
use crate::names::{HIDDEN, Names, ORDERED};
use crate::own::OwnRows;
use crate::plan::Plan;
use crate::retyping::may_lack_marks;
use crate::sql::Tokens;
use crate::sql::insert::Insert;
use crate::sql::writes::TableMappings;
use crate::storage::Storage;
use crate::text::{self, Entry};
use crate::{App, COUNTERS};
use entries::{client_differences, entries};
use former_rules::FormerRules;
use listing::{Listing, OtherCounters};
use rusqlite::Connection;
use search::Search;
use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use tidewater_model::planted::planted;
use tidewater_model::schema::{AppVersion, ObjectKind, Schema};
use tidewater_model::{Code, Result, StorageClass, ValueRef, Version};
use tidewater_sqlite::clients::{FORMER_TRIGGER, PASSING_BACK};
use tidewater_sqlite::declared::{Declarations, declare};

#[derive(Debug, Default)]
pub struct Lens {
    id: u64,
    key: u64,
    writer: Version,
    /// Whether `writer` is the version that the database is stored at.
    is_newest: bool,
    /// If not, it serves a migration, whose replay must give the rows that it gave.
    serves_clients: bool,
    has_writable_views: bool,
    tables: HashMap<String, Captured>,
    differences: TableMappings,
    /// In lower case.
    pub(crate) app_names: HashSet<String>,
    /// For each hidden column, its name in the newest live version that has it.
    last_names: HashMap<String, String>,
    /// Likewise for each hidden table.
    last_table_names: HashMap<String, String>,
    /// Those of the virtual tables, and of the tables behind them.
    module_names: Vec<String>,
    /// The full-text tables with columns that this version doesn't know, and that can't be read back.
    unreplaceable: Vec<String>,
    pub(crate) entries: Vec<Entry>,
    /// What `sqlite_schema` holds, if that is not `entries`.
    stored: Option<Vec<Entry>>,
    /// Set if `sqlite_schema` would tell this version's clients something else than it declared.
    listing: Option<Listing>,
    /// Set if `table_info` might.
    declarations: Option<Declarations>,
    other_counters: Option<OtherCounters>,
    pub(crate) loose_keys: Vec<LooseKey>,
    /// The [suspect indexes](crate::SuspectIndexes) of this version's tables.
    suspect_indexes: Vec<String>,
    suspect_since: Version,
}

impl Lens {
    /// The lens of a version on its own storage.
    pub(crate) fn new(storage: &Storage, schema: &Schema, writer: Version) -> Self {
        Self::with_entries(
            storage,
            [schema, schema],
            writer,
            entries(storage, schema, schema),
            false,
        )
    }

    /// The lens of `client` on the storage of `newest`.
    pub(crate) fn of_client(
        app: &App,
        storage: &Storage,
        [newest, client]: [&AppVersion; 2],
    ) -> Result<Self> {
        let rules = FormerRules::of(app, storage, [newest, client])?;
        let mut entries = rules.entries([&newest.schema, &client.schema]);
        if planted("forget-former-triggers") {
            entries.retain(|it| !it.name.starts_with(FORMER_TRIGGER));
        }
        entries.extend(strays::guards(app, [newest, client])?);
        OtherCounters::hide_in_app(&mut entries, storage, [&newest.schema, &client.schema]);
        let dropped = app.dropped_since(newest.oldest_live, newest, storage)?;
        let mut upkeep = app.unattended_upkeep(&dropped, &newest.schema)?;
        upkeep.retain(|it| client.schema.table(it.key.child).is_none());
        entries.extend(upkeep.iter().zip(0..).map(|(it, n)| it.guard(n, storage, &client.schema)));
        let schemas = [&newest.schema, &client.schema];
        conversions::join_writes(&mut entries, storage, &client.schema);
        let had =
            (client.version < newest.version).then(|| Plan::storage_of(client)).transpose()?;
        saves::mark(&mut entries, [storage, had.as_ref().unwrap_or(storage)], schemas);
        let has_other_rules = app.returning_for([newest, client]).is_some()
            || !upkeep.is_empty()
            || entries.iter().any(|it| it.name.starts_with(FORMER_TRIGGER));
        let suspects = app.suspect_indexes(newest.version)?;
        let suspect_indexes = suspects.names_for(&client.schema);
        Ok(Self {
            loose_keys: LooseKey::among(&dropped, storage, &client.schema),
            suspect_since: if suspect_indexes.is_empty() { Version(0) } else { suspects.since },
            suspect_indexes,
            serves_clients: true,
            has_writable_views: client
                .schema
                .objects
                .iter()
                .any(|it| it.kind == ObjectKind::Trigger && table_of(&client.schema, it).is_none()),
            ..Self::with_entries(storage, schemas, client.version, entries, has_other_rules)
        })
    }

    fn with_entries(
        storage: &Storage,
        [newest, client]: [&Schema; 2],
        writer: Version,
        own_entries: Vec<Entry>,
        has_other_rules: bool,
    ) -> Self {
        let names = Names::of(client);
        let stored = storage.tables.iter().map(|t| Captured::stored(t, &names, client.table(t.id)));
        let shadows = newest.tables.iter().filter(|table| table.shadow).map(Captured::from);
        let computed = crate::additions::behind_indexes_of_others(newest);
        let shadows = shadows.map(|it| match computed.contains(&it.id) {
            true => Captured { added_in: Default::default(), ..it },
            false => it,
        });
        let is_unreplaceable = |it: &Search| it.is_contentless() && !it.hidden().is_empty();
        let unreplaceable = Search::all(newest, client).into_iter().filter(is_unreplaceable);
        let mut lens = Self {
            writer,
            is_newest: std::ptr::eq(newest, client),
            module_names: listing::of_modules(newest).map(|(name, _)| name.clone()).collect(),
            unreplaceable: unreplaceable.map(|search| search.name().to_owned()).collect(),
            tables: stored.chain(shadows).map(|table| (table.name.clone(), table)).collect(),
            differences: client_differences(storage, &names, newest, client),
            entries: own_entries,
            other_counters: OtherCounters::new(storage, client),
            ..Self::default()
        };
        lens.claim_names(newest);
        lens.claim_names(client);
        if may_lack_marks(storage) {
            lens.stored = Some(entries(storage, newest, newest));
        } else if !lens.is_newest || has_other_rules || lens.other_counters.is_some() {
            lens.stored = Some(entries(storage, newest, newest)).filter(|e| *e != lens.entries);
        }
        if lens.stored.is_some() {
            let mut hasher = DefaultHasher::new();
            lens.entries.hash(&mut hasher);
            lens.key = hasher.finish() | 1;
        }
        lens.listing = Listing::new(lens.stored.as_ref().unwrap_or(&lens.entries), newest, client);
        if lens.listing.is_some() {
            lens.declarations = Some(listing::declarations(newest, client));
        }
        lens
    }

    /// A lens that only captures a migration's changes to these tables, as this one does.
    pub(crate) fn capturing<'a>(&self, tables: impl Iterator<Item = &'a str>) -> Self {
        let tables = tables.filter_map(|name| Some((name.to_owned(), self.table(name)?.clone())));
        let loose_keys = self.loose_keys.clone();
        Self { writer: self.writer, tables: tables.collect(), loose_keys, ..Self::default() }
    }

    pub(crate) fn claim_names(&mut self, schema: &Schema) {
        let tables = schema.tables.iter().map(|table| &table.name);
        let objects = schema.objects.iter().map(|object| &object.name);
        self.app_names.extend(tables.chain(objects).map(|name| name.to_ascii_lowercase()));
    }

    /// Takes each live version in turn, the oldest first.
    pub(crate) fn note_live(&mut self, live: &Schema) {
        self.claim_names(live);
        for entry in &self.entries {
            if entry.name.starts_with(HIDDEN) {
                let known = entry.table.and_then(|table| live.table(table));
                self.last_table_names.extend(known.map(|it| (entry.name.clone(), it.name.clone())));
            }
            for (id, hidden) in entry.columns.iter().filter(|it| it.1.starts_with(HIDDEN)) {
                let table = entry.table.and_then(|table| live.table(table));
                let known = table.and_then(|it| it.columns.iter().find(|it| it.id == *id));
                self.last_names.extend(known.map(|it| (hidden.clone(), it.name.clone())));
            }
        }
    }

    /// An error's message, with the names that other versions have for what this one lacks.
    pub fn without_hidden_names(&self, message: &str) -> String {
        let mut pieces = message.split(HIDDEN);
        let mut text = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            let end = piece.find(|it: char| !it.is_ascii_alphanumeric() && it != '_');
            let (rest_of_name, after) = piece.split_at(end.unwrap_or(piece.len()));
            let name = format!("{HIDDEN}{rest_of_name}");
            text +=
                self.last_names.get(&name).or(self.last_table_names.get(&name)).unwrap_or(&name);
            text += after;
        }
        text
    }

    pub(crate) fn identify(
        &mut self,
        stored: &AppVersion,
        client: &AppVersion,
        returning: Option<Version>,
    ) {
        let ahead = returning.map_or(0, |it| it.0 - stored.version.0);
        let hash =
            blake3::hash(&postcard::to_stdvec(&(stored, client, ahead)).expect("it encodes"));
        self.id = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
    }

    /// The same for every lens that an [`App`](crate::App) makes from the same two versions, until
    /// the stored one is withdrawn.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Lenses with one key may share a connection. Zero for those that use the stored text.
    pub fn key(&self) -> u64 {
        self.key
    }

    pub fn writer(&self) -> Version {
        self.writer
    }

    /// Takes the name exactly as SQLite's hooks give it.
    pub fn table(&self, name: &str) -> Option<&Captured> {
        self.tables.get(name)
    }

    pub fn tables(&self) -> impl ExactSizeIterator<Item = &Captured> {
        self.tables.values()
    }

    /// Whether its writes keep something up that only older versions have.
    pub fn passes_back(&self) -> bool {
        self.entries.iter().any(|it| it.name.contains(PASSING_BACK))
    }

    pub fn has_writable_views(&self) -> bool {
        self.has_writable_views
    }

    pub fn loose_keys(&self) -> &[LooseKey] {
        &self.loose_keys
    }

    pub fn suspect_indexes(&self) -> &[String] {
        &self.suspect_indexes
    }

    /// As [`SuspectIndexes::since`](crate::SuspectIndexes::since), for those.
    pub fn suspect_since(&self) -> Version {
        self.suspect_since
    }

    /// Whether the name is the app's in some live version, and so can't be a database's own.
    pub fn owns(&self, name: &str) -> bool {
        let name = name.to_ascii_lowercase();
        name.starts_with(HIDDEN) || self.app_names.contains(&name)
    }

    /// Whether SQLite knows an object of the app's by this name, in this version.
    pub(crate) fn has(&self, name: &str) -> bool {
        self.has_among(true, name) || self.has_among(false, name)
    }

    /// Triggers have names apart from all other objects.
    fn has_among(&self, triggers: bool, name: &str) -> bool {
        let entries = self.entries.iter().filter(|entry| (entry.kind == "trigger") == triggers);
        let modules = self.module_names.iter().filter(|_| !triggers);
        entries.map(|entry| &entry.name).chain(modules).any(|it| it.eq_ignore_ascii_case(name))
    }

    /// Makes the schema that `connection` has in memory this version's, until SQLite next reloads
    /// it. It writes inside a savepoint, and leaves `sqlite_schema` saying what it said.
    pub fn fit(&self, connection: &Connection) -> rusqlite::Result<()> {
        declare(connection, self.declarations.as_ref())?;
        for trigger in self.entries.iter().filter(|it| !self.is_newest && it.kind == "trigger") {
            key_guards::define_next_spelling(connection, &trigger.sql)?;
        }
        let stored = self.stored.as_ref().unwrap_or(&self.entries);
        let rows = text::read(connection)?;
        let mut renamed = rows.clone();
        let mut own = OwnRows::new(&mut renamed, stored, &|name| self.has(name));
        let mut mended = own.forget_parents(stored, &[]) | own.expose_hidden_names();
        if self.stored.is_some() {
            own.follow(stored, &self.entries)?;
        }
        if !self.last_names.is_empty() {
            mended |= own.name_hidden_results(&self.entries, &self.last_names)?;
        }
        let others = self.other_counters.as_ref().filter(|_| self.serves_clients);
        let rewrote = text::rewrite_own(&mut renamed, stored, &self.differences)
            | others.is_some_and(|others| others.hide_in_own(&mut renamed, stored))
            | mended;
        if self.stored.is_none() && !rewrote && !text::is_outdated(&rows, stored) {
            return Ok(());
        }
        // After DDL in the same transaction, a rollback would make SQLite reload the schema.
        let can_roll_back = connection.is_autocommit();
        connection.execute_batch("SAVEPOINT __tw_fit")?;
        let fitted = text::write(connection, &text::exchange(renamed, stored, &self.entries))
            .and_then(|()| text::reload(connection));
        match fitted {
            Ok(()) if can_roll_back => connection.execute_batch("ROLLBACK"),
            Ok(()) => {
                text::write(connection, &rows).and(connection.execute_batch("RELEASE __tw_fit"))
            }
            Err(_) if can_roll_back => connection.execute_batch("ROLLBACK").and(fitted),
            Err(_) => {
                connection.execute_batch("ROLLBACK TO __tw_fit; RELEASE __tw_fit").and(fitted)
            }
        }
    }

    /// The statement that does to the stored tables what `sql` means in this version.
    pub fn rewrite<'a>(&self, sql: &'a str) -> Result<Cow<'a, str>> {
        if self.writer == Version(0) {
            return Ok(sql.into());
        }
        if contains(sql, HIDDEN) {
            self.refuse_hidden_names(&Tokens::new(sql))?;
        }
        if !self.unreplaceable.is_empty() {
            self.refuse_wiping_replace(&Tokens::new(sql))?;
        }
        let sql = self.rewrite_any(sql)?;
        Ok(match &self.other_counters {
            Some(others) if contains(&sql, COUNTERS) && !self.is_own_ddl(&sql)? => {
                others.hide_in(&sql).into()
            }
            _ => sql,
        })
    }

    /// As [`Lens::rewrite`], for a statement that may name hidden columns.
    pub(crate) fn rewrite_any<'a>(&self, sql: &'a str) -> Result<Cow<'a, str>> {
        // A database's own views and triggers outlive this lens, so they are stored as typed.
        if (contains(sql, "CREATE") || contains(sql, "ALTER")) && self.is_own_ddl(sql)? {
            return Ok(sql.into());
        }
        let sql = self.differences.rewrite(sql);
        Ok(match &self.listing {
            Some(listing) if contains(&sql, "sqlite_") => listing
                .replace_in(&sql)
                .map_err(|error| Code::Unavailable.error(crate::sql::cause(&error)))?
                .into(),
            _ => sql,
        })
    }

    fn refuse_hidden_names(&self, tokens: &Tokens) -> Result<()> {
        // In some places SQLite takes a string for a name.
        let is_hidden = |at: &usize| {
            let name = tokens.name(*at).to_ascii_lowercase();
            name.strip_prefix(HIDDEN).is_some_and(|rest| {
                !tokens.is_literal(*at) || rest.starts_with('t') || name.starts_with(ORDERED)
            })
        };
        let Some(name) = tokens.all().find(is_hidden).map(|at| tokens.name(at)) else {
            return Ok(());
        };
        Err(Code::BadRequest.error(format!(
            "{name} is not in schema version {}: names that start with {HIDDEN} are reserved",
            self.writer
        )))
    }

    fn refuse_wiping_replace(&self, tokens: &Tokens) -> Result<()> {
        let replace = Insert::of(tokens).filter(|it| it.on_conflict.as_deref() == Some("REPLACE"));
        let is_its =
            |name: &&String| replace.as_ref().is_some_and(|it| it.table.eq_ignore_ascii_case(name));
        self.unreplaceable.iter().find(is_its).map_or(Ok(()), |name| {
            Err(Code::BadRequest.error(format!(
                "{name} has gained columns since schema version {}, and keeps no content from which \
                 a REPLACE could fill them: send it as a client of the newest version",
                self.writer
            )))
        })
    }

    /// Whether a lock lets this version put `value` in a column. `trigger_depth` is zero for the
    /// statement's own rows, where a hidden column only keeps its value or takes its default.
    pub fn check(
        &self,
        table: &Captured,
        column: usize,
        value: ValueRef<'_>,
        trigger_depth: i32,
    ) -> Result<()> {
        let column = &table.columns[column];
        let class = match value.class() {
            Some(StorageClass::Integer) if column.real => return Ok(()),
            Some(class) if !column.allowed.contains(&class) => class,
            _ => return Ok(()),
        };
        if (trigger_depth == 0 && column.name.starts_with(HIDDEN))
            || (trigger_depth > 0 && planted("lock-skips-triggers"))
        {
            return Ok(());
        }
        Err(Code::SchemaLocked.error(self.without_hidden_names(&format!(
            "{}.{} is {} in schema version {}, which is locked, so it can't take a value of type \
             {}: convert the value, or publish a version that retypes the column",
            table.name,
            column.name,
            column.declared_type,
            self.writer,
            class.name()
        ))))
    }
}

fn contains(sql: &str, word: &str) -> bool {
    let (sql, word) = (sql.as_bytes(), word.as_bytes());
    let mut starts =
        memchr::memchr2_iter(word[0].to_ascii_lowercase(), word[0].to_ascii_uppercase(), sql);
    starts.any(|at| sql.get(at..at + word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word)))
}
