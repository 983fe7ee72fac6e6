//! Logs items, and carries on once they are applied. No reply leaves until it is safe to send.

use super::Home;
use crate::entry::Item;
use crate::env::{CallId, Reply};
use crate::leader::{Call, CommitKind, Ready, Ticket, since_tick};
use tidewater_model::planted::planted;
use tidewater_model::{Code, Result};

/// Once disks are full, what is on its way must fit in their ballast, or reads would wait behind it. A
/// group's commits may take this part of that.
const BALLAST_PARTS: u64 = 16;

pub type Then<T> = Box<dyn FnOnce(&mut Home<'_>, T) + Send>;

type Report = Box<dyn FnOnce(&mut Home<'_>) -> Reply + Send>;

pub enum Waiter {
    /// The reply to a call that wrote nothing.
    Read(CallId, Reply),
    /// The reply to a call whose write is in the entry.
    Write(CallId, Reply),
    /// A call that is safe to repeat, to be run again on the new state.
    Again(Call),
    Then(Then<()>),
    /// The reply to a call that is safe to repeat, made from the new state.
    Report(CallId, Report),
}

impl Waiter {
    pub(super) fn call(&self) -> Option<CallId> {
        match self {
            Self::Read(call, _) | Self::Write(call, _) | Self::Report(call, _) => Some(*call),
            Self::Again(call) => Some(call.id),
            Self::Then(_) => None,
        }
    }
}

fn never_called_off(
    then: impl FnOnce(&mut Home<'_>, Ready) + Send + 'static,
) -> Then<Result<Ready>> {
    Box::new(|home, ready| then(home, ready.expect("only commits are called off")))
}

impl Home<'_> {
    /// Adds an item to the next entry.
    pub fn log(&mut self, item: &Item<'_>) -> Ticket {
        self.leader.log.add(self.env, item)
    }

    /// Logs an item, and carries on once it is applied.
    pub fn log_then(&mut self, item: &Item<'_>, then: impl FnOnce(&mut Home<'_>) + Send + 'static) {
        let ticket = self.log(item);
        self.after(ticket, Waiter::Then(Box::new(|home, ()| then(home))));
    }

    /// Gets items of any size ready to commit, without holding up other traffic.
    pub fn stage(
        &mut self,
        items: Vec<u8>,
        call: Option<CallId>,
        then: impl FnOnce(&mut Home<'_>, Ready) + Send + 'static,
    ) {
        match items.len() <= self.env.config.chunk_bytes {
            true => then(self, Ready::Whole(items)),
            false => self.queue_items((items, None), call, never_called_off(then)),
        }
    }

    /// As [`Home::stage`], for a commit that fails if the members run out of room meanwhile.
    pub(super) fn stage_commit(
        &mut self,
        (items, kind): (Vec<u8>, CommitKind),
        call: Option<CallId>,
        then: impl FnOnce(&mut Home<'_>, Result<Ready>) + Send + 'static,
    ) {
        match items.len() <= self.env.config.chunk_bytes && !self.is_log_crowded() {
            true => then(self, Ok(Ready::Whole(items))),
            false => self.queue_items((items, Some(kind)), call, Box::new(then)),
        }
    }

    fn queue_items(
        &mut self,
        items: (Vec<u8>, Option<CommitKind>),
        call: Option<CallId>,
        then: Then<Result<Ready>>,
    ) {
        self.leader.staging.add(self.env, items, (call, self.replica.state.cluster_version), then);
    }

    pub(super) fn tend_staging(&mut self) {
        for then in self.leader.staging.upkeep(self.env, self.replica.id) {
            let message = "nothing was applied, as other large writes have the memory of the home's \
                           members: try again";
            then(self, Err(Code::Unavailable.error(message)));
        }
    }

    /// Whether even small commits must be staged.
    pub(super) fn is_log_crowded(&self) -> bool {
        let most = self.env.config.raft.ballast_bytes / BALLAST_PARTS;
        most > 0 && self.leader.log.is_behind_by(self.env, most)
    }

    /// As [`Home::stage`], for items that nobody waits for. They go last, however small.
    pub fn stage_last(
        &mut self,
        items: Vec<u8>,
        then: impl FnOnce(&mut Home<'_>, Ready) + Send + 'static,
    ) {
        self.leader.staging.add_last(self.env, items, never_called_off(then));
    }

    pub fn log_ready(&mut self, ready: Ready) -> Ticket {
        ready.commit(self.env, &mut self.leader.log)
    }

    fn call_off_without_room(&mut self, kind: CommitKind) {
        if !self.leader.staging.has(kind) {
            return;
        }
        let room = match kind {
            CommitKind::Write if planted("drop-when-buffer-full") => Ok(()),
            CommitKind::Write => self.env.room.admit(self.replica.id, 0, 0),
            CommitKind::Upgrade => self.claim_for_upgrade(0),
        };
        if let Err(error) = room {
            for then in self.leader.staging.call_off(self.env, &mut self.leader.log, kind) {
                then(self, Err(error.clone()));
            }
        }
    }

    pub(super) fn log_chunks(&mut self) {
        self.call_off_without_room(CommitKind::Write);
        self.call_off_without_room(CommitKind::Upgrade);
        while let Some((then, ready)) =
            self.leader.staging.log_chunks(self.env, &mut self.leader.log)
        {
            then(self, Ok(ready));
        }
    }

    pub(super) fn close_time_if_due(&mut self) {
        let (log, state) = (&mut self.leader.log, &self.replica.state);
        if log.is_idle_for(self.env, since_tick(self.env, self.env.config.close_time_every))
            && state.registered
            && !state.retired
        {
            self.leader.rifts.log_heard(self.env, log);
            log.propose(self.env);
        }
    }

    /// Wakes `waiter` once the proposal is committed and applied.
    pub fn after(&mut self, ticket: Ticket, waiter: Waiter) {
        let is_early = matches!(waiter, Waiter::Write(..)) && planted("reply-before-commit");
        match self.leader.log.ahead_of(ticket) {
            Some(ahead) if !is_early => self.leader.held.until_committed(ahead, waiter),
            _ => self.wake(waiter),
        }
    }

    pub(super) fn wake(&mut self, waiter: Waiter) {
        // Whatever it replies may show the last entry.
        let until = self.env.passing_of(self.replica.state.time);
        let outer = std::mem::replace(&mut self.env.clock.holds_until, until);
        self.run_waiter(waiter);
        self.env.clock.holds_until = outer;
    }

    fn run_waiter(&mut self, waiter: Waiter) {
        match waiter {
            // It may have taken so long that its database has a new home by now.
            Waiter::Write(call, _) if !self.env.has_lease(self.replica) => {
                self.refuse(call, Code::OutcomeUnknown.error(crate::lease::NO_LEASE));
            }
            Waiter::Read(call, reply) | Waiter::Write(call, reply) => self.env.reply(call, reply),
            Waiter::Again(call) => self.dispatch(call),
            Waiter::Then(then) => then(self, ()),
            Waiter::Report(call, report) => {
                let reply = report(self);
                self.env.reply(call, reply);
            }
        }
    }

    /// Replies to a call that wrote nothing, and saw the committed state and proposals up to `saw`.
    pub fn answer(&mut self, call: &Call, saw: Ticket, reply: Reply) {
        let (saw, waiter) = (saw.max(self.leader.apps.changed_by()), Waiter::Read(call.id, reply));
        if call.confirmed || planted("read-without-confirming") {
            return self.after(saw, waiter);
        }
        match self.env.raft.confirm(self.replica.id) {
            Ok(round) => self.leader.held.until_confirmed(round, saw, waiter),
            Err(_) => self.env.reply(call.id, Err(self.env.not_leader(self.replica.id))),
        }
    }

    pub fn release_confirmed(&mut self) {
        if !self.leader.held.awaits_confirmation() {
            return;
        }
        let confirmed = self.env.raft.confirmed(self.replica.id);
        while let Some((saw, waiter)) = self.leader.held.take_confirmed(confirmed) {
            self.after(saw, waiter);
        }
    }
}
