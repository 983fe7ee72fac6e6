//! A leader's part in reseeding and recovery.
//!
//! A group stops and starts again only between terms. So a leader that changes a database's position
//! has never run any SQL, and the next one starts from the state alone.

use super::{Home, Waiter};
use crate::entry::Item;
use crate::leader::{Call, Ticket};
use crate::pages::{Fault, Reader, WholePages};
use crate::state::Fate;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use tidewater_engine::{PAGE_BYTES, PageFault, Pages};
use tidewater_model::home::{GroupReply, Refusal};
use tidewater_model::lineage::{Link, Rift};
use tidewater_model::mend::{Buffered, Mend, Mended, PAGES_AT_ONCE, Piece};
use tidewater_model::record::{Event, PartKey, Record};
use tidewater_model::versions::first_page;
use tidewater_model::{AppId, Code, DbId, Position, Timestamp, Version};
use tidewater_replication::Disk;

impl Home<'_> {
    pub(super) fn mend(&mut self, call: Call, what: Mend) {
        match what {
            Mend::Find(databases) => {
                self.answer(&call, Ticket::default(), Ok(self.describe(databases)));
            }
            Mend::Deleted(mut databases) => {
                let gone = &self.replica.state.gone;
                databases
                    .retain(|db| gone.get(db).is_some_and(|it| matches!(it.fate, Fate::Deleted)));
                self.report_mended(&call, Mended::Deleted(databases));
            }
            Mend::Apps => {
                let newest = self.leader.apps.all().filter_map(|app| app.last());
                let apps = newest.map(|it| (it.app, it.app_name.clone(), it.version)).collect();
                self.report_mended(&call, Mended::Apps(apps));
            }
            Mend::Versions(app, first) => self.report_versions(&call, app, first),
            Mend::Pages(db, first) => self.hand_out_pages(call, db, first),
            Mend::Continuing(lasts) => self.find_continuing(call, lasts.into_iter().collect()),
            Mend::Buffered => self.describe_buffer(call),
            Mend::Shards => {
                self.report_mended(&call, Mended::Shards(self.replica.buffer.shards()));
            }
            Mend::Compare(id, step) => self.compare(call, id, step),
            Mend::Mark => {
                // An old copy's mark would be held against the newest.
                let mark = self.is_trusted().then(|| self.replica.state.lineage.last_mark());
                self.report_mended(&call, Mended::Mark(mark.unwrap_or_default()));
            }
            Mend::Recover(pieces, last_writes) => self.take_pieces(call, pieces, &last_writes),
            Mend::Register { shards, complete_to } => {
                self.leader.log.advance_clock(complete_to);
                self.log_and_finish(call, &Item::Registered { shards });
            }
            Mend::Halt if self.stopped().is_none() => {
                self.stop(Rift::Reseeding);
                self.park(call, "the group has not stopped yet");
            }
            Mend::Rejoin(_) if !self.replica.state.lineage.is_halted() => self.done(&call),
            Mend::Fix(_) if self.stopped().is_none() => {
                self.refuse(
                    call.id,
                    Code::Conflict.error("another reseed has restarted the group"),
                );
            }
            _ if !self.leader.rifts.is_at_rest(self.replica) => {
                self.park(call, "the group has not stopped yet")
            }
            Mend::Halt => self.done(&call),
            Mend::Fix(fixes) => self.log_and_finish(call, &Item::Fix(fixes)),
            Mend::Rejoin(rejoin) => {
                self.leader.log.advance_clock(rejoin.time);
                self.log_and_finish(call, &Item::Rejoin(rejoin));
            }
        }
    }

    fn done(&mut self, call: &Call) {
        self.answer(call, Ticket::default(), Ok(GroupReply::Done));
    }

    fn report_mended(&mut self, call: &Call, mended: Mended) {
        self.answer(call, Ticket::default(), Ok(GroupReply::Mended(mended)));
    }

    fn log_and_finish(&mut self, call: Call, item: &Item<'_>) {
        self.stage(item.to_vec(), Some(call.id), move |home, ready| {
            let ticket = home.log_ready(ready);
            home.after(ticket, Waiter::Read(call.id, Ok(GroupReply::Done)));
        });
    }

    fn report_versions(&mut self, call: &Call, app: AppId, first: Version) {
        let wanted = self.leader.apps.get(app).map(|app| first_page(app.stored_from(first)));
        self.report_mended(call, Mended::Versions(wanted.unwrap_or_default()));
    }

    fn hand_out_pages(&mut self, call: Call, db: DbId, first: u32) {
        let mut view = match self.find(db).map(|_| ()).map(|()| self.view(db)) {
            Ok(Ok(view)) => view,
            Ok(Err(fault)) => return self.wait_for_repair(db, call, &fault),
            Err(refusal) => return self.answer(&call, Ticket::default(), Err(refusal)),
        };
        let position = self.latest(db).position;
        let read = move |disk: &dyn Disk| read_pages(view.reader(disk), position, first);
        self.spawn(Some(call.id), read, move |home, pages| match pages {
            Ok(pages) => home.report_mended(&call, pages),
            Err(fault) => home.wait_for_repair(db, call, &fault),
        });
    }

    fn find_continuing(&mut self, call: Call, lasts: BTreeMap<DbId, Link>) {
        let asked: BTreeSet<_> = lasts.keys().copied().collect();
        let note = move |found: &mut BTreeMap<_, _>, record: &Record| {
            let continues = lasts.get(&record.db).is_some_and(|last| record.continues(*last));
            if continues && !record.event.is_part() {
                found.insert(record.db, record.time);
            }
        };
        let reply = |found: BTreeMap<_, _>| Mended::Continuing(found.into_iter().collect());
        self.search_buffer(call, move |db| asked.contains(&db), note, reply);
    }

    fn describe_buffer(&mut self, call: Call) {
        let note = |(found, waiting): &mut (Buffered, BTreeSet<_>), record: &Record| {
            if let Event::Part { key, .. } = record.event {
                waiting.insert(key);
                return;
            }
            // A skip counts as the first of the LSNs that it leaves out.
            let place = record.event.skipped_from().map_or(record.lsn, |from| from.next());
            let first = found.firsts.entry(record.db).or_insert(place);
            *first = place.min(*first);
            if !record.event.parts().is_empty() {
                let mut record = Record { changes: Default::default(), ..record.clone() };
                // The store need not have the parts that are still ahead of it in the buffer.
                if let Event::LargeUpgrade { parts } = &mut record.event {
                    parts.retain(|it| {
                        PartKey::of_stand_in(it).is_none_or(|k| !waiting.contains(&k))
                    });
                }
                found.with_parts.push(record);
            }
        };
        self.search_buffer(call, |_| true, note, |(found, _)| Mended::Buffered(found));
    }

    /// Shows `note` the unconfirmed records and parts, at least those of the databases that are `wanted`.
    fn search_buffer<Found: Default + 'static>(
        &mut self,
        call: Call,
        is_wanted: impl Fn(DbId) -> bool + Send + 'static,
        note: impl Fn(&mut Found, &Record) + Send + 'static,
        reply: fn(Found) -> Mended,
    ) {
        let (queues, folder) =
            (self.replica.buffer.queues.clone(), self.replica.pages.folder.clone());
        let search = move |disk: &dyn Disk| -> io::Result<_> {
            let mut found = Found::default();
            for queue in &queues {
                for segment in &queue.segments {
                    if segment.weights().any(|(db, _)| is_wanted(db)) {
                        let records = segment.read(disk, &folder, queue.confirmed, None)?;
                        records.iter().for_each(|record| note(&mut found, record));
                    }
                }
                queue.fresh_from(queue.confirmed).for_each(|record| note(&mut found, record));
            }
            Ok(reply(found))
        };
        self.spawn(Some(call.id), search, move |home, found| match found {
            Ok(found) => home.report_mended(&call, found),
            Err(error) => home.park(call, &format!("the group's buffer can't be read ({error})")),
        });
    }

    fn take_pieces(
        &mut self,
        call: Call,
        pieces: Vec<Piece>,
        last_writes: &BTreeMap<DbId, Timestamp>,
    ) {
        let lasts = || pieces.iter().filter_map(|piece| piece.last.as_ref());
        let lacks = |app, version| self.leader.apps.newest(app) < version;
        let bytes: usize = pieces.iter().map(|piece| piece.pages.len()).sum();
        if lasts().any(|it| it.database.app.is_some_and(|app| lacks(app, it.version))) {
            return self.park(call, "the group doesn't have the app's versions yet");
        }
        if self.is_overloaded() || self.env.room.left_on_disk() < bytes as u64 {
            return self.park(call, "the group is overloaded, or its disk is full");
        }
        let heads: Vec<_> = pieces.iter().map(|piece| (piece.db, piece.epoch)).collect();
        let latest = lasts().map(|it| it.follows.time).max();
        self.leader.log.advance_clock(latest.unwrap_or_default());
        let mut times = Vec::new();
        for Piece { db, epoch, last, .. } in &pieces {
            if let Some((last, &time)) = last.as_ref().zip(last_writes.get(db)) {
                let at = Position { epoch: *epoch, lsn: last.follows.position.lsn.next() };
                Item::LastWrite { db: *db, at, time }.encode(&mut times);
            }
        }
        let pack = move |_: &dyn Disk| {
            [Item::Recover(pieces.into_iter().map(pack).collect()).to_vec(), times].concat()
        };
        let id = call.id;
        self.spawn(Some(id), pack, move |home, item| {
            home.stage(item, Some(id), move |home, ready| {
                let ticket = home.log_ready(ready);
                let reply = move |home: &mut Home<'_>| -> Result<_, Refusal> {
                    home.leader.sweep.restart();
                    let outcomes =
                        heads.iter().map(|(db, epoch)| home.replica.recovered(*db, *epoch));
                    Ok(GroupReply::Mended(Mended::Recovered(outcomes.collect())))
                };
                home.after(ticket, Waiter::Report(id, Box::new(reply)));
            });
        });
    }
}

pub(super) fn read_pages(
    mut reader: Reader<'_>,
    position: Position,
    first: u32,
) -> Result<Mended, Fault> {
    let count = reader.count();
    let mut pages = vec![[0; PAGE_BYTES]; count.saturating_sub(first).min(PAGES_AT_ONCE) as usize];
    let read: Result<(), PageFault> =
        (first..).zip(&mut pages).try_for_each(|(number, page)| reader.read(number, page));
    match read {
        Ok(()) => Ok(Mended::Pages { position, count, bytes: pages.into_flattened().into() }),
        Err(_) => Err(reader.fault.take().unwrap_or(Fault::Loading)),
    }
}

fn pack(Piece { db, epoch, after, pages, last }: Piece<Bytes>) -> Piece<WholePages> {
    let first = after.map_or(0, |(_, pages)| pages);
    let numbers = (first..).take(pages.len() / PAGE_BYTES).collect();
    Piece { db, epoch, after, pages: WholePages::pack(numbers, &pages), last }
}
