//! `tidewater bench --scenario`: what can be made to go wrong under the traffic.

use super::Tidewater;
use crate::measure::{Driver, Measurement};
use anyhow::Result;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// An edge is killed
    Kill,
    /// An edge is killed, and comes back
    Return,
    /// It comes back after its peers have dropped the log that it missed
    LateReturn,
    /// It comes back with an empty disk
    Rebuild,
    /// Each edge of a region is stopped and started in turn
    Restart,
    /// An edge is starved of CPU, and stays so
    Slow,
    /// An edge stalls for one second in every three
    Flap,
    /// An edge falls silent, and its connections stay open
    Silent,
    /// Nothing is done, and you bring about faults of the first region's edges, as with --url
    Watch,
    /// One workspace is offered ten times what it can take
    HotWorkspace,
    /// Every region is offered three times the rate, and 60% of it before and after
    Overload,
}

/// Each is named as in the JSON, and a time is counted from the event.
pub type Figures = BTreeMap<&'static str, serde_json::Value>;

impl Tidewater {
    /// Returns the run's figures and the scenario's. An edge that returns is away for `absence`.
    pub fn play(
        &self,
        scenario: Scenario,
        absence: Option<Duration>,
        driver: &mut Driver<Self>,
    ) -> Result<(Measurement, Figures)> {
        let (run, figures, wrong) = match scenario {
            Scenario::HotWorkspace => self.flood_one(driver.fleet, driver.load)?,
            Scenario::Overload => return self.flood_all(driver),
            Scenario::Watch => return self.watch(driver),
            failure => return self.suffer(failure, absence, driver),
        };
        driver.wrong += wrong;
        Ok((run, figures))
    }
}

pub fn print(figures: &Figures) {
    for (name, value) in figures {
        match value.as_array() {
            Some(list) => list.iter().for_each(|item| println!("{name:<28} {item}")),
            None => println!("{name:<28} {value}"),
        }
    }
}
