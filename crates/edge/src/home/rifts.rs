//! A leader's part in keeping to one history: it logs what the lake says of the group, and stops
//! the group once that is a rift.

use super::{Call, Home, Ticket};
use crate::entry::Item;
use std::time::Duration;
use tidewater_model::home::GroupCall;
use tidewater_model::lineage::{Heard, Rift, Sender, Standing};
use tidewater_model::planted::planted;
use tidewater_model::shipping::Receipt;
use tidewater_model::{Code, Error, GroupId, Timestamp};

/// After all of a group's members have restarted, they may be old copies. This is how long the first
/// leader waits for the lake's word before it serves without it.
const CHECK_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Watch {
    /// The term's first entry, whose time closes the gap since the last term.
    first: Ticket,
    began_halted: bool,
    unsure_until: Duration,
    is_checked: bool,
    unlogged: Option<(Heard, Standing)>,
    /// Why the lake last turned a shipment away.
    refused: Option<Rift>,
}

impl Home<'_> {
    pub(super) fn begin_watch(&mut self) {
        let lineage = &self.replica.state.lineage;
        if lineage.heard != Heard::default() && lineage.checked_at < self.env.started_at {
            self.leader.watch.unsure_until = self.env.now.steady + CHECK_TIME;
        }
        self.leader.watch.began_halted = lineage.is_halted();
        self.leader.watch.first = self.log(&Item::Begin);
    }

    /// Whether the group is stopped, and has been for the whole of this term.
    pub(super) fn is_at_rest(&self) -> bool {
        self.leader.watch.began_halted && self.replica.state.lineage.is_halted()
    }

    /// Ends a term in which the group has stopped or been reseeded, and with it all that was begun.
    pub(super) fn tend_stop(&mut self) {
        if self.can_ship() && self.stopped().is_some() && !self.is_at_rest() {
            self.env.raft.resign(self.replica.id);
        }
    }

    /// Whether the records that a move would take along may be of no use to the lake.
    pub fn is_out_of_step(&self) -> bool {
        self.rift().is_some() || self.replica.state.lineage.has_void()
    }

    /// Whether a shipment would show the lake if the group was put back.
    pub(super) fn can_ship(&self) -> bool {
        self.leader.log.is_committed(self.leader.watch.first)
    }

    pub(super) fn sender(&self) -> Sender {
        let state = &self.replica.state;
        state.lineage.sender(self.replica.id, state.time, state.retired)
    }

    pub fn stopped(&self) -> Option<Rift> {
        self.replica.state.lineage.stopped
    }

    pub(super) fn rift(&self) -> Option<Rift> {
        self.stopped().or(self.leader.watch.refused)
    }

    pub(super) fn is_checked(&self) -> bool {
        self.leader.watch.is_checked
    }

    /// Passes a receipt on, unless it is a refusal. `as_of` is the group's time when it shipped.
    pub(super) fn heed(&mut self, receipt: Receipt, as_of: Timestamp) -> Option<Receipt> {
        if as_of < self.replica.state.lineage.reseeded_at {
            return None;
        }
        let rift = receipt.rift.filter(|_| !planted("serve-behind-the-lake"));
        let watch = &mut self.leader.watch;
        watch.refused = rift;
        match rift {
            Some(rift) if rift.stops_the_group() => self.stop(rift, as_of),
            Some(_) => watch.unsure_until = Duration::ZERO,
            None => {
                (watch.is_checked, watch.unsure_until) = (true, Duration::ZERO);
                let news = (receipt.heard, receipt.standing);
                watch.unlogged = watch.unlogged.filter(|known| known.0 > news.0).or(Some(news));
                if self.replica.state.lineage.checked_at < self.env.started_at {
                    self.log_heard();
                }
            }
        }
        rift.is_none().then_some(receipt)
    }

    pub fn stop(&mut self, rift: Rift, as_of: Timestamp) {
        if self.stopped() != Some(rift) && !self.replica.state.retired {
            tracing::error!("{}", self.refusal(rift));
            self.log(&Item::Stop { rift, as_of });
        }
    }

    pub(super) fn log_heard(&mut self) {
        let unlogged = self.leader.watch.unlogged.take();
        if let Some((heard, standing)) = unlogged.filter(|_| !planted("forget-the-snapshot")) {
            self.log(&Item::Heard { heard, standing });
        }
    }

    /// Gives a call back, unless the group may not serve it now.
    pub(super) fn screen(&mut self, call: Call) -> Option<Call> {
        let is_unsure = self.env.now.steady < self.leader.watch.unsure_until;
        if self.stopped().is_none() && !is_unsure || is_about_the_group(&call.what) {
            return Some(call);
        }
        match self.stopped() {
            Some(rift) if self.replica.state.lineage.is_halted() => {
                self.refuse(call.id, self.refusal(rift));
            }
            Some(_) => self.park(call, "the home has been reseeded, and is starting again"),
            None => {
                self.park(call, "the home has restarted, and is asking the lake if it is whole")
            }
        }
        None
    }

    /// A router that is told `NOT_FOUND` asks the catalog where the name leads now.
    fn refusal(&self, rift: Rift) -> Error {
        let code = if rift == Rift::WrittenOff { Code::NotFound } else { Code::Unavailable };
        let name = match self.replica.id {
            GroupId::CATALOG => "the catalog".into(),
            id => format!("group {id}"),
        };
        code.error(format!("{name} {rift}. An operator must {}", rift.remedy()))
    }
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
