//! Gets one call to a group's leader, through elections and cuts.
//!
//! A call is sent again only if it is known not to have run, or is safe to repeat. Once an attempt
//! has an unknown outcome, no later failure is reported as "not applied". Nothing is reported
//! or sent again until that attempt's lease has run out, so that it can't land after a later read.
//! The exception is a write with a key, which can't land once a repeat of it has.

use crate::Router;
use crate::first_try::{Tried, TriedReply};
use crate::group::Group;
use crate::repeatable::{has_own_key, is_repeatable, may_write};
use futures::FutureExt;
use parking_lot::Mutex;
use std::time::Duration;
use tidewater_model::home::{GroupCall, GroupReply, GroupRoute, LocalGroups, Refusal};
use tidewater_model::{Code, Epoch, Error, NodeId, limits};
use tidewater_net::{CallError, LEASE_HAS_ENDED, Net, Service, boot_clock, sleep_until_boot_clock};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// How often a call that is still out checks on its leader.
const WATCH_GAP: Duration = Duration::from_millis(100);
/// A group with no leader for this long may no longer be the database's home.
const LEADERLESS: Duration = Duration::from_millis(1500);
const RETRY_GAP: Duration = Duration::from_millis(20);
/// A retry that is slow, or has far to go, keeps the next one waiting for no longer than this.
const RETRY_HOLD: Duration = Duration::from_millis(10);

/// How long a call may take.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// For finding a leader that takes the call.
    pub find: Duration,
    /// For that leader's answer.
    pub answer: Duration,
}

impl Timeouts {
    /// Outlasts an election, a move's pause and the longest transaction.
    pub const SQL: Self = Self {
        find: Duration::from_secs(10),
        answer: limits::TRANSACTION_TIME.saturating_add(limits::STATEMENT_TIME),
    };
    /// For calls that take a group one commit.
    pub const COMMIT: Self = Self { find: Duration::from_secs(5), answer: Duration::from_secs(15) };
    /// For asking how things stand, where no answer is an answer too.
    pub const STATUS: Self = Self { find: Duration::from_secs(1), answer: Duration::from_secs(2) };
    /// For calls that copy data.
    pub const COPY: Self =
        Self { find: Duration::from_secs(10), answer: Duration::from_secs(3600) };
}

/// One call, across all its attempts.
pub(crate) struct Attempts<'a> {
    net: &'a Net,
    local: &'a LocalGroups,
    timeouts: Timeouts,
    deadline: Instant,
    /// Whether an earlier attempt may have run.
    in_doubt: bool,
    last_doubt: Option<Box<(NodeId, Error)>>,
    has_lost_a_leader: bool,
    may_hurry: bool,
    /// When the lease ends of an attempt that was repeated at once, by the [`boot_clock`].
    lease_ends: Option<Duration>,
    extended: bool,
    retries: u32,
    /// How long its attempts so far have taken.
    ran_for: Duration,
    /// An attempt that was made before the router had the call. Nothing is reported until it is settled.
    /// The lock is never taken, and only lets the rest be borrowed across threads.
    first: Mutex<Option<Box<Tried>>>,
}

pub(crate) enum Outcome {
    Replied(GroupReply, NodeId),
    Moved(GroupRoute, Epoch),
    /// No leader is in sight. There is time left to look elsewhere.
    Lost,
}

impl<'a> Attempts<'a> {
    pub fn new(router: &'a Router, timeouts: Timeouts) -> Self {
        let (net, local) = (router.net(), &router.0.local);
        Self {
            net,
            local,
            timeouts,
            deadline: Instant::now() + timeouts.find,
            in_doubt: false,
            last_doubt: None,
            has_lost_a_leader: false,
            may_hurry: false,
            lease_ends: None,
            extended: false,
            retries: 0,
            ran_for: Duration::ZERO,
            first: Mutex::default(),
        }
    }

    /// For a caller that calls [`Attempts::outwait_earlier`], unless its reply shows the key to be stored.
    pub fn in_a_hurry(router: &'a Router, timeouts: Timeouts, tried: Option<Box<Tried>>) -> Self {
        Self { may_hurry: true, first: tried.into(), ..Self::new(router, timeouts) }
    }

