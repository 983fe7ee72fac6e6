//! What tells a node or a supervisor to end: a signal, or the end of its parent.

/// The flag that makes a process end when its parent does, however the parent dies.
pub const END_WITH_PARENT: &str = "--end-with-parent";

/// Returns when the pipe that the parent holds open is closed.
pub async fn parent_ended() {
    let (ended, wait) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        ended.send(std::io::copy(&mut std::io::stdin(), &mut std::io::sink()))
    });
    let _ = wait.await;
}

/// Returns on SIGINT or SIGTERM. The handlers are in place before the future is first polled.
pub fn stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    use tokio::signal::unix::{SignalKind, signal};
    let (mut interrupt, mut term) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = term.recv() => {}
        }
    })
}
