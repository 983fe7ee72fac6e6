//! A leader's part in keeping to one history: it logs what the lake says of the group, and stops
//! the group once that is a rift.

use super::log::{Log, Ticket};
use super::vouching::Vouching;
use crate::entry::Item;
use crate::env::Env;
use crate::replica::Replica;
use tidewater_model::home::GroupCall;
use tidewater_model::lineage::{Heard, Rift, Standing};
use tidewater_model::planted::planted;
use tidewater_model::shipping::Receipt;
use tidewater_model::{Code, Error, GroupId, Timestamp};

#[derive(Default)]
pub struct Rifts {
    /// The term's first entry, whose time closes the gap since the last term.
    first: Ticket,
    began_halted: bool,
    vouching: Vouching,
    /// Some witness has objected in this term, so the group stops.
    is_refuted: bool,
    is_checked: bool,
    /// The first snapshot that the lake named in this term.
    first_heard: Option<Heard>,
    has_seen_a_commit: bool,
    has_recorded_vouching: bool,
    unlogged: Option<(Heard, Standing)>,
    /// Why the lake last turned a shipment away.
    refused: Option<Rift>,
}

/// What a group that may be behind does with a call.
pub enum Screened {
    Serve,
    Park(&'static str),
    Refuse(Error),
}

impl Rifts {
    /// Logs the term's first item.
    pub fn begin(&mut self, env: &mut Env, replica: &Replica, log: &mut Log) {
        // A group that has never had a leader takes no database until the lake has registered it.
        if replica.state.region.is_none() || planted("serve-before-asking") {
            env.raft.vouch(replica.id);
        }
        self.began_halted = replica.state.lineage.is_halted();
        self.first = log.add(env, &Item::Begin);
        self.vouching = Vouching::new(env);
    }

    /// Others may have led while this node stood still, so the lake's mark may lie in that time.
    pub fn note_stall(env: &mut Env, replica: &Replica, log: &mut Log) {
        if replica.state.lineage.stopped.is_none() {
            log.add(env, &Item::Begin);
        }
    }

    /// Whether the group is stopped, and has been for the whole of this term.
    pub fn is_at_rest(&self, replica: &Replica) -> bool {
        self.began_halted && replica.state.lineage.is_halted()
    }

    /// Ends a term in which the group has stopped or been reseeded, and with it all that was begun.
    pub fn upkeep(&mut self, env: &mut Env, replica: &Replica, log: &mut Log) {
        let lineage = &replica.state.lineage;
        if !self.can_ship(log) || self.is_at_rest(replica) {
            return;
        }
        if lineage.stopped.is_none() && env.raft.is_written_off(replica.id) {
            return Self::stop(env, replica, log, Rift::WrittenOff, replica.state.time);
        }
        if lineage.stopped.is_none() {
            return self.seek_witness(env, replica, log);
        }
        env.raft.resign(replica.id);
    }

    /// Makes this incarnation of the log outrank those that it replaces. One that was founded from
    /// nothing may stand in for a group whose disks are only away, so it waits for the lake.
    pub fn record_vouching(&mut self, env: &mut Env, replica: &Replica, log: &Log) {
        let (group, state) = (replica.id, &replica.state);
        if !self.has_recorded_vouching
            && self.is_trusted(env, replica)
            && (state.registered || self.is_checked || !env.raft.has_never_been_vouched(group))
        {
            self.has_recorded_vouching = true;
            env.raft.record_vouching(group, log.trusted_time(env).max(state.time));
        }
    }

    fn seek_witness(&mut self, env: &mut Env, replica: &Replica, log: &mut Log) {
        let (group, state) = (replica.id, &replica.state);
        // A leader has applied all that was committed. But a reseed may have given up a mark that fast
        // clocks dated. It takes that out of the catalog, so only a mark that was read since then counts.
        // The catalog's own marks are in every node's memory, and stay there.
        let reseeded_at = state.lineage.reseeded_at;
        let is_read_since = |(arrived, _): &(_, _)| {
            group != GroupId::CATALOG && env.since(*arrived) < env.now.wall.since(reseeded_at)
        };
        let has_all_marks = !env.raft.is_vouched(group)
            && (reseeded_at == Timestamp(0) || env.marks.get(&group).is_some_and(is_read_since));
        if let Some(mark) = self.vouching.new_mark(env, group)
            && (state.lineage.sender(group, state.time, state.retired).has_lost(mark)
                || has_all_marks && mark > state.time)
        {
            self.refute(env, replica, log, Rift::Forgot(mark), state.time);
        }
        let is_due = !self.is_refuted && !env.raft.is_vouched(group);
        // No witness can have heard of a group's last writes, so none can vouch for a known copy.
        if is_due && self.vouching.upkeep(env, replica) && !env.raft.rests_on_copies(group) {
            tracing::info!(%group, "the group has been vouched for");
            env.raft.vouch(group);
        }
    }

    /// Takes a receipt that may answer this leader's question.
    pub fn hear_witness(
        &mut self,
        env: &mut Env,
        replica: &Replica,
        log: &mut Log,
        number: u64,
        receipt: Option<&Receipt>,
    ) {
        let objection = self.vouching.hear(number, receipt);
        if let Some((rift, as_of)) = objection.filter(|_| !planted("serve-behind-the-lake")) {
            self.refute(env, replica, log, rift, as_of);
        }
    }

