//! Spreads large queries over the lake's nodes, with `datafusion-distributed`.
//!
//! A scan names rows by moment and database, never by file, so any node can run any part of it. The
//! same shards go to the same nodes each time, which keeps their caches useful. Nothing here
//! recovers from a lost worker: its streams fail, and the engine runs the query again.

mod parts;
mod tasks;
mod tunnel;

use crate::joins::ByDatabase;
use crate::memory::QueryMemory;
use crate::repeatable::{counts_its_results, lean_functions, sorts_its_values};
use crate::runs::Run;
use crate::sql;
use crate::tables::{LakeScan, Reader, Slice};
use async_trait::async_trait;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, exec_datafusion_err};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::expr::WindowFunctionParams;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_plan::ExecutionPlan;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::*;
use futures::future::join_all;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use parts::{Part, Parts};
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use tasks::ScanCodec;
use tidewater_model::NodeId;
use tidewater_model::config::Role;
use tidewater_net::Net;
use tokio::runtime::Handle;
use tonic::transport::{Channel, Endpoint, Server};
use tower::ServiceExt;
use tunnel::Tunnels;
use url::Url;

/// Below this, sending the plan round costs more than it saves.
const LEAST_ROWS_TO_SPREAD: u64 = 200_000;
/// One slow stream mustn't use up the window that it shares with the others.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

pub struct Workers {
    net: Net,
    reader: Reader,
    local: Worker,
    channels: Channels,
    parts: Parts,
}

impl Workers {
    /// Serves other nodes' queries on `threads`. Call it on the node's own runtime.
    pub fn start(
        net: Net,
        reader: Reader,
        (session, memory): (&SessionState, Arc<QueryMemory>),
        threads: &Handle,
    ) -> Self {
        let (tunnels, accepted) = Tunnels::start(net.clone());
        let channels = Channels { tunnels, open: Arc::default() };
        let parts = Parts::new(memory, session.runtime_env().clone());
        let shared = (ScanCodec(reader.clone()), channels.clone(), parts.clone());
        let worker = Worker::from_session_builder(move |query: WorkerQueryContext| {
            let mut builder = sql::with_functions(query.builder)
                .with_distributed_user_codec(shared.0.clone())
                .with_distributed_channel_resolver(shared.1.clone());
            builder.aggregate_functions().get_or_insert_default().extend(lean_functions());
            std::future::ready(shared.2.session(builder, &query.headers).map(|it| it.build()))
        });
        let local = worker.with_runtime_env(session.runtime_env().clone());
        let server = Server::builder()
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let (service, receiver) = (local.clone().into_worker_server(), parts.clone());
        let service = service.map_request(move |request| receiver.receive(request));
        threads.spawn(server.serve_with_incoming(service, accepted));
        Self { net, reader, local, channels, parts }
    }

    /// A session that would spread a run of the query whose plan for one node is `plan`, if that pays.
    /// The part must be kept until the run is over.
    pub async fn spread(
        &self,
        plan: &Arc<dyn ExecutionPlan>,
        session: &SessionState,
        run: &Arc<Run>,
    ) -> Option<(SessionState, Arc<Part>)> {
        if scanned_rows(plan)? < LEAST_ROWS_TO_SPREAD {
            return None;
        }
        let urls: Vec<_> = self.live_nodes().await.into_iter().map(url_of).collect();
        if urls.len() < 2 {
            return None;
        }
        metrics::counter!("tidewater_queries_spread_total").increment(1);
        let mut session = session.clone();
        // With one partition, DataFusion plans no partial aggregates and no shuffles.
        let partitions = &mut session.config_mut().options_mut().execution.target_partitions;
        *partitions = (*partitions).max(2);
        let (part, headers) = self.parts.coordinate(run.clone(), session.config().batch_size());
        let builder = SessionStateBuilder::new_from_existing(session)
            .with_distributed_worker_resolver(Urls(urls.clone()))
            .with_distributed_route_tasks_handler(Urls(urls))
            .with_distributed_channel_resolver(self.channels.clone())
            .with_distributed_local_worker_context(
                self.local.to_local_worker_context(url_of(self.net.me())),
            )
            .with_distributed_user_codec(ScanCodec(self.reader.clone()))
            .with_distributed_desired_task_count_handler(tasks::count)
            .with_distributed_scale_up_leaf_node_handler(tasks::split)
            .with_distributed_planner()
            .with_distributed_metrics_collection(false);
        Some((builder.ok()?.with_distributed_passthrough_headers(headers).ok()?.build(), part))
    }

