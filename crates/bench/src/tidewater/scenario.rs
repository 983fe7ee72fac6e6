//! `tidewater bench --scenario`: what can be made to go wrong under the traffic.

use super::Tidewater;
use crate::fleet::Fleet;
use crate::measure::Measurement;
use crate::traffic::Load;
use anyhow::Result;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// An edge is killed
    Kill,
    /// An edge is killed, and comes back
    Return,
    /// Each edge of a region is stopped and started in turn
    Restart,
    /// An edge is starved of CPU, and stays so
    Slow,
    /// Nothing is done, and you bring about a fault of the second edge, as with --url
    Watch,
    /// One workspace is offered ten times what it can take
    HotWorkspace,
    /// Every region is offered the rate, and then twice as much
    Overload,
}

/// Each is named as in the JSON, and a time is counted from the event.
pub type Figures = BTreeMap<&'static str, serde_json::Value>;

impl Tidewater {
    /// Returns the run's figures, the scenario's, and how many answers were wrong.
    pub fn play(
        &self,
        scenario: Scenario,
        fleet: &'static Fleet,
        load: Load,
        each_second: bool,
    ) -> Result<(Measurement, Figures, u64)> {
        match scenario {
            Scenario::HotWorkspace => self.flood_one(fleet, load),
            Scenario::Overload => self.flood_all(fleet, load),
            failure => self.suffer(failure, fleet, load, each_second),
        }
    }
}
