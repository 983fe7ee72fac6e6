//! Calls that manage databases and the group. Each is safe to repeat.
//!
//! Most work the same way: if the committed state is already as asked, reply. If not, log what is
//! missing, and look again once it is applied.

use super::{Home, Waiter};
use crate::entry::{Effect, Item};
use crate::leader::{self, Call, Ticket, Want};
use crate::state::{Hidden, Identity};
use rand::Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_engine::{Commit, Context, MemoryPages};
use tidewater_model::home::{GroupCall, GroupReply, NewDatabase, Refusal, TokenTerms, Turn};
use tidewater_model::limits::CLOCK_SKEW;
use tidewater_model::record::lsn_of_skip;
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Code, DbId, Epoch, GroupId, Lsn, NodeId, Timestamp};
use tidewater_replication::Disk;

/// What a call needs next.
pub(super) enum Need {
    Reply(GroupReply),
    /// Look again once this is applied.
    Log(Item<'static>),
    /// The call is done once this is applied, whatever later items change.
    LogOnce(Item<'static>),
    /// Look again once this proposal is applied.
    Await(Ticket),
    /// Look again once the database's lock is free.
    Queue(DbId),
    /// Look again shortly, or give up for this reason.
    Park(&'static str),
}

const DONE: Result<Need, Refusal> = Ok(Need::Reply(GroupReply::Done));

fn new_databases(call: &GroupCall) -> &[NewDatabase] {
    match call {
        GroupCall::Create(databases) => databases,
        GroupCall::Reserve { database, .. } => std::slice::from_ref(database),
        _ => unreachable!("only creations come here"),
    }
}

impl Home<'_> {
    pub(super) fn manage(&mut self, call: Call) {
        let need = match &call.what {
            GroupCall::Sql { .. } => unreachable!("SQL is dispatched elsewhere"),
            GroupCall::Mend(what) => {
                let what = what.clone();
                return self.mend(call, what);
            }
            GroupCall::Follow(what) => {
                let what = what.clone();
                return self.follow(call, what);
            }
            GroupCall::Trial { .. } => return self.trial(call),
            GroupCall::TryRepair(db, _) => match self.amend(*db, |_| None) {
                Ok(Need::Reply(_)) => return self.try_repair(call),
                other => other,
            },
            GroupCall::Move { .. } => return self.start_moves(call),
            GroupCall::Create(_) | GroupCall::Reserve { .. } => {
                let databases = new_databases(&call.what);
                match self.first_to_create(databases) {
                    Ok(Some(app)) => return self.create(call, app),
                    Ok(None) => Ok(Need::Reply(self.describe(databases.iter().map(|new| new.db)))),
                    Err(refusal) => Err(refusal),
                }
            }
            GroupCall::Complete(db, copy) => self.complete_copy(*db, copy),
            GroupCall::Fill(fill) => match self.unless_ready_for(fill) {
                Ok(None) => return self.fill_copy(fill.clone(), call),
                Ok(Some(need)) => Ok(need),
                Err(refusal) => Err(refusal),
            },
            GroupCall::Abandon(db) => self.abandon_copy(*db),
            GroupCall::Delete(db) => {
                match self.replica.state.gone.get(db).and_then(|gone| gone.last_lsn) {
                    Some(lsn) if !self.replica.state.stubs.contains_key(db) => {
                        Ok(Need::Reply(GroupReply::Deleted(lsn)))
                    }
                    _ => self.delete(*db),
                }
            }
            GroupCall::SkipPast(skip) => self.skip_past(*skip),
            GroupCall::FloorsAreSet(since) => Ok(Need::LogOnce(Item::FloorsAreSet(*since))),
            GroupCall::Describe(db) => self.amend(*db, |_| None).map(|need| match need {
                Need::Reply(_) => Need::Reply(self.describe([*db])),
                other => other,
            }),
            GroupCall::List { after, limit } => {
                let ids = self.replica.state.databases.range(after.next()..).map(|(db, _)| *db);
                Ok(Need::Reply(self.describe(ids.take(*limit as usize))))
            }
            GroupCall::Busiest(count) => Ok(Need::Reply(self.busiest(*count as usize))),
            GroupCall::Status => Ok(Need::Reply(GroupReply::Status(self.status().into()))),
            GroupCall::Publish(versions) if self.holds_back(versions) => Ok(Need::Park(
                "another group on the same folders is or may be an old copy: see `tidewater status`",
            )),
            GroupCall::Publish(versions) if self.is_warming_up_for(versions) => {
                Ok(Need::Park("the group is warming up for the version"))
            }
            GroupCall::Publish(versions) => {
                self.publish(versions).map_err(Refusal::Failed).and(DONE)
            }
            &GroupCall::Reveal(db) => self.amend(db, |identity| {
                (identity.hidden == Hidden::FromClients).then_some(Item::Reveal(db))
            }),
            &GroupCall::RevokeTokens { db, before } => self.amend(db, |identity| {
                (identity.tokens_revoked_before < before)
                    .then_some(Item::RevokeTokens { db, before })
            }),
            GroupCall::TokenTerms(db) => self.token_terms(*db),
            GroupCall::SetClosed(closed) => self.set_closed(*closed),
            GroupCall::SetMembers(members, turn) => self.set_members(members, *turn),
            GroupCall::Adopted(asked) => Ok(Need::Reply(self.adopted(asked))),
            GroupCall::SealedFor(lost) => Ok(Need::Reply(self.describe(self.sealed_for(lost)))),
            GroupCall::Unseal { verdicts, revoked } if self.unseal(verdicts, revoked) => DONE,
            GroupCall::Unseal { .. } => Ok(Need::Park("the group has not logged the moves' ends")),
            GroupCall::Retire => self.retire(),
            GroupCall::Finalize(version) => Ok(self.finalize(*version)),
        };
        match need {
            Ok(Need::Reply(reply)) => self.answer(&call, Ticket::default(), Ok(reply)),
            Err(refusal) => self.answer(&call, Ticket::default(), Err(refusal)),
            Ok(Need::Log(item)) => {
                let ticket = self.log(&item);
                self.again_after(ticket, call);
            }
            Ok(Need::LogOnce(item)) => {
                let ticket = self.log(&item);
                self.answer(&call, ticket, Ok(GroupReply::Done));
            }
            Ok(Need::Await(ticket)) => self.again_after(ticket, call),
            Ok(Need::Queue(db)) => self.enqueue(db, call),
            Ok(Need::Park(reason)) => self.park(call, reason),
        }
    }

    /// A group that has logged nothing for the lake since the node started would be whole in newer
    /// folders too. A release must not end that while those may have to be put back.
    fn holds_back(&self, versions: &[Arc<StoredVersion>]) -> bool {
        let mark = self.replica.state.lineage.last_mark();
        self.env.doubting_folder.total() > 0
            && self.is_trusted()
            && (Timestamp(1)..self.env.started_at).contains(&mark)
            && versions.iter().any(|it| it.revision() > self.leader.apps.revision(it.app))
    }

    /// The commit of an entry that was proposed after a call arrived also confirms the leader.
    fn again_after(&mut self, ticket: Ticket, call: Call) {
        self.after(ticket, Waiter::Again(Call { confirmed: true, ..call }));
    }

    fn is_new(&self, db: DbId) -> bool {
        let state = &self.replica.state;
        state.highest_epoch(db) == Epoch(0) && !state.arriving.contains_key(&db)
    }

    /// The app of the first of these databases that doesn't exist yet, if all of them can be made.
    fn first_to_create(&self, databases: &[NewDatabase]) -> Result<Option<Option<AppId>>, Refusal> {
        let (id, state) = (self.replica.id, &self.replica.state);
        let mut missing = databases.iter().filter(|new| self.is_new(new.db)).peekable();
        let Some(first) = missing.peek().map(|new| new.app) else { return Ok(None) };
        let refuse =
            |code: Code, why| Err(Refusal::Failed(code.error(format!("group {id} {why}"))));
        if state.closed {
            return refuse(Code::Unavailable, "is closed, and takes no new databases");
        }
        if !state.registered && id != GroupId::CATALOG {
            return refuse(Code::Unavailable, "has not reached the lake yet: try again");
        }
        if missing.any(|new| new.app.is_some_and(|app| self.leader.apps.get(app).is_none())) {
            return refuse(Code::Conflict, "doesn't have the app's versions: publish them first");
        }
        let held = databases.iter().map(|new| self.replica.buffer.bytes_of(new.db)).sum();
        self.env.room.admit_batch(id, held).map_err(Refusal::Failed)?;
        Ok(Some(first))
    }

    /// Creates those of a call's databases that start at one version of one app, all from one run of its migrations.
    /// If that draws random numbers it makes only the first, and otherwise as many as the buffer has
    /// room for. The call comes again for the rest.
    fn create(&mut self, call: Call, app: Option<AppId>) {
        let databases = new_databases(&call.what);
        let reserved_at = match call.what {
            GroupCall::Reserve { version, .. } => Some(version),
            _ => None,
        };
        let wanted = databases.iter().filter(|new| new.app == app && self.is_new(new.db));
        let mut databases: BTreeMap<_, _> = wanted.map(|new| (new.db, new.clone())).collect();
        let (&first, new) = databases.first_key_value().expect("one of them is new");
        let version = reserved_at.unwrap_or_else(|| self.first_version(new));
        databases.retain(|_, new| reserved_at.is_some() || self.first_version(new) == version);
        let versions = app.and_then(|app| self.leader.apps.get(app)).map(|it| it.up_to(version));
        let (engine, made) = (self.env.engine.clone(), databases.clone());
        let is_open = move |home: &Home<'_>| {
            reserved_at.is_some() || made.values().all(|new| home.may_start_at(new, version))
        };
        let (now, seed) = (self.env.now.wall, self.env.random.random());
        let room = self.env.room.for_one_batch(self.replica.id);
        let work = move |_: &dyn Disk| {
            let mut pages = MemoryPages::default();
            let context = Context { now, seed, ..Context::new(&mut pages, versions.as_ref()) };
            let created = match reserved_at {
                Some(version) => engine.create_to_fill(context, version)?,
                None => engine.create_home(context)?,
            };
            let commit = created.commit;
            let mut databases = Vec::from_iter(databases.into_values());
            let each = super::commit::weight(&commit);
            databases.truncate(if created.is_unique { 1 } else { (room / each).max(1) as usize });
            let weight = each * databases.len() as u64;
            let cost = leader::cost(&commit.changes, each) * databases.len() as u64;
            let version = commit.version;
            let is_image = versions.is_some_and(|app| Commit::of_image(&app, version).is_some());
            if is_image && reserved_at.is_none() {
                return Ok((Item::CreateFromImage { databases, version }.to_vec(), weight, cost));
            }
            let checks = crate::creation::checks(&commit);
            let effect = Effect::new(&commit, &checks);
            let item = match reserved_at {
                Some(_) => Item::Reserve { database: databases.remove(0), effect }.to_vec(),
                None => Item::Create { databases, effect }.to_vec(),
            };
            Ok((item, weight, cost))
        };
        self.spawn(Some(call.id), work, move |home, item| match item {
            Ok((item, weight, cost)) => {
                let want = Want::Commit { db: first, cost, bytes: item.len(), is_upgrade: false };
                home.in_turn(want, Some(call.id), move |home, turn| match turn {
                    Ok(_) => home.log_created(call, item, first, (weight, cost), is_open),
                    Err(error) => home.refuse(call.id, error),
                });
            }
            Err(error) => home.refuse(call.id, error),
        });
    }

    /// Until they are applied, all of the records count in the queue of the `first`.
    fn log_created(
        &mut self,
        call: Call,
        item: Vec<u8>,
        first: DbId,
        (weight, cost): (u64, u64),
        is_open: impl FnOnce(&Home<'_>) -> bool + Send + 'static,
    ) {
        self.stage(item, Some(call.id), move |home, ready| {
            if !is_open(home) {
                ready.discard(home.env, &mut home.leader.log);
                return home.dispatch(call);
            }
            if let Err(error) = home.env.room.admit(home.replica.id, 0, weight) {
                ready.discard(home.env, &mut home.leader.log);
                return home.refuse(call.id, error);
            }
            let (ticket, queue) = (home.log_ready(ready), home.replica.buffer.queue_of(first));
            home.leader.log.add_weight(weight);
            home.env.room.buffered.add(weight);
            home.leader.shipper.backlog.note_logged(queue, cost, ticket);
            home.leader.sweep.restart();
            home.again_after(ticket, call);
        });
    }

    pub(super) fn delete(&mut self, db: DbId) -> Result<Need, Refusal> {
        match self.find(db).map(|_| ()) {
            Ok(()) if self.lock(db).try_take_for_good() => Ok(Need::Log(Item::Delete(db))),
            Ok(()) => Ok(Need::Queue(db)),
            Err(_) if self.replica.state.stubs.contains_key(&db) => Ok(Need::Log(Item::Bar(db))),
            Err(moved @ Refusal::Moved { .. }) => Err(moved),
            Err(_) if self.replica.state.gone.contains_key(&db) => DONE,
            Err(_) => Ok(Need::Log(Item::Bar(db))),
        }
    }

    /// The skip takes the database's next place in the log, so no transaction may be open.
    fn skip_past(&mut self, skip: Since<4, (DbId, Lsn)>) -> Result<Need, Refusal> {
        let (db, floor) = *skip;
        let database = self.find(db)?;
        if database.identity.floor.is_some_and(|it| *it >= floor) {
            return DONE;
        }
        if database.sealed_for.is_some() || self.lock(db).is_held() {
            return Ok(Need::Queue(db));
        }
        let ticket = self.log(&Item::SkipPast(skip));
        let latest = self.latest(db);
        if let Some(lsn) = lsn_of_skip(latest.position.lsn, floor) {
            (latest.position.lsn, latest.ticket) = (lsn, ticket);
        }
        Ok(Need::Await(ticket))
    }

    /// Logs what `missing` asks for, unless the database is between homes.
    fn amend(
        &self,
        db: DbId,
        missing: impl FnOnce(&Identity) -> Option<Item<'static>>,
    ) -> Result<Need, Refusal> {
        let database = self.find(db)?;
        if database.sealed_for.is_some() {
            return Ok(Need::Queue(db));
        }
        missing(&database.identity).map_or(DONE, |item| Ok(Need::Log(item)))
    }

    /// A database that is sealed may have had a revocation at its new home.
    fn token_terms(&self, db: DbId) -> Result<Need, Refusal> {
        let database = self.find(db)?;
        if database.sealed_for.is_some() {
            return Ok(Need::Queue(db));
        }
        let identity = &database.identity;
        // Its last record may have been dated by a leader whose clock was a little ahead.
        let now = self.leader.log.trusted_time(self.env);
        let now = Timestamp(identity.written_at.0 + 1).clamp(now, now.plus(CLOCK_SKEW));
        let terms =
            TokenTerms { db, app: identity.app, cut_off: identity.tokens_revoked_before, now };
        Ok(Need::Reply(GroupReply::TokenTerms(terms)))
    }

    /// It is logged even if the state agrees, since the opposite may be in the log, not yet applied.
    fn set_closed(&mut self, closed: bool) -> Result<Need, Refusal> {
        let (id, state) = (self.replica.id, &self.replica.state);
        if state.retired && !closed {
            return Err(Refusal::Failed(Code::Conflict.error(format!("group {id} is retired"))));
        }
        if state.retired { DONE } else { Ok(Need::LogOnce(Item::SetClosed(closed))) }
    }

    fn finalize(&self, version: ClusterVersion) -> Need {
        let state = &self.replica.state;
        if version.check_is_known().is_err() {
            return Need::Park("the group's leader has not been updated");
        } else if state.cluster_version < version {
            return Need::Log(Item::Finalize(version));
        }
        let first_leader = state.leader_item(self.env.me()).filter(|_| state.leaders.is_none());
        first_leader.map_or(Need::Reply(GroupReply::Done), Need::Log)
    }

    fn set_members(&mut self, wanted: &[NodeId], turn: Option<Turn>) -> Result<Need, Refusal> {
        let id = self.replica.id;
        if wanted.is_empty() {
            return Err(Refusal::Failed(Code::BadRequest.error("a group needs a member")));
        }
        let status = self.env.raft.status(id).expect("a leader has its group");
        let members = &status.members;
        // A call that only repeats the group's own wish may follow it to the next leader.
        if members.wanted != wanted && turn.is_some_and(|turn| turn < self.leader.members_turn) {
            let message =
                "the group has had another leader, or a later call, since this was decided";
            return Err(Refusal::Failed(Code::Conflict.error(message)));
        }
        self.leader.members_turn = self.leader.members_turn.max(turn.unwrap_or_default());
        if members.wanted == wanted && members.is_as_wanted() && status.leavers.is_empty() {
            return DONE;
        }
        let is_rival =
            |call: &Call| matches!(&call.what, GroupCall::SetMembers(other, _) if other != wanted);
        for rival in self.leader.parked.take_if(is_rival) {
            self.refuse(rival.id, Code::Conflict.error("a later call asked for other members"));
        }
        self.env.raft.set_members(id, wanted).map_err(|_| self.env.not_leader(id))?;
        Ok(Need::Park(
            "the group's members are still catching up, or checking and repairing their files",
        ))
    }

    fn retire(&mut self) -> Result<Need, Refusal> {
        let (id, state) = (self.replica.id, &self.replica.state);
        match state.databases.len() {
            0 if self.leader.shipper.has_told_retired() => DONE,
            0 if state.retired => {
                Ok(Need::Park("the lake has not confirmed the group's last records"))
            }
            0 => Ok(Need::Log(Item::Retire)),
            count => Err(Refusal::Failed(
                Code::Conflict.error(format!("group {id} still holds {count} databases")),
            )),
        }
    }
}
