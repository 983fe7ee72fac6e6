//! The lake nodes whose work has been given to others, because they fell behind with it.
//!
//! Only work can show whether such a node is well again. So it gets its share back after a while, and that
//! while doubles each time that it falls behind again. Nothing's safety rests on any of this.

use super::Head;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_model::updates::Since;
use tidewater_model::{NodeId, Timestamp};

const SHORTEST: Duration = Duration::from_secs(60);
const MOST_DOUBLINGS: u32 = 4;
/// A node that has then kept up for this long has a clean record.
const REMEMBERED: Duration = Duration::from_secs(30 * 60);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relief {
    pub node: NodeId,
    pub since: Timestamp,
    pub doublings: u32,
}

impl Relief {
    fn length(&self) -> Duration {
        SHORTEST * (1 << self.doublings.min(MOST_DOUBLINGS))
    }

    /// A time that a wrong clock has put in the future counts as one in the past would.
    fn age(&self, now: Timestamp) -> Duration {
        Duration::from_micros(now.0.abs_diff(self.since.0))
    }
}

impl Head {
    /// The nodes that are to have neither shards nor the commits, if any other can.
    pub fn relieved(&self, now: Timestamp) -> impl Iterator<Item = NodeId> {
        let all = self.reliefs.iter().flat_map(|all| all.iter());
        all.filter(move |it| it.age(now) < it.length()).map(|it| it.node)
    }

    pub fn is_relieved(&self, node: NodeId, now: Timestamp) -> bool {
        self.relieved(now).any(|it| it == node)
    }

    /// It does nothing before cluster version 5.
    pub(crate) fn relieve(&mut self, node: NodeId, now: Timestamp) {
        let mut all = self.reliefs.take().map(Since::into_inner).unwrap_or_default();
        all.retain(|it| it.age(now) < it.length() + REMEMBERED);
        let last = all.extract_if(.., |it| it.node == node).last();
        let doublings = last.map_or(0, |it| MOST_DOUBLINGS.min(it.doublings + 1));
        all.push(Relief { node, since: now, doublings });
        self.reliefs = Since::new(self.version, all);
    }
}

#[test]
fn a_relief_doubles_while_its_node_keeps_falling_behind() {
    let version = tidewater_model::updates::ClusterVersion(5);
    let (mut head, node) = (Head { version, ..Head::default() }, NodeId(7));
    let mut now = Timestamp(0);
    let mut minutes_after = |well_for: Duration| {
        now = now.plus(well_for);
        head.relieve(node, now);
        let mut minutes = 0;
        while head.is_relieved(node, now) {
            (now, minutes) = (now.plus(SHORTEST), minutes + 1);
        }
        minutes
    };
    assert_eq!([SHORTEST; 6].map(&mut minutes_after), [1, 2, 4, 8, 16, 16]);
    assert_eq!(minutes_after(REMEMBERED), 1);
}
