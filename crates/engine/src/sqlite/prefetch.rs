//! Asks the CPU for memory that will be needed soon.
//!
//! A request's pages and its statement have mostly left the CPU's cache since they were last used. Waiting
//! for each line in turn takes longer than the work itself, while many lines come about as fast as one.

const LINE_BYTES: usize = 64;

/// It neither waits nor reads, so any address will do.
#[inline(always)]
pub fn prefetch<T: ?Sized>(start: *const T, bytes: usize) {
    let start = start.cast::<u8>();
    let skipped = start.addr() % LINE_BYTES;
    for at in (0..skipped + bytes).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_sub(skipped).wrapping_add(at));
    }
}

#[inline(always)]
fn prefetch_line(_line: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such CPU has the instruction, which never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _line, options(nostack, readonly, preserves_flags));
    }
}
