//! Bugs that a test can switch on, to show that a checker catches them.
//!
//! A build without debug assertions, such as any release build, has none of them.
//! They gain only that proof, and are off as each breaks a promise. Turn one on to see that a new or
//! changed checker still catches it. See journal/simulation.md.

/// Whether the bug called `name` is switched on, by `TIDEWATER_PLANT=name` or by [`plant`].
#[inline]
pub fn planted(name: &str) -> bool {
    cfg!(debug_assertions) && PLANTED.with_borrow(|planted| planted.as_deref() == Some(name))
}

/// Switches a bug on, or all off, for the calling thread.
pub fn plant(name: Option<&str>) {
    PLANTED.set(name.map(String::from));
}

thread_local! {
    static PLANTED: std::cell::RefCell<Option<String>> =
        planted_at_start().into();
}

#[allow(clippy::disallowed_methods, reason = "only tests set it")]
fn planted_at_start() -> Option<String> {
    std::env::var("TIDEWATER_PLANT").ok()
}
