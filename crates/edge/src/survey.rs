//! Makes one answer to a [`NodeCall`] of those that a node's loops give.
//!
//! Every loop runs the call, and the node answers only once all have. So whatever the call ends, such as
//! the service of a group that is written off, has ended in all of them by then.

use crate::purge::REWRITING;
use tidewater_model::erasure::Purged;
use tidewater_model::home::{NodeCall, NodeStatus};
use tidewater_model::planted::planted;

pub struct Survey {
    loops_left: usize,
    so_far: Option<NodeStatus>,
}

impl Survey {
    pub fn new(call: &NodeCall, loops: usize) -> Self {
        let is_hasty = matches!(call, NodeCall::WriteOff(_)) && planted("answer-a-write-off-early");
        Self { loops_left: if is_hasty { 1 } else { loops }, so_far: None }
    }

    /// Takes what one loop's [`Core::node_call`](crate::Core::node_call) gave, and gives the node's answer
    /// if that was the last.
    pub fn add(&mut self, part: NodeStatus) -> Option<NodeStatus> {
        self.loops_left = self.loops_left.checked_sub(1)?;
        match &mut self.so_far {
            Some(so_far) => join(so_far, part),
            None => self.so_far = Some(part),
        }
        self.so_far.take_if(|_| self.loops_left == 0)
    }
}

/// Lists stay in the order of their groups, whichever loop was first.
fn join(all: &mut NodeStatus, part: NodeStatus) {
    let NodeStatus {
        groups,
        leading,
        coming_back,
        unvouched,
        on_copies,
        late_marks,
        electorates,
        left,
        buffer_bytes,
        buffer_cap_bytes: _,
        disk_free_bytes,
        heard,
        found,
        views,
        lease,
        granted_lease,
        has_hung_disk,
        disputes,
        purged,
        residue,
        has_shipped,
        parted,
        fitness,
    } = part;
    merge(&mut all.groups, groups, |it| *it);
    merge(&mut all.leading, leading, |it| *it);
    merge(&mut all.coming_back, coming_back, |it| it.0);
    merge(&mut all.unvouched, unvouched, |it| it.0);
    merge(&mut all.on_copies, on_copies, |it| *it);
    merge(&mut all.late_marks, late_marks, |it| it.0);
    merge(&mut all.electorates, electorates, |it| it.group);
    merge(&mut all.found, found, |it| it.2);
    merge(&mut all.views, views, |it| it.group);
    merge(&mut all.disputes, disputes, |it| it.group);
    all.left.extend(left);
    all.buffer_bytes = all.buffer_bytes.max(buffer_bytes);
    all.disk_free_bytes = all.disk_free_bytes.min(disk_free_bytes);
    all.heard = all.heard.max(heard);
    all.has_hung_disk |= has_hung_disk;
    either(&mut all.lease, lease, Ord::min);
    either(&mut all.granted_lease, granted_lease, Ord::min);
    either(&mut all.has_shipped, has_shipped, |a, b| a.map(|a| a || *b));
    either(&mut all.parted, parted, |a, b| if a.len() >= b.len() { a } else { b });
    // Only the first loop gives it.
    either(&mut all.fitness, fitness, |a, _| a);
    either(&mut all.purged, purged, join_purged);
    either(&mut all.residue, residue, |a, b| {
        a.map(|mut a| {
            let b = b.into_inner();
            merge(&mut a.logged, b.logged, |it| *it);
            // The node has one mark, which only rises.
            a.purged_to = a.purged_to.max(b.purged_to);
            a
        })
    });
}

fn merge<T, K: Ord>(all: &mut Vec<T>, part: Vec<T>, key: impl FnMut(&T) -> K) {
    all.extend(part);
    all.sort_by_key(key);
}

fn either<T>(all: &mut Option<T>, part: Option<T>, both: impl FnOnce(T, T) -> T) {
    *all = match (all.take(), part) {
        (Some(a), Some(b)) => Some(both(a, b)),
        (a, b) => a.or(b),
    };
}

fn join_purged(a: Purged, b: Purged) -> Purged {
    match (a, b) {
        (Purged::Done(mut a), Purged::Done(b)) => {
            a.extend(b);
            a.sort();
            Purged::Done(a)
        }
        // One loop may only be waiting for another, which has the reason.
        (Purged::Underway(a), Purged::Underway(b)) => {
            Purged::Underway(if a == REWRITING { b } else { a })
        }
        (Purged::Done(_), underway) | (underway, Purged::Done(_)) => underway,
    }
}
