//! Transactions that stay open between a client's requests.
//!
//! One that may write holds its database's lock. One that is declared read-only holds a snapshot
//! instead, so it neither waits for writers nor holds them up. Both kinds end with the leader's term.
//!
//! A short transaction's requests run on the core's thread. If one exceeds the budget there, the
//! transaction is made again from its trail on another thread, and stays off the core from then on.

use super::Home;
use super::after_snapshot::{begins_with_ending, goes_on};
use super::ground::Ground;
use super::ran::{Ran, rolled_back};
use crate::leader::{Began, Call, Open, Snapshot, Ticket};
use crate::pages::{Cache, Fault, Lasting, View};
use crate::replica::Replica;
use std::cell::Cell;
use std::time::Duration;
use tidewater_engine::{Budget, Context, Done, Outcome, Trail, Transaction, Writes, only_reads};
use tidewater_model::home::{GroupReply, Refusal};
use tidewater_model::sql::{Command, SqlReply, TransactionId};
use tidewater_model::{Code, DbId, Position};
use tidewater_replication::Disk;

/// A client that begins each transaction in the request that ends the last never frees the lock. Once a
/// call has waited this long, which is half of its time, that client's new transaction is rolled back.
const LONGEST_CHAIN: Duration = Duration::from_secs(5);

/// What a transaction's request runs on.
struct Basis {
    /// The newest state if the request holds the lock.
    ground: Ground,
    position: Position,
    writes: Writes,
}

