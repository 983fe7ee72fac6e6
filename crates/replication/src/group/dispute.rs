//! Two members whose histories have both begun again since their fork, while neither serves.
//!
//! Each drops what the other says, so the group may have no leader. The owner of any such member
//! therefore asks the lake which incarnations shipped last, and the answer goes with the member's
//! history. If it settles nothing, both logs stay whole until an operator takes one away.

use super::RaftGroup;
use super::descent::FRESH_FOR;
use crate::IncarnationId;
use crate::context::Context;
use crate::steps::count;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::home::Dispute;

#[derive(Default)]
pub(super) struct Rivals {
    /// When each last spoke.
    heard: BTreeMap<NodeId, Duration>,
    pub shipped: Vec<IncarnationId>,
}

impl Rivals {
    pub fn hear(&mut self, rival: NodeId, cx: &Context) {
        if self.heard.insert(rival, cx.now).is_none() {
            count("dispute");
        }
    }

    /// What the lake said in one dispute may be out of date by the next.
    pub fn forget_the_silent(&mut self, cx: &Context) {
        self.heard.retain(|_, heard_at| cx.now < *heard_at + FRESH_FOR);
        if self.heard.is_empty() {
            self.shipped.clear();
        }
    }
}

impl RaftGroup {
    pub fn dispute(&self) -> Option<Dispute> {
        let rivals: Vec<_> = self.rivals.heard.keys().copied().collect();
        let vouched_at = self.log.members().incarnation.vouched_at;
        (!rivals.is_empty()).then_some(Dispute { group: self.id, rivals, vouched_at })
    }

    pub fn take_testimony(&mut self, shipped: Vec<IncarnationId>) {
        self.rivals.shipped = shipped;
    }
}
