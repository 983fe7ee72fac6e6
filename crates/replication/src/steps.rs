//! The metric of what Raft rarely has to do.

/// Counts a step that is rare in a healthy cluster, for operators and for the simulation's report.
pub(crate) fn count(step: &'static str) {
    metrics::counter!("tidewater_raft_steps_total", "step" => step).increment(1);
}
