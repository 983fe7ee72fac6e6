//! Troubles of one edge, through which its databases must be served.

use super::DrillRun;
use crate::nemesis::wait_for;
use crate::workload::RECOVERY_TIME;
use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tidewater_dev::Client;

const NOTICE_TIME: Duration = Duration::from_secs(30);
const WRITE: &str = "REPLACE INTO marks(n) VALUES (2)";

impl DrillRun<'_> {
    pub(super) fn trouble_one_edge(&self) -> Result<()> {
        self.cut_one_link()?;
        self.hang_disk()?;
        self.stop_cleanly()
    }

    /// The database's leader, and another member of its group.
    fn leader_and_follower(&self) -> Result<(String, String)> {
        self.await_health("between the troubles of one edge")?;
        let leader = self.cluster.leader_of(&self.db)?.name;
        let home = self.client.persistently(|it| it.get(&format!("/v1/databases/{}", self.db)))?;
        let status = self.client.get("/v1/status")?;
        let mut groups = status["groups"].as_array().into_iter().flatten();
        let group = groups.find(|it| it["id"] == home["group"]).context("its group is listed")?;
        let members = group["members"].as_array().into_iter().flatten();
        let follower = members.filter_map(|it| it.as_str()).find(|it| *it != leader);
        Ok((leader, follower.context("its group has other members")?.into()))
    }

    fn cut_one_link(&self) -> Result<()> {
        let (leader, follower) = self.leader_and_follower()?;
        let door = self.cluster.client_of(&follower)?;
        self.cluster.cut(&leader, &follower)?;
        // Until the cut has taken hold, a write shows nothing.
        let is_cut = || self.client.get("/v1/status").is_ok_and(|it| it["healthy"] == false);
        wait_for(NOTICE_TIME, is_cut).context("status misses a link that is cut")?;
        wait_for(NOTICE_TIME, || door.sql(&self.db, WRITE).is_ok())
            .with_context(|| format!("{follower} finds no way round to {leader}"))?;
        self.cluster.heal()
    }

    fn hang_disk(&self) -> Result<()> {
        let (leader, follower) = self.leader_and_follower()?;
        let (hung, door) = (self.cluster.client_of(&leader)?, self.cluster.client_of(&follower)?);
        self.cluster.set_disk_hung(&leader, true)?;
        let stands_aside = || {
            door.sql(&self.db, WRITE).is_ok()
                && is_refused(&hung, "/ready")
                && self.cluster.leader_of(&self.db).is_ok_and(|it| it.name != leader)
        };
        let stood_aside = wait_for(NOTICE_TIME, stands_aside);
        self.cluster.set_disk_hung(&leader, false)?;
        stood_aside.with_context(|| format!("{leader} stays in service while its disk hangs"))
    }

    fn stop_cleanly(&self) -> Result<()> {
        let (leader, follower) = self.leader_and_follower()?;
        let (door, is_over) = (self.cluster.client_of(&follower)?, AtomicBool::new(false));
        std::thread::scope(|scope| {
            let writing = scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    door.sql(&self.db, WRITE).context("a clean stop failed a write")?;
                }
                Ok(())
            });
            let restarted = self.restart(&leader, &door);
            is_over.store(true, SeqCst);
            restarted.and(writing.join().expect("a write doesn't panic"))
        })
    }

    fn restart(&self, edge: &str, other_member: &Client) -> Result<()> {
        let own = self.cluster.client_of(edge)?;
        wait_for(NOTICE_TIME, || own.get("/ready?stop").is_ok())
            .with_context(|| format!("{edge} of a healthy cluster may not stop"))?;
        self.cluster.signal(edge, Signal::TERM)?;
        let is_gone = || self.cluster.manifest().node(edge).is_ok_and(|it| it.pid.is_none());
        wait_for(RECOVERY_TIME, is_gone).with_context(|| format!("{edge} ignores SIGTERM"))?;
        ensure!(is_refused(other_member, "/ready?stop"), "a second member may stop beside {edge}");
        self.cluster.start_node(edge)?;
        self.await_health("after a clean stop")
    }
}

fn is_refused(node: &Client, path: &str) -> bool {
    node.get(path).is_err_and(|failure| failure.status == 503)
}
