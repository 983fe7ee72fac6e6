//! Ships committed records to the lake, and logs what the lake has confirmed.
//!
//! Each queue is sent in order, several shipments ahead of its receipts. Whatever goes wrong, the
//! queue goes back to its first record that the lake hasn't taken: the lake drops duplicates. While
//! the lake takes nothing, a queue offers less and less, so that an outage doesn't slow the clients.

mod backlog;
mod catch_up;
mod cursor;
mod held_back;
mod routes;
mod waits;

pub use backlog::cost;

use super::log::Log;
use super::rifts::Rifts;
use crate::buffer::{Segment, weight};
use crate::entry::Item;
use crate::env::{Env, Output, ShipmentId};
use crate::replica::Replica;
use backlog::Backlog;
use cursor::{Cursor, Load, Mark, Span};
use rand::seq::IndexedRandom;
use routes::{Dealt, Route, Watermarks, ingester_of, learn_ingesters};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::Range, sync::Arc, time::Duration};
use tidewater_engine::Commit;
use tidewater_model::lineage::{IncarnationId, Sender};
use tidewater_model::planted::planted;
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::{GroupNews, Part, Receipt, Shipment};
use tidewater_model::updates::Since;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, DbId, GroupId, NodeId, Position, Timestamp, Version};
use tidewater_replication::Disk;
use waits::Waits;

const SHIPMENTS_IN_FLIGHT: usize = 512;
const NEWS_IN_FLIGHT: usize = 8;
/// How many versions one shipment carries. Past the first number it takes more only while they are small.
const VERSIONS_AT_ONCE: Range<usize> = 32..256;
const VERSIONS_BYTES: usize = 1 << 20;
/// How many copies of them may be on their way.
const VERSIONS_IN_FLIGHT: usize = 2;
/// A lake node that leaves a shipment unanswered for this long may be the slow one.
const LATE: Duration = Duration::from_secs(3);
const NEWS_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Shipper {
    queues: Vec<Cursor>,
    pub backlog: Backlog,
    waits: Waits,
    flights: BTreeMap<u64, Flight>,
    /// The same for parts from the buffer.
    parts: BTreeMap<u64, Span>,
    dealt: BTreeMap<u64, Dealt>,
    /// The number of queues that this leader has last logged a split into.
    split_into: u32,
    last_shipped: Duration,
    last_news: Duration,
    /// The lake node that gets the group's news, until it fails or is late.
    contact: Option<NodeId>,
    /// How many of the group's versions the lake has.
    versions_taken: u64,
    /// Versions that the lake asked for all the same.
    missing: BTreeSet<(AppId, Version)>,
    /// The places of those that were last shipped, and the same unpacked.
    next_versions: (Vec<usize>, Vec<(Arc<StoredVersion>, Timestamp)>),
    told_complete: Timestamp,
    told_retired: bool,
    /// It is told again after any failure, since the lake may have been put back.
    told_held_back: Vec<GroupNews>,
    told_incarnation: Option<IncarnationId>,
    /// Whether the lake has confirmed more than the group has logged.
    has_unlogged: bool,
}

/// A shipment that has had no receipt.
pub struct Flight {
    number: u64,
    to: NodeId,
    sent: Duration,
    spans: Vec<Span>,
    /// Where its spans are instead, if other shipments have records of them too.
    dealt: Option<u64>,
    /// How many of the group's versions the lake has once it takes this, and how many it carries.
    versions: u64,
    carried_versions: usize,
    news: Option<GroupNews>,
    /// With news, all the releases that databases were kept from.
    held_back: Option<Vec<GroupNews>>,
    incarnation: Option<IncarnationId>,
    /// The group's time when it left.
    pub as_of: Timestamp,
}

impl Flight {
    fn has_records(&self) -> bool {
        !self.spans.is_empty() || self.dealt.is_some()
    }
}

/// What a group says of itself in a shipment.
#[derive(Default)]
struct Word {
    news: Option<GroupNews>,
    waits: Option<Since<5, Vec<(NodeId, Duration)>>>,
}

/// Records that are ready to ship, and those that must first be read off the core.
#[derive(Default)]
pub struct Gathered {
    loads: BTreeMap<Route, Load>,
    reads: Vec<SpoolRead>,
}

impl Gathered {
    pub fn take_reads(&mut self) -> Vec<SpoolRead> {
        std::mem::take(&mut self.reads)
    }
}

