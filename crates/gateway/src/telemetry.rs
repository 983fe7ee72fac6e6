//! `/health`, and `/metrics` for all that this process records through the `metrics` facade.

use axum::routing::get;
use hyper::header::CONTENT_TYPE;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use std::sync::LazyLock;
use std::time::Duration;
use tidewater_model::memory::MEMORY;
use tidewater_model::updates::NodeVersion;
use tidewater_net::Net;

const SECONDS: [f64; 16] =
    [0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1., 2., 5., 10., 30., 60.];
/// Samples pile up in memory until they are folded into buckets.
const FOLD_PERIOD: Duration = Duration::from_secs(1);

static EXPORTER: LazyLock<PrometheusHandle> = LazyLock::new(|| {
    PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &SECONDS)
        .and_then(PrometheusBuilder::install_recorder)
        .expect("this is the process's only recorder")
});

/// Call it before any other part starts: a metric that is registered earlier records nothing.
pub fn install_metrics() {
    LazyLock::force(&EXPORTER);
}

fn report_version(NodeVersion { tidewater, speaks, bound_to }: NodeVersion) {
    metrics::gauge!("tidewater_build_info", "version" => tidewater).set(1);
    metrics::gauge!("tidewater_newest_cluster_version").set(speaks.newest.0);
    bound_to.inspect(|version| metrics::gauge!("tidewater_cluster_version").set(version.0));
}

pub fn routes(net: Net) -> axum::Router {
    install_metrics();
    tokio::spawn(async {
        loop {
            tokio::time::sleep(FOLD_PERIOD).await;
            EXPORTER.run_upkeep();
        }
    });
    let metrics = move || async move {
        report_version(net.own_version());
        metrics::gauge!("tidewater_query_memory_bytes").set(MEMORY.held_bytes() as f64);
        ([(CONTENT_TYPE, "text/plain; version=0.0.4")], EXPORTER.render())
    };
    let health = async || axum::Json(serde_json::json!({"status": "ok"}));
    axum::Router::new().route("/metrics", get(metrics)).route("/health", get(health))
}
