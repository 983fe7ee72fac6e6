//! Faults that damage or lose history on purpose, and the operator's way out of each.
//!
//! The record's checks assume that nothing is lost, so these come after the workload, on the cluster
//! that it has aged. Each has an app and two databases of its own, and judges those itself.

mod one_edge;
mod outages;
mod zones;

use crate::nemesis::{disks, wait_for};
use crate::workload::RECOVERY_TIME;
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use std::cell::Cell;
use tidewater_dev::{Client, Cluster, Failure};
use tidewater_model::config::Role;

const ROWS: &str = "SELECT n FROM marks ORDER BY n";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Drill {
    /// A database is erased while nodes are killed, and no file may keep a value of it.
    Erasure,
    /// A region is cut off, and then two of the catalog's voters die. It needs three regions.
    Outages,
    /// A leader loses one link, then its disk hangs, and then it is stopped cleanly under writes.
    OneEdge,
    /// The last region's edges get zones, and one more edge. The zone that has two of them then dies.
    ZoneLost,
    /// A bit flips in each Parquet file of the embedded store, and later flips back.
    StoreDamaged,
    /// The second region, which must span, is destroyed while the lake lacks its last write.
    SpanningRegionLost,
    /// All the edges of a region start again from old copies.
    RegionPutBack,
    /// Every edge does, and so the catalog too.
    EdgesPutBack,
    StorePutBack,
    /// A region is written off while it is only cut off, and returns. It needs three regions, and
    /// waits for the lease.
    WriteOff,
}

struct DrillRun<'a> {
    cluster: &'a Cluster,
    client: Client,
    /// Its app has the same name.
    db: String,
    region: String,
    /// The region that its other database starts in, or moves to.
    elsewhere: String,
}

impl Drill {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let (client, db) = (cluster.client(), format!("{self:?}").to_lowercase());
        let status = client.get("/v1/status")?;
        let open =
            status["regions"].as_array().into_iter().flatten().filter(|it| it["state"] == "open");
        let regions: Vec<_> =
            open.filter_map(|it| Some(it["name"].as_str()?.to_string())).collect();
        let region = match self {
            Self::SpanningRegionLost => regions.get(1),
            Self::ZoneLost => regions.last(),
            _ => regions.first(),
        };
        let region = region.context("too few regions are open")?.clone();
        let client = cluster.client_of(&format!("{}-1", regions[regions.len() - 1]))?;
        let elsewhere = regions[regions.len() - 1].clone();
        client
            .persistently(|it| it.publish(&db, 1, "CREATE TABLE marks(n INTEGER PRIMARY KEY)"))?;
        client.persistently(|it| it.create(&db, &region, Some(&db)))?;
        let drilling = DrillRun { cluster, client, db, region, elsewhere };
        drilling.mark(1)?;
        drilling.agree()?;
        match self {
            Self::Erasure => crate::erasures::drill(cluster),
            Self::StoreDamaged => drilling.damage_store(),
            Self::SpanningRegionLost => drilling.lose_spanning_region(),
            Self::RegionPutBack => drilling.put_back_edges(&[&drilling.region]),
            Self::EdgesPutBack => {
                drilling.put_back_edges(&regions.iter().map(String::as_str).collect::<Vec<_>>())
            }
            Self::ZoneLost => drilling.lose_zone(),
            Self::OneEdge => drilling.trouble_one_edge(),
            Self::StorePutBack => drilling.put_back_store(),
            Self::WriteOff | Self::Outages if regions.len() < 3 => {
                bail!("it needs three open regions")
            }
            Self::Outages => drilling.cut_off_region().and_then(|()| drilling.lose_voters()),
            Self::WriteOff => drilling.write_off(&regions[1]),
        }?;
        drilling.mark(9)?;
        drilling.agree().map(drop)
    }
}

