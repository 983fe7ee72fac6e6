//! Commits a large upgrade or write that has run: its rows go to the lake, its pages into the log, and then
//! one small item makes both count. Until that item, nothing that anyone can read has changed.

use super::super::{Home, Waiter};
use crate::entry::{Effect, Item};
use crate::home::stages::called_off;
use crate::leader::{Delivery, Due, NextTry, Ready, Shipper};
use crate::pages::{Fault, View, WholePages};
use rand::Rng;
use std::{ops::Range, time::Duration};
use tidewater_engine::{Commit, PAGE_BYTES, PageFault, Rewrite};
use tidewater_model::record::{Event, PartKey, Record};
use tidewater_model::shipping::{Part, Receipt};
use tidewater_model::{DbId, Timestamp};
use tidewater_replication::Disk;

/// One upkeep's pages: at most this many parcels as they are logged, and as they are stored.
const PACKED_PARCELS: usize = 6;
const WHOLE_PARCELS: usize = 16;

impl Home<'_> {
    fn delivery(&mut self) -> &mut Delivery {
        self.leader.rewrites.delivery().expect("the upgrade has run")
    }

    /// Takes the next step, if it can be taken now.
    pub(super) fn deliver(&mut self) {
        let (now, began) = (self.env.now.steady, self.running().began);
        match self.delivery().due(began, now) {
            Some(Due::ReadPart) => self.read_part(),
            Some(Due::GiveUp) if self.may_buffer_the_rest() => self.buffer_the_rest(),
            Some(Due::GiveUp) => self.abandon_rewrite("the lake is not taking its rows"),
            Some(Due::SendPart(_))
                if self.leader.shipper.backlog.is_lake_away() && self.may_buffer_the_rest() =>
            {
                self.buffer_the_rest();
            }
            Some(Due::BufferPart(_)) if self.env.are_checkpoints_behind() => {}
            Some(Due::BufferPart(part)) if self.may_buffer_the_rest() => self.buffer_part(*part),
            Some(Due::BufferPart(_)) => self.abandon_rewrite("its rows don't fit the buffer"),
            Some(Due::SendPart(part)) => {
                let shipment = Shipper::ship_part(self.env, self.replica, *part);
                self.delivery().note_part_sent(shipment);
            }
            Some(Due::ReadPages) => self.read_pages(),
            Some(Due::Swap) => self.swap_once_settled(),
            None => {}
        }
    }

    /// The size is remembered, so that no later try holds the writers for nothing.
    fn may_buffer_the_rest(&mut self) -> bool {
        let (db, left) = (self.running().db, self.delivery().left_bytes());
        self.leader.rewrites.room_needed(db).into_iter().for_each(|needed| *needed = left);
        self.may_buffer(db)
    }

    fn buffer_the_rest(&mut self) {
        self.delivery().buffer_the_rest();
        self.deliver();
    }

    fn buffer_part(&mut self, part: Part) {
        let (key, began) = (PartKey(self.env.random.random()), self.running().began);
        let record = part.into_buffered(key);
        let weight = crate::buffer::weight(&record);
        let encode = move |_: &mut Rewrite, _: &mut View, _: &dyn Disk| {
            Ok(Item::Part(record.into()).to_vec())
        };
        self.with_made(encode, move |home, item| {
            home.stage_last(item, move |home, ready| {
                if home.leader.rewrites.running().is_none_or(|running| running.began != began) {
                    return ready.discard(home.env, &mut home.leader.log);
                }
                home.log_ready(ready);
                home.leader.log.add_weight(weight);
                home.env.room.buffered.add(weight);
                home.delivery().note_part_buffered(key, weight);
                home.deliver();
            });
        });
    }

    /// Runs `work` on what the upgrade made. If it fails, the upgrade is put off.
    fn with_made<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Rewrite, &mut View, &dyn Disk) -> Result<T, Fault> + Send + 'static,
        then: impl FnOnce(&mut Home<'_>, T) + Send + 'static,
    ) {
        self.delivery().note_busy();
        let (made, db) = (self.leader.rewrites.made().expect("it runs"), self.running().db);
        let work = move |disk: &dyn Disk| {
            let mut made = made.lock();
            let (rewrite, view) = made.as_mut().expect("the upgrade has run");
            work(rewrite, view, disk)
        };
        self.spawn(None, work, move |home, done| match done {
            Ok(done) => then(home, done),
            Err(fault) => {
                home.note_fault(db, &fault);
                home.abandon_rewrite(&fault.to_string());
            }
        });
    }

    fn read_part(&mut self) {
        let read = |rewrite: &mut Rewrite, _: &mut View, _: &dyn Disk| {
            let (Commit { version, cause, .. }, left) = (&rewrite.commit, rewrite.rows.bytes());
            Ok(rewrite.rows.pop()?.map(|it| (it.iter().count() as u32, it, *version, *cause, left)))
        };
        self.with_made(read, |home, read| {
            let upgrade = home.running();
            if let Some((count, changes, version, cause, left)) = read {
                let database = &home.replica.state.databases[&upgrade.db];
                // A part's event only says that its changes are net, as a large write's are too.
                let record = Record {
                    lsn: upgrade.position.lsn,
                    version,
                    writer: version,
                    changes,
                    cause: database.cause(Some(cause)),
                    ..database.record(upgrade.db, Timestamp(0), Event::Upgrade)
                };
                let (name, now) = (database.identity.name.to_string(), home.env.now.steady);
                home.delivery().note_part_read(record, name, count, now);
                home.delivery().note_left(left);
            } else {
                let parts = home.delivery().note_rows_done();
                tracing::info!(db = %upgrade.db, parts, "the lake has a large record's rows");
            }
            home.deliver();
        });
    }

    /// A part that failed is sent again at the next upkeep.
    pub(crate) fn take_part_receipt(&mut self, number: u64, receipt: Option<Receipt>) {
        let stored = receipt.and_then(|receipt| receipt.part);
        if self.leader.rewrites.delivery().is_some_and(|it| it.take_receipt(number, stored)) {
            self.read_part();
        }
    }

    /// What the database's new file has yet to be given by a checkpoint.
    fn unwritten_bytes(&self, db: DbId) -> u64 {
        let Some(new) = self.replica.state.arriving.get(&db) else { return 0 };
        let filed = self.replica.pages.filed(&new.stored);
        u64::from(new.stored.extent.pages - filed.pages) * PAGE_BYTES as u64
    }

    /// Pages wait in memory for a checkpoint, so they go no faster than checkpoints do. One
    /// that is under way is paced by what is applied meanwhile, so it must be told to hurry.
    pub(in crate::home) fn must_pages_wait(&mut self, db: DbId) -> bool {
        let most = 2 * self.env.config.checkpoint_bytes;
        let must = self.env.applied_bytes.total() > most || self.unwritten_bytes(db) > most;
        self.env.wants_checkpoint |= must;
        must
    }

    /// To serve the new file, the leader must load whatever it lacks into memory.
    pub(in crate::home) fn must_swap_wait(&mut self, db: DbId) -> bool {
        let must = self.unwritten_bytes(db) > (WHOLE_PARCELS * self.env.config.parcel_bytes) as u64;
        self.env.wants_checkpoint |= must;
        must
    }

    fn read_pages(&mut self) {
        if let Some(why) = self.lacks_room(0) {
            return self.abandon_rewrite(&why);
        }
        let (db, parcel_bytes) = (self.running().db, self.env.config.parcel_bytes);
        if self.must_pages_wait(db) {
            return;
        }
        let Some(Range { start: mut next, end: count }) = self.delivery().pages_to_read() else {
            return;
        };
        let read = move |rewrite: &mut Rewrite, view: &mut View, disk: &dyn Disk| {
            let (mut items, mut old) = (Vec::new(), view.reader(disk));
            for _ in 0..WHOLE_PARCELS {
                if next == count || items.len() >= PACKED_PARCELS * parcel_bytes {
                    break;
                }
                let numbers = next..count.min(next + parcel_bytes.div_ceil(PAGE_BYTES) as u32);
                let mut pages = vec![[0; PAGE_BYTES]; numbers.len()];
                for (number, page) in numbers.clone().zip(&mut pages) {
                    rewrite.pages.read(&mut old, number, page).map_err(|fault| match fault {
                        PageFault::Failed(why) => {
                            old.fault.take().unwrap_or(Fault::Unreadable(why))
                        }
                        PageFault::WouldBlock => Fault::Loading,
                    })?;
                }
                next = numbers.end;
                let pages = WholePages::pack(numbers.clone().collect(), pages.as_flattened());
                Item::Rewritten { db, numbers, pages }.encode(&mut items);
            }
            Ok((items, next))
        };
        self.with_made(read, move |home, (items, next)| {
            let (is_last, began) = (next == count, home.running().began);
            home.delivery().note_pages_read(next);
            home.stage_last(items, move |home, ready| home.log_pages(ready, began, is_last));
        });
    }

    /// `began` tells the upgrade that read them from any later one.
    fn log_pages(&mut self, ready: Ready, began: Duration, is_last: bool) {
        if self.leader.rewrites.running().is_none_or(|running| running.began != began) {
            return ready.discard(self.env, &mut self.leader.log);
        }
        self.delivery().note_pages_logged();
        let ticket = self.log_ready(ready);
        if is_last {
            let settle = |home: &mut Home<'_>, ()| {
                home.delivery().note_pages_applied();
                home.deliver();
            };
            self.after(ticket, Waiter::Then(Box::new(settle)));
        }
    }

    fn swap_once_settled(&mut self) {
        let upgrade = self.running();
        if self.must_swap_wait(upgrade.db) {
            return;
        }
        let (db, position) = (upgrade.db, upgrade.position);
        let (count, parts, rows) = self.delivery().take_for_swap();
        let encode = move |rewrite: &mut Rewrite, _: &mut View, _: &dyn Disk| {
            let effect = Effect::new(&rewrite.commit, &[]);
            Ok(Item::Swap { db, position, count, parts, effect, rows }.to_vec())
        };
        self.with_made(encode, |home, item| {
            home.stage(item, None, |home, ready| {
                if let Err(error) = home.check_large_write() {
                    ready.discard(home.env, &mut home.leader.log);
                    return home.end_large_write(Err(error));
                }
                let upgrade = home.running();
                if home.is_called_off(upgrade.db, upgrade.to) {
                    ready.discard(home.env, &mut home.leader.log);
                    home.abandon_rewrite(&called_off().message);
                    // The next try is of other versions, so there is nothing to rest from.
                    let now = home.env.now.steady;
                    return home.leader.rewrites.wait(upgrade.db, now, NextTry::Run);
                }
                let ticket = home.log_ready(ready);
                home.after(ticket, Waiter::Then(Box::new(|home, ()| home.swapped())));
            });
        });
    }

    /// Reads went on from the old file until the swap was applied, which was in this very step.
    fn swapped(&mut self) {
        let (upgrade, failure) = (self.running(), self.delivery().take_failure());
        let database = &self.replica.state.databases[&upgrade.db];
        if database.position != upgrade.position {
            return self.abandon_rewrite("its pages took too long to log");
        }
        let version = database.identity.version;
        let latest = self.latest(upgrade.db);
        (latest.position, latest.version) = (upgrade.position, version);
        self.leader.cache.remove(upgrade.db);
        self.copy_again(upgrade.db);
        if self.leader.rewrites.write().is_some() {
            return self.end_large_write(Ok(()));
        }
        tracing::info!(db = %upgrade.db, %version, "upgraded a large database");
        metrics::counter!("tidewater_large_upgrades_total", "outcome" => "done").increment(1);
        self.finish_rewrite(failure);
    }

    /// Gives back the room that the upgrade's parts took. Its next try will need that again.
    pub(super) fn drop_buffered_parts(&mut self) {
        let db = self.running().db;
        let delivery = self.leader.rewrites.delivery().filter(|it| it.buffered_bytes() > 0);
        if let Some(all) = delivery.map(|it| it.buffered_bytes() + it.left_bytes()) {
            self.leader.rewrites.room_needed(db).into_iter().for_each(|needed| *needed = all);
            self.log(&Item::DropParts);
        }
    }

    pub(super) fn discard_rewritten(&mut self, db: DbId) {
        if let Some(born) = self.replica.state.arriving.get(&db).map(|new| new.stored.born) {
            self.log(&Item::Discard { db, born });
        }
    }
}
