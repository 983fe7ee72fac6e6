//! Lets databases with own tables share connections, for requests that can't tell.
//!
//! Each such database has a fingerprint of its own, and no pool could keep a wide schema for each. But
//! most requests name only the app's tables, so they get a connection that has loaded all but the own ones.

use crate::engine::Shared;
use crate::header::Fingerprint;
use crate::host::Host;
use crate::meter::Stop;
use crate::only_reads;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_schema::Part;

/// Past this much, all are forgotten.
const KNOWN_BYTES: usize = 32 << 20;
const BYTES_BESIDE_NAMES: usize = 160;
/// So that looking for the names is quick enough for any thread.
const MOST_BYTES_SEARCHED: usize = 1 << 20;

/// `None` for a schema whose own tables can't be left out.
type Known = FxHashMap<Fingerprint, Option<Arc<OwnTables>>>;

#[derive(Default)]
pub struct KnownOwnTables(Mutex<(Known, usize)>);

pub struct OwnTables {
    /// In lower case.
    names: Vec<String>,
    /// The digest of the rest of the schema.
    pub rest: Fingerprint,
    /// Whether a write to the rest could need them, by a foreign key or for a new fingerprint.
    matter_to_writes: bool,
}

impl Shared {
    /// The database's own tables, if the request can do without them.
    pub fn needless_tables(
        &self,
        host: &Host<'_>,
        request: &SqlRequest,
    ) -> Result<Option<Arc<OwnTables>>, Stop> {
        let fingerprint = host.draft.borrow().header.fingerprint;
        let known = self.own_tables.0.lock().0.get(&fingerprint).cloned();
        let tables = match known {
            Some(known) => known,
            None if host.meter.is_inline() => return Err(Stop::OverBudget),
            None => {
                let tables = OwnTables::read(self, host)?.map(Arc::new);
                self.own_tables.remember(fingerprint, tables.clone());
                tables
            }
        };
        Ok(tables.filter(|it| it.are_needless_for(request)))
    }
}

impl KnownOwnTables {
    fn remember(&self, fingerprint: Fingerprint, tables: Option<Arc<OwnTables>>) {
        let names = tables.iter().flat_map(|it| &it.names);
        let bytes: usize = names.map(|name| size_of::<String>() + name.len()).sum();
        let mut known = self.0.lock();
        let forgotten = (known.1 > KNOWN_BYTES).then(|| std::mem::take(&mut *known));
        known.1 += BYTES_BESIDE_NAMES + bytes;
        known.0.insert(fingerprint, tables);
        drop((known, forgotten));
    }
}

impl OwnTables {
    fn read(shared: &Shared, host: &Host<'_>) -> Result<Option<Self>, Stop> {
        let schema = shared.side.own(host)?.followed.schema;
        // A name with a quote in it is spelt otherwise in a statement.
        if schema.tables.iter().any(|it| it.shadow || it.name.contains(['"', '\'', '`'])) {
            return Ok(None);
        }
        let names = Vec::from_iter(schema.tables.iter().map(|it| it.name.to_ascii_lowercase()));
        let rest = rest_of_schema(shared, host, &names)?;
        let refers =
            schema.tables.iter().any(|it| it.sql.to_ascii_lowercase().contains("references"));
        let matter_to_writes = refers || rest.has_virtual_tables();
        Ok((!rest.may_name(&names)).then(|| Self { names, rest: rest.digest(), matter_to_writes }))
    }

    pub fn read_rest(&self, shared: &Shared, host: &Host<'_>) -> Result<Part, Stop> {
        rest_of_schema(shared, host, &self.names)
    }

    fn are_needless_for(&self, request: &SqlRequest) -> bool {
        let mut searched = 0;
        let mut is_plain = |sql: &str| {
            searched += sql.len() * (1 + self.names.len());
            searched <= MOST_BYTES_SEARCHED && self.are_needless_in(sql, request.close)
        };
        let are_plain = request.commands.iter().all(|command| match command {
            Command::Execute(statement) => is_plain(&statement.sql),
            Command::Batch(steps) => steps.iter().all(|step| is_plain(&step.statement.sql)),
            Command::GetAutocommit => true,
            Command::Sequence(_) | Command::Describe(_) => false,
        });
        are_plain && (!self.matter_to_writes || only_reads(request))
    }

    /// A transaction may begin only if it ends with the request, as the next one could name anything.
    fn are_needless_in(&self, sql: &str, may_begin: bool) -> bool {
        let sql = sql.trim_start().to_ascii_lowercase();
        let is_on_rows = match sql.split(|it: char| !it.is_ascii_alphabetic()).next() {
            Some("select" | "with" | "insert" | "replace" | "update" | "delete") => true,
            Some("begin" | "commit" | "rollback") => may_begin,
            _ => false,
        };
        let mut names = self.names.iter().map(String::as_str).chain(Part::SHOW_THE_SCHEMA);
        is_on_rows && !names.any(|name| sql.contains(name))
    }
}

fn rest_of_schema(shared: &Shared, host: &Host<'_>, names: &[String]) -> Result<Part, Stop> {
    let rest = shared.lend(host, &Part::default(), |it| Part::without(it, names))?;
    host.meter.carry_on(0).map(|()| rest)
}
