//! Many requests that need one new lens at once.

use crate::fleet::Fleet;
use std::cell::Cell;
use std::time::Duration;
use tidewater_model::Version;
use tidewater_schema::sql::effort;

#[test]
fn a_burst_of_requests_builds_a_lens_once() {
    // It is `None` on the threads of other tests.
    thread_local!(static HAS_WORKED: Cell<Option<bool>> = const { Cell::new(None) });
    effort::report_to(|_| {
        if HAS_WORKED.get() == Some(false) {
            HAS_WORKED.set(Some(true));
            std::thread::sleep(Duration::from_millis(200));
        }
    });
    let mut fleet = Fleet::new("CREATE TABLE t(a)");
    fleet.publish("ALTER TABLE t ADD b");
    let app = &fleet.app;
    let request = || {
        HAS_WORKED.set(Some(false));
        app.lens(Version(2), Some(Version(1))).unwrap();
        usize::from(HAS_WORKED.get() == Some(true))
    };
    let builders: usize = std::thread::scope(|scope| {
        let requests = [(); 8].map(|()| scope.spawn(request));
        requests.into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert_eq!(builders, 1);
}

/// A debug build panics if either holds two of the app's locks at once.
#[test]
fn a_pause_and_requests_outside_its_stage_never_wait_for_each_other() {
    let mut fleet = Fleet::new("CREATE TABLE t(a)");
    fleet.publish("ALTER TABLE t ADD b");
    for _ in 0..2000 {
        let mut app = fleet.app.up_to(Version(1));
        app.add(fleet.app.last().unwrap().clone());
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(app.held_at(Version(1)).newest(), Version(1)));
            let mut paused = app.clone();
            paused.set_rollout(Some(Default::default()));
            assert!(paused.rollout().is_some());
        });
    }
}
