//! Brings databases' views into the leader's cache, on the loop only if that is quick.

use super::Home;
use crate::leader::Call;
use crate::pages::{Backlog, Fault, Stored, View};
use tidewater_model::DbId;
use tidewater_model::home::GroupCall;
use tidewater_replication::Disk;

/// A longer replay goes to another thread. A new leader has one for each busy database at once.
const INLINE_CHANGES: usize = 128;
/// So short a replay costs less than handing it over.
const FEW_CHANGES: u64 = 4;

impl Home<'_> {
    /// A snapshot of a database that is here.
    pub fn view(&mut self, db: DbId) -> Result<View, Fault> {
        self.load(db)?;
        Ok(self.leader.cache.with(db, |view| view.clone()).expect("it has just been loaded"))
    }

    /// As [`Home::load`], for the requests that come in crowds to a new leader.
    pub(super) fn load_for_request(&mut self, db: DbId) -> Result<(), Fault> {
        if self.leader.cache.contains(db) {
            return Ok(());
        }
        let stored = &self.replica.state.databases[&db].stored;
        let changes = stored.extent.revision - self.replica.pages.filed(stored).revision;
        if changes > FEW_CHANGES && !self.leader.loads.take_inline(self.env.now.steady) {
            self.leader.loads.add(db);
        }
        self.load(db)
    }

    /// Makes sure that the cache has a view of a database that is here, or soon will.
    pub(super) fn load(&mut self, db: DbId) -> Result<(), Fault> {
        if self.leader.cache.contains(db) {
            return Ok(());
        }
        if self.leader.loads.contains(db) {
            return Err(Fault::Loading);
        }
        let pages = &self.replica.pages;
        let backlog = pages.backlog(db, &self.replica.state.databases[&db].stored);
        if backlog.changes.len() <= INLINE_CHANGES
            && backlog.bytes() <= self.env.config.parcel_bytes
        {
            self.leader.cache.put(View::load(pages.packs.clone(), &backlog));
            return Ok(());
        }
        self.leader.loads.add(db);
        Err(Fault::Loading)
    }

    pub(super) fn start_loads(&mut self) {
        while let Some(databases) = self.leader.loads.next_job() {
            let (state, pages) = (&self.replica.state, &self.replica.pages);
            let plan = |db: &DbId| state.stored(*db).map(|it| (*it, pages.backlog(*db, it)));
            let plans: Vec<_> = databases.iter().filter_map(plan).collect();
            let packs = pages.packs.clone();
            let load = move |_: &dyn Disk| {
                let load =
                    |(stored, backlog): (_, Backlog)| (stored, View::load(packs.clone(), &backlog));
                plans.into_iter().map(load).collect::<Vec<_>>()
            };
            self.spawn(None, load, move |home, views| {
                databases.iter().for_each(|db| home.leader.loads.end(*db));
                views.into_iter().for_each(|(stored, view)| home.keep_loaded(stored, view));
                home.retry_parked_for(&databases);
            });
        }
    }

    fn keep_loaded(&mut self, stored: Stored, view: View) {
        let db = view.file.db;
        // Work that had a view of its own may have committed meanwhile.
        if !self.leader.cache.contains(db) && self.replica.state.stored(db) == Some(&stored) {
            self.leader.cache.put(view);
        }
    }

    fn retry_parked_for(&mut self, databases: &[DbId]) {
        let may_go_on = |call: &Call| match call.what {
            GroupCall::Sql { db, .. } => databases.contains(&db),
            _ => true,
        };
        if !databases.is_empty() {
            self.leader.parked.take_if(may_go_on).into_iter().for_each(|call| self.dispatch(call));
        }
    }
}