pub struct SpoolRead {
    queue: usize,
    from: Mark,
    segment: Arc<Segment>,
    folder: Arc<str>,
}

impl SpoolRead {
    pub fn run(&self, disk: &dyn Disk) -> io::Result<Vec<Record>> {
        self.segment.read(disk, &self.folder, self.from.next, None)
    }

    pub fn segment(&self) -> Arc<Segment> {
        self.segment.clone()
    }
}

/// How long it is since the clock last passed a multiple of `every`. All of a node's groups go by that, and
/// not by timers of their own, so that they share their messages and syncs.
pub fn since_tick(env: &Env, every: Duration) -> Duration {
    Duration::from_nanos(env.now.steady.as_nanos().checked_rem(every.as_nanos()).unwrap_or(0) as u64)
}

fn has_ticked(env: &Env, since: Duration, every: Duration) -> bool {
    env.since(since) > since_tick(env, every)
}

impl Shipper {
    pub fn has_told_retired(&self) -> bool {
        self.told_retired
    }

    pub fn update_backlog(&mut self, env: &Env, replica: &Replica, log: &Log) {
        let taken = |queue: usize| self.queues.get(queue).map_or(0, Cursor::taken);
        let (queues, floor) = (&replica.buffer.queues, env.config.backlog_floor_bytes);
        self.backlog.update(queues, taken, log, floor, env.now.steady);
    }

    /// Logs what the lake has confirmed since the last time.
    pub fn log_confirmed(&mut self, env: &mut Env, log: &mut Log, rifts: &mut Rifts) {
        if std::mem::take(&mut self.has_unlogged) {
            let queues = self.queues.iter().map(Cursor::taken).collect();
            rifts.log_heard(env, log);
            log.add(env, &Item::Confirmed { versions: self.versions_taken, queues });
        }
    }

    /// Gives each of the lake's shards a queue of its own, once there are more of them.
    pub fn log_split(&mut self, env: &mut Env, replica: &Replica, log: &mut Log) {
        let shards = env.ingesters.len() as u32;
        let has_queues = replica.state.registered && replica.id != GroupId::CATALOG;
        if has_queues && shards > self.split_into && replica.buffer.can_split_into(shards) {
            self.split_into = shards;
            log.add(env, &Item::SplitQueues { shards });
        }
    }

    /// Each queue's next records, if a round of shipping is due.
    pub fn gather_if_due(&mut self, env: &Env, replica: &Replica) -> Gathered {
        let (gap, mut gathered) = (env.since(self.last_shipped), Gathered::default());
        if !has_ticked(env, self.last_shipped, env.config.ship_every) {
            return gathered;
        }
        self.last_shipped = env.now.steady;
        self.queues.resize_with(replica.buffer.queues.len(), Cursor::default);
        for (index, queue) in replica.buffer.queues.iter().enumerate() {
            // The lake would take none of a database's records before those in an older queue.
            let is_drained =
                |old: usize| self.queues[old].taken() >= replica.buffer.queues[old].end;
            if replica.buffer.ancestors(index).all(is_drained)
                && let Some(to) = Route::of(env, replica, index)
            {
                self.queues[index].begin_round(env, queue, &to, replica.state.time, gap);
                self.queues[index].limit_widening(env, self.backlog.bytes_of(index));
                self.gather(env, replica, index, to, &mut gathered);
            }
        }
        gathered
    }

    /// Goes on with a queue whose spool file has been read, or couldn't be.
    pub fn gather_after(
        &mut self,
        env: &Env,
        replica: &Replica,
        read: SpoolRead,
        records: Option<Vec<Record>>,
    ) -> Gathered {
        let mut gathered = Gathered::default();
        if let Some(to) = self.queues[read.queue].end_read(read.from, records) {
            self.gather(env, replica, read.queue, to, &mut gathered);
        }
        gathered
    }

    fn gather(
        &mut self,
        env: &Env,
        replica: &Replica,
        queue: usize,
        to: Route,
        into: &mut Gathered,
    ) {
        if self.flights.len() >= SHIPMENTS_IN_FLIGHT {
            return;
        }
        let (held, load) = (&replica.buffer.queues[queue], into.loads.entry(to).or_default());
        if let Some((segment, from)) = self.queues[queue].gather(env, queue, held, load) {
            into.reads.push(SpoolRead {
                queue,
                from,
                segment,
                folder: replica.pages.folder.clone(),
            });
        }
    }

