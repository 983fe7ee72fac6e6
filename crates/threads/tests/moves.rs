//! Connections keep every byte while they move between threads.

use std::collections::BTreeSet;
use tidewater_threads::{ClientSocket, Intake, Socket, Threads, current, spawn_movable};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

trait Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl Stream for Socket {}
impl Stream for ClientSocket {}

/// Answers each number with itself and the thread that read it.
async fn echo<S: Stream>(listener: TcpListener, wrap: fn(TcpStream) -> S) {
    loop {
        let mut socket = wrap(listener.accept().await.unwrap().0);
        spawn_movable(async move {
            while let Ok(number) = socket.read_u32().await {
                let reply = u64::from(number) << 32 | current().unwrap() as u64;
                socket.write_u64(reply).await.unwrap();
            }
        });
    }
}

async fn ask(socket: &mut TcpStream, number: u32) -> usize {
    socket.write_u32(number).await.unwrap();
    let reply = socket.read_u64().await.unwrap();
    assert_eq!(reply >> 32, u64::from(number));
    reply as u32 as usize
}

#[test]
fn peers_connections_follow_the_awake_threads_and_lose_nothing() {
    follow_the_awake_threads(Socket::new);
}

#[test]
fn clients_connections_follow_the_awake_threads_and_lose_nothing() {
    follow_the_awake_threads(|stream| {
        ClientSocket::new(stream, Intake::here(&Default::default()).unwrap()).unwrap()
    });
}

fn follow_the_awake_threads<S: Stream>(wrap: fn(TcpStream) -> S) {
    let (threads, runtime) = Threads::new(4).unwrap();
    runtime.block_on(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(echo(listener, wrap));
        let (mut sockets, mut seen) = (Vec::new(), BTreeSet::new());
        for (number, awake) in (0..200).zip([4, 1, 3, 2].into_iter().cycle()) {
            threads.set_awake(awake);
            if sockets.len() < 40 {
                sockets.push(TcpStream::connect(address).await.unwrap());
            }
            for socket in &mut sockets {
                // A task moves between polls, and one poll may answer several requests.
                let mut thread = ask(socket, number).await;
                for _ in 0..1000 {
                    if thread >= awake {
                        thread = ask(socket, number).await;
                    }
                }
                assert!(thread < awake, "thread {thread} of {awake}");
                seen.insert(thread);
            }
        }
        assert!(seen.len() > 1, "{seen:?}");
    });
}
