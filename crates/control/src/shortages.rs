//! Whether this node has lately refused work for lack of memory or of open files, for `status`.

use crate::Control;
use parking_lot::Mutex;
use std::time::{Duration, Instant};
use tidewater_model::memory::MEMORY;
use tidewater_net::client_files;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const REPORTED_TIME: Duration = Duration::from_secs(5);

/// For each budget, its count of refusals, and when that was seen to have risen.
#[derive(Default)]
pub(crate) struct Shortages(Mutex<[(u64, Option<Instant>); 2]>);

impl Shortages {
    /// What the node is short of.
    pub fn look(&self) -> Vec<String> {
        let mut seen = self.0.lock();
        let budgets = [
            ("memory for requests", MEMORY.refusals()),
            ("open files for clients", client_files::refusals()),
        ];
        let mut lacking = Vec::new();
        for ((what, refusals), (counted, at)) in budgets.into_iter().zip(seen.iter_mut()) {
            if std::mem::replace(counted, refusals) != refusals {
                *at = Some(Instant::now());
            }
            if at.is_some_and(|at| at.elapsed() < REPORTED_TIME) {
                lacking.push(what.into());
            }
        }
        lacking
    }
}

impl Control {
    pub(crate) async fn keep_noting_shortages(self) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            self.0.shortages.look();
        }
    }
}
