//! Sends a request to its database's home once admission lets it go, and notes how long that took.

use super::Databases;
use crate::admission::Admitted;
use std::pin::pin;
use std::time::Instant;
use tidewater_catalog::{Forward, Routed};
use tidewater_model::home::GroupCall;
use tidewater_model::sql::SqlRequest;
use tidewater_model::{Code, DbId, Result};

/// Notes a request as it is dropped, since the slowest are those whose clients give up.
struct Timed<'a> {
    databases: &'a Databases,
    /// `None` once it is known that its client has no database of that name.
    name: Option<&'a str>,
    call: GroupCall,
    start: Instant,
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        self.databases.home_seconds.record(now - self.start);
        if let (Some(name), GroupCall::Sql { request, .. }) = (self.name, &self.call) {
            self.databases.top.note(name, request, now - self.start, now);
        }
    }
}

impl Databases {
    pub(super) async fn send_home(
        &self,
        admitted: &Admitted<'_>,
        name: &str,
        expect: Option<DbId>,
        request: SqlRequest,
        forward: Forward,
        start: Instant,
    ) -> Result<Routed> {
        // An open transaction may hold the lock that the others are waiting for.
        let may_wait = request.session.transaction.is_none();
        let call = GroupCall::Sql { db: DbId(0), request, witness: None };
        let mut timed = Timed { databases: self, name: Some(name), call, start };
        let pass = if may_wait { admitted.wait().await? } else { Default::default() };
        let routed =
            pass.cover(pin!(self.router.call_name(name, expect, &mut timed.call, forward))).await;
        if routed
            .as_ref()
            .is_err_and(|error| matches!(error.code, Code::NotFound | Code::Forbidden))
        {
            timed.name = None;
        }
        routed
    }
}
