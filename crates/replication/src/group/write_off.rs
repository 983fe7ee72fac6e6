//! A group that has been written off never serves again, but needs a leader to hand out what it holds.
//!
//! Most of its members have been declared dead, so they may shut each other out, or wait for one that
//! is gone for good. Those that know of the write-off therefore tell the others, count each other
//! again, and on an operator's word wait only for members that speak. The group is never vouched for, so
//! that serves no client.

use super::RaftGroup;
use crate::context::Context;
use crate::message::Message;
use crate::timing;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::planted::planted;

#[derive(Default)]
pub(super) struct WriteOff {
    /// When this node heard of it, if it has since it started.
    since: Option<Duration>,
    /// When each member last said that it knows too.
    heard: BTreeMap<NodeId, Duration>,
    tell_at: Duration,
    /// An operator has said, since this node started, that the members' disks are not old copies.
    are_disks_current: bool,
}

impl WriteOff {
    /// Whether the log of `node` is no part of the floor.
    pub fn ignores(&self, node: NodeId, cx: &Context) -> bool {
        cx.dead.contains(&node) && !self.heard.contains_key(&node)
    }

    /// Whether this node makes no majority with `node`, whose log it would not wait for.
    pub fn shuts_out(&self, node: NodeId, cx: &Context) -> bool {
        node != cx.config.me && self.ignores(node, cx) && !planted("count-the-dead")
    }

    /// Whether a node that is coming back needs the floor of `node`. Unless a majority with current
    /// logs has answered, a silent member may have the only copy of a write, and a leader would erase it.
    pub fn waits_for(&self, node: NodeId, has_majority: bool, cx: &Context) -> bool {
        let Some(since) = self.since else { return !self.ignores(node, cx) };
        !(has_majority && self.are_disks_current)
            || cx.now < *self.heard.get(&node).unwrap_or(&since) + timing::WRITTEN_OFF_SILENCE
    }
}

impl RaftGroup {
    pub fn write_off(&mut self, cx: &mut Context) {
        self.write_off.since.get_or_insert(cx.now);
    }

    pub fn note_disks_are_current(&mut self) {
        self.write_off.are_disks_current = true;
    }

    pub fn is_written_off(&self) -> bool {
        self.write_off.since.is_some()
    }

    pub(super) fn on_written_off(&mut self, from: NodeId, cx: &mut Context) {
        self.write_off(cx);
        self.write_off.heard.insert(from, cx.now);
    }

    pub(super) fn tell_of_write_off(&mut self, cx: &mut Context) {
        if self.is_written_off() && cx.now >= self.write_off.tell_at {
            self.write_off.tell_at = cx.now + timing::TELL_OF_WRITE_OFF;
            self.send_to_all(&Message::WrittenOff, cx);
        }
    }
}
