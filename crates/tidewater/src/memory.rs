//! Gives a node its budget of memory for requests, and keeps the allocator from undoing it.
//!
//! Freed memory goes back to the kernel over a minute, which is cheap, and until then only some
//! threads can use it again. Large requests that come and go would take the budget many times over.
//! A lake node also has a guard, which keeps the whole process within the memory that the manual states.

use std::alloc::{GlobalAlloc, Layout};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::ptr::null_mut;
use tidewater_analytics::{Process, guard_memory, note_allocated, note_freed};
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_model::memory::MEMORY;
use tikv_jemallocator::Jemalloc;

/// Freed memory goes back to the kernel gradually, and on jemalloc's own thread: see
/// journal/stalls.md. Huge pages save up to a tenth of an edge's CPU. `MALLOC_CONF` in the
/// environment overrides these.
#[expect(unsafe_code, reason = "jemalloc looks for its settings under this name")]
#[unsafe(export_name = "malloc_conf")]
static ALLOCATOR_SETTINGS: &[u8; 110] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:60000,narenas:8,\
      thp:always,metadata_thp:always\0";

/// jemalloc, which tells the guard what each query allocates.
pub struct Measured;

#[expect(unsafe_code, reason = "an allocator can't be written without it")]
// SAFETY: each call goes to jemalloc as it came. The notes touch no allocation, and don't allocate or unwind.
unsafe impl GlobalAlloc for Measured {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        let start = unsafe { Jemalloc.alloc(layout) };
        note_allocated(start.addr(), layout.size());
        start
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        let start = unsafe { Jemalloc.alloc_zeroed(layout) };
        note_allocated(start.addr(), layout.size());
        start
    }

    #[inline]
    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        note_freed(start.addr(), layout.size());
        // SAFETY: the caller keeps the same contract.
        unsafe { Jemalloc.dealloc(start, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, start: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        note_freed(start.addr(), layout.size());
        // SAFETY: the caller keeps the same contract.
        let start = unsafe { Jemalloc.realloc(start, layout, bytes) };
        note_allocated(start.addr(), bytes);
        start
    }
}

pub fn start_budget(config: &ClusterConfig, role: Role) -> io::Result<()> {
    let budget =
        if role == Role::Edge { config.edge.query_memory } else { config.lake.query_memory };
    MEMORY.set_limit(budget.as_u64() as usize);
    if role == Role::Edge {
        crate::huge_pages::start()?;
    }
    if role == Role::Lake {
        let limit = config.lake.cache.as_u64() / 8 * 15 + budget.as_u64() + (1 << 30);
        let process = ThisProcess(File::open("/proc/self/statm")?);
        let guard = move || guard_memory(process, limit as usize);
        std::thread::Builder::new().name("memory-guard".into()).spawn(guard)?;
    }
    let purge = || loop {
        MEMORY.wait_until_much_is_freed();
        give_back_free_memory();
    };
    std::thread::Builder::new().name("purge".into()).spawn(purge).map(drop)
}

/// It has the kernel's counts of the process's pages.
struct ThisProcess(File);

impl Process for ThisProcess {
    fn resident_bytes(&self) -> usize {
        let mut text = [0; 128];
        let length = self.0.read_at(&mut text, 0).unwrap_or(0);
        let pages = str::from_utf8(&text[..length]).ok().and_then(|it| it.split(' ').nth(1));
        pages.and_then(|it| it.parse().ok()).unwrap_or(0) * rustix::param::page_size()
    }

    fn give_back_free_memory(&self) {
        give_back_free_memory();
    }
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
