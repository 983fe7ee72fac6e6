//! A leader's part in comparing a database with the lake, while its clients carry on.
//!
//! It lends the pages as they were at one record, and then logs the rows in which the lake differs.
//! Such a record changes no page, so even a wrong one can't harm the home's own rows.

use super::Home;
use super::commit::Prepared;
use super::mend::read_pages;
use crate::leader::{Began, Call, Key, Latest, Ticket, still_due};
use crate::pages::Fault;
use crate::state::Hidden;
use tidewater_engine::{Commit, Delta};
use tidewater_model::home::{GroupReply, Refusal};
use tidewater_model::mend::{Compare, ComparisonId, Mended, Mends, PAGES_AT_ONCE};
use tidewater_model::{Code, DbId};
use tidewater_replication::Disk;

impl Home<'_> {
    pub(super) fn compare(&mut self, call: Call, id: ComparisonId, step: Compare) {
        match step {
            Compare::End => {
                self.leader.comparisons.end(id);
                self.env.reply(call.id, Ok(GroupReply::Done));
            }
            Compare::GoOn => {
                self.leader.comparisons.get(id, self.env.now.steady);
                self.env.reply(call.id, Ok(GroupReply::Done));
            }
            _ if !self.is_trusted() || self.leader.rifts.rift(self.replica).is_some() => {
                let message = "its group is not known to share the lake's history: see \
                               `tidewater status`";
                self.refuse(call.id, Code::Unavailable.error(message));
            }
            Compare::Begin(db) => self.begin_comparison(call, id, db),
            Compare::Pages(first) => self.lend_pages(call, id, first),
            Compare::Mend(mends) => self.log_mends(call, id, mends),
        }
    }

    fn has_moved_on(&mut self, call: &Call) {
        let message = "the database moved, or changed its leader, its schema or very many rows, \
                       while it was compared: try again";
        self.refuse(call.id, Code::Conflict.error(message));
    }

    fn is_settled_here(&self, db: DbId) -> bool {
        self.find(db).is_ok_and(|it| it.sealed_for.is_none() && it.identity.hidden == Hidden::No)
    }

    fn begin_comparison(&mut self, call: Call, id: ComparisonId, db: DbId) {
        if !self.is_settled_here(db) {
            return self.has_moved_on(&call);
        }
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        let Latest { position, version, ticket, .. } = *self.latest(db);
        if !self.leader.comparisons.begin(id, (db, position, version), self.env.now.steady) {
            return self.shed(call.id);
        }
        let pin = move |_: &dyn Disk| (view.pin(), view);
        self.spawn(Some(call.id), pin, move |home, (pin, view)| {
            let begun = home.leader.comparisons.get(id, home.env.now.steady);
            let Some(begun) = begun.filter(|it| it.as_of == position) else {
                return home.has_moved_on(&call);
            };
            begun.pages = Some((view, pin));
            home.answer(&call, ticket, Ok(GroupReply::Mended(Mended::Lent { position, version })));
        });
    }

    fn lend_pages(&mut self, call: Call, id: ComparisonId, first: u32) {
        let lent = self.leader.comparisons.get(id, self.env.now.steady).and_then(|it| {
            let is_last = first.saturating_add(PAGES_AT_ONCE) >= it.pages.as_ref()?.0.head.pages;
            let pages = if is_last { it.pages.take() } else { it.pages.clone() };
            Some((it.db, it.as_of, pages?))
        });
        let Some((db, position, (mut view, pin))) = lent else { return self.has_moved_on(&call) };
        let read =
            move |disk: &dyn Disk| read_pages(view.reader_through(disk, pin), position, first);
        self.spawn(Some(call.id), read, move |home, pages| match pages {
            Ok(pages) => home.env.reply(call.id, Ok(GroupReply::Mended(pages))),
            Err(fault) => home.fail_to_read(&call, db, &fault),
        });
    }

    fn fail_to_read(&mut self, call: &Call, db: DbId, fault: &Fault) {
        self.note_fault(db, fault);
        self.refuse(call.id, Code::Unavailable.error(format!("{fault}: try again")));
    }

    fn log_mends(&mut self, call: Call, id: ComparisonId, Mends { changes, own_schema }: Mends) {
        let db = self.leader.comparisons.get(id, self.env.now.steady).map(|it| it.db);
        let Some(db) = db.filter(|db| self.is_settled_here(*db)) else {
            return self.has_moved_on(&call);
        };
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        let Some(key) = self.lock(db).try_take() else { return self.enqueue(db, call) };
        let Latest { position, version, .. } = *self.latest(db);
        let comparison = self.leader.comparisons.get(id, self.env.now.steady);
        let Some(written) = comparison.and_then(|it| it.written_since(position, version)) else {
            self.release(key);
            return self.has_moved_on(&call);
        };
        let (place, began) = (self.next_place(db, false), self.begin_work(db));
        let prepare = move |disk: &dyn Disk| {
            let (delta, changes) =
                (Delta::unchanged(view.head.pages), still_due(&changes, &written));
            let cause = tidewater_model::record::Cause::Reseed;
            let commit = Commit { delta, changes, own_schema, version, writer: version, cause };
            let is_needed = !commit.changes.0.is_empty() || commit.own_schema.is_some();
            is_needed.then(|| place.prepare(disk, view, &commit)).transpose()
        };
        self.spawn(Some(call.id), prepare, move |home, prepared| match prepared {
            Ok(Some(prepared)) => home.commit_mends(call, (db, key), prepared, began),
            Ok(None) => home.finish_mends(&call, (db, key), Ok(Ticket::default())),
            Err(fault) => {
                home.finish_mends(
                    &call,
                    (db, key),
                    Err(Code::Unavailable.error(fault.to_string())),
                );
            }
        });
    }

    fn commit_mends(&mut self, call: Call, held: (DbId, Key), prepared: Prepared, began: Began) {
        self.in_turn(prepared.want(), Some(call.id), move |home, turn| match turn {
            Ok(_) => home.commit_prepared(prepared, began, Some(call.id), move |home, logged| {
                home.finish_mends(&call, held, logged);
            }),
            Err(error) => home.finish_mends(&call, held, Err(error)),
        });
    }

    fn finish_mends(
        &mut self,
        call: &Call,
        (db, key): (DbId, Key),
        logged: tidewater_model::Result<Ticket>,
    ) {
        self.release(key);
        let Latest { position, ticket, .. } = *self.latest(db);
        let reply = logged.map(|_| GroupReply::Mended(Mended::Logged(position)));
        self.answer(call, ticket, reply.map_err(Refusal::Failed));
    }
}