impl DrillRun<'_> {
    fn mark(&self, n: u32) -> Result<()> {
        let sql = format!("INSERT OR IGNORE INTO marks(n) VALUES ({n})");
        Ok(self.client.persistently(|client| client.sql(&self.db, &sql)).map(drop)?)
    }

    fn mover(&self) -> String {
        format!("{}-mover", self.db)
    }

    fn create_mover(&self, region: &str) -> Result<()> {
        self.client.persistently(|it| it.create(&self.mover(), region, Some(&self.db)))?;
        Ok(self
            .client
            .persistently(|it| it.sql(&self.mover(), "REPLACE INTO marks VALUES (1)"))
            .map(drop)?)
    }

    /// Returns once the lake has a release, the move, and a write that needs both.
    fn release_and_move(&self, to: &str) -> Result<()> {
        let (client, mover) = (&self.client, self.mover());
        client.persistently(|it| it.publish(&self.db, 2, "ALTER TABLE marks ADD note"))?;
        client.persistently(|it| it.move_to(&mover, to))?;
        client.persistently(|it| it.sql(&mover, "REPLACE INTO marks VALUES (2, 'moved')"))?;
        self.check_mover()
    }

    fn check_mover(&self) -> Result<()> {
        let (mover, rows) = (self.mover(), json!([[1, null], [2, "moved"]]));
        let home = self.client.persistently(|it| it.sql(&mover, "SELECT n, note FROM marks"))?;
        ensure!(home == rows, "the database that moved has {home}");
        let sql = format!("SELECT n, note FROM marks WHERE _db = '{mover}' ORDER BY n");
        let agrees =
            || self.client.query(&self.db, &sql, Value::Null).is_ok_and(|it| it["rows"] == rows);
        wait_for(RECOVERY_TIME, agrees).context("the lake lacks rows of the database that moved")
    }

    /// Waits until the lake's rows are the home's, and returns that snapshot's answer.
    fn agree(&self) -> Result<Value> {
        let (sql, mut answer) = (self.in_lake(), Value::Null);
        let home = self.client.persistently(|client| client.sql(&self.db, ROWS))?;
        let agrees = || {
            answer = self.client.query(&self.db, &sql, Value::Null).unwrap_or_default();
            answer["rows"] == home
        };
        wait_for(RECOVERY_TIME, agrees).with_context(|| format!("the lake never had {home}"))?;
        Ok(answer)
    }

    fn in_lake(&self) -> String {
        format!("SELECT n FROM marks WHERE _db = '{}' ORDER BY n", self.db)
    }

    fn await_problem(&self, words: &str) -> Result<()> {
        let says = || {
            self.client.get("/v1/status").is_ok_and(|it| it["problems"].to_string().contains(words))
        };
        wait_for(RECOVERY_TIME / 4, says).with_context(|| format!("status never said \"{words}\""))
    }

    fn reseed(&self) -> Result<()> {
        self.client.persistently(|client| client.post("/v1/lake/reseed", json!({"yes": true})))?;
        self.await_health("after its reseed")
    }

    fn await_health(&self, when: &str) -> Result<()> {
        let is_healthy = || self.client.get("/v1/status").is_ok_and(|it| it["healthy"] == true);
        wait_for(RECOVERY_TIME, is_healthy)
            .with_context(|| format!("the cluster is not healthy {when}"))
    }

    fn damage_store(&self) -> Result<()> {
        let (held, mut lakes) = (self.agree()?, self.cluster.nodes());
        lakes.retain(|node| node.role == Role::Lake);
        // Their caches would hide it.
        lakes.iter().try_for_each(|node| self.cluster.kill(&node.name))?;
        let sound = self.cluster.damage_store(&["parquet"], |size| rand::random_range(0..size))?;
        lakes.iter().try_for_each(|node| self.cluster.start_node(&node.name))?;
        self.mark(2)?;
        let ask =
            |client: &Client| client.query(&self.db, &self.in_lake(), held["snapshot"].clone());
        let is_right = |answer: Value| answer["rows"] == held["rows"];
        ensure!(ask(&self.client).map_or(true, is_right), "damage gave a wrong answer");
        self.await_problem("in the store is damaged")?;
        sound.iter().try_for_each(|(file, bytes)| std::fs::write(file, bytes))?;
        self.await_health("after its objects were mended")?;
        ensure!(is_right(self.client.patiently(ask)?), "a snapshot changed its answer");
        Ok(())
    }

    fn lose_spanning_region(&self) -> Result<()> {
        let mut lost = self.cluster.nodes();
        lost.retain(|node| node.region == self.region);
        self.cluster.cut("lake", "store")?;
        self.mark(2)?;
        for node in &lost {
            self.cluster.kill(&node.name).and_then(|()| disks::empty(&node.dir))?;
        }
        self.cluster.heal()?;
        let is_kept = || self.client.sql(&self.db, ROWS).is_ok_and(|it| it == json!([[1], [2]]));
        wait_for(RECOVERY_TIME / 2, is_kept).context("the other members don't have every write")?;
        self.mark(3)?;
        self.agree()?;
        lost.iter().try_for_each(|node| self.cluster.start_node(&node.name))?;
        self.await_health("after its region came back empty")
    }

    fn put_back_edges(&self, regions: &[&str]) -> Result<()> {
        // A catalog that is not put back has a mark that rightly stops the group that the mover left.
        let keeps_marks = !regions.contains(&self.elsewhere.as_str());
        let has_stopped = |failure: &Failure| {
            keeps_marks && failure.message.contains("it lacks writes that it took")
        };
        let create = |name| self.create_in_serving_group(name, has_stopped);
        self.create_mover(&self.region)?;
        if keeps_marks {
            self.set_mover_apart()?;
        }
        self.cluster.back_up(regions)?;
        self.release_and_move(&self.elsewhere)?;
        let lost_id = create("lost")?;
        self.mark(2)?;
        let held = self.agree()?;
        regions.iter().try_for_each(|region| self.cluster.cut(region, "lake"))?;
        self.cluster.put_back(regions)?;
        // An operator's wrong word lets them take writes, which the reseed must then deal with.
        let serves = || {
            _ = self.client.post("/v1/cluster/vouch", json!({}));
            self.client.get("/v1/status").is_ok_and(|it| {
                let problems = it["problems"].to_string();
                !problems.contains("has restarted") && !problems.contains("no leader")
            })
        };
        wait_for(RECOVERY_TIME, serves).context("the groups can't be vouched for")?;
        ensure!(create("later")? > lost_id, "a database's id was given out twice");
        self.mark(3).context("an old copy that nothing has marked takes no write")?;
        self.cluster.heal()?;
        self.await_problem("has stopped")?;
        wait_for(RECOVERY_TIME / 4, || self.client.sql(&self.db, ROWS).is_err())
            .context("a home that is behind serves on")?;
        self.reseed()?;
        ensure!(self.agree()?["rows"] == json!([[1], [3]]), "the home's rows didn't win");
        let again = self.client.query(&self.db, &self.in_lake(), held["snapshot"].clone())?;
        ensure!(again["rows"] == held["rows"], "a snapshot changed its answer");
        self.check_mover()
    }

    /// Gives its id. A name goes to a group at random and stays there, so another try takes another name.
    fn create_in_serving_group(
        &self,
        name: &str,
        has_stopped: impl Fn(&Failure) -> bool,
    ) -> Result<Option<u64>> {
        let refusals = Cell::new(0);
        let made = self.client.persistently(|client| {
            let name = format!("{}-{name}-{}", self.db, refusals.get());
            let note =
                |failure: &Failure| refusals.set(refusals.get() + u32::from(has_stopped(failure)));
            client.create(&name, &self.region, None).inspect_err(note)
        })?;
        Ok(made["id"].as_u64())
    }

    /// Makes the mover again until it has another group than the drill's own database.
    fn set_mover_apart(&self) -> Result<()> {
        let [own, mover] = [&self.db, &self.mover()].map(|db| format!("/v1/databases/{db}"));
        let group =
            |path| self.client.persistently(|it| it.get(path)).map(|mut it| it["group"].take());
        for _ in 0..50 {
            if group(&own)? != group(&mover)? {
                return Ok(());
            }
            self.client.persistently(|it| it.delete(&mover))?;
            self.create_mover(&self.region)?;
        }
        bail!("it needs two groups in {}", self.region)
    }

    fn put_back_store(&self) -> Result<()> {
        self.create_mover(&self.region)?;
        self.cluster.back_up(&["store"])?;
        self.release_and_move(&self.elsewhere)?;
        self.mark(2)?;
        self.agree()?;
        let moment = jiff::Timestamp::now();
        self.mark(3)?;
        let lost = self.agree()?;
        std::thread::sleep(std::time::Duration::from_secs(3));
        self.cluster.put_back(&["store", "lake"])?;
        self.mark(4)?;
        self.await_problem("put back")?;
        self.reseed()?;
        ensure!(
            self.agree()?["snapshot"].as_u64() > lost["snapshot"].as_u64(),
            "snapshot ids fell"
        );
        for at in [lost["snapshot"].clone(), json!(moment.to_string())] {
            let answer =
                self.client.patiently(|client| client.query(&self.db, &self.in_lake(), at.clone()));
            ensure!(answer.is_err(), "{at} was lost, and is answered with {answer:?}");
        }
        self.check_mover()
    }

    /// That node is still cut off with the old home, which has heard nothing of the write-off.
    fn check_has_no_old_home(&self, node: &str) -> Result<()> {
        let client = self.cluster.client_of(node)?;
        let asks = ["INSERT INTO marks(n) VALUES (3)", ROWS];
        let answers = std::thread::scope(|threads| {
            let asks = asks.map(|sql| threads.spawn(|| client.sql(&self.db, sql)));
            asks.map(|ask| ask.join().expect("a call doesn't panic"))
        });
        ensure!(answers.iter().all(Result::is_err), "the old home outlived its lease: {answers:?}");
        Ok(())
    }

    fn write_off(&self, survivor: &str) -> Result<()> {
        self.create_mover(&self.elsewhere)?;
        self.release_and_move(&self.region)?;
        let nodes = self.cluster.nodes();
        let (lost, others): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|node| node.region == self.region);
        // Its nodes must remember the old home, or they would simply ask the catalog for the new one.
        for node in &lost {
            self.cluster.client_of(&node.name)?.persistently(|it| it.sql(&self.db, ROWS))?;
        }
        self.cluster.cut_from(
            &self.region,
            &others.iter().map(|it| it.name.as_str()).collect::<Vec<_>>(),
        )?;
        for node in &lost {
            let path = format!("/v1/nodes/{}/declare-dead", node.name);
            wait_for(RECOVERY_TIME, || self.client.post(&path, json!({})).is_ok())
                .context("it can't be declared dead")?;
        }
        self.client
            .persistently(|it| it.post("/v1/lake/write-off", json!({"recover_to": [survivor]})))?;
        self.mark(2)?;
        self.check_has_no_old_home(&lost[0].name)?;
        // Only the catalog may tell it, so it sleeps through the moment when the lake is in reach.
        lost.iter().try_for_each(|node| self.cluster.pause(&node.name))?;
        self.cluster.heal().and_then(|()| self.cluster.cut(&self.region, "lake"))?;
        lost.iter().try_for_each(|node| self.cluster.resume(&node.name))?;
        // A node may find the new home by chance, but only the catalog's word stops the old one.
        let has_stopped = || {
            let said = self.client.get("/v1/status").unwrap_or_default().to_string();
            said.contains("was written off, and has come back") && !said.contains("must stop")
        };
        wait_for(RECOVERY_TIME / 4, has_stopped).context("the old home never stopped")?;
        for node in nodes.iter().filter(|node| node.role == Role::Edge) {
            let client = self.cluster.client_of(&node.name)?;
            let leads_home =
                || client.sql(&self.db, ROWS).is_ok_and(|rows| rows == json!([[1], [2]]));
            wait_for(RECOVERY_TIME / 4, leads_home)
                .with_context(|| format!("{} answers from the old home", node.name))?;
        }
        self.cluster.heal()?;
        self.check_mover()
    }
}
