//! From a host's name to a socket, while name servers are slow and some addresses are dead.
//!
//! A lookup runs to its end even if nobody waits that long, and its answer is remembered. So a
//! silent name server delays only the first connection to a host.

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

/// How long a lookup may take before the last answer is used instead.
const FRESH_ANSWER_TIME: Duration = Duration::from_millis(100);
/// Between the tries of one host's addresses, as RFC 8305 advises.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(250);

type Lookup = Shared<BoxFuture<'static, Result<Arc<[IpAddr]>, String>>>;

#[derive(Default)]
struct Host {
    last_answer: Option<Arc<[IpAddr]>>,
    lookup: Option<Lookup>,
}

/// Only the hosts of a cluster's nodes and of its store are ever asked for.
static HOSTS: LazyLock<Mutex<FxHashMap<String, Host>>> = LazyLock::new(Mutex::default);

pub async fn resolve(host: &str) -> io::Result<Arc<[IpAddr]>> {
    if let Ok(address) = host.parse() {
        return Ok(Arc::new([address]));
    }
    let (lookup, last_answer) = {
        let mut hosts = HOSTS.lock();
        let known = hosts.entry(host.into()).or_default();
        (
            known.lookup.get_or_insert_with(|| look_up(host.into())).clone(),
            known.last_answer.clone(),
        )
    };
    match last_answer {
        Some(last) => {
            Ok(timeout(FRESH_ANSWER_TIME, lookup).await.ok().and_then(Result::ok).unwrap_or(last))
        }
        None => lookup.await.map_err(io::Error::other),
    }
}

/// It runs on the thread for copies, as the caller's runtime may end first.
fn look_up(host: String) -> Lookup {
    let running = crate::dial::COPIES.spawn(async move {
        let found = tokio::net::lookup_host((host.as_str(), 0)).await;
        let found = found.map(|all| all.map(|address| address.ip()).collect::<Arc<[_]>>());
        let mut hosts = HOSTS.lock();
        let known = hosts.entry(host.clone()).or_default();
        known.lookup = None;
        known.last_answer = found.as_ref().ok().cloned().or(known.last_answer.take());
        found.map_err(|error| format!("can't look up {host}: {error}"))
    });
    running.map(|ended| ended.unwrap_or_else(|error| Err(error.to_string()))).boxed().shared()
}

/// Connects to the first of a host's addresses that answers. The error is a refusal only if every
/// address refused.
pub async fn connect(host: &str, port: u16) -> io::Result<TcpStream> {
    let addresses = resolve(host).await?;
    let mut untried = addresses.iter().map(|address| TcpStream::connect((*address, port)));
    let (mut trying, mut failure) = (FuturesUnordered::new(), None::<io::Error>);
    loop {
        trying.extend(untried.next());
        tokio::select! {
            ended = trying.next() => match ended {
                Some(Ok(stream)) => return stream.set_nodelay(true).map(|()| stream),
                Some(Err(error)) => {
                    let telling = failure.filter(|it| it.kind() != io::ErrorKind::ConnectionRefused);
                    failure = telling.or(Some(error));
                }
                None => return Err(failure.unwrap_or_else(|| io::Error::other("it has no address"))),
            },
            () = sleep(NEXT_ADDRESS_AFTER) => {}
        }
    }
}

/// Listens at one address, or else at all of both families that the kernel has.
pub(crate) fn listen(address: Option<IpAddr>, port: u16) -> io::Result<TcpListener> {
    let (socket, address) = match (address, TcpSocket::new_v6()) {
        (Some(IpAddr::V4(_)), _) | (None, Err(_)) => {
            (TcpSocket::new_v4()?, address.unwrap_or(Ipv4Addr::UNSPECIFIED.into()))
        }
        (_, socket) => {
            let socket = socket?;
            rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
            (socket, address.unwrap_or(Ipv6Addr::UNSPECIFIED.into()))
        }
    };
    socket.set_reuseaddr(true)?;
    socket.bind((address, port).into())?;
    socket.listen(8192)
}
