//! A connection's prepared statements and portals. The unnamed ones have the empty name.

use super::connection::Ready;
use super::cursors::Cursor;
use super::error;
use super::parameters::Placeholders;
use super::reading::ClientStatement;
use super::told::Columns;
use datafusion::common::ScalarValue;
use parking_lot::Mutex;
use pgwire::api::Type;
use pgwire::api::portal::Format;
use pgwire::api::stmt::StoredStatement;
use pgwire::error::PgWireResult;
use std::collections::HashMap;
use std::sync::Arc;
use tidewater_model::memory::Claim;

const STATEMENTS_A_CONNECTION: usize = 4096;
const PORTALS_A_CONNECTION: usize = 256;

pub struct Prepared {
    /// `None` for empty text.
    pub statement: Option<ClientStatement>,
    pub placeholders: Placeholders,
    /// The parameters' types, as the client declared them.
    pub declared: Arc<StoredStatement<()>>,
    /// What the client was last told, if it has asked.
    pub parameter_types: Mutex<Option<Vec<Type>>>,
    /// For each parameter, whether a whole value that is sent for it is still a numeric.
    pub beside_fractions: Mutex<Vec<bool>>,
    pub columns: Mutex<Option<Columns>>,
    pub _memory: Option<Claim>,
}

pub struct Portal {
    pub prepared: Arc<Prepared>,
    pub format: Format,
    pub stage: tokio::sync::Mutex<Stage>,
    /// For its arguments.
    pub _memory: Option<Claim>,
}

pub enum Stage {
    Bound(Vec<ScalarValue>),
    /// It runs with the plan that was described.
    Planned(Ready),
    Running(Cursor),
    /// A command that has run, or a statement that failed to.
    Spent,
}

#[derive(Default)]
pub struct Statements {
    prepared: HashMap<String, Arc<Prepared>>,
    portals: HashMap<String, Arc<Portal>>,
}

impl Statements {
    pub fn add(&mut self, name: String, prepared: Prepared) -> PgWireResult<()> {
        let kind = ("prepared statement", "42P05", STATEMENTS_A_CONNECTION);
        insert(&mut self.prepared, kind, name, prepared)
    }

    pub fn add_portal(&mut self, name: String, portal: Portal) -> PgWireResult<()> {
        insert(&mut self.portals, ("portal", "42P03", PORTALS_A_CONNECTION), name, portal)
    }

    pub fn get(&self, name: &str) -> PgWireResult<Arc<Prepared>> {
        let missing = || error("26000", format!("prepared statement {name:?} does not exist"));
        self.prepared.get(name).cloned().ok_or_else(missing)
    }

    pub fn portal(&self, name: &str) -> PgWireResult<Arc<Portal>> {
        let missing = || error("34000", format!("portal {name:?} does not exist"));
        self.portals.get(name).cloned().ok_or_else(missing)
    }

    /// Closes the statements whose names are `chosen`, and their portals.
    pub fn close(&mut self, chosen: impl Fn(&str) -> bool) {
        for (_, closed) in self.prepared.extract_if(|name, _| chosen(name)) {
            self.portals.retain(|_, portal| !Arc::ptr_eq(&portal.prepared, &closed));
        }
    }

    pub fn close_portal(&mut self, name: &str) {
        self.portals.remove(name);
    }

    pub fn forget_unnamed(&mut self) {
        self.prepared.remove("");
        self.portals.remove("");
    }

    pub fn end_transaction(&mut self) {
        self.portals.clear();
    }
}

fn insert<T>(
    all: &mut HashMap<String, Arc<T>>,
    (kind, taken, most): (&str, &str, usize),
    name: String,
    value: T,
) -> PgWireResult<()> {
    if !name.is_empty() && all.contains_key(&name) {
        return Err(error(taken, format!("{kind} {name:?} already exists: close it first")));
    }
    if !name.is_empty() && all.len() >= most {
        return Err(error("54000", format!("close a {kind} first: a connection has up to {most}")));
    }
    all.insert(name, value.into());
    Ok(())
}