    pub fn are_settled(&mut self) -> bool {
        self.first.get_mut().is_none()
    }

    pub fn has_hurried(&self) -> bool {
        self.lease_ends.is_some()
    }

    pub async fn outwait_earlier(&mut self) {
        if let Some(end) = self.lease_ends.take() {
            sleep_until_boot_clock(end).await;
        }
    }

    pub async fn deliver(&mut self, group: &Group, call: &mut GroupCall) -> Result<Outcome, Error> {
        let (mut leaderless_since, mut has_looped) = (None, false);
        if let Some(tried) = self.first.get_mut().take() {
            if let Some(outcome) = Box::pin(self.take_over(*tried, group, call)).await? {
                return Ok(outcome);
            }
            has_looped = true;
        }
        loop {
            let is_retry = std::mem::replace(&mut has_looped, true);
            if let GroupCall::Sql { request, .. } = call {
                request.ran_for_ms = self.ran_for.as_millis() as u64;
            }
            let Some(leader) = group.choose_leader(self.net, self.local, call, is_retry) else {
                self.check_deadline(group)?;
                let since = *leaderless_since.get_or_insert_with(Instant::now);
                let in_sight = Box::pin(group.search(self.net, may_write(call))).await;
                if !in_sight || group.leader().is_none() && since.elapsed() > LEADERLESS {
                    return Ok(Outcome::Lost);
                }
                continue;
            };
            let turn = if is_retry { Some(Box::pin(group.turn_to_retry()).await) } else { None };
            let began = Instant::now();
            let reply = self.attempt(group, leader, call, turn).await;
            if let Some(outcome) = self.settle(group, leader, call, reply, began).await? {
                return Ok(outcome);
            }
        }
    }

    async fn take_over(
        &mut self,
        Tried { aim, began, reply }: Tried,
        group: &Group,
        call: &GroupCall,
    ) -> Result<Option<Outcome>, Error> {
        let began = Instant::from_std(began);
        self.deadline = began + self.timeouts.find;
        let reply = tokio::select! {
            biased;
            reply = reply => reply,
            () = self.until_given_up(group, aim.leader, call, began) => Err(CallError::Unknown),
        };
        self.settle(group, aim.leader, call, reply, began).await
    }

    /// Takes in how an attempt ended. With `None`, it is time for the next.
    async fn settle(
        &mut self,
        group: &Group,
        leader: NodeId,
        call: &GroupCall,
        reply: TriedReply,
        began: Instant,
    ) -> Result<Option<Outcome>, Error> {
        if !matches!(reply, Ok(Ok(_))) {
            self.ran_for += began.elapsed();
        }
        match reply {
            Ok(Ok(reply)) => return Ok(Some(Outcome::Replied(reply, leader))),
            Ok(Err(Refusal::NotLeader { leader: other, members })) => {
                group.hint(&members);
                group.correct(leader, other);
                if began.elapsed() > LEADERLESS {
                    self.extend();
                }
            }
            Ok(Err(Refusal::Failed(error))) if error.code == Code::NotHome => {}
            Ok(Err(Refusal::Failed(error))) if error.code == Code::OutcomeUnknown => {
                // A home that can't say more, as of a key whose reply is lost, says it again.
                let told = Box::new((leader, error.clone()));
                if may_write(call) && self.last_doubt.replace(told.clone()) == Some(told) {
                    return Err(error);
                }
                self.doubt(call, error)?;
            }
            Ok(Err(Refusal::Failed(error))) => return Err(error),
            Ok(Err(Refusal::Moved { to, epoch })) => return Ok(Some(Outcome::Moved(to, epoch))),
            Err(error) => {
                group.correct(leader, None);
                if error == CallError::Unknown {
                    Box::pin(self.after_losing_leader(call)).await?;
                }
            }
        }
        self.pause(group).await.map(|()| None)
    }

    /// However long one leader worked, the next gets its chance.
    fn extend(&mut self) {
        if !std::mem::replace(&mut self.extended, true) {
            self.deadline = Instant::now() + self.timeouts.find;
        }
    }