    async fn live_nodes(&self) -> Vec<NodeId> {
        let config = self.net.config();
        let probes = config
            .with_role(Role::Lake)
            .map(async |node| self.channels.tunnels.answers(node.id).await.then_some(node.id));
        join_all(probes).await.into_iter().flatten().collect()
    }
}

/// Whether a worker would get all that the plan's window functions say, and could stop them if the
/// query were cancelled. The call is taken apart in full, so a clause that a newer DataFusion adds
/// has to be looked at before the program builds.
pub fn suits_workers(plan: &LogicalPlan) -> bool {
    let is_unsuited = |expr: &Expr| {
        let Expr::WindowFunction(call) = expr else { return Ok(false) };
        let WindowFunctionParams {
            args: _,
            partition_by: _,
            order_by: _,
            window_frame,
            distinct: _,
            filter,
            null_treatment,
        } = &call.params;
        let name = call.fun.name();
        let moves =
            !window_frame.start_bound.is_unbounded() || !window_frame.end_bound.is_unbounded();
        Ok(filter.is_some()
            || null_treatment.is_some()
            || counts_its_results(name)
            || moves && sorts_its_values(name))
    };
    let loses = |node: &LogicalPlan| match node {
        LogicalPlan::Window(it) => {
            Ok(it.window_expr.iter().any(|expr| expr.exists(is_unsuited).unwrap_or(true)))
        }
        _ => Ok(false),
    };
    !plan.exists(loses).unwrap_or(true)
}

/// `None` if the plan reads anything that only this node has.
fn scanned_rows(plan: &Arc<dyn ExecutionPlan>) -> Option<u64> {
    if let Some(part) = plan.downcast_ref::<ByDatabase>() {
        return Some(Slice::rows_in(&part.slices));
    }
    match (plan.downcast_ref::<LakeScan>(), &plan.children()[..]) {
        (Some(scan), _) => (!scan.spec.in_stored_order).then(|| Slice::rows_in(&scan.spec.slices)),
        (None, []) => None,
        (None, children) => children.iter().copied().map(scanned_rows).sum(),
    }
}

/// The library names workers by URL. These are never looked up or dialled.
fn url_of(node: NodeId) -> Url {
    format!("lake:{node}").parse().expect("a valid URL")
}

struct Urls(Vec<Url>);

impl WorkerResolver for Urls {
    fn get_urls(&self) -> Result<Vec<Url>> {
        Ok(self.0.clone())
    }
}

impl RouteTasksHandler for Urls {
    fn handle(&self, event: RouteTasksEvent) -> Option<Result<RouteTasksEventResponse>> {
        let urls = self.0.iter().cycle().take(event.task_count).cloned().collect();
        (event.task_count > 1).then(|| Ok(RouteTasksEventResponse::new(urls)))
    }
}

/// One gRPC channel to each node. It opens a new tunnel when its last one has broken.
#[derive(Clone)]
struct Channels {
    tunnels: Tunnels,
    open: Arc<Mutex<HashMap<NodeId, Channel>>>,
}

#[async_trait]
impl ChannelResolver for Channels {
    async fn get_worker_client_for_url(&self, url: &Url) -> Result<Box<dyn WorkerChannel>> {
        let node = NodeId(url.path().parse().map_err(|_| exec_datafusion_err!("no node {url}"))?);
        let tunnels = self.tunnels.clone();
        let connector = tower::service_fn(move |_| {
            std::future::ready(io::Result::Ok(TokioIo::new(tunnels.open(node))))
        });
        let channel = (self.open.lock().entry(node))
            .or_insert_with(|| {
                Endpoint::from_static("http://worker.invalid")
                    .initial_stream_window_size(STREAM_WINDOW_BYTES)
                    .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                    .connect_with_connector_lazy(connector)
            })
            .clone();
        Ok(create_worker_client(BoxCloneSyncChannel::new(channel)))
    }
}
