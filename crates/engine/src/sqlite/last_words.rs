//! Writes a line to a file if the running thread ends the process, by a fault or an abort.

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, c_int, c_void, siginfo_t};
use std::cell::Cell;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Cursor, Write};
use std::ptr::{self, NonNull};
use std::sync::OnceLock;

const SIGNALS: [c_int; 5] = [SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT];
const LINE_BYTES: usize = 160;

/// With the handlers that came before.
static FILE: OnceLock<(File, [libc::sigaction; SIGNALS.len()])> = OnceLock::new();

thread_local! {
    static WORDS: Cell<Option<NonNull<dyn Display>>> = const { Cell::new(None) };
}

/// Only the first call in a process has an effect.
pub fn write_to(file: File) -> io::Result<()> {
    // SAFETY: zeros are a valid action, and each call is given live ones. The handler runs on the
    // spare stack that Rust gives every thread, so it works when the usual one is used up.
    unsafe {
        let earlier = SIGNALS.map(|signal| {
            let mut action = std::mem::zeroed();
            libc::sigaction(signal, ptr::null(), &raw mut action);
            action
        });
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = (dying as *const ()).expose_provenance();
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        let install = |signal| libc::sigaction(signal, &raw const action, ptr::null_mut()) == 0;
        let has_failed = FILE.set((file, earlier)).is_ok() && !SIGNALS.into_iter().all(install);
        if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    }
}

/// `words` are formatted only in a signal handler, so that must take no lock and no memory.
pub fn during<T>(words: &dyn Display, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<NonNull<dyn Display>>);
    impl Drop for Restore {
        fn drop(&mut self) {
            WORDS.set(self.0);
        }
    }
    // SAFETY: only the lifetime changes, and the pointer is forgotten before this returns.
    let words: &'static dyn Display = unsafe { std::mem::transmute(words) };
    let _restore = Restore(WORDS.replace(Some(words.into())));
    work()
}

extern "C" fn dying(signal: c_int, info: *mut siginfo_t, _: *mut c_void) {
    let Some((file, earlier)) = FILE.get() else { return };
    // SAFETY: the kernel passes its account of the signal, `during` still borrows the words, and
    // every call here may be made from a handler.
    unsafe {
        let is_fault = (*info).si_code > 0;
        if (is_fault || (*info).si_pid() == libc::getpid())
            && let Some(words) = WORDS.take()
        {
            let mut line = Cursor::new([0; LINE_BYTES]);
            _ = write!(line, "{}", words.as_ref());
            _ = { file }.write_all(&line.get_ref()[..line.position() as usize]);
            _ = file.sync_data();
        }
        for (action, _) in earlier.iter().zip(SIGNALS).filter(|(_, it)| *it == signal) {
            libc::sigaction(signal, action, ptr::null_mut());
        }
        // A fault comes again by itself.
        if !is_fault {
            libc::raise(signal);
        }
    }
}
