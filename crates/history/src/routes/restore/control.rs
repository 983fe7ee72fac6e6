//! Cancelling a restore: `DELETE /v1/history/DB/restore/ID` replies `{"applied", "lsn"}`, for good.
//!
//! The node that runs a restore can stop it until it sends its commit. After that, or from any other
//! node, the home decides: the commit and the cancel carry one idempotency key, so the first wins.

use super::transaction::settle;
use crate::History;
use axum::Json;
use axum::extract::State;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde_json::{Value, json};
use std::sync::Arc;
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
        self.0.get_or_insert_with(&(name.into(), id.into()), || Ok(Running::default()))
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Working,
    Cancelled,
    /// It is committing or has ended, and another node may have taken it up.
    OutOfHand,
}

#[derive(Clone, Default)]
pub struct Running(Arc<Mutex<Stage>>);

impl Running {
    /// Says whether it is at that stage now.
    fn reach(&self, next: Stage) -> bool {
        let mut stage = self.0.lock();
        if *stage == Stage::Working {
            *stage = next;
        }
        *stage == next
    }

    pub fn check(&self) -> Result<()> {
        if *self.0.lock() == Stage::Cancelled { Err(cancelled()) } else { Ok(()) }
    }

    /// From here on, this node can't stop it.
    pub fn let_go(&self) -> Result<()> {
        if self.reach(Stage::OutOfHand) { Ok(()) } else { Err(cancelled()) }
    }
}

/// Cancels a restore whose client has gone.
pub struct CancelOnDrop(pub Running);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.reach(Stage::Cancelled);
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
    let here = history.0.restores.0.get(&(name.clone(), id.clone()));
    if here.is_some_and(|running| running.reach(Stage::Cancelled)) {
        return Ok(Json(json!({"applied": false, "lsn": null})));
    }
    let lsn = settle(history.0.control.router(), &name, None, &id, 2 * TRANSACTION_TIME).await?;
    Ok(Json(json!({"applied": lsn.is_some(), "lsn": lsn})))
}
