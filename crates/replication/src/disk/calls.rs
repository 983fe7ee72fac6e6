//! The calls to a real disk that have not returned. A thread that waits in one can't say so itself.

use parking_lot::{Condvar, Mutex};
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct Calls(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    begun: u64,
    /// In the order in which they began.
    open: Vec<u64>,
    is_hung: bool,
}

/// Counts as a call that has not returned, until it is dropped.
pub struct OpenCall(Calls, u64);

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.0.0.0.lock().open.retain(|it| *it != self.1);
    }
}

impl Calls {
    pub fn watch<T>(&self, call: impl FnOnce() -> T) -> T {
        let mut state = self.0.0.lock();
        let _open = self.begin(&mut state);
        self.0.1.wait_while(&mut state, |state| state.is_hung);
        drop(state);
        call()
    }

    pub fn begin_unless_hung(&self) -> Option<OpenCall> {
        let mut state = self.0.0.lock();
        (!state.is_hung).then(|| self.begin(&mut state))
    }

    fn begin(&self, state: &mut State) -> OpenCall {
        state.begun += 1;
        state.open.push(state.begun);
        OpenCall(self.clone(), state.begun)
    }

    pub fn set_hung(&self, is_hung: bool) {
        self.0.0.lock().is_hung = is_hung;
        self.0.1.notify_all();
    }

    pub fn oldest(&self) -> Option<u64> {
        self.0.0.lock().open.first().copied()
    }
}