    pub fn ship_gathered(&mut self, env: &mut Env, replica: &Replica, gathered: Gathered) {
        for (to, mut load) in gathered.loads.into_iter().filter(|(_, it)| !it.records.is_empty()) {
            load.leave_out_void(&replica.state.lineage);
            for (span, part) in load.take_parts() {
                let to = to.node_for(part.record.db);
                self.parts.insert(Self::ship_part_to(env, replica, to, part), span);
            }
            match to {
                _ if load.spans.is_empty() => {}
                Route::One(to) => _ = self.ship(env, replica, to, load, Word::default()),
                route => self.deal(env, replica, &route, load),
            }
        }
    }

    fn deal(&mut self, env: &mut Env, replica: &Replica, route: &Route, load: Load) {
        metrics::counter!("tidewater_dealt_shipments_total").increment(1);
        let (id, mut hands) = (env.next_serial(), route.deal(load.records));
        if hands.is_empty() {
            // Void records too are settled by a receipt.
            hands.insert(route.node_for(DbId::CATALOG), Vec::new());
        }
        let (spans, watermarks) = (load.spans, Watermarks::default());
        self.dealt.insert(id, Dealt { spans, watermarks, unanswered: hands.len() });
        for (to, records) in hands {
            self.ship(env, replica, to, Load { spans: Vec::new(), records }, Word::default())
                .dealt = Some(id);
        }
    }

    /// The spans that a shipment's outcome settles, and all that the lake has said of their databases.
    fn answered(&mut self, flight: &mut Flight, said: Watermarks) -> (Vec<Span>, Watermarks) {
        let Some((id, mut dealt)) = flight.dealt.and_then(|id| self.dealt.remove_entry(&id)) else {
            return (std::mem::take(&mut flight.spans), said);
        };
        dealt.watermarks.extend(said);
        dealt.unanswered -= 1;
        if dealt.unanswered > 0 {
            self.dealt.insert(id, dealt);
            return Default::default();
        }
        (dealt.spans, dealt.watermarks)
    }

    /// A planted bug.
    pub fn ship_uncommitted(
        &mut self,
        env: &mut Env,
        replica: &Replica,
        db: DbId,
        at: Position,
        commit: &Commit,
    ) {
        let mut record = replica.state.databases[&db].record(db, env.now.wall, Event::Write);
        (record.lsn, record.changes) = (at.lsn, commit.changes.clone());
        (record.writer, record.own_schema) = (commit.writer, commit.own_schema.clone());
        if let Some(to) = ingester_of(&env.ingesters, db) {
            self.ship(
                env,
                replica,
                to,
                Load { spans: Vec::new(), records: vec![record] },
                Word::default(),
            );
        }
    }

    /// The lake reads history only up to what every group has called complete.
    fn news(&self, replica: &Replica) -> Option<GroupNews> {
        let state = &replica.state;
        if replica.id == GroupId::CATALOG || self.told_retired {
            return None;
        }
        let version = state.versions.time_of(state.confirmed_versions as usize);
        let unconfirmed = replica.buffer.oldest().into_iter().chain(version).min();
        let complete = match unconfirmed {
            None if state.retired => return Some(GroupNews::Retire),
            _ if !state.registered => return Some(GroupNews::Register),
            Some(time) if !planted("close-time-early") => Timestamp(time.0 - 1),
            _ => state.time,
        };
        (complete > self.told_complete).then_some(GroupNews::CompleteTo(complete))
    }

    /// Also sends versions that no record has taken along, and asks who the ingesters are.
    /// A group that may be an old copy calls no time complete, since the lake never takes that back.
    pub fn ship_news(&mut self, env: &mut Env, replica: &Replica, is_trusted: bool) {
        if has_ticked(env, self.last_news, NEWS_EVERY) {
            self.leave_a_late_contact(env);
        }
        let news = self.news(replica).filter(|news| is_trusted || *news == GroupNews::Register);
        let versions_taken = self.versions_taken.max(replica.state.confirmed_versions);
        let has_versions = versions_taken < replica.state.versions.count() as u64;
        let is_lost = self.contact.is_none() || env.ingesters.is_empty();
        let is_for_contact = |it: &&Flight| self.contact.is_none_or(|contact| contact == it.to);
        let in_flight = self.flights.values().filter(is_for_contact);
        let in_flight = in_flight.filter(|flight| !flight.has_records()).count();
        let is_due = self.contact.is_none() && in_flight == 0
            || has_ticked(env, self.last_news, NEWS_EVERY) && in_flight < NEWS_IN_FLIGHT;
        let has_begun_again = env.raft.vouched_incarnation(replica.id) != self.told_incarnation;
        if !is_due {
            return;
        }
        let waits = Some(self.waits.report(&env.ingesters, env.now.steady));
        let waits = waits.filter(|it| !it.is_empty() && env.config.lakes.len() > 1);
        let waits = waits.and_then(|it| Since::new(replica.state.cluster_version, it));
        let is_held_up = waits.as_ref().is_some_and(|all| all.iter().any(|it| it.1 >= LATE));
        if !(news.is_some() || has_versions || is_lost || has_begun_again || is_held_up) {
            return;
        }
        let any = || env.config.lakes.choose(&mut env.random).copied();
        let Some(contact) = self.contact.or_else(any) else { return };
        (self.contact, self.last_news) = (Some(contact), env.now.steady);
        self.ship(env, replica, contact, Load::default(), Word { news, waits });
    }

