//! Ships committed records to the lake, and logs what the lake has confirmed.
//!
//! Each lane is sent in order, several shipments ahead of its receipts. Whatever goes wrong, the
//! lane goes back to its first record that the lake hasn't taken: the lake drops duplicates. While
//! the lake takes nothing, a lane offers less and less, so that an outage doesn't slow the clients.

use super::Home;
use super::catch_up::CatchUp;
use crate::buffer::{Source, weight};
use crate::entry::Item;
use crate::env::{Output, ShipmentId};
use crate::lineage::Lineage;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tidewater_engine::Commit;
use tidewater_model::planted::planted;
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::{GroupNews, Part, Receipt, Shipment};
use tidewater_model::{AppId, DbId, GroupId, Lsn, NodeId, Position, Timestamp, Version};
use tidewater_replication::Disk;

/// How far a lane may run ahead of its receipts, in parcels.
const WINDOW_PARCELS: u64 = 16;
const SHIPMENTS_IN_FLIGHT: usize = 512;
const NEWS_IN_FLIGHT: usize = 8;
const NEWS_EVERY: Duration = Duration::from_millis(500);
const REST_AFTER_FAILURE: Duration = Duration::from_millis(250);
/// Each fruitless attempt, up to this many, cuts a lane's window to an eighth.
const NARROWINGS: u32 = 3;
/// Stands in a run for a record that a reseed has replaced.
const VOID: Lsn = Lsn(0);

#[derive(Default)]
pub struct Shipper {
    lanes: Vec<Cursor>,
    flights: BTreeMap<u64, Flight>,
    last_shipped: Duration,
    last_news: Duration,
    /// The lake node that gets the group's news, until it fails.
    contact: Option<NodeId>,
    /// How many of the group's versions the lake has.
    versions_taken: u64,
    /// Versions that the lake asked for all the same.
    missing: BTreeSet<(AppId, Version)>,
    told_complete: Timestamp,
    told_retired: bool,
    /// Whether the lake has confirmed more than the group has logged.
    has_unlogged: bool,
}

impl Shipper {
    pub fn has_told_retired(&self) -> bool {
        self.told_retired
    }
}

#[derive(Default)]
struct Cursor {
    /// The lake has the records below `taken`, and those below `next` are on their way.
    taken: u64,
    next: u64,
    /// Runs that were confirmed ahead of an earlier one, by their first record.
    early: BTreeMap<u64, u64>,
    /// Counts the times that the lane went back, so that one failure sends it back only once.
    attempt: u64,
    bytes_in_flight: u64,
    /// Rises with each attempt of which the lake took nothing, and falls with each run that it took.
    narrowings: u32,
    resting_until: Duration,
    catch_up: CatchUp,
    reading: bool,
    /// The rest of a spool file, from `next` on.
    unspooled: VecDeque<Record>,
    ingester: Option<NodeId>,
}

impl Cursor {
    fn window_bytes(&self, parcel_bytes: usize) -> u64 {
        ((WINDOW_PARCELS * parcel_bytes as u64) >> (3 * self.narrowings)).max(4)
    }

    fn go_back(&mut self) {
        (self.next, self.bytes_in_flight) = (self.taken, 0);
        self.unspooled = VecDeque::new();
        self.catch_up.forget_pace();
        self.attempt += 1;
    }

    fn note_taken(&mut self, first: u64, end: u64) {
        let known = self.early.entry(first).or_default();
        *known = end.max(*known);
        while let Some(run) = self.early.first_entry().filter(|run| *run.key() <= self.taken) {
            self.taken = self.taken.max(run.remove());
        }
        let skipped = self.taken.saturating_sub(self.next);
        self.unspooled.drain(..self.unspooled.len().min(skipped as usize));
        self.next += skipped;
    }
}

#[derive(Default)]
struct Flight {
    runs: Vec<Run>,
    versions: u64,
    news: Option<GroupNews>,
    /// The group's time when it left.
    as_of: Timestamp,
}

/// Consecutive records of one lane.
struct Run {
    lane: usize,
    attempt: u64,
    first: u64,
    bytes: u64,
    records: Vec<(DbId, Lsn)>,
}

