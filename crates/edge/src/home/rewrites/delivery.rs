//! Commits a large upgrade that has run: its rows go to the lake, its pages into the log, and then
//! one small item makes both count. Until that item, nothing that anyone can read has changed.

use super::super::staging::Ready;
use super::super::upgrades::Failure;
use super::super::{Home, Waiter};
use super::Running;
use crate::entry::{Effect, Item};
use crate::pages::{Fault, View, WholePages};
use bytes::Bytes;
use std::time::Duration;
use tidewater_engine::{PAGE_BYTES, PageFault, Rewrite};
use tidewater_model::record::{Event, Record};
use tidewater_model::shipping::{Part, Receipt};
use tidewater_model::{DbId, Timestamp};
use tidewater_replication::Disk;

/// The database's writers wait this long for a lake that takes nothing, or as long again as the
/// upgrade has taken, since giving up throws that work away.
const LAKE_PATIENCE: Duration = Duration::from_secs(5);
/// One upkeep's pages: at most this many parcels as they are logged, and as they are stored.
const PACKED_PARCELS: usize = 6;
const WHOLE_PARCELS: usize = 16;

pub struct Delivery {
    failure: Failure,
    step: Step,
    /// What the lake gave for each part so far, and how many changes they hold.
    parts: Vec<Bytes>,
    changes: u32,
    /// How many pages the database will have, and how many have been read.
    count: u32,
    read: u32,
    /// How many batches of them wait to be logged.
    queued: u32,
}

enum Step {
    Rows,
    /// A part that the lake has not taken since this time, and the shipment that is out with it.
    Part(Box<Part>, Duration, Option<u64>),
    Pages,
    /// The new file is catching up with the log.
    Settling,
    /// A job or the log has the next move.
    Busy,
}

impl Delivery {
    pub fn new(count: u32, failure: Failure) -> Self {
        Self { failure, step: Step::Rows, parts: Vec::new(), changes: 0, count, read: 0, queued: 0 }
    }
}