    /// History is complete only as far as the news has come, and the word on a slow node must get past that node.
    fn leave_a_late_contact(&mut self, env: &mut Env) {
        let late = self.flights.values().filter(|it| env.since(it.sent) >= LATE);
        let late = BTreeSet::from_iter(late.map(|flight| flight.to));
        if self.contact.map_or(!late.is_empty(), |contact| late.contains(&contact)) {
            let others = Vec::from_iter(env.config.lakes.iter().filter(|it| !late.contains(it)));
            self.contact = others.choose(&mut env.random).map(|it| **it).or(self.contact);
        }
    }

    fn ship(
        &mut self,
        env: &mut Env,
        replica: &Replica,
        to: NodeId,
        load: Load,
        Word { news, waits }: Word,
    ) -> &mut Flight {
        let (group, number) = (replica.id, env.next_serial());
        let state = &replica.state;
        let incarnation = env.raft.vouched_incarnation(group);
        let sender =
            Some(Sender { incarnation, ..state.lineage.sender(group, state.time, state.retired) });
        let (versions, count) = self.versions_to_carry(replica, to, env.now.steady);
        let held_back = news.map(|_| Vec::from_iter(held_back::news(replica)));
        let untold = held_back.iter().flatten().filter(|it| !self.told_held_back.contains(it));
        let groups = untold.copied().chain(news).map(|news| (group, news)).collect();
        let (carried_versions, as_of) = (versions.len(), state.time);
        if !load.records.is_empty() {
            self.waits.begin(to, number, load.records.iter().map(weight).sum(), env.now.steady);
        }
        let flight = Flight {
            number,
            to,
            sent: env.now.steady,
            spans: load.spans,
            dealt: None,
            versions: count,
            carried_versions,
            news,
            held_back,
            incarnation,
            as_of,
        };
        metrics::counter!("tidewater_shipped_records_total").increment(load.records.len() as u64);
        let shipment = Shipment {
            sender,
            records: load.records,
            versions,
            groups,
            waits,
            ..Shipment::default()
        };
        env.outputs.push(Output::Ship(ShipmentId { group, number }, to, shipment));
        self.flights.entry(number).or_insert(flight)
    }

    /// The oldest versions that the lake lacks, unless enough are on their way, and how many of the
    /// group's it will then have.
    fn versions_to_carry(
        &mut self,
        replica: &Replica,
        to: NodeId,
        now: Duration,
    ) -> (Vec<(Arc<StoredVersion>, Timestamp)>, u64) {
        let state = &replica.state;
        let taken = self.versions_taken.max(state.confirmed_versions) as usize;
        let first = if self.missing.is_empty() { taken } else { 0 };
        let wanted = |at, app, version| at >= taken || self.missing.contains(&(app, version));
        let places =
            Vec::from_iter(state.versions.places(first, wanted).take(VERSIONS_AT_ONCE.end));
        if places != self.next_versions.0 {
            let (mut versions, mut bytes) = (Vec::new(), 0);
            for at in &places {
                if versions.len() < VERSIONS_AT_ONCE.start || bytes < VERSIONS_BYTES {
                    let (version, time) = state.versions.for_lake(*at);
                    bytes += version.bytes();
                    versions.push((version, time));
                }
            }
            self.next_versions = (places, versions);
        }
        let (places, versions) = &self.next_versions;
        let Some(last) = places[..versions.len()].last() else { return (Vec::new(), taken as u64) };
        // Those that a slow node holds must not keep the others from getting them.
        let is_awaited = |it: &&Flight| it.to == to || now < it.sent + LATE;
        let in_flight = self.flights.values().filter(is_awaited).map(|it| it.carried_versions);
        let most = VERSIONS_IN_FLIGHT * versions.len().max(VERSIONS_AT_ONCE.start);
        match in_flight.sum::<usize>() + versions.len() <= most {
            true => (versions.clone(), taken.max(last + 1) as u64),
            false => (Vec::new(), taken as u64),
        }
    }

