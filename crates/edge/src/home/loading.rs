//! Brings databases' views into the leader's cache, on the serving thread only if that is quick.

use super::Home;
use crate::leader::Call;
use crate::pages::{Backlog, Fault, Reach, Stored, View};
use tidewater_model::DbId;
use tidewater_model::home::GroupCall;
use tidewater_replication::Disk;

/// A longer replay goes to another thread. A new leader has one for each busy database at once.
const INLINE_CHANGES: usize = 128;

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
        if !self.leader.loads.take_inline(self.env.now.steady) {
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
            match View::load(Reach::Cached(&*self.env.disk), pages.packs.clone(), &backlog) {
                Err(Fault::Loading) => {}
                view => return view.map(|view| self.leader.cache.put(view)),
            }
        }
        self.leader.loads.add(db);
        Err(Fault::Loading)
    }

    pub(super) fn start_loads(&mut self) {
        while let Some(mut databases) = self.leader.loads.next_job() {
            let (state, pages) = (&self.replica.state, &self.replica.pages);
            let plan = |db: &DbId| state.stored(*db).map(|it| (*it, pages.backlog(*db, it)));
            let plans: Vec<_> = databases.iter().filter_map(plan).collect();
            let packs = pages.packs.clone();
            let load = move |disk: &dyn Disk| {
                let load = |(stored, backlog): (_, Backlog)| {
                    (backlog.file.db, stored, View::load_warm(disk, packs.clone(), &backlog))
                };
                plans.into_iter().map(load).collect::<Vec<_>>()
            };
            self.spawn(None, load, move |home, views| {
                databases.iter().for_each(|db| home.leader.loads.end(*db));
                for (db, stored, view) in views {
                    if let Err(fault) = home.keep_loaded(db, stored, view) {
                        home.note_fault(db, &fault);
                        databases.retain(|other| *other != db);
                    }
                }
                home.retry_parked_for(&databases);
            });
        }
    }

    fn keep_loaded(
        &mut self,
        db: DbId,
        stored: Stored,
        view: Result<View, Fault>,
    ) -> Result<(), Fault> {
        // Work that had a view of its own may have committed meanwhile.
        if !self.leader.cache.contains(db) && self.replica.state.stored(db) == Some(&stored) {
            self.leader.cache.put(view?);
        }
        Ok(())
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
