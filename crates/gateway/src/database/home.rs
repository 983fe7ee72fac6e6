//! Sends a request to its database's home, and notes how long that took.

use super::Databases;
use std::time::Instant;
use tidewater_catalog::{Forward, Routed, Tried};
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
        if let GroupCall::Sql { request, .. } = &self.call {
            self.databases.note_time(self.name, request, self.start);
        }
    }
}

impl Databases {
    pub(super) fn note_time(&self, name: Option<&str>, request: &SqlRequest, start: Instant) {
        let now = Instant::now();
        self.home_seconds.record(now - start);
        name.inspect(|name| self.top.note(name, request, now - start, now));
    }

    pub(super) async fn send_home(
        &self,
        name: &str,
        expect: Option<DbId>,
        request: SqlRequest,
        forward: Forward,
        tried: Option<Box<Tried>>,
    ) -> Result<Routed> {
        let start = tried.as_ref().map_or_else(Instant::now, |tried| tried.began);
        let call = GroupCall::Sql { db: DbId(0), request, witness: None };
        let mut timed = Timed { databases: self, name: Some(name), call, start };
        let routed = self.router.call_name(name, expect, &mut timed.call, forward, tried).await;
        if routed
            .as_ref()
            .is_err_and(|error| matches!(error.code, Code::NotFound | Code::Forbidden))
        {
            timed.name = None;
        }
        routed
    }
}
