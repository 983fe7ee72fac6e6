//! A lock that no thread holds together with another of its kind, so that they can't deadlock.
//!
//! All of a node's threads share an [`App`](crate::App) and its caches. A guard in an expression lasts to
//! the end of its statement, so it is easy to hold two by accident. Debug builds panic at that.

use parking_lot::{Mutex, MutexGuard};
use std::cell::Cell;
use std::ops::{Deref, DerefMut};

thread_local!(static IS_HOLDING: Cell<bool> = const { Cell::new(false) });

#[derive(Debug, Default)]
pub struct LoneLock<T>(Mutex<T>);

pub struct LoneGuard<'a, T>(MutexGuard<'a, T>);

/// Comes before any other wait for a thread that may need one of these locks.
#[track_caller]
pub fn assert_none_is_held() {
    debug_assert!(!IS_HOLDING.get(), "this thread holds a lone lock, so waiting could deadlock");
}

impl<T> LoneLock<T> {
    pub const fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    #[track_caller]
    pub fn lock(&self) -> LoneGuard<'_, T> {
        assert_none_is_held();
        if cfg!(debug_assertions) {
            IS_HOLDING.set(true);
        }
        LoneGuard(self.0.lock())
    }

    /// Another lock, with a value that is made from this one's.
    pub fn map(&self, make: impl FnOnce(&T) -> T) -> Self {
        Self::new(make(&self.lock()))
    }

    pub fn get_mut(&mut self) -> &mut T {
        self.0.get_mut()
    }
}

impl<T: Clone> Clone for LoneLock<T> {
    fn clone(&self) -> Self {
        self.map(T::clone)
    }
}

impl<T> Drop for LoneGuard<'_, T> {
    fn drop(&mut self) {
        if cfg!(debug_assertions) {
            IS_HOLDING.set(false);
        }
    }
}

impl<T> Deref for LoneGuard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for LoneGuard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic = "could deadlock"]
fn two_guards_in_one_statement_are_found() {
    let (one, other) = (LoneLock::new(1), LoneLock::new(2));
    assert_eq!(*one.lock() + *other.lock(), 3);
}
