//! Cancelling a restore: `DELETE /v1/history/DB/restore/ID` replies `{"applied", "lsn"}`, for good.
//!
//! The home decides: the commit and the cancel carry one idempotency key, so the first wins. The node
//! that runs a restore also stops its work, but can't know what other nodes do under the same id.

use super::transaction::settle;
use crate::History;
use axum::Json;
use axum::extract::State;
use quick_cache::sync::Cache;
use serde_json::{Value, json};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tidewater_control::Segments;
use tidewater_model::limits::TRANSACTION_TIME;
use tidewater_model::{Code, Error, Result};

/// The home answers for one that has been forgotten.
const REMEMBERED: usize = 4096;
const MOST_ID_BYTES: usize = 64;

/// This node's latest restores, by database name and id.
pub(crate) struct Restores(Cache<(String, String), Running>);

impl Default for Restores {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED))
    }
}

impl Restores {
    pub(super) fn begin(&self, name: &str, id: &str) -> Result<Running> {
        check_id(id)?;
        let running = Running::default();
        self.0.insert((name.into(), id.into()), running.clone());
        Ok(running)
    }
}

#[derive(Clone, Default)]
pub struct Running(Arc<AtomicBool>);

impl Running {
    fn stop(&self) {
        self.0.store(true, Relaxed);
    }

    pub fn check(&self) -> Result<()> {
        if self.0.load(Relaxed) { Err(cancelled()) } else { Ok(()) }
    }
}

/// Stops a restore whose client has gone.
pub struct StopOnDrop(pub Running);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.stop();
    }
}

pub fn cancelled() -> Error {
    Code::Conflict.error("the restore was cancelled, and changed nothing")
}

fn check_id(id: &str) -> Result<()> {
    let is_plain = id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    match is_plain && (1..=MOST_ID_BYTES).contains(&id.len()) {
        true => Ok(()),
        false => Err(Code::BadRequest
            .error(format!("a restore's id is 1 to {MOST_ID_BYTES} letters, digits, - and _"))),
    }
}

pub(in crate::routes) async fn cancel(
    State(history): State<History>,
    Segments((name, id)): Segments<(String, String)>,
) -> Result<Json<Value>> {
    check_id(&id)?;
    if let Some(running) = history.0.restores.0.get(&(name.clone(), id.clone())) {
        running.stop();
    }
    let lsn = settle(history.0.control.router(), &name, None, &id, 2 * TRANSACTION_TIME).await?;
    Ok(Json(json!({"applied": lsn.is_some(), "lsn": lsn})))
}
