//! The whole cluster's health as a few metrics. Only the driver's are not zero, so an alert can
//! take the maximum over all nodes.

use crate::layout::Layout;
use crate::survey::Survey;
use metrics::gauge;

pub fn report(layout: &Layout, survey: &Survey) {
    let down = layout
        .active_edges()
        .map(|edge| edge.id)
        .filter(|edge| layout.is_needed(*edge) && !survey.nodes.contains_key(edge));
    let nodes = survey.nodes.values();
    let buffers = nodes.clone().map(|n| n.buffer_bytes as f64 / n.buffer_cap_bytes.max(1) as f64);
    let disk = nodes.map(|node| node.disk_free_bytes).min().unwrap_or_default();
    let lag = survey.groups.values().map(|led| survey.lag_seconds(led)).fold(0.0, f64::max);
    let leaderless = layout.groups.len() - survey.groups.len();
    gauge!("tidewater_driving").set(u8::from(!layout.groups.is_empty()));
    gauge!("tidewater_edges_down").set(down.count() as f64);
    gauge!("tidewater_groups_without_leader").set(leaderless as f64);
    gauge!("tidewater_oldest_unconfirmed_seconds").set(lag);
    gauge!("tidewater_fullest_buffer_ratio").set(buffers.fold(0.0, f64::max));
    gauge!("tidewater_least_disk_free_bytes").set(disk as f64);
}

/// For a node that has stopped driving.
pub fn clear() {
    report(&Layout::default(), &Survey::default());
}
