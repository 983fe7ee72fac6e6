//! Names the faults for which edges stand aside.
//!
//! A fault is a problem while it shows, and a warning for as long as its edge is then kept from leading.

use super::{Findings, Problem};
use std::time::Duration;
use tidewater_model::config::NodeConfig;
use tidewater_model::fitness::{Ailment, EdgeFitness, Fault};

/// A fault still shows if its last sign is this recent.
const FRESH: Duration = Duration::from_secs(5);
/// An edge that drops out is well in between.
const FRESH_DROP_OUT: Duration = Duration::from_secs(15);

fn still_shows(Ailment { fault, lasted, quiet_for }: Ailment) -> bool {
    match fault {
        Fault::DropsOut => quiet_for < FRESH_DROP_OUT && !lasted.is_zero(),
        _ => quiet_for < FRESH,
    }
}

impl Findings<'_> {
    pub(super) fn check_fitness(&mut self, node: &NodeConfig, fitness: &EdgeFitness) {
        let NodeConfig { name, region, .. } = node;
        for ailment in &fitness.ailments {
            let spare = |first: &str| format!("{first}, and see that {region} has a spare");
            let (what, remedy) = match ailment.fault {
                Fault::FullDisk => (format!("the disk of {name} is full"), spare("free some room")),
                Fault::SlowReads => {
                    (format!("the disk of {name} is slow to read"), spare("check it"))
                }
                Fault::FailingReads => {
                    (format!("the disk of {name} keeps failing to read"), "replace it".into())
                }
                Fault::DropsOut => (
                    format!("{name} keeps stalling or dropping out of the network"),
                    spare("check its host and its links"),
                ),
                Fault::ShortOfCpu => (
                    format!("{name} is too short of CPU to keep up as a follower"),
                    spare("check what else runs on its host"),
                ),
            };
            match still_shows(*ailment) {
                true => self.problem(format!("{what}, so it stands aside"), remedy),
                false => self.warnings.push(Problem {
                    what: format!("{name} still stands aside, as it was lately seen that {what}"),
                    remedy: "wait for it: it is trusted again unless that recurs".into(),
                }),
            }
        }
        if fitness.lent_groups > 0 {
            let groups = fitness.lent_groups;
            self.warnings.push(Problem {
                what: format!(
                    "{name} has been short of CPU, so others lead {groups} of its groups"
                ),
                remedy: "check what else runs on its host. It takes them back once it has room"
                    .into(),
            });
        }
    }
}
