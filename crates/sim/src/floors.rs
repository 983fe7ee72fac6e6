//! Some databases stand for ones under a reused name. They must skip past their floors, once.

use crate::choices::ms;
use crate::clients::Client;
use crate::coverage::reached;
use crate::sim::Sim;
use tidewater_model::home::GroupCall;
use tidewater_model::record::Record;
use tidewater_model::updates::{Since, Spoken};
use tidewater_model::{DbId, Lsn};

const FLOOR: Lsn = Lsn(5000);

fn floor() -> Since<4, Lsn> {
    Since::new(Spoken::BUILT.newest, FLOOR).expect("this build has floors")
}

/// One database in three is created with a floor.
pub fn at_creation(db: DbId) -> Option<Since<4, Lsn>> {
    db.0.is_multiple_of(3).then(floor)
}

fn is_set_late(db: DbId) -> bool {
    db.0 % 3 == 1
}

/// Another one in three gets it later, beside whatever else is going on, as after an update.
pub fn set_late(sim: &Sim, db: DbId) {
    if is_set_late(db) {
        sim.spawn(async move |sim| {
            sim.sleep(ms(20)).await;
            let call = GroupCall::SkipPast(floor().map(|floor| (db, floor)));
            Client::new(&sim).call_home(db, &call).await;
        });
    }
}

/// `last` is the LSN of the record before.
pub fn check(record: &Record, last: Lsn) {
    let Record { db, lsn, .. } = *record;
    let is_new = at_creation(db).is_some();
    assert!(
        !is_new || lsn == Lsn(1) || lsn > FLOOR,
        "P4: database {db} used the LSN {lsn}, which its name has had"
    );
    if record.event.skipped_from().is_some() {
        assert!(
            (is_new || is_set_late(db)) && last <= FLOOR && FLOOR < lsn,
            "P4: database {db} skipped from {last} to {lsn}"
        );
        reached(if is_new { "skip: at a creation" } else { "skip: in a database in use" });
    }
}