/// What is being gathered for one lake node.
#[derive(Default)]
struct Load {
    runs: Vec<Run>,
    records: Vec<Record>,
}

impl Home<'_> {
    pub(super) fn ship_if_due(&mut self) {
        if !self.can_ship() {
            return;
        }
        let shipper = &mut self.leader.shipper;
        if std::mem::take(&mut shipper.has_unlogged) {
            let lanes = shipper.lanes.iter().map(|cursor| cursor.taken).collect();
            let versions = shipper.versions_taken;
            self.log_heard();
            self.log(&Item::Confirmed { versions, lanes });
        }
        let gap = self.env.since(self.leader.shipper.last_shipped);
        if gap >= self.env.config.ship_every {
            self.leader.shipper.last_shipped = self.env.now.steady;
            self.ship_records(gap);
        }
        self.ship_news();
        if planted("drop-when-buffer-full") && self.env.room.admit(self.replica.id, 0, 0).is_err() {
            let lanes = self.replica.buffer.lanes.iter().map(|lane| lane.end).collect();
            self.log(&Item::Confirmed { versions: 0, lanes });
        }
    }

    fn ingester_of(&self, lane: usize) -> Option<NodeId> {
        let shards = self.env.ingesters.len() as u32;
        let is_catalog = self.replica.id == GroupId::CATALOG;
        let shard = if is_catalog { DbId::CATALOG.shard(shards).0 as usize } else { lane };
        self.env.ingesters.get(shard).copied()
    }

    fn ship_records(&mut self, gap: Duration) {
        let lanes = self.replica.buffer.lanes.len();
        self.leader.shipper.lanes.resize_with(lanes, Cursor::default);
        let mut loads = BTreeMap::<NodeId, Load>::new();
        for lane in 0..lanes {
            if let Some(ingester) = self.ingester_of(lane) {
                let cursor = &mut self.leader.shipper.lanes[lane];
                let (held, now) = (&self.replica.buffer.lanes[lane], self.replica.state.time);
                cursor.note_taken(0, held.confirmed);
                if cursor.ingester.replace(ingester) != Some(ingester) {
                    cursor.go_back();
                }
                let waited = now.since(held.oldest().unwrap_or(now));
                cursor.catch_up.turn(self.env, cursor.next..held.end, waited, gap);
                self.gather(lane, loads.entry(ingester).or_default());
            }
        }
        loads.into_iter().for_each(|(to, load)| self.ship_load(to, load));
    }

    /// Adds a lane's next records to a load, or starts to read them if they are spooled.
    fn gather(&mut self, index: usize, load: &mut Load) {
        let (shipper, lane) = (&mut self.leader.shipper, &self.replica.buffer.lanes[index]);
        let cursor = &mut shipper.lanes[index];
        let window = cursor.window_bytes(self.env.config.parcel_bytes);
        let is_blocked = cursor.reading
            || cursor.bytes_in_flight >= window
            || self.env.now.steady < cursor.resting_until
            || shipper.flights.len() >= SHIPMENTS_IN_FLIGHT;
        if is_blocked || cursor.next >= lane.end.min(cursor.catch_up.limit) {
            return;
        }
        if !cursor.unspooled.is_empty() {
            let (mut records, from) = (std::mem::take(&mut cursor.unspooled), cursor.next);
            load.add(index, cursor, records.iter(), window);
            records.drain(..(cursor.next - from) as usize);
            if !records.is_empty() {
                cursor.unspooled = records;
                return;
            }
            return self.gather(index, load);
        }
        let segment = match lane.read_from(cursor.next) {
            Source::Spooled(segment) => segment,
            Source::Fresh(records) => return load.add(index, cursor, records, window),
        };
        cursor.reading = true;
        let (from, attempt, folder) =
            (cursor.next, cursor.attempt, self.replica.pages.folder.clone());
        let read = move |disk: &dyn Disk| (segment.read(disk, &folder, from, None), segment);
        self.spawn(None, read, move |home, (records, segment)| {
            let cursor = &mut home.leader.shipper.lanes[index];
            cursor.reading = false;
            match (records, cursor.ingester) {
                (Ok(records), Some(to)) if (cursor.next, cursor.attempt) == (from, attempt) => {
                    cursor.unspooled = records.into();
                    let mut load = Load::default();
                    home.gather(index, &mut load);
                    home.ship_load(to, load);
                }
                (Ok(_), _) => {}
                (Err(error), _) => home.repairs.want_segment(segment, &error),
            }
        });
    }

    /// A planted bug.
    pub(super) fn ship_uncommitted(&mut self, db: DbId, at: Position, commit: &Commit) {
        let mut record =
            self.replica.state.databases[&db].record(db, self.env.now.wall, Event::Write);
        (record.lsn, record.changes) = (at.lsn, commit.changes.clone());
        (record.writer, record.own_schema) = (commit.writer, commit.own_schema.clone());
        if let Some(to) = self.ingester_of(self.replica.buffer.lane_of(db)) {
            self.ship(to, Load { runs: Vec::new(), records: vec![record] }, None);
        }
    }

    fn ship_load(&mut self, to: NodeId, mut load: Load) {
        if !load.records.is_empty() {
            load.leave_out_void(&self.replica.state.lineage);
            self.ship(to, load, None);
        }
    }

    /// The lake reads history only up to what every group has called complete.
    fn news(&self) -> Option<GroupNews> {
        let (state, shipper) = (&self.replica.state, &self.leader.shipper);
        if self.replica.id == GroupId::CATALOG || shipper.told_retired {
            return None;
        }
        let version = state.versions.time_of(state.confirmed_versions as usize);
        let unconfirmed = self.replica.buffer.oldest().into_iter().chain(version).min();
        let complete = match unconfirmed {
            None if state.retired => return Some(GroupNews::Retire),
            _ if !state.registered => return Some(GroupNews::Register),
            Some(time) if !planted("close-time-early") => Timestamp(time.0 - 1),
            _ => state.time,
        };
        (complete > shipper.told_complete).then_some(GroupNews::CompleteTo(complete))
    }

    /// Also sends versions that no record has taken along, and asks who the ingesters are.
    fn ship_news(&mut self) {
        let (news, shipper) = (self.news(), &mut self.leader.shipper);
        let versions_taken = shipper.versions_taken.max(self.replica.state.confirmed_versions);
        let has_versions = versions_taken < self.replica.state.versions.count() as u64;
        let is_lost = shipper.contact.is_none() || self.env.ingesters.is_empty();
        let in_flight = shipper.flights.values().filter(|flight| flight.runs.is_empty()).count();
        let is_due = shipper.contact.is_none() && in_flight == 0
            || self.env.since(shipper.last_news) >= NEWS_EVERY && in_flight < NEWS_IN_FLIGHT;
        if !is_due || !(news.is_some() || has_versions || is_lost) {
            return;
        }
        let any = || self.env.config.lakes.choose(&mut self.env.random).copied();
        let Some(contact) = shipper.contact.or_else(any) else { return };
        (shipper.contact, shipper.last_news) = (Some(contact), self.env.now.steady);
        self.ship(contact, Load::default(), news);
    }

    fn ship(&mut self, to: NodeId, load: Load, news: Option<GroupNews>) {
        let (group, number) = (self.replica.id, self.env.next_serial());
        let sender = Some(self.sender());
        let (state, shipper) = (&self.replica.state, &mut self.leader.shipper);
        let taken = shipper.versions_taken.max(state.confirmed_versions) as usize;
        let first = if shipper.missing.is_empty() { taken } else { 0 };
        let wanted = |at, app, version| at >= taken || shipper.missing.contains(&(app, version));
        let versions = state.versions.select(first, wanted);
        let groups = news.map(|news| (group, news)).into_iter().collect();
        let (count, as_of) = (state.versions.count() as u64, state.time);
        let flight = Flight { runs: load.runs, versions: count, news, as_of };
        shipper.flights.insert(number, flight);
        metrics::counter!("tidewater_shipped_records_total").increment(load.records.len() as u64);
        let shipment = Shipment { sender, records: load.records, versions, groups, part: None };
        self.env.outputs.push(Output::Ship(ShipmentId { group, number }, to, shipment));
    }

    /// Returns the shipment's number, unless no lake node is known.
    pub(super) fn ship_part(&mut self, part: Part) -> Option<u64> {
        let to = self.ingester_of(self.replica.buffer.lane_of(part.record.db))?;
        let (group, number) = (self.replica.id, self.env.next_serial());
        let shipment = Shipment { part: Some(part.into()), ..Shipment::default() };
        self.env.outputs.push(Output::Ship(ShipmentId { group, number }, to, shipment));
        Some(number)
    }

    pub fn take_receipt(&mut self, number: u64, receipt: Option<Receipt>) {
        let Some(flight) = self.leader.shipper.flights.remove(&number) else {
            return self.take_part_receipt(number, receipt);
        };
        let receipt = receipt.and_then(|receipt| self.heed(receipt, flight.as_of));
        let shipper = &mut self.leader.shipper;
        let watermarks: FxHashMap<_, _> =
            receipt.iter().flat_map(|receipt| receipt.watermarks.iter().copied()).collect();
        for run in &flight.runs {
            let is_taken = |(db, lsn): &&(DbId, Lsn)| {
                *lsn == VOID || watermarks.get(db).is_some_and(|watermark| watermark >= lsn)
            };
            let taken = run.records.iter().take_while(is_taken).count();
            let cursor = &mut shipper.lanes[run.lane];
            if taken > 0 {
                cursor.note_taken(run.first, run.first + taken as u64);
                cursor.narrowings = cursor.narrowings.saturating_sub(1);
                shipper.has_unlogged = true;
            }
            if run.attempt == cursor.attempt {
                cursor.bytes_in_flight -= run.bytes;
                if taken < run.records.len() {
                    cursor.go_back();
                    cursor.narrowings = NARROWINGS.min(cursor.narrowings + u32::from(taken == 0));
                    cursor.resting_until =
                        self.env.now.steady + REST_AFTER_FAILURE * cursor.narrowings.max(1);
                }
            }
        }
        let Some(receipt) = receipt else {
            metrics::counter!("tidewater_failed_shipments_total").increment(1);
            shipper.contact = None;
            return;
        };
        if !flight.runs.is_empty() {
            shipper.missing = receipt.missing_versions.into_iter().collect();
        }
        shipper.has_unlogged |= flight.versions > shipper.versions_taken;
        shipper.versions_taken = shipper.versions_taken.max(flight.versions);
        let shards = receipt.ingesters.len() as u32;
        if shards > 0 {
            self.env.ingesters = receipt.ingesters;
        }
        match flight.news {
            Some(GroupNews::Register) if shards > 0 => {
                self.leader.log.advance_clock(receipt.complete_to);
                self.log(&Item::Registered { shards });
            }
            Some(GroupNews::CompleteTo(time)) => {
                shipper.told_complete = time.max(shipper.told_complete)
            }
            Some(GroupNews::Retire) => shipper.told_retired = true,
            _ => {}
        }
    }
}

