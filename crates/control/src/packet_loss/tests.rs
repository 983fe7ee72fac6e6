//! Edges' judges on links that lose packets by a seed.

use super::judge::{Judge, Note};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use tidewater_model::NodeId;
use tidewater_net::Segments;

/// The round in which each edge first finds itself at fault. `percent` is lost from one to another.
fn verdicts(seed: u64, edges: u32, percent: impl Fn(u32, u32) -> u64) -> Vec<Option<usize>> {
    let mut draws =
        (0u64..).map(|n| BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, n)));
    let mut judges = Vec::from_iter((0..edges).map(|_| Judge::default()));
    let mut verdicts = vec![None; judges.len()];
    for round in 0..100 {
        for me in 0..edges {
            let others = || (0..edges).filter(move |id| *id != me).map(NodeId);
            let (judge, verdict) = (&mut judges[me as usize], &mut verdicts[me as usize]);
            let probed = judge.to_probe();
            judge.end_round(others().map(|to| {
                let sent = if probed.contains(&to) { 50 } else { 5 };
                let lost = draws.by_ref().take(sent).filter(|it| it % 100 < percent(me, to.0));
                (to, Segments { sent: sent as i64, lost: lost.count() as i64, is_stuck: false })
            }));
            *verdict = verdict.or(judge.is_at_fault().then_some(round));
            for to in others() {
                let note = judges[me as usize].note_for(to, verdict.is_none());
                judges[to.0 as usize].hear(NodeId(me), note);
            }
        }
    }
    verdicts
}

#[test]
fn only_the_edge_that_loses_packets_either_way_stands_aside() {
    for (seed, edges) in (0..100).zip((3..6).cycle()) {
        for way in [0, 1] {
            let verdicts = verdicts(seed, edges, |from, to| 5 * u64::from([from, to][way] == 0));
            assert!(verdicts[0].is_some_and(|round| round < 25), "seed {seed}: {verdicts:?}");
            assert!(verdicts[1..].iter().all(Option::is_none), "seed {seed}: {verdicts:?}");
        }
    }
}

#[test]
fn loss_on_one_link_or_on_all_sets_nobody_aside() {
    for (seed, edges) in (0..100).zip((3..6).cycle()) {
        let one_link = verdicts(seed, edges, |from, to| 20 * u64::from(from + to == 1));
        let all = verdicts(seed, edges, |_, _| 5);
        assert!(one_link.iter().chain(&all).all(Option::is_none), "seed {seed}");
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<Note>("loss-note");
}
