//! What `status` says of the nodes' clocks.

use super::{Findings, Problem};
use tidewater_model::config::Role;
use tidewater_model::lease::in_words;
use tidewater_model::limits::CLOCK_SKEW;

impl Findings<'_> {
    pub(super) fn check_clocks(&mut self) {
        for (node, checkup) in &self.checkups {
            let clock = checkup.clock.unwrap_or_default();
            let error = clock.own_clock_is_out_by;
            let Some(node) = self.config.node(*node).filter(|_| error > CLOCK_SKEW) else {
                continue;
            };
            let time = if clock.is_doubting() { "its own clock" } else { "the cluster's time" };
            let (name, error) = (&node.name, in_words(error));
            self.warnings.push(Problem {
                what: format!("the clock of {name} is about {error} from the cluster's time"),
                remedy: format!(
                    "set it, or the catalog's members' if theirs are wrong. Meanwhile, its commits \
                     are dated by {time}"
                ),
            });
        }
    }

    /// Writes to two databases that are closer together than this may be dated in either order. `None` if
    /// some edge doesn't know the cluster's time.
    pub(super) fn time_uncertainty_seconds(&self) -> Option<f64> {
        let edges = self.config.with_role(Role::Edge).filter_map(|it| self.checkups.get(&it.id));
        let clocks: Vec<_> = edges.map(|checkup| checkup.clock).collect::<Option<_>>()?;
        let ahead = clocks.iter().map(|clock| clock.ahead).max()?;
        Some((ahead + clocks.iter().map(|clock| clock.behind).max()?).as_secs_f64())
    }
}
