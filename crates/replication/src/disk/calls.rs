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

impl Calls {
    pub fn watch<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = self.begin();
        let result = call();
        self.0.0.lock().open.retain(|it| *it != number);
        result
    }

    fn begin(&self) -> u64 {
        let mut state = self.0.0.lock();
        state.begun += 1;
        let number = state.begun;
        state.open.push(number);
        self.0.1.wait_while(&mut state, |state| state.is_hung);
        number
    }

    pub fn set_hung(&self, is_hung: bool) {
        self.0.0.lock().is_hung = is_hung;
        self.0.1.notify_all();
    }

    pub fn oldest(&self) -> Option<u64> {
        self.0.0.lock().open.first().copied()
    }
}
