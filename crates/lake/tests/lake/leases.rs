//! What the lake says to an edge that asks for leave to serve, and to a write-off that waits for its end.

use crate::histories::start;
use crate::run;
use std::future::ready;
use std::time::Duration;
use tidewater_model::lineage::{Rift, Sender};
use tidewater_model::shipping::{GroupNews, Shipment};
use tidewater_model::{GroupId, NodeId};

const EDGE: NodeId = NodeId(7);
const HOUR: Duration = Duration::from_hours(1);

#[test]
fn a_lease_that_is_shortened_and_set_back_keeps_its_note_from_a_late_delete() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        world.settle(&node).await;
        let (lake, short) = (&node.lake, HOUR / 60);
        lake.lease_for(EDGE, HOUR, ready(true)).await.unwrap();
        let set_back_after_saying_yes =
            async { lake.lease_for(EDGE, HOUR, ready(true)).await.is_ok() };
        lake.lease_for(EDGE, short, set_back_after_saying_yes).await.unwrap();
        assert_eq!(lake.lease_length(EDGE).await.unwrap(), HOUR);
        lake.lease_for(EDGE, short, ready(true)).await.unwrap();
        assert_eq!(lake.lease_length(EDGE).await.unwrap(), short);
    });
}

#[test]
fn a_silence_counts_only_as_far_as_the_stores_clock_and_the_clusters_agree() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        world.settle(&node).await;
        node.lake.note_silence(&[EDGE].into()).await.unwrap();
        // The store goes by the real clock, and the cluster's stands still.
        std::thread::sleep(Duration::from_secs(2));
        node.lake.tell(&[GroupId(90)], GroupNews::Register).await.unwrap();
        assert_eq!(node.lake.silent_for(EDGE).await.unwrap().as_secs(), 0);
        world.clock.advance(HOUR);
        node.lake.tell(&[GroupId(91)], GroupNews::Register).await.unwrap();
        assert!((1..1800).contains(&node.lake.silent_for(EDGE).await.unwrap().as_secs()));
    });
}

#[test]
fn a_group_that_lacks_writes_which_fast_clocks_dated_is_not_vouched_for() {
    run(async {
        let (node, mut world) = start(1, |_| {}).await;
        world.settle(&node).await;
        let (group, now) = (GroupId(90), world.clock.now());
        let from = |mark, is_question| {
            let sender = Some(Sender { group, mark, ..Sender::default() });
            Shipment { sender, is_question, ..Shipment::default() }
        };
        let (ahead, groups) = (now.plus(HOUR), vec![(group, GroupNews::Register)]);
        node.land(&Shipment { groups, ..from(ahead, false) }).await;
        assert_eq!(node.land(&from(ahead, true)).await.rift, None);
        assert_eq!(node.land(&from(now, true)).await.rift, Some(Rift::LakeAhead(ahead)));
    });
}
