//! What `status` says of members that hold different histories of a group.

use super::Findings;
use std::collections::BTreeMap;

impl Findings<'_> {
    pub(super) fn check_disputes(&mut self) {
        let mut sides = BTreeMap::<_, Vec<_>>::new();
        for (node, status) in &self.survey.nodes {
            for dispute in &status.disputes {
                sides.entry((*node, dispute.rivals.clone())).or_default().push(dispute.vouched_at);
            }
        }
        for ((node, rivals), times) in sides {
            let (name, rivals) = (self.names([&node]).concat(), self.names(&rivals).join(" and "));
            let (count, last) = (times.len(), times.into_iter().max().unwrap_or_default());
            self.problem(
                format!(
                    "{name} holds another history of {count} of its groups than {rivals}, and \
                     nothing shows which is the later. Its own last began at {last}, by the clocks \
                     of that time"
                ),
                "let them reach a lake node that can read the store. If this lasts, stop the edge \
                 whose folder was put back by mistake, move that folder aside and start it empty",
            );
        }
    }
}
