//! `tidewater bench --scenario watch`: follows the first region's edges while an operator brings about
//! faults, and reports what each change in an edge's state did to the traffic.

use super::Tidewater;
use super::failures::{COPIED_BYTES, LONGEST_CALM, VICTIM, effects};
use super::scenario::Figures;
use super::stage::{POLL, Stage};
use super::timeline::ms;
use crate::measure::{Driver, Measurement};
use anyhow::Result;
use serde_json::{Value, json};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A change is seen this much later at most, if the edge has fallen silent.
const SEEN_WITHIN: Duration = Duration::from_secs(2);
/// An edge that leads again is followed for this long.
const AFTERMATH: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum State {
    Down,
    Unready,
    Ready,
    /// It is ready, and leads what it led at the start.
    Leading,
}

struct Change {
    at: Duration,
    state: State,
    /// What the region's other edges had sent in copies by then.
    copied_bytes: u64,
}

impl Tidewater {
    pub(super) fn watch(&self, driver: &mut Driver<Self>) -> Result<(Measurement, Figures)> {
        let (stage, edges) = (&Stage::new(self, driver.fleet)?, self.layout.regions[0].1.len());
        driver.load.wait_for_turn(0);
        let calm = (driver.load.time / 4).min(LONGEST_CALM);
        let (run, (calm, changes)) = stage.play(driver, calm, |calm| {
            eprintln!("  from {}, bring about faults", stage.timeline.on_the_clock(calm.end));
            stage.is_held.store(false, Relaxed);
            let changes: Vec<_> = std::thread::scope(|scope| {
                let follow = |edge| scope.spawn(move || follow(stage, edge, edges));
                let threads: Vec<_> = (0..edges).map(follow).collect();
                threads.into_iter().map(|it| it.join().expect("a following thread")).collect()
            });
            Ok((calm, changes))
        })?;
        let mut listed = Vec::new();
        for (edge, changes) in changes.iter().enumerate() {
            let describe =
                |at: usize| (changes[at].at, describe(stage, edge, edges, &changes[at..]));
            listed.extend((0..changes.len()).map(describe));
        }
        listed.sort_by_key(|(at, _)| *at);
        let mut figures = effects(stage, calm.end..stage.timeline.now(), edges, |it| it == VICTIM);
        figures.extend([
            ("p99_before_ms", stage.timeline.summary(calm, |edge| edge < edges).p99_ms.into()),
            ("changes", listed.into_iter().map(|(_, change)| change).collect()),
        ]);
        Ok((run, figures))
    }
}

fn follow(stage: &Stage, edge: usize, edges: usize) -> Vec<Change> {
    let (client, mut last, mut changes) = (stage.edge(edge), State::Leading, Vec::new());
    while !stage.end.comes_within(2 * POLL) {
        let state = match client.get("/ready") {
            Ok(_) if stage.leads(edge, edge) => State::Leading,
            Ok(_) => State::Ready,
            Err(failure) if failure.status == 0 => State::Down,
            Err(_) => State::Unready,
        };
        if std::mem::replace(&mut last, state) != state {
            let at = stage.timeline.now();
            eprintln!("  {:.3} {} is {state:?}", stage.timeline.on_the_clock(at), client.url);
            let copied_bytes = stage.counter((0..edges).filter(|it| *it != edge), COPIED_BYTES);
            changes.push(Change { at, state, copied_bytes });
        }
    }
    changes
}

/// The figures of the first of an edge's `changes`, until its next.
fn describe(stage: &Stage, edge: usize, edges: usize, changes: &[Change]) -> Value {
    let (Change { at, state, copied_bytes }, next) = (&changes[0], changes.get(1));
    let end = next.map_or_else(|| stage.timeline.now(), |next| next.at);
    let followed = if *state == State::Leading { end.min(*at + AFTERMATH) } else { end };
    let span = at.saturating_sub(SEEN_WITHIN)..followed;
    let mut figures = effects(stage, span.clone(), edges, |it| it == edge);
    figures.extend([
        ("at", json!(format!("{:.3}", stage.timeline.on_the_clock(*at)))),
        ("edge", json!(stage.edge(edge).url)),
        ("state", json!(state)),
        ("lasted_ms", json!(ms(end - *at).round())),
        ("p99_ms", json!(stage.timeline.summary(span, |it| it < edges).p99_ms)),
        ("copied_bytes", json!(next.map_or(0, |it| it.copied_bytes.saturating_sub(*copied_bytes)))),
    ]);
    json!(figures)
}
