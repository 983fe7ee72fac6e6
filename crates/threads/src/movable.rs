//! Tasks that change threads between two polls, as the load calls for. Off the serving threads they
//! are ordinary tasks.
//!
//! Their sockets must be [`Socket`](crate::Socket)s that no other task uses. A timer that stays
//! behind still wakes its task.

use crate::{HERE, Task, Threads};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// Runs a client's connection on whichever awake thread has room for it.
pub fn spawn_movable(task: impl Future<Output = ()> + Send + 'static) {
    let first = HERE.with(|here| here.get().map(|(threads, _)| threads.handle(threads.deal())));
    let task = Movable { task: Some(Box::pin(task)), wanted: None, window: 0 };
    first.unwrap_or_else(Handle::current).spawn(task);
}

/// Runs a task to its end on this thread while that is awake, and otherwise on one that is.
pub async fn run_on(thread: usize, task: impl Future<Output = ()> + Send + 'static) {
    let (running, ended) = oneshot::channel::<()>();
    let task = async move {
        task.await;
        drop(running);
    };
    tokio::spawn(Movable { task: Some(Box::pin(task)), wanted: Some(thread), window: 0 });
    let _ = ended.await;
}

struct Movable {
    task: Option<Task>,
    wanted: Option<usize>,
    /// The last window in which it was counted as active.
    window: u32,
}

impl Movable {
    fn rightful_thread(&mut self, threads: &Threads, here: usize) -> usize {
        let (awake, thread) = (threads.awake(), &threads.0.threads[here]);
        if let Some(wanted) = self.wanted {
            return wanted % awake;
        }
        if here >= awake {
            return threads.deal();
        }
        let window = threads.0.window.load(Relaxed);
        if std::mem::replace(&mut self.window, window) == window {
            return here;
        }
        thread.active_tasks.fetch_add(1, Relaxed);
        match thread.surplus_tasks.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)) {
            Ok(_) => thread.taker.load(Relaxed) % awake,
            Err(_) => here,
        }
    }
}

impl Future for Movable {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let elsewhere = HERE.with(|here| {
            let (threads, here) = here.get()?;
            let rightful = self.rightful_thread(threads, *here);
            (rightful != *here).then(|| threads.handle(rightful))
        });
        if let Some(runtime) = elsewhere {
            runtime.spawn(Self { task: self.task.take(), ..*self });
            return Poll::Ready(());
        }
        self.task.as_mut().expect("it has not moved").as_mut().poll(cx)
    }
}

impl Threads {
    fn deal(&self) -> usize {
        self.0.dealt.fetch_add(1, Relaxed) % self.awake()
    }

    fn handle(&self, index: usize) -> Handle {
        self.0.threads[index].runtime.get().expect("an awake thread has started").clone()
    }
}
