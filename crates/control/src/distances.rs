//! The round trips between regions, as their edges measure them.

use crate::Control;
use crate::layout::Layout;
use crate::survey::Survey;
use futures::future::join_all;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const KEPT_FOR: Duration = Duration::from_secs(600);
/// Smaller differences are mostly noise, and should not outweigh how many groups an edge has.
const STEP_MS: u128 = 5;
/// Each asks other edges, where a region has several, so that a busy one misleads nobody.
const PASSES: usize = 2;

#[derive(Default)]
pub struct Distances {
    steps: BTreeMap<String, BTreeMap<String, u128>>,
    measured_at: Option<Instant>,
}

impl Distances {
    /// Only for comparing. Regions that did not reach each other are the farthest.
    pub fn between(&self, a: &str, b: &str) -> u128 {
        let measured = self.steps.get(a).and_then(|it| it.get(b));
        if a == b { 0 } else { measured.copied().unwrap_or(u128::MAX) }
    }

    pub fn note(&mut self, a: &str, b: &str, round_trip: Duration) {
        let least = self.between(a, b).min(round_trip.as_millis() / STEP_MS);
        for (from, to) in [(a, b), (b, a)] {
            self.steps.entry(from.into()).or_default().insert(to.into(), least);
        }
    }
}

impl Control {
    /// Measures them again if they are old, or lack a region that answers now.
    pub(crate) async fn refresh(&self, known: &mut Distances, layout: &Layout, survey: &Survey) {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for edge in layout.active_edges().filter(|edge| survey.nodes.contains_key(&edge.id)) {
            regions.entry(edge.region.clone()).or_default().push(edge.id);
        }
        if known.measured_at.is_some_and(|at| at.elapsed() < KEPT_FOR)
            && regions.keys().all(|region| known.steps.contains_key(region))
        {
            return;
        }
        let steps = regions.keys().map(|region| (region.clone(), BTreeMap::new())).collect();
        *known = Distances { steps, measured_at: Some(Instant::now()) };
        for pass in 0..PASSES {
            let edges = Vec::from_iter(regions.values().map(|edges| edges[pass % edges.len()]));
            let asked = join_all(edges.iter().map(|edge| self.round_trips(*edge, edges.clone())));
            for (from, times) in regions.keys().zip(asked.await) {
                for (to, time) in regions.keys().zip(times.unwrap_or_default()) {
                    time.inspect(|time| known.note(from, to, *time));
                }
            }
        }
    }
}
