//! In a join, DuckDB exports its transaction's snapshot for a table that it splits into tasks. It then
//! reads that table on another connection, which neither begins a transaction nor imports the snapshot.

use crate::postgres::connection::Login;
use crate::postgres::settings::Settings;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use tidewater_model::{Code, Moment, Result};

/// This node's connections that may export a snapshot.
#[derive(Default)]
pub struct Exports(Mutex<Vec<Exporter>>);

struct Exporter {
    app: String,
    token: Option<String>,
    settings: Weak<Mutex<Settings>>,
}

impl Exports {
    pub fn watch(&self, login: &Login, settings: &Arc<Mutex<Settings>>) {
        let (app, token) = (login.app.clone(), login.token.clone());
        let mut all = self.0.lock();
        all.retain(|it| it.settings.strong_count() > 0);
        all.push(Exporter { app, token, settings: Arc::downgrade(settings) });
    }

    /// The snapshot that the open transactions of this app and token have exported.
    pub fn moment_for(&self, login: &Login) -> Result<Option<Moment>> {
        let all = self.0.lock();
        let own = all.iter().filter(|it| it.app == login.app && it.token == login.token);
        let open = BTreeSet::from_iter(
            own.filter_map(|it| it.settings.upgrade()?.lock().transaction.exported),
        );
        if open.len() > 1 {
            return Err(Code::Conflict.error(
                "DuckDB sent a join's scan outside its transaction, and this token has transactions at \
                 several snapshots: try again, or give each DuckDB its own token",
            ));
        }
        Ok(open.first().copied().map(Moment::Snapshot))
    }
}
