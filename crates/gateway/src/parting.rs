//! Closes a connection in stages, as in RFC 9112, 9.6.
//!
//! TCP answers bytes for a closed socket with a reset, which drops all that is still unsent. A client
//! may well send some as it reads: a ping, or HTTP/2's leave to send more.

use crate::stall::WRITE_STALL_TIME;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::timeout;

/// For a socket that has been shut down. Reads on until the client closes it, or is silent for so long.
pub async fn hear_out(socket: &mut (impl AsyncRead + Unpin), silence: Duration) {
    let mut unwanted = vec![0; 4096];
    let hear =
        async { while let Ok(Ok(1..)) = timeout(silence, socket.read(&mut unwanted)).await {} };
    let _ = timeout(WRITE_STALL_TIME, hear).await;
}
