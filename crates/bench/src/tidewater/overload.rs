//! `tidewater bench --scenario overload`: every workspace is offered more than the region can take.
//!
//! The rate is taken for the region's highest. The app servers send 60% of it, then three times as much
//! as it, and then 60% again. They never slow down, and repeat a refused request only briefly.

use super::Tidewater;
use super::failures::LONGEST_CALM;
use super::scenario::Figures;
use super::stage::Stage;
use crate::measure::{Driver, Measurement};
use anyhow::Result;
use serde_json::json;
use std::time::Duration;

const USUAL: f64 = 0.6;
const FLOOD: f64 = 3.0;
/// Their `retryFor`. Nobody waits long for a page.
const PATIENCE: Duration = Duration::from_millis(500);
/// Nothing may show from this long after the flood, and that is watched for the second.
const GRACE: Duration = Duration::from_secs(2);
const AFTERMATH: Duration = Duration::from_secs(3);
const HEAVY: usize = 0;
const MIDDLING: usize = 1;
const LIGHT: usize = 2;

impl Tidewater {
    pub(super) fn flood_all(&self, driver: &mut Driver<Self>) -> Result<(Measurement, Figures)> {
        let (load, databases) = (driver.load, driver.fleet.databases());
        let [heavy, middling] = heavy_and_middling(&driver.fleet.weights(), 1.0 / FLOOD);
        // In a small fleet none may be so light, and the lightest quarter stands in.
        let ends = [heavy, middling.min(databases - databases / 4).max(heavy)];
        let kinds = (0..databases).map(|db| ends.iter().filter(|end| db >= **end).count() as u16);
        let stage = &Stage::of_kinds(self, kinds.collect(), LIGHT + 1, PATIENCE);
        let lasts = Duration::from_secs(load.time.as_secs().div_ceil(2));
        stage.set_pace(USUAL);
        let (run, (calm, flood)) =
            stage.play(driver, (load.time / 4).min(LONGEST_CALM), |calm| {
                let flood = calm.end..calm.end + lasts;
                stage.set_pace(FLOOD);
                stage.pause(flood.end.saturating_sub(stage.timeline.now()))?;
                stage.set_pace(USUAL);
                stage.pause(GRACE + AFTERMATH).map(|()| (calm, flood))
            })?;

        let after = flood.end + GRACE..flood.end + GRACE + AFTERMATH;
        let [before, during, after] =
            [calm, flood.clone(), after].map(|span| stage.timeline.summary(span, |_| true));
        let [heavy, middling, light] = [HEAVY, MIDDLING, LIGHT]
            .map(|kind| stage.timeline.summary(flood.clone(), |it| it == kind));
        let per_second = |count: u64| (count as f64 / lasts.as_secs_f64()).round();
        let highest = load.writes_per_second * (1.0 + load.reads_per_write);
        let figures = Figures::from([
            ("p99_before_ms", json!(before.p99_ms)),
            ("worst_second_p99_before_ms", json!(before.worst_second_p99_ms)),
            ("offered_per_second", json!(per_second(during.answered + during.failed))),
            ("served_per_second", json!(per_second(during.answered))),
            ("served_percent", json!((100.0 * per_second(during.answered) / highest).round())),
            ("heavy_workspaces", json!(ends[0])),
            ("heavy_p99_ms", json!(heavy.p99_ms)),
            ("heavy_failed", json!(heavy.failed)),
            ("middling_workspaces", json!(ends[1] - ends[0])),
            ("middling_p99_ms", json!(middling.p99_ms)),
            ("middling_failed", json!(middling.failed)),
            ("light_workspaces", json!(databases - ends[1])),
            ("light_p99_ms", json!(light.p99_ms)),
            ("light_worst_second_p99_ms", json!(light.worst_second_p99_ms)),
            ("light_failed", json!(light.failed)),
            ("worst_second_p99_after_ms", json!(after.worst_second_p99_ms)),
            ("failed_after", json!(after.failed)),
        ]);
        Ok((run, figures))
    }
}

/// If this `part` of what is offered is served, and shared out fairly, there is a most that any workspace
/// gets. Counts those that offer more than that, and those that offer more than half of it.
fn heavy_and_middling(weights: &[f64], part: f64) -> [u32; 2] {
    let (mut left, mut sharing) = (weights.iter().sum::<f64>() * part, weights.len() as f64);
    for weight in weights.iter().rev() {
        if *weight >= left / sharing {
            break;
        }
        (left, sharing) = (left - weight, sharing - 1.0);
    }
    [1.0, 0.5].map(|part| weights.partition_point(|it| *it > part * left / sharing) as u32)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_heavy_are_those_that_a_fair_share_would_hold_back() {
        // Of 50, the light take 10, and the others 40 in three equal shares.
        assert_eq!(super::heavy_and_middling(&[50.0, 25.0, 15.0, 7.0, 2.0, 1.0], 0.5), [3, 4]);
    }
}
