//! The HTTP front door of every edge and lake node.
//!
//! `/db/` and `/direct` are served here, and on an edge mostly by its loop: see `front`. Every other path passes
//! the table in `access` and goes to the routes that the binary hands in, or from an edge to a lake
//! node. Connections, requests in flight and the bytes that they hold are all bounded.

mod access;
mod admission;
mod alarm;
mod audit;
mod body;
mod database;
mod door;
mod encoders;
mod encoding;
mod front;
mod handshake;
mod headers;
mod http2;
mod lines;
mod listener;
mod origin;
mod parsing;
mod parting;
mod proxy;
mod respond;
mod revocations;
mod seats;
mod socket;
mod stall;
mod streams;
mod telemetry;
mod tokens;
mod top;
mod unsent;
mod upgrade;

pub use revocations::Revocations;
pub use seats::Seats;
pub use telemetry::install_metrics;

use std::io;
use std::sync::Arc;
use tidewater_catalog::Router;
use tidewater_net::Net;
use tidewater_reactor::{Bell, Front, Sockets};

/// Listens on this node's client port, and serves it in the background.
///
/// `routes` get the caller's [`tidewater_auth::Grant`] as an extension, and need an admin token
/// unless `access` says otherwise. Pages under `/console` are served without one.
///
/// An edge gives the parts of each of its loops, and gets the [`Front`] that each must then run.
pub async fn serve(
    net: Net,
    router: Router,
    revocations: Revocations,
    routes: axum::Router,
    loop_parts: Vec<(Sockets, Bell)>,
) -> io::Result<(Arc<Seats>, Vec<Box<dyn Front>>)> {
    let tls = net.certificates().map(|it| handshake::Tls::new(&it.for_clients()));
    let socket = net.listen(net.my_config().port)?;
    let (authority, audit) =
        (revocations.authority().clone(), audit::Audit::start(router.clone())?);
    audit.record_queries_of(&authority);
    let routes = routes.merge(telemetry::routes(net.clone())).merge(audit.routes());
    let routes = routes.merge(tokens::routes(router.clone(), revocations));
    let (entrance, openings) = front::open(loop_parts);
    let door = Arc::new(door::Door::new(net, router, authority, audit, routes, entrance)?);
    let seats = Seats::new();
    let finish = |it: front::Opening| it.finish(door.clone(), tls.clone(), seats.clone());
    let fronts = openings.into_iter().map(finish).collect();
    tokio::spawn(listener::accept(socket, tls, door, seats.clone()));
    Ok((seats, fronts))
}
