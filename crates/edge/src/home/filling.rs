//! Takes a large fork's pages, and ends a fork or an import. The home's log alone decides whether a copy is
//! complete or abandoned, so one that analysts have seen is never taken back,
//! whatever becomes of its loader.

use super::manage::Need;
use super::{Home, Waiter};
use crate::entry::{Effect, Item};
use crate::leader::Call;
use crate::pages::WholePages;
use crate::state::Hidden;
use tidewater_engine::PAGE_BYTES;
use tidewater_model::home::{Fill, GroupReply, Refusal, WholeCopy};
use tidewater_model::record::Cause;
use tidewater_model::updates::Since;
use tidewater_model::{Code, DbId};
use tidewater_replication::Disk;

const BUSY: Need = Need::Park("the copy's last records are not committed yet");

impl Home<'_> {
    /// Its rows are for the version that it was made at, so it takes no upgrade.
    pub(super) fn is_being_filled(&self, db: DbId) -> bool {
        self.replica.state.databases[&db].identity.hidden == Hidden::FromAll
    }

    /// How many pages the copy's next file has.
    fn filled(&self, db: DbId) -> u32 {
        self.replica.state.arriving.get(&db).map_or(0, |it| it.stored.extent.pages)
    }

    /// What to do instead, unless these pages can be logged now, or the last have been and can take their place.
    pub(super) fn unless_ready_for(
        &mut self,
        fill: &Since<4, Fill>,
    ) -> Result<Option<Need>, Refusal> {
        let Fill { db, count, first, ref pages, .. } = **fill;
        if let Some(need) = self.unless_at_rest(db)? {
            return Ok(Some(need));
        }
        if self.replica.state.databases[&db].stored.extent.pages == count {
            return Ok(Some(Need::Reply(GroupReply::Done)));
        }
        let (filled, page_bytes) = (self.filled(db), PAGE_BYTES as u64);
        let left = u64::from(count.saturating_sub(first)) * page_bytes;
        if pages.len() % PAGE_BYTES != 0 || pages.len() as u64 > left {
            return Err(Refusal::Failed(Code::BadRequest.error("these are not a copy's pages")));
        }
        if self.env.room.left_on_disk() < left {
            let message = format!("the home's disk needs {} MiB free for the copy", left >> 20);
            return Err(Refusal::Failed(Code::Unavailable.error(message)));
        }
        let must_wait = match first == count {
            _ if first != filled => {
                return Ok(Some(Need::Reply(GroupReply::Filled(fill.clone().map(|_| filled)))));
            }
            true => self.must_swap_wait(db),
            false => self.must_pages_wait(db),
        };
        Ok(must_wait.then_some(Need::Park("the home is still writing the copy's earlier pages")))
    }

    pub(super) fn fill_copy(&mut self, fill: Since<4, Fill>, call: Call) {
        let is_spoken = fill.clone().map(drop);
        let Fill { db, count, first, pages, own_schema } = fill.into_inner();
        if first == count {
            let (version, position) =
                (self.latest(db).version, self.next_place(db, false).position);
            let (changes, delta, checks) = Default::default();
            let cause = Some(Cause::Copy);
            let effect =
                Effect { version, writer: version, own_schema, changes, delta, checks, cause };
            let swap = Item::Swap { db, position, count, parts: Vec::new(), effect, rows: 0 };
            let key = self.lock(db).take();
            let ticket = self.log(&swap);
            self.after(ticket, Waiter::Then(Box::new(move |home, ()| home.note_filled(db, key))));
            return self.after(ticket, Waiter::Again(call));
        }
        let (id, run) = (call.id, self.env.config.parcel_bytes.div_ceil(PAGE_BYTES));
        let pack = move |_: &dyn Disk| {
            let mut items = Vec::new();
            for (start, pages) in (first..).step_by(run).zip(pages.chunks(run * PAGE_BYTES)) {
                let numbers = start..start + (pages.len() / PAGE_BYTES) as u32;
                let pages = WholePages::pack(numbers.clone().collect(), pages);
                Item::Rewritten { db, numbers, pages }.encode(&mut items);
            }
            items
        };
        self.spawn(Some(id), pack, move |home, items| {
            home.stage(items, Some(id), move |home, ready| {
                // Once the copy is complete, they would pass for the pages of its large upgrade.
                if home.find(db).is_err() || !home.is_being_filled(db) {
                    ready.discard(home.env, &mut home.leader.log);
                    return home
                        .refuse(id, Code::Unavailable.error("the copy has left: try again"));
                }
                let ticket = home.log_ready(ready);
                let report = move |home: &mut Home<'_>| {
                    Ok(GroupReply::Filled(is_spoken.map(|()| home.filled(db))))
                };
                home.after(ticket, Waiter::Report(id, Box::new(report)));
            });
        });
    }

    /// The swap was applied in this very step. It did nothing if the new file had been dropped meanwhile.
    fn note_filled(&mut self, db: DbId, key: crate::leader::Key) {
        let Some(position) = self.replica.state.databases.get(&db).map(|it| it.position) else {
            return;
        };
        self.latest(db).position = position;
        self.leader.cache.remove(db);
        self.copy_again(db);
        self.release(key);
    }

    pub(super) fn complete_copy(&mut self, db: DbId, copy: &WholeCopy) -> Result<Need, Refusal> {
        if let Some(need) = self.unless_at_rest(db)? {
            return Ok(need);
        }
        if self.latest(db).position != copy.as_of {
            let message = "the copy has moved on since its rows were read: try again";
            return Err(Refusal::Failed(Code::Conflict.error(message)));
        }
        let ticket = self.log(&Item::Complete(db, copy.clone()));
        let latest = self.latest(db);
        (latest.position.lsn, latest.ticket, latest.written) =
            (copy.as_of.lsn.next(), ticket, ticket);
        Ok(BUSY)
    }

    pub(super) fn abandon_copy(&mut self, db: DbId) -> Result<Need, Refusal> {
        match self.unless_at_rest(db) {
            Ok(Some(need)) => Ok(need),
            _ => self.delete(db),
        }
    }

    /// What to do instead, unless the copy is still hidden and nothing is about to change it.
    fn unless_at_rest(&mut self, db: DbId) -> Result<Option<Need>, Refusal> {
        let database = self.find(db)?;
        let (committed, is_sealed) = (database.position, database.sealed_for.is_some());
        if database.identity.hidden == Hidden::No {
            // Releases have passed it by.
            self.leader.sweep.restart();
            return Ok(Some(Need::Reply(self.describe([db]))));
        }
        if is_sealed || self.lock(db).is_held() {
            return Ok(Some(Need::Queue(db)));
        }
        Ok((self.latest(db).position != committed).then_some(BUSY))
    }
}