    async fn after_losing_leader(&mut self, call: &GroupCall) -> Result<(), Error> {
        if std::mem::take(&mut self.may_hurry) && has_own_key(call) {
            self.lease_ends = Some(boot_clock() + LEASE_HAS_ENDED);
        } else {
            outwait_lease(call).await;
        }
        self.doubt(call, leader_vanished())?;
        self.extend();
        let is_second = std::mem::replace(&mut self.has_lost_a_leader, true);
        if is_second && matches!(call, GroupCall::Sql { .. }) {
            // It may be what stops them.
            let message = "two leaders in turn stopped answering as they ran this request: try \
                           again, and see `tidewater status` if it lasts";
            return Err(self.fail(Code::Unavailable.error(message)));
        }
        Ok(())
    }

    async fn attempt(
        &self,
        group: &Group,
        leader: NodeId,
        call: &GroupCall,
        turn: Option<SemaphorePermit<'_>>,
    ) -> TriedReply {
        let (message, mut sent) = ((group.id, call), false);
        let watch = async {
            if let Some(_turn) = turn {
                sleep(RETRY_HOLD).await;
            }
            self.until_given_up(group, leader, call, Instant::now()).await
        };
        tokio::select! {
            biased;
            reply = self.net.exchange(leader, Service::Group, &message, &mut sent) => reply,
            () = watch => Err(if sent { CallError::Unknown } else { CallError::NotSent }),
        }
    }

    /// Gives up on a silent leader as soon as another has taken its place.
    async fn until_given_up(&self, group: &Group, leader: NodeId, call: &GroupCall, sent: Instant) {
        // Nearly every call ends before the first look, and so costs one timer.
        sleep_until(sent + WATCH_GAP).await;
        let replaced = self.until_replaced(group, leader, call, sent).boxed();
        let _ = Box::pin(timeout_at(sent + self.timeouts.answer, replaced)).await;
    }

    async fn until_replaced(&self, group: &Group, leader: NodeId, call: &GroupCall, sent: Instant) {
        // Thousands of calls that kept looking would leave an overloaded node no time to answer them.
        if leader == self.net.me() {
            return std::future::pending().await;
        }
        loop {
            let noticed = Instant::now();
            while self.net.is_silent(leader) {
                let overdue = noticed.elapsed() > self.timeouts.find;
                if overdue || group.has_replaced(leader, sent) {
                    return;
                }
                group.search(self.net, may_write(call)).await;
            }
            sleep(WATCH_GAP).await;
        }
    }

    fn doubt(&mut self, call: &GroupCall, error: Error) -> Result<(), Error> {
        if !is_repeatable(call) {
            metrics::counter!("tidewater_outcomes_unknown_total").increment(1);
            return Err(error);
        }
        self.in_doubt |= may_write(call);
        Ok(())
    }

    /// The first retries follow a fresh hint, so they go at once.
    pub async fn pause(&mut self, group: &Group) -> Result<(), Error> {
        self.check_deadline(group)?;
        self.retries += 1;
        if self.retries > 2 {
            sleep(RETRY_GAP).await;
        }
        Ok(())
    }

    fn check_deadline(&self, group: &Group) -> Result<(), Error> {
        if Instant::now() < self.deadline {
            return Ok(());
        }
        Err(self.fail(Code::Unavailable.error(format!(
            "group {} has no leader that this node can reach: \
             try again, and see `tidewater status` if it lasts",
            group.id
        ))))
    }

    pub fn is_in_doubt(&self) -> bool {
        self.in_doubt
    }

    /// The error to report, given the earlier attempts.
    pub fn fail(&self, error: Error) -> Error {
        if !self.in_doubt || error.code == Code::OutcomeUnknown {
            return error;
        }
        Code::OutcomeUnknown.error(format!("an earlier attempt may have been applied, and {error}"))
    }
}

/// For a call that has been given up with no answer. Afterwards it has committed, or never will.
pub(crate) async fn outwait_lease(call: &GroupCall) {
    if may_write(call) {
        sleep_until_boot_clock(boot_clock() + LEASE_HAS_ENDED).await;
    }
}

fn leader_vanished() -> Error {
    Code::OutcomeUnknown.error(
        "the home's leader stopped answering, so this write may or may not have been applied: \
         read before sending it again, or send writes with an Idempotency-Key",
    )
}
