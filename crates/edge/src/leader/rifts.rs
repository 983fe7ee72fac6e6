//! A leader's part in keeping to one history: it logs what the lake says of the group, and stops
//! the group once that is a rift.

use super::log::{Log, Ticket};
use crate::entry::Item;
use crate::env::Env;
use crate::replica::Replica;
use std::time::Duration;
use tidewater_model::home::GroupCall;
use tidewater_model::lineage::{Heard, Rift, Standing};
use tidewater_model::planted::planted;
use tidewater_model::shipping::Receipt;
use tidewater_model::{Code, Error, GroupId, Timestamp};

/// After all of a group's members have restarted, they may be old copies. This is how long the group
/// waits for the lake's word before it serves without it. It covers a lake that is starting too.
const RESTART_WAIT: Duration = Duration::from_secs(10);
/// The least that a leader waits if the lake has said nothing since its own node started.
const LEAST_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Rifts {
    /// The term's first entry, whose time closes the gap since the last term.
    first: Ticket,
    began_halted: bool,
    unsure_until: Duration,
    is_checked: bool,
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
        self.unsure_until = env.now.steady + wait_for_the_lake(env, replica);
        self.began_halted = replica.state.lineage.is_halted();
        self.first = log.add(env, &Item::Begin);
    }

    /// Whether the group is stopped, and has been for the whole of this term.
    pub fn is_at_rest(&self, replica: &Replica) -> bool {
        self.began_halted && replica.state.lineage.is_halted()
    }

    /// Ends a term in which the group has stopped or been reseeded, and with it all that was begun.
    pub fn upkeep(&self, env: &mut Env, replica: &Replica, log: &Log) {
        let is_stopped = replica.state.lineage.stopped.is_some();
        if self.can_ship(log) && is_stopped && !self.is_at_rest(replica) {
            env.raft.resign(replica.id);
        }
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
            Some(rift) if rift.stops_the_group() => Self::stop(env, replica, log, rift, as_of),
            Some(_) => self.unsure_until = Duration::ZERO,
            None => {
                (self.is_checked, self.unsure_until) = (true, Duration::ZERO);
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
        if replica.state.lineage.stopped != Some(rift) && !replica.state.retired {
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
            None if env.now.steady >= self.unsure_until => Screened::Serve,
            _ if is_about_the_group(call) => Screened::Serve,
            Some(rift) if lineage.is_halted() => Screened::Refuse(refusal(replica.id, rift)),
            Some(_) => Screened::Park("the home has been reseeded, and is starting again"),
            None => Screened::Park("the home has restarted, and is asking the lake if it is whole"),
        }
    }
}

/// How long a new leader holds calls back, unless the lake answers first.
fn wait_for_the_lake(env: &Env, replica: &Replica) -> Duration {
    let (state, lineage) = (&replica.state, &replica.state.lineage);
    let has_no_past = state.region.is_none() || planted("serve-before-asking");
    if has_no_past || lineage.checked_at >= env.started_at {
        Duration::ZERO
    } else if state.time < env.started_at {
        // No other leader has run since this node started, so perhaps no other member has.
        RESTART_WAIT
    } else if lineage.heard == Heard::default() {
        Duration::ZERO
    } else if lineage.has_written_since(env.started_at) {
        LEAST_WAIT
    } else {
        // The last leader may have been waiting still.
        RESTART_WAIT.saturating_sub(env.now.wall.since(env.started_at)).max(LEAST_WAIT)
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
            | GroupCall::SetMembers(_)
            | GroupCall::List { .. }
            | GroupCall::Publish(_)
            | GroupCall::Mend(_)
    )
}
