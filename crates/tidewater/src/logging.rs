//! A node's log. Only one thread writes it, so a reader that stalls can't stop the node.

use parking_lot::Mutex;
use std::io::Write;
use std::time::Duration;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// While this many lines wait, further ones are dropped and counted.
const WAITING_LINES: usize = 16_384;
const COUNT_EVERY: Duration = Duration::from_secs(1);
const FLUSH_TIME: Duration = Duration::from_secs(2);

/// Dropping it writes the waiting lines.
static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

pub struct Log(NonBlocking);

impl Log {
    /// Logs are JSON lines, or under `dev` plain ones. `TIDEWATER_LOG` sets the level.
    pub fn start(plain: bool) -> Self {
        let builder = NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES);
        let (lines, writer) = builder.lossy(true).thread_name("log").finish(std::io::stderr());
        *WRITER.lock() = Some(writer);
        let filter =
            EnvFilter::try_from_env("TIDEWATER_LOG").unwrap_or("warn,tidewater=info".into());
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(lines.clone());
        // A line that can't be written is dropped. Reporting that, to the same file, would panic.
        let logs = logs.log_internal_errors(false);
        if plain {
            logs.with_ansi(false).init()
        } else {
            logs.json().init()
        }
        stop_on_panic(lines.clone());
        Self(lines)
    }

    pub fn count_dropped_lines(&self) -> impl Future<Output = ()> + use<> {
        let dropped = self.0.error_counter();
        async move {
            loop {
                let count = dropped.dropped_lines() as u64;
                metrics::counter!("tidewater_log_lines_dropped_total").absolute(count);
                tokio::time::sleep(COUNT_EVERY).await;
            }
        }
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        flush();
    }
}

/// For a node that is ending. The lock keeps a second panic from cutting the first one's report.
fn flush() {
    let (mut writer, (done, ended)) = (WRITER.lock(), std::sync::mpsc::channel::<()>());
    let guard = writer.take();
    let _ = std::thread::Builder::new().spawn(move || drop((guard, done)));
    let _ = ended.recv_timeout(FLUSH_TIME);
}

/// A broken invariant stops the node before it spreads. An analyst's query and a call of the
/// engine change no shared state, so a panic there fails that alone.
fn stop_on_panic(lines: NonBlocking) {
    std::panic::set_hook(Box::new(move |panic| {
        let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        let name = thread.name().unwrap_or("unnamed");
        let _ = lines.clone().write_all(format!("thread '{name}' {panic}\n{trace}\n").as_bytes());
        let is_contained =
            tidewater_engine::is_containing_panics() || tidewater_lake::is_containing_panics();
        if !name.starts_with("query") && !is_contained {
            flush();
            std::process::abort();
        }
    }));
}
