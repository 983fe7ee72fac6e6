//! The short way in, for a connection that sends only plain requests to databases, as apps' do.
//!
//! It saves what a general HTTP server spends on header maps, bodies as streams and their buffers.
//! At the first request of any other kind, the connection goes to hyper for good.

mod reply;
mod request;

use crate::door::Door;
use crate::listener::IDLE_TIME;
use crate::seats::Seat;
use request::{NotPlain, recognise};
use std::time::Duration;
use std::{io, pin::pin};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, sleep, timeout_at};

const READ_BYTES: usize = 2 << 10;
/// A request that takes longer to arrive is left to hyper, which has the limits for that.
const ARRIVAL_TIME: Duration = Duration::from_secs(1);

/// Serves until the connection ends, or returns the start of a request that is not plain.
pub async fn serve(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    door: &Door,
    seat: &Seat,
) -> io::Result<Option<Vec<u8>>> {
    let (mut input, mut ahead) = (Vec::with_capacity(READ_BYTES), Vec::new());
    // It is moved only when it rings, and not for each request.
    let (mut idle, mut idle_since) = (pin!(sleep(IDLE_TIME)), Instant::now());
    let (mut closing, mut must_arrive_by) = (pin!(seat.closing()), None);
    loop {
        if input.is_empty() {
            tokio::select! {
                biased;
                read = socket.read_buf(&mut input) => if read? == 0 { return Ok(None) },
                () = &mut closing => return Ok(None),
                () = &mut idle => match idle_since + IDLE_TIME {
                    end if end > idle.deadline() => { idle.as_mut().reset(end); continue }
                    _ => return Ok(None),
                },
            }
        }
        tidewater_threads::after_ready_tasks().await;
        let request = match recognise(&input) {
            Ok(request) => request,
            Err(NotPlain::Other) => return Ok(Some(input)),
            Err(NotPlain::Partial) => {
                let end = *must_arrive_by.get_or_insert_with(|| Instant::now() + ARRIVAL_TIME);
                input.reserve(input.len());
                match Box::pin(timeout_at(end, socket.read_buf(&mut input))).await {
                    Ok(Ok(1..)) => continue,
                    _ => return Ok(Some(input)),
                }
            }
        };
        let reply = tokio::select! {
            biased;
            reply = door.answer_plain(request.path, &request.headers, request.body) => reply,
            gone = until_gone(socket, &mut ahead) => return gone.map(|()| None),
        };
        if seat.is_stopping() && ahead.is_empty() && input.len() == request.bytes {
            return Box::pin(reply::send_last(socket, reply)).await.map(|()| None);
        }
        reply::send(socket, reply).await?;
        let taken = request.bytes;
        input.drain(..taken);
        input.append(&mut ahead);
        input.shrink_to(2 * READ_BYTES);
        (idle_since, must_arrive_by) = (Instant::now(), None);
    }
}

/// Ends if the client hangs up, which calls off its request. One that sends more is still there.
async fn until_gone(socket: &mut (impl AsyncRead + Unpin), ahead: &mut Vec<u8>) -> io::Result<()> {
    if socket.read_buf(ahead).await? > 0 {
        std::future::pending::<()>().await;
    }
    Ok(())
}
