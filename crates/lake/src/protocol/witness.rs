//! Tells a group whose members have all restarted whether it is an old copy.
//!
//! The answer needs no commit. It waits a moment for a read of `head`, and else comes from memory.

use super::{Bulletin, Now, Output};
use crate::manifest::{Head, Lineage};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::lineage::{Heard, Rift, Sender};
use tidewater_model::planted::planted;
use tidewater_model::shipping::Receipt;
use tidewater_model::{GroupId, SnapshotId, Timestamp};

const READ_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Witness<Caller> {
    /// The newest snapshot that this node has seen of its own lake.
    newest: Option<(SnapshotId, Option<Arc<Lineage>>)>,
    /// The latest that each group has shown to this node, committed or not.
    marks: BTreeMap<GroupId, Timestamp>,
    waiting: Vec<Question<Caller>>,
}

struct Question<Caller> {
    caller: Caller,
    sender: Sender,
    due: Duration,
    /// A read of `head` has begun since it arrived.
    is_in_read: bool,
    has_read_head: bool,
}

impl<Caller> Witness<Caller> {
    pub fn new() -> Self {
        Self { newest: None, marks: BTreeMap::new(), waiting: Vec::new() }
    }

    pub fn see_head(&mut self, head: &Head) {
        self.see(head.snapshot, &head.lineage);
    }

    pub fn see_bulletin(&mut self, bulletin: &Bulletin) {
        self.see(bulletin.snapshot, &bulletin.lineage);
    }

    fn see(&mut self, snapshot: SnapshotId, lineage: &Option<Arc<Lineage>>) {
        if self.newest.as_ref().is_none_or(|(newest, _)| *newest <= snapshot) {
            self.newest = Some((snapshot, lineage.clone()));
        }
    }

    pub fn meet(&mut self, sender: &Sender) {
        let mark = self.marks.entry(sender.group).or_default();
        *mark = sender.mark.max(*mark);
    }

    pub fn ask(&mut self, caller: Caller, sender: Sender, now: Now) {
        let due = now.elapsed + READ_WAIT;
        self.waiting.push(Question {
            caller,
            sender,
            due,
            is_in_read: false,
            has_read_head: false,
        });
    }

    pub fn wants_read(&self) -> bool {
        self.waiting.iter().any(|question| !question.is_in_read)
    }

    pub fn begin_read(&mut self) {
        self.waiting.iter_mut().for_each(|question| question.is_in_read = true);
    }

    pub fn end_read(&mut self, has_succeeded: bool) {
        for question in self.waiting.iter_mut().filter(|it| it.is_in_read) {
            (question.due, question.has_read_head) = (Duration::ZERO, has_succeeded);
        }
    }

    /// A node whose store is not `is_sound` can still object.
    pub fn answer(
        &mut self,
        heard: Heard,
        is_sound: bool,
        now: Now,
        out: &mut Vec<Output<Caller>>,
    ) {
        for Question { caller, sender, has_read_head, .. } in
            self.waiting.extract_if(.., |it| it.due <= now.elapsed)
        {
            let lineage = self.newest.as_ref().and_then(|(_, lineage)| lineage.as_deref());
            let committed =
                lineage.and_then(|it| it.rift(&sender)).filter(|it| it.stops_the_group());
            let is_lost =
                |mark: &&Timestamp| sender.has_lost(**mark) && !planted("overlook-a-lost-mark");
            let shown = self.marks.get(&sender.group).filter(is_lost).map(|it| Rift::Forgot(*it));
            let can_judge = is_sound && !lineage.is_some_and(|lineage| lineage.is_behind(&sender));
            let judged_by = self.newest.as_ref().filter(|_| can_judge).map(|(id, _)| *id);
            // A group logs nothing while it asks, so it lacks a later mark even if that is in no gap yet,
            // as when fast clocks dated it.
            let mark = lineage.map(|it| it.standing(sender.group).mark);
            let ahead = mark.filter(|it| *it > sender.mark && !planted("overlook-a-lost-mark"));
            let rift =
                committed.or(shown).or(ahead.filter(|_| !sender.is_retired).map(Rift::LakeAhead));
            let shipped = lineage.filter(|_| can_judge).map(|it| it.incarnations_of(sender.group));
            let incarnations = shipped.unwrap_or_default().to_vec();
            let receipt = Receipt {
                heard,
                judged_by,
                rift,
                has_read_head,
                incarnations,
                ..Receipt::default()
            };
            out.push(Output::Receipt(caller, Ok(receipt)));
        }
    }
}