    /// Returns the shipment's number, unless no lake node is known.
    pub fn ship_part(env: &mut Env, replica: &Replica, part: Part) -> Option<u64> {
        let to = ingester_of(&env.ingesters, part.record.db)?;
        Some(Self::ship_part_to(env, replica, to, part))
    }

    fn ship_part_to(env: &mut Env, replica: &Replica, to: NodeId, part: Part) -> u64 {
        let (group, number) = (replica.id, env.next_serial());
        let shipment = Shipment { part: Some(part.into()), ..Shipment::default() };
        env.outputs.push(Output::Ship(ShipmentId { group, number }, to, shipment));
        number
    }

    /// Takes a shipment's outcome if that was a part from the buffer, and says whether it was.
    pub fn settle_part(&mut self, env: &Env, number: u64, receipt: Option<&Receipt>) -> bool {
        let Some(span) = self.parts.remove(&number) else { return false };
        let stored = receipt.and_then(|receipt| receipt.part.as_ref());
        let watermarks = stored.map(|_| span.watermarks()).unwrap_or_default();
        self.has_unlogged |= self.queues[span.queue].settle(&span, &watermarks, env.now.steady);
        true
    }

    pub fn take_flight(&mut self, number: u64) -> Option<Flight> {
        self.flights.remove(&number)
    }

    /// Takes a shipment's outcome: `None` if it failed or was refused.
    pub fn settle(
        &mut self,
        env: &mut Env,
        replica: &Replica,
        log: &mut Log,
        mut flight: Flight,
        receipt: Option<Receipt>,
    ) {
        let said = receipt.iter().flat_map(|receipt| receipt.watermarks.iter().copied()).collect();
        let (had_records, is_dealt) = (flight.has_records(), flight.dealt.is_some());
        let (spans, watermarks) = self.answered(&mut flight, said);
        let mut took_records = false;
        for span in &spans {
            took_records |= self.queues[span.queue].settle(span, &watermarks, env.now.steady);
        }
        self.has_unlogged |= took_records;
        let has_watermarks = receipt.as_ref().is_some_and(|it| !it.watermarks.is_empty());
        let took_some = has_watermarks && (took_records || is_dealt);
        self.waits.end(flight.to, flight.number, took_some, env.now.steady);
        let Some(receipt) = receipt else {
            metrics::counter!("tidewater_failed_shipments_total").increment(1);
            self.contact = None;
            self.told_held_back.clear();
            return self.backlog.note_failure(env.now.steady);
        };
        self.told_incarnation = flight.incarnation.or(self.told_incarnation);
        if let Some(held_back) = flight.held_back {
            self.told_held_back = held_back;
        }
        // A lake node answers anything else without the store.
        if took_records && !watermarks.is_empty() || flight.news.is_some() {
            self.backlog.note_lake_works();
        }
        if had_records {
            self.missing = receipt.missing_versions.into_iter().collect();
        }
        // A new group logs every version that there is, and the lake has nearly all of them.
        let (settled, logged) =
            (BTreeMap::from_iter(receipt.settled_versions), &replica.state.versions);
        let is_wanted = |_, app, version| settled.get(&app).is_none_or(|it| *it < version);
        let first_wanted = logged.places(flight.versions as usize, is_wanted).next();
        let taken = first_wanted.unwrap_or(logged.count()) as u64;
        self.has_unlogged |= taken > self.versions_taken;
        self.versions_taken = self.versions_taken.max(taken);
        let shards = receipt.ingesters.len() as u32;
        learn_ingesters(env, receipt.ingesters, receipt.heard.snapshot);
        receipt.share_bytes.into_iter().for_each(|share| self.backlog.note_share(*share));
        match flight.news {
            Some(GroupNews::Register) if shards > 0 => {
                log.advance_clock(receipt.complete_to);
                log.add(env, &Item::Registered { shards });
            }
            Some(GroupNews::CompleteTo(time)) => self.told_complete = time.max(self.told_complete),
            Some(GroupNews::Retire) => self.told_retired = true,
            _ => {}
        }
    }
}
