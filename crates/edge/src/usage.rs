//! Notes what requests have used, for another thread to add up.
//!
//! A request counts as its reply leaves, so one that runs again, here or at another leader, counts once.

use crate::core::Core;
use crate::env::Reply;
use tidewater_model::home::GroupReply;
use tidewater_model::usage::{Counts, Used};
use tidewater_model::{DbId, GroupId};

/// Past this many that nobody has taken, requests go uncounted.
const MOST_NOTED: usize = 4 << 20;
const SIZES_AT_ONCE: usize = 1024;

/// `None` until somebody has asked.
#[derive(Default)]
pub struct Noted(Option<Vec<Used>>);

impl Noted {
    pub fn take_from(&mut self, reply: &mut Reply) {
        let Ok(GroupReply::Sql(reply)) = reply else { return };
        match (reply.used.take(), &mut self.0) {
            (Some(used), Some(noted)) if noted.len() < MOST_NOTED => noted.push(used),
            (Some(_), Some(_)) => metrics::counter!("tidewater_usage_dropped_total").increment(1),
            _ => {}
        }
    }
}

impl Core {
    /// What has been used since the last call. What follows goes in `empty`.
    pub fn take_usage(&mut self, empty: Vec<Used>) -> Vec<Used> {
        self.env.usage.0.replace(empty).unwrap_or_default()
    }

    pub fn groups_led(&self) -> Vec<GroupId> {
        self.groups.iter().filter(|it| it.1.leader().is_some()).map(|it| *it.0).collect()
    }

    /// The sizes of a group's next few databases, and where to go on from if there were any.
    pub fn sizes(&self, group: GroupId, after: DbId) -> (Vec<Used>, Option<DbId>) {
        let held =
            self.groups.get(&group).map(|it| it.replica.state.databases.range(after.next()..));
        let (mut sizes, mut last) = (Vec::new(), None);
        for (&db, database) in held.into_iter().flatten().take(SIZES_AT_ONCE) {
            let counts = Counts { stored_bytes: database.stored.bytes(), ..Counts::default() };
            sizes.extend(database.identity.app.map(|app| Used { app, db, counts }));
            last = Some(db);
        }
        (sizes, last)
    }
}
