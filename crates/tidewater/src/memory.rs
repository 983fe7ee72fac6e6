//! Gives a node its budget of memory for requests, and keeps the allocator from undoing it.
//!
//! Freed memory goes back to the kernel over a minute, which is cheap, and until then only some
//! threads can use it again. Large requests that come and go would take the budget many times over.

use std::io;
use std::ptr::null_mut;
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_model::memory::MEMORY;

/// Freed memory goes back to the kernel gradually, and on jemalloc's own thread: see
/// journal/stalls.md. Huge pages save up to a tenth of an edge's CPU. `MALLOC_CONF` in the
/// environment overrides these.
#[expect(unsafe_code, reason = "jemalloc looks for its settings under this name")]
#[unsafe(export_name = "malloc_conf")]
static ALLOCATOR_SETTINGS: &[u8; 110] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:60000,narenas:8,\
      thp:always,metadata_thp:always\0";

pub fn start_budget(config: &ClusterConfig, role: Role) -> io::Result<()> {
    let budget =
        if role == Role::Edge { config.edge.query_memory } else { config.lake.query_memory };
    MEMORY.set_limit(budget.as_u64() as usize);
    if role == Role::Edge {
        crate::huge_pages::start()?;
    }
    let purge = || loop {
        MEMORY.wait_until_much_is_freed();
        give_back_free_memory();
    };
    std::thread::Builder::new().name("purge".into()).spawn(purge).map(drop)
}

#[expect(unsafe_code, reason = "jemalloc has no safe binding for this")]
fn give_back_free_memory() {
    // That number stands for all arenas.
    let command = c"arena.4096.purge".as_ptr();
    // SAFETY: the command reads and writes nothing, and may be given on any thread.
    let code =
        unsafe { tikv_jemalloc_sys::mallctl(command, null_mut(), null_mut(), null_mut(), 0) };
    assert_eq!(code, 0, "jemalloc knows this command");
}
