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