    fn refute(
        &mut self,
        env: &mut Env,
        replica: &Replica,
        log: &mut Log,
        rift: Rift,
        as_of: Timestamp,
    ) {
        self.is_refuted = !replica.state.retired;
        Self::stop(env, replica, log, rift, as_of);
    }

    /// Whether nothing but the lack of a witness keeps the group from serving.
    pub fn awaits_witness(&self, env: &Env, replica: &Replica) -> bool {
        replica.state.lineage.stopped.is_none()
            && !self.is_refuted
            && !env.raft.is_vouched(replica.id)
            && !env.raft.is_written_off(replica.id)
    }

    /// Whether the group may answer from its copy, and change it.
    pub fn is_trusted(&self, env: &Env, replica: &Replica) -> bool {
        replica.state.lineage.stopped.is_none()
            && !self.is_refuted
            && env.raft.is_vouched(replica.id)
    }

    /// Whether a shipment would show the lake if the group was put back.
    pub fn can_ship(&self, log: &Log) -> bool {
        log.is_committed(self.first)
    }

    pub fn rift(&self, replica: &Replica) -> Option<Rift> {
        replica.state.lineage.stopped.or(self.refused)
    }

    /// Whether the lake has accepted a shipment in this term.
    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// Whether the lake has committed in this term. It accepts an empty shipment without that.
    pub fn has_seen_a_commit(&self) -> bool {
        self.has_seen_a_commit
    }

    /// Passes a receipt on, unless it is a refusal. `as_of` is the group's time when it shipped.
    pub fn check_receipt(
        &mut self,
        env: &mut Env,
        replica: &Replica,
        log: &mut Log,
        receipt: Receipt,
        as_of: Timestamp,
    ) -> Option<Receipt> {
        if as_of < replica.state.lineage.reseeded_at {
            return None;
        }
        self.refused = receipt.rift.filter(|_| !planted("serve-behind-the-lake"));
        match self.refused {
            Some(rift) if rift.stops_the_group() => self.refute(env, replica, log, rift, as_of),
            Some(_) => {}
            None => {
                self.is_checked = true;
                if receipt.heard.snapshot.0 > 0 {
                    let first = self.first_heard.get_or_insert(receipt.heard);
                    self.has_seen_a_commit |= receipt.heard.snapshot > first.snapshot;
                }
                let news = (receipt.heard, receipt.standing);
                self.unlogged = self.unlogged.filter(|known| known.0 > news.0).or(Some(news));
                if replica.state.lineage.checked_at < env.started_at {
                    self.log_heard(env, log);
                }
            }
        }
        self.refused.is_none().then_some(receipt)
    }

    pub fn stop(env: &mut Env, replica: &Replica, log: &mut Log, rift: Rift, as_of: Timestamp) {
        // A retired group has nothing to refuse, but the lake may still wait for its reseed.
        let may_stop = !replica.state.retired || rift == Rift::Reseeding;
        if replica.state.lineage.stopped != Some(rift) && may_stop {
            tracing::error!("{}", refusal(replica.id, rift));
            log.add(env, &Item::Stop { rift, as_of });
        }
    }

    pub fn log_heard(&mut self, env: &mut Env, log: &mut Log) {
        let unlogged = self.unlogged.take();
        if let Some((heard, standing)) = unlogged.filter(|_| !planted("forget-the-snapshot")) {
            log.add(env, &Item::Heard { heard, standing });
        }
    }

    pub fn screen(&self, env: &Env, replica: &Replica, call: &GroupCall) -> Screened {
        let lineage = &replica.state.lineage;
        match lineage.stopped {
            _ if self.is_trusted(env, replica) && env.has_lease(replica) => Screened::Serve,
            _ if is_about_the_group(call) => Screened::Serve,
            _ if self.is_trusted(env, replica) => Screened::Park(crate::lease::NO_LEASE),
            // A reseed needs this. No witness hears of it, as a group that has stopped leaves no mark.
            Some(_) if matches!(call, GroupCall::Publish(_)) => Screened::Serve,
            Some(rift) if lineage.is_halted() => Screened::Refuse(refusal(replica.id, rift)),
            Some(_) => Screened::Park("the home has been reseeded, and is starting again"),
            None if env.raft.rests_on_copies(replica.id) => Screened::Park(
                "the home's members have started on copies of their folders, which may lack its \
                 last writes: it waits for `tidewater lake reseed` or `tidewater cluster vouch`",
            ),
            None => Screened::Park(
                "the home's members have restarted, and it waits for a lake node or \
                 `tidewater cluster vouch` to say that their disks are not old copies",
            ),
        }
    }
}

/// A router that is told `NOT_FOUND` asks the catalog where the name leads now.
fn refusal(group: GroupId, rift: Rift) -> Error {
    let code = if rift == Rift::WrittenOff { Code::NotFound } else { Code::Unavailable };
    let name = match group {
        GroupId::CATALOG => "the catalog".into(),
        id => format!("group {id}"),
    };
    code.error(format!("{name} {rift}. An operator must {}", rift.remedy()))
}

/// Whether a call is an operator's, and is as safe in a group that is behind.
fn is_about_the_group(call: &GroupCall) -> bool {
    matches!(
        call,
        GroupCall::Status
            | GroupCall::SetMembers(..)
            | GroupCall::List { .. }
            | GroupCall::SealedFor(_)
            | GroupCall::Mend(_)
    )
}
