//! Reads records by LSN: from the home while it has them, and else from the lake.
//!
//! Followers that are at the same place share one read and one copy.

use crate::Live;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::{Arc, Weak};
use tidewater_catalog::Home;
use tidewater_model::follow::{Follow, Followed, Recall};
use tidewater_model::memory::{Claim, MEMORY};
use tidewater_model::record::Record;
use tidewater_model::{DbId, GroupId, Lsn, Result};
use tidewater_net::Service;
use tokio::sync::Semaphore;

/// From each group, and from the lake. It bounds the memory of replies that have yet to be counted.
const READS_AT_ONCE: usize = 16;

/// Consecutive records of one database. They count against the node's memory.
pub(crate) struct Page {
    pub records: Vec<Record>,
    pub memory: Claim,
}

impl Page {
    pub fn new(database: &str, records: Vec<Record>) -> Arc<Self> {
        let bytes = |record: &Record| {
            let tables = record.own_schema.iter().flat_map(|own| &own.tables);
            let schema: usize = tables.map(|table| 8 * table.sql.len()).sum();
            size_of::<Record>() + record.changes.0.len() + schema
        };
        let mut memory = MEMORY.revocable_claim(database);
        memory.insist(records.iter().map(bytes).sum());
        Arc::new(Self { records, memory })
    }

    /// The place of the record that comes next after a cursor.
    pub fn place_after(&self, cursor: Lsn) -> Option<usize> {
        self.records.binary_search_by_key(&cursor, Record::previous).ok()
    }

    pub fn last(&self) -> Lsn {
        self.records.last().map_or(Lsn(0), |record| record.lsn)
    }
}

/// Whoever holds its lock is reading the page.
type Slot = Arc<tokio::sync::Mutex<Weak<Page>>>;

#[derive(Default)]
pub(crate) struct Pages {
    slots: Mutex<FxHashMap<(DbId, Lsn), Slot>>,
    /// `None` is the lake. A source that is away holds up no other's reads.
    turns: Mutex<FxHashMap<Option<GroupId>, Arc<Semaphore>>>,
}

impl Pages {
    fn slot(&self, db: DbId, after: Lsn) -> Slot {
        let mut slots = self.slots.lock();
        if slots.len() == slots.capacity() {
            let is_held = |slot: &Slot| slot.try_lock().is_ok_and(|page| page.strong_count() > 0);
            slots.retain(|_, slot| Arc::strong_count(slot) > 1 || is_held(slot));
            let kept = slots.len();
            slots.reserve(kept);
        }
        slots.entry((db, after)).or_default().clone()
    }

    fn turns(&self, source: Option<GroupId>) -> Arc<Semaphore> {
        let new = || Arc::new(Semaphore::new(READS_AT_ONCE));
        self.turns.lock().entry(source).or_insert_with(new).clone()
    }
}

impl Live {
    /// The record after `after` must have committed. Fails with `NOT_YET` while it is on its way to
    /// the lake, if only the lake will have its rows.
    pub(crate) async fn page(&self, name: &str, home: &Home, after: Lsn) -> Result<Arc<Page>> {
        let slot = self.0.pages.slot(home.db, after);
        let mut shared = slot.lock().await;
        if let Some(page) = shared.upgrade().filter(|page| page.memory.check().is_ok()) {
            return Ok(page);
        }
        MEMORY.admit(name)?;
        let mut reply = self.read_at_home(home, after).await?;
        if let Followed::InLake { .. } = reply {
            reply = self.recall(name, Recall::Read { db: home.db, after }).await?;
        }
        let Followed::Records(records) = reply else { unreachable!("records were asked for") };
        let page = Page::new(name, records);
        *shared = Arc::downgrade(&page);
        Ok(page)
    }

    pub(crate) async fn read_at_home(&self, home: &Home, after: Lsn) -> Result<Followed> {
        let _turn = self.0.pages.turns(Some(home.group())).acquire_owned().await;
        metrics::counter!("tidewater_listener_reads_total", "at" => "home").increment(1);
        self.ask(home, Follow::Read { db: home.db, after }).await
    }

    pub(crate) async fn recall(&self, name: &str, call: Recall) -> Result<Followed> {
        let _turn = self.0.pages.turns(None).acquire_owned().await;
        metrics::counter!("tidewater_listener_reads_total", "at" => "lake").increment(1);
        self.0.router.call_lake(name, Service::Recall, &call).await
    }
}