impl Home<'_> {
    fn delivery(&mut self) -> &mut Delivery {
        self.running().delivery.as_mut().expect("the upgrade has run")
    }

    /// Takes the next step, if it can be taken now.
    pub(super) fn deliver(&mut self) {
        let (now, began) = (self.env.now.steady, self.running().began);
        match self.delivery().step {
            Step::Rows => self.read_part(),
            Step::Part(_, since, None) if now > since + LAKE_PATIENCE.max(since - began) => {
                self.abandon_rewrite("the lake is not taking its rows");
            }
            Step::Part(_, _, None) => self.send_part(),
            Step::Pages => self.read_pages(),
            Step::Settling => self.swap_once_settled(),
            Step::Part(..) | Step::Busy => {}
        }
    }

    /// Runs `work` on what the upgrade made. If it fails, the upgrade is put off.
    fn with_made<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Rewrite, &mut View, &dyn Disk) -> Result<T, Fault> + Send + 'static,
        then: impl FnOnce(&mut Home<'_>, T) + Send + 'static,
    ) {
        self.delivery().step = Step::Busy;
        let (made, db) = (self.running().made.clone(), self.running().place.db);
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
            let version = rewrite.commit.version;
            Ok(rewrite.rows.pop()?.map(|changes| (changes.iter().count() as u32, changes, version)))
        };
        self.with_made(read, |home, read| {
            let place = home.running().place;
            home.delivery().step = Step::Pages;
            if let Some((count, changes, version)) = read {
                let database = &home.replica.state.databases[&place.db];
                let record = Record {
                    lsn: place.position.lsn,
                    version,
                    writer: version,
                    changes,
                    ..database.record(place.db, Timestamp(0), Event::Upgrade)
                };
                let (name, now) = (database.identity.name.to_string(), home.env.now.steady);
                let delivery = home.delivery();
                let part = Part { record, name, first_sequence: delivery.changes };
                delivery.changes += count;
                delivery.step = Step::Part(part.into(), now, None);
            } else {
                let parts = home.delivery().parts.len();
                tracing::info!(db = %place.db, parts, "the lake has a large upgrade's rows");
            }
            home.deliver();
        });
    }

    fn send_part(&mut self) {
        let Step::Part(part, since, _) = &self.delivery().step else { return };
        let (part, since) = (part.clone(), *since);
        let shipment = self.ship_part(Part::clone(&part));
        self.delivery().step = Step::Part(part, since, shipment);
    }

    /// A part that failed is sent again at the next upkeep.
    pub(crate) fn take_part_receipt(&mut self, number: u64, receipt: Option<Receipt>) {
        if let Some(Running { delivery: Some(delivery), .. }) = &mut self.leader.rewrites.running
            && let Step::Part(_, _, shipment) = &mut delivery.step
            && shipment.take_if(|shipment| *shipment == number).is_some()
            && let Some(stored) = receipt.and_then(|receipt| receipt.part)
        {
            delivery.parts.push(stored);
            self.read_part();
        }
    }

    /// What the database's new file has yet to be given by a checkpoint.
    fn unwritten_bytes(&self, db: DbId) -> u64 {
        let Some(new) = self.replica.state.arriving.get(&db) else { return 0 };
        let filed = self.replica.pages.filed(&new.stored);
        u64::from(new.stored.extent.pages - filed.pages) * PAGE_BYTES as u64
    }

    fn read_pages(&mut self) {
        if let Some(why) = self.lacks_room() {
            return self.abandon_rewrite(&why);
        }
        let (db, parcel_bytes) = (self.running().place.db, self.env.config.parcel_bytes);
        // Pages wait in memory for a checkpoint, so they go no faster than checkpoints do. One
        // that is under way is paced by what is applied meanwhile, so it must be told to hurry.
        let most = 2 * self.env.config.checkpoint_bytes;
        if self.env.applied_bytes > most || self.unwritten_bytes(db) > most {
            self.env.wants_checkpoint = true;
            return;
        }
        if self.delivery().queued > 1 {
            return;
        }
        let Delivery { count, read: mut next, .. } = *self.delivery();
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
            home.delivery().read = next;
            home.delivery().queued += 1;
            home.delivery().step = if is_last { Step::Busy } else { Step::Pages };
            home.stage_patiently(items, move |home, ready| home.log_pages(ready, began, is_last));
        });
    }

    /// `began` tells the upgrade that read them from any later one.
    fn log_pages(&mut self, ready: Ready, began: Duration, is_last: bool) {
        if self.leader.rewrites.running.as_ref().is_none_or(|running| running.began != began) {
            return self.drop_ready(ready);
        }
        self.delivery().queued -= 1;
        let ticket = self.log_ready(ready);
        if is_last {
            let settle = |home: &mut Home<'_>, ()| {
                home.delivery().step = Step::Settling;
                home.deliver();
            };
            self.after(ticket, Waiter::Then(Box::new(settle)));
        }
    }

    /// To serve the new file, the leader must load whatever it lacks into memory.
    fn swap_once_settled(&mut self) {
        let place = self.running().place;
        if self.unwritten_bytes(place.db) > (WHOLE_PARCELS * self.env.config.parcel_bytes) as u64 {
            self.env.wants_checkpoint = true;
            return;
        }
        let (db, position, count) = (place.db, place.position, self.delivery().count);
        let parts = std::mem::take(&mut self.delivery().parts);
        let encode = move |rewrite: &mut Rewrite, _: &mut View, _: &dyn Disk| {
            let effect = Effect::new(&rewrite.commit, &[]);
            Ok(Item::Swap { db, position, count, parts, effect }.to_vec())
        };
        self.with_made(encode, |home, item| {
            home.stage(item, None, |home, ready| {
                let ticket = home.log_ready(ready);
                home.after(ticket, Waiter::Then(Box::new(|home, ()| home.swapped())));
            });
        });
    }

    /// Reads went on from the old file until the swap was applied, which was in this very step.
    fn swapped(&mut self) {
        let (place, failure) = (self.running().place, self.delivery().failure.take());
        let database = &self.replica.state.databases[&place.db];
        if database.position != place.position {
            return self.abandon_rewrite("its pages took too long to log");
        }
        let version = database.identity.version;
        tracing::info!(db = %place.db, %version, "upgraded a large database");
        metrics::counter!("tidewater_large_upgrades_total", "outcome" => "done").increment(1);
        let active = self.active(place.db);
        (active.position, active.version) = (place.position, version);
        self.leader.cache.remove(place.db);
        self.copy_again(place.db);
        self.finish_rewrite(failure);
    }

    pub(super) fn discard_rewritten(&mut self, db: DbId) {
        if let Some(born) = self.replica.state.arriving.get(&db).map(|new| new.stored.born) {
            self.log(&Item::Discard { db, born });
        }
    }
}