impl Home<'_> {
    /// While a handover waits for the open transactions, new ones wait for the next leader.
    pub(super) fn is_winding_down(&self) -> bool {
        self.env.raft.is_winding_down(self.replica.id)
    }

    /// Slow requests would merely run again at the next leader, so only a stop waits for them.
    pub(super) fn report_unfinished(&mut self) {
        let has_unfinished = self.leader.locks.has_unfinished()
            || self.leader.staging.waiting_calls().next().is_some()
            || self.leader.turns.waiting_calls().next().is_some()
            || self.env.slow_requests.total() > 0 && self.env.raft.has_abdicated();
        self.env.raft.set_unfinished(self.replica.id, has_unfinished);
    }

    /// Keeps a transaction that has just run on the database's newest state.
    pub(super) fn keep_open(&mut self, db: DbId, mut transaction: Transaction, began: Duration) {
        transaction.count_memory(self.replica.name_of(db));
        let is_read_only = transaction.is_read_only();
        let open = Open::new(self.env, transaction, began);
        if !is_read_only {
            self.lock(db).keep_writer(open);
        } else if let Ok(view) = self.view(db) {
            let (view, position) = (self.leader.cache.protect(view), self.latest(db).position);
            self.lock(db).keep_snapshot(Snapshot { open, view, position });
        }
    }

    pub(super) fn resume(&mut self, call: Call, id: TransactionId) {
        let (db, request) = call.sql();
        if let Some(snapshot) = self.lock(db).take_snapshot(id) {
            // Statements may follow the transaction's end. They must see the newest state, and only
            // those that write need the lock.
            let may_go_on = !matches!(request.commands[..], [] | [Command::Execute(_)]);
            let writes = match may_go_on && snapshot.position == self.latest(db).position {
                true if only_reads(request) => {
                    Writes::Refused(Code::ReadOnly.error("this transaction is read-only"))
                }
                true if !self.lock(db).is_held() => match self.view(db) {
                    Ok(newest) if snapshot.view.is_at(&newest) => {
                        return self.resume_locked(call, snapshot.open, newest);
                    }
                    _ => Writes::Locked,
                },
                _ => Writes::Locked,
            };
            if writes == Writes::Locked && begins_with_ending(request) && goes_on(request) {
                return self.leave_snapshot(call, snapshot);
            }
            return self.resume_snapshot(call, snapshot, writes);
        }
        if call.has_left_snapshot && only_reads(request) {
            return self.read_slowly(call);
        }
        // This may repeat a commit that is still under way, and must not be told that it failed.
        if self.lock(db).is_held_by(id) {
            return self.enqueue(db, call);
        }
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        match self.lock(db).take_writer(|open| open.id() == id) {
            Some(open) => self.resume_locked(call, *open, view),
            // The engine says why it ended, unless it repeats a commit that had an idempotency key.
            None => self.run_inline(Call { has_left_snapshot: false, ..call }, 0),
        }
    }

    fn resume_locked(&mut self, call: Call, open: Open, view: View) {
        let db = call.db();
        let key = self.lock(db).take_for(&call, open.began());
        // The engine holds its earlier statements to whatever has been published since.
        let (writes, began) =
            (self.writes(db, 0), Began { at: open.began(), ..self.begin_work(db) });
        let position = self.latest(db).position;
        self.carry_on(
            call,
            Basis { ground: Ground::Newest(view), position, writes },
            open,
            move |home, call, mut ran| {
                let now = home.env.now.steady;
                if ran.has_begun_anew() && home.lock(db).has_kept_waiting(now, LONGEST_CHAIN) {
                    ran.roll_back_writer();
                }
                let at = if ran.has_begun_anew() { now } else { began.at };
                home.finish_locked(key, call, ran, Began { at, ..began });
            },
        );
    }

    fn resume_snapshot(&mut self, call: Call, snapshot: Snapshot, writes: Writes) {
        let Snapshot { open, view, position } = snapshot;
        let (db, began) = (call.db(), open.began());
        let finish = {
            let view = view.clone();
            move |home: &mut Home<'_>, call: Call, ran: Ran| {
                let began = if ran.has_begun_anew() { home.env.now.steady } else { began };
                // A file that an upgrade or a move has replaced has no pages, which looks like damage.
                let has_file =
                    home.replica.state.stored(db).is_some_and(|it| it.file(db) == view.file());
                let reply = match ran {
                    Ran::Done(Done { results, session, transaction, repeats, .. }, None) => {
                        if let Some(open) = transaction {
                            home.keep_snapshot(db, (open, began), view, position);
                        }
                        let position = repeats.unwrap_or(position);
                        Ok(GroupReply::Sql(SqlReply { results, session, position }))
                    }
                    Ran::NotDone(Outcome::Refused(error)) => Err(Refusal::Failed(error)),
                    // So does a page that the database has given up since.
                    Ran::Faulted(Fault::Damaged(_))
                        if has_file
                            && home.find(db).is_ok()
                            && home.latest(db).position != position =>
                    {
                        Err(Refusal::Failed(rolled_back(&Fault::Overtaken)))
                    }
                    Ran::Faulted(fault) if has_file => Err(Refusal::Failed(rolled_back(&fault))),
                    _ => Err(Refusal::Failed(rolled_back(&Fault::Overtaken))),
                };
                // The reply to its first request has already waited for all that it reads.
                home.answer(&call, Ticket::default(), reply);
            }
        };
        self.carry_on(
            call,
            Basis { ground: Ground::Snapshot(view), position, writes },
            open,
            finish,
        );
    }

    fn carry_on(
        &mut self,
        call: Call,
        mut basis: Basis,
        open: Open,
        then: impl FnOnce(&mut Home<'_>, Call, Ran) + Send + 'static,
    ) {
        let (began, mut transaction) = (open.began(), open.resume());
        self.make_large_if_asked(&call, &mut transaction);
        let Some(trail) = transaction.take_trail() else {
            return self.in_slow_turn(call, move |home, call| {
                home.carry_on_slowly(call, basis, (transaction, began), then);
            });
        };
        let (db, request) = call.sql();
        let (setting, place) = (self.setting(db), self.next_place(db, false));
        let mut pages = basis.ground.inline_reader();
        let context = setting.context(&mut pages, basis.writes.clone(), Budget::Inline);
        let steps = Cell::new(0);
        let context = Context { steps: Some(&steps), ..context };
        let attempt = setting.engine.resume_inline(transaction, trail, request, context);
        self.leader.quota.spend(db, steps.get());
        let fault = pages.fault.take();
        drop(pages);
        self.leader.cache.adopt(basis.ground.fetched());
        match attempt {
            Ok(done) => {
                let outcome = done.map_or_else(Outcome::Refused, Outcome::Done);
                let ran = Ran::new(&*self.env.disk, outcome, fault, basis.ground, place);
                then(self, call, ran);
            }
            Err(trail) => self.in_slow_turn(call, move |home, call| {
                home.retrace(call, basis, trail, began, then);
            }),
        }
    }

    /// For a call that has its turn. There is one holder of the lock, but a database's snapshots must take turns.
    fn carry_on_slowly(
        &mut self,
        call: Call,
        Basis { ground, position, writes }: Basis,
        open: (Transaction, Duration),
        then: impl FnOnce(&mut Home<'_>, Call, Ran) + Send + 'static,
    ) {
        let db = call.db();
        // The database of a snapshot may have gone meanwhile.
        if self.find(db).is_err() {
            return self.dispatch(call);
        }
        let Ground::Snapshot(view) = ground else {
            return self.run_slowly(call, ground, writes, Some(open), then);
        };
        if !self.lock(db).has_room_for_slow_read(&call) {
            self.keep_snapshot(db, open, view, position);
            return self.enqueue_read(call);
        }
        self.lock(db).begin_slow_read(&call);
        self.run_slowly(call, Ground::Snapshot(view), writes, Some(open), |home, call, ran| {
            home.leader.locks.end_slow_read(&call, false);
            then(home, call, ran);
        });
    }

    fn retrace(
        &mut self,
        call: Call,
        mut basis: Basis,
        trail: Trail,
        began: Duration,
        then: impl FnOnce(&mut Home<'_>, Call, Ran) + Send + 'static,
    ) {
        metrics::counter!("tidewater_slow_requests_total").increment(1);
        let engine = self.env.engine.clone();
        let kind = self.kind_of_job(matches!(basis.ground, Ground::Newest(_)));
        let work = move |disk: &dyn Disk| {
            let mut pages = basis.ground.reader(disk, false);
            let (made, fault) = (engine.retrace(trail, &mut pages), pages.fault.take());
            drop(pages);
            (made, fault, basis)
        };
        self.spawn_sql(kind, (call.db(), call.id), work, move |home, made| match made {
            (_, Some(fault), _) => then(home, call, Ran::Faulted(fault)),
            (Err(error), ..) => then(home, call, Ran::NotDone(Outcome::Refused(error))),
            (Ok(open), _, basis) => home.carry_on_slowly(call, basis, (open, began), then),
        });
    }

    /// Keeps read-only transactions from holding what the cache has let go of, and counts the rest.
    pub(super) fn shrink_snapshots(&mut self) {
        let (replica, cache) = (&*self.replica, &self.leader.cache);
        self.leader.locks.for_each_snapshot(|db, snapshot| shrink(replica, cache, db, snapshot));
    }

    /// Drops the transaction instead if its database has left or changed epoch.
    pub(super) fn keep_snapshot(
        &mut self,
        db: DbId,
        (transaction, began): (Transaction, Duration),
        view: Lasting,
        position: Position,
    ) {
        if self.find(db).is_ok_and(|database| database.position.epoch == position.epoch) {
            let open = Open::new(self.env, transaction, began);
            let mut snapshot = Snapshot { open, view, position };
            shrink(self.replica, &self.leader.cache, db, &mut snapshot);
            self.lock(db).keep_snapshot(snapshot);
        }
    }
}

fn shrink(replica: &Replica, cache: &Cache, db: DbId, snapshot: &mut Snapshot) {
    let stored = replica.state.stored(db).filter(|it| it.file(db) == snapshot.view.file());
    let filed = stored.map_or(0, |it| replica.pages.filed(it).revision);
    let bytes = snapshot.view.shrink(cache.get(db), filed);
    snapshot.open.count_pages(replica.name_of(db), bytes);
}