impl Load {
    fn leave_out_void(&mut self, lineage: &Lineage) {
        if !lineage.has_void() {
            return;
        }
        let mut places = self.runs.iter_mut().flat_map(|Run { lane, first, records, .. }| {
            (*first..).zip(records).map(|(number, (_, lsn))| (*lane, number, lsn))
        });
        self.records.retain(|record| {
            let (lane, number, lsn) = places.next().expect("each record is in a run");
            if lineage.is_void(lane, number, record) {
                *lsn = VOID;
            }
            *lsn != VOID
        });
    }

    /// Takes records until they fill a quarter of the lane's window, or reach this turn's limit.
    fn add<'a>(
        &mut self,
        lane: usize,
        cursor: &mut Cursor,
        records: impl Iterator<Item = &'a Record>,
        window: u64,
    ) {
        let (start, mut room) = (self.records.len(), (window / 4) as i64);
        let fits = |record: &&Record| {
            let fits = room > 0;
            room -= weight(record) as i64;
            fits
        };
        let allowed = (cursor.catch_up.limit - cursor.next) as usize;
        self.records.extend(records.take(allowed).take_while(fits).cloned());
        let added = &self.records[start..];
        let bytes = added.iter().map(weight).sum();
        let records = added.iter().map(|record| (record.db, record.lsn)).collect();
        self.runs.push(Run { lane, attempt: cursor.attempt, first: cursor.next, bytes, records });
        cursor.next += added.len() as u64;
        cursor.bytes_in_flight += bytes;
    }
}
