//! What `status` says of leases that are not being renewed.

use super::{Findings, Problem};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::lease::{in_words, is_overdue};

impl Findings<'_> {
    /// A lease that is overdue is a warning, and a problem once half of it has gone.
    pub(super) fn check_leases(&mut self) {
        let mut regions = BTreeMap::<&str, (Vec<&str>, (Duration, Duration))>::new();
        for node in &self.config.nodes {
            let lease = self.survey.nodes.get(&node.id).and_then(|status| status.lease);
            if let Some(lease) = lease.filter(|(left, length)| is_overdue(*left, *length)) {
                let (names, least) = regions.entry(&node.region).or_insert((Vec::new(), lease));
                names.push(&node.name);
                *least = lease.min(*least);
            }
        }
        for (region, (names, (left, length))) in regions {
            let outcome = match left.is_zero() {
                true => "their groups serve nothing".into(),
                false => format!("their groups stop serving in {}", in_words(left)),
            };
            let found = Problem {
                what: format!(
                    "neither the lake nor the catalog has renewed the lease of {}, so {outcome}",
                    names.join(", ")
                ),
                remedy: format!(
                    "let them reach either. Or, if no write-off of {region} has begun, run \
                     `tidewater cluster vouch {region} --keys FOLDER` at one of them"
                ),
            };
            if left < length / 2 { &mut self.problems } else { &mut self.warnings }.push(found);
        }
    }
}
