//! What `status` says of members that hold different histories of a group.

use super::{Findings, Problem};
use std::collections::BTreeMap;

impl Findings<'_> {
    /// It is no problem, since the groups serve and have all their members.
    pub(super) fn check_parted(&mut self) {
        for (node, status) in &self.survey.nodes {
            let Some(folders) = status.parted.as_ref().filter(|it| !it.is_empty()) else {
                continue;
            };
            let (name, folders) = (self.names([node]).concat(), folders.join(", "));
            self.warnings.push(Problem {
                what: format!(
                    "{name} has set aside replicas of another history, which may have acknowledged \
                     writes that their groups lack. They are in its folder parted/: {folders}"
                ),
                remedy: "delete each once you are sure that you don't want its writes".into(),
            });
        }
    }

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
