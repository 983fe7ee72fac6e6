//! The story of uneven machines: load must go where there is room, and then stay there.
//!
//! It has two traps from CockroachDB's issues. In 122008, load went round in a circle when a third of the nodes
//! were slow. In 107704, a node that led nothing stayed overloaded as a follower.

mod region;

use crate::choices::pick;
use crate::coverage::reached;
use rand::Rng;
use rand::seq::index::sample;
use region::{Machine, Region};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
enum Event {
    /// Other programs take two thirds of one edge's CPU, or a quota does.
    OneIsStarved,
    OneIsCapped,
    AThirdAreSlow,
    OneCannotEvenFollow,
    AllAreFull,
    /// One edge's databases get ten times their calls for 3 s.
    Burst,
}

/// No database gets another leader more often than this, in all.
const MOST_MOVES: u32 = 4;

pub fn run(rng: &mut impl Rng) {
    use Event::*;
    let event = pick(
        rng,
        &[OneIsStarved, OneIsCapped, AThirdAreSlow, OneCannotEvenFollow, AllAreFull, Burst],
    );
    let (count, led) = (rng.random_range(6..=12), pick(rng, &[1, 2, 4]));
    reached(format!("balance: {event:?}"));
    tracing::info!(?event, count, led, "uneven machines");
    let region = &mut Region::new(rng, count, led, 0.5);
    run_for(region, 60);
    assert_eq!(moves(region), 0, "balance: an even region moved its load");
    let victims = sample(rng, count, if matches!(event, AThirdAreSlow) { count / 3 } else { 1 });
    // The victims' cores and speed, and the seconds after which every call must be served.
    let (cores, speed, seconds) = match event {
        OneIsStarved | OneIsCapped => (0.33, 1.0, if led == 4 { 10 } else { 45 }),
        AThirdAreSlow => (1.0, 0.35, 90),
        OneCannotEvenFollow => (0.04, 1.0, 120),
        AllAreFull | Burst => return check_nothing_moves(region, event),
    };
    let is_capped = matches!(event, OneIsCapped);
    victims.iter().for_each(|it| region.edges[it].machine = Machine { cores, speed, is_capped });
    // Only a try can show that a quota is still there.
    let tries = if is_capped { 2 } else { 0 };
    run_for(region, seconds);
    let mut relapses = 0;
    for _ in 0..30 {
        relapses += u32::from(!run_for(region, 60));
        let served = Vec::from_iter(region.edges.iter().map(|it| it.served_share));
        tracing::info!(relapses, moves = moves(region), ?served, "a minute later");
    }
    assert!(relapses <= tries, "balance: {event:?} failed calls in {relapses} later minutes");
    let most = region.databases.iter().map(|it| it.moves).max().unwrap_or_default();
    assert!(most <= MOST_MOVES + 2 * tries, "balance: {event:?} moved one database {most} times");
}

fn check_nothing_moves(region: &mut Region, event: Event) {
    let (factor, seconds) = if matches!(event, Event::Burst) { (10.0, 3) } else { (3.0, 600) };
    let struck = Vec::from_iter(
        region
            .databases
            .iter()
            .map(|it| matches!(event, Event::AllAreFull) || region.groups[it.group].leader == 0),
    );
    for (factor, seconds) in [(factor, seconds), (1.0 / factor, 120)] {
        let databases = region.databases.iter_mut().zip(&struck).filter(|it| *it.1);
        databases.for_each(|(it, _)| it.calls *= factor);
        run_for(region, seconds);
    }
    assert_eq!(moves(region), 0, "balance: {event:?} moved load");
}

fn moves(region: &Region) -> u32 {
    region.databases.iter().map(|it| it.moves).sum()
}

/// Returns whether every call was served, and every follower kept up.
fn run_for(region: &mut Region, seconds: u64) -> bool {
    let (end, mut is_well) = (region.now + Duration::from_secs(seconds), true);
    while region.now < end {
        region.step();
        is_well &= region.edges.iter().all(|it| it.served_share == 1.0 && !it.is_lagging);
    }
    is_well
}
