//! `tidewater demo`: a day at Fernroute in under a minute, with every answer checked.

mod board;
mod workspace;

use anyhow::{Result, ensure};
use board::Board;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};
use tidewater_cli::table;
use tidewater_dev::{Client, Cluster};
use tidewater_model::{Code, Timestamp, config::Role};
use workspace::{STATUSES, VERSION_1, VERSION_2, Workspace, at_any};

const APP: &str = "fernroute";
const REGIONS: [&str; 3] = ["us-east", "eu-west", "ap-south"];
const CUSTOMERS: [&str; 12] = [
    "acme", "birch", "cobalt", "dunlin", "ember", "fjord", "gorse", "heron", "ivy", "jasper",
    "kestrel", "larch",
];
const A_WHILE: Duration = Duration::from_millis(1500);
/// Each write gives its job a new price.
const WRITES_AND_REPEATS: &str = "SELECT count(*), sum(changes - 1) FROM (
    SELECT count(*) AS changes FROM history.jobs WHERE _cause = 'write'
    GROUP BY _db, id, price) AS writes";
const BY_STATUS: &str = "SELECT status, count(*) AS jobs, sum(price) AS total FROM jobs GROUP BY status ORDER BY status";

struct Demo {
    cluster: Cluster,
    edges: Vec<Client>,
    /// Acme is the first. A workspace is locked while one of its requests is out.
    workspaces: Vec<Mutex<Workspace>>,
}

pub fn run() -> Result<()> {
    step("Starting nine edges in three regions, 60 to 200 ms apart, two lake nodes and a store");
    let demo = Demo::open(Cluster::start(std::env::current_exe()?, &[])?)?;
    let (moment, acme_then) = demo.with_traffic(|| demo.eventful_day())?;
    demo.check_homes()?;
    demo.show_the_past(&moment, &acme_then)?;
    demo.query_across()?;

    let program = std::env::args().next().unwrap_or_else(|| "tidewater".into());
    println!(
        "\nEvery answer was right. The cluster has stopped, and its data is kept. Try next:\n"
    );
    println!("  {program} dev --dir {}", demo.cluster.keep().display());
    println!("\nand in another terminal, or at http://127.0.0.1:7700/console:\n");
    println!("  {program} sql acme \"SELECT * FROM jobs\" --at {moment}");
    println!("  {program} db diff acme {moment}");
    println!("  {program} query {APP} \"SELECT _db, count(*) FROM history.jobs GROUP BY _db\"");
    Ok(())
}

impl Demo {
    fn open(cluster: Cluster) -> Result<Self> {
        let client = cluster.client();
        client.persistently(|client| client.publish(APP, 1, VERSION_1))?;
        let placed = CUSTOMERS.iter().zip(REGIONS.iter().cycle());
        let databases =
            placed.map(|(name, region)| json!({"name": name, "region": region, "app": APP}));
        let databases = databases.collect::<Vec<_>>();
        client.persistently(|client| client.create_all(&databases))?;
        println!("    {} workspaces of the app {APP}, each a SQLite database", CUSTOMERS.len());
        let edges = cluster.nodes().into_iter().filter(|node| node.role == Role::Edge);
        Ok(Self {
            edges: edges.map(|node| client.at(&node.url)).collect(),
            workspaces: CUSTOMERS.map(|name| Workspace::new(name.into()).into()).into(),
            cluster,
        })
    }

    /// Every workspace's users keep writing and reading while `events` runs.
    fn with_traffic<T>(&self, events: impl FnOnce() -> Result<T>) -> Result<T> {
        let open = AtomicBool::new(true);
        let users = |workspace: &Mutex<Workspace>| {
            while open.load(Relaxed) {
                workspace.lock().work(&self.edges)?;
                sleep(Duration::from_millis(5));
            }
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            let users: Vec<_> = self.workspaces.iter().map(|w| scope.spawn(|| users(w))).collect();
            let outcome = events();
            open.store(false, Relaxed);
            users.into_iter().try_for_each(|users| users.join().expect("a workspace's users"))?;
            outcome
        })
    }

    /// Returns a moment from before it all, and acme as it was then.
    fn eventful_day(&self) -> Result<(String, Workspace)> {
        step("Technicians book and update jobs, and read each write back");
        while self.workspaces[0].lock().jobs.len() < 3 {
            sleep(A_WHILE);
        }
        let then = {
            let acme = self.workspaces[0].lock();
            (Timestamp::now().to_string(), acme.clone())
        };

        let mut board = self.show_a_live_change()?;
        self.ship_in_stages()?;

        step(&format!("Moving acme from {} to {} while it takes writes", REGIONS[0], REGIONS[1]));
        let moved = timed("moved", || self.call(|edge| edge.move_to("acme", REGIONS[1])))?;
        ensure!(moved["region"] == REGIONS[1] && moved["epoch"] == 2, "acme is at {moved}");
        sleep(A_WHILE);

        let leader = self.cluster.leader_of("acme")?.name;
        step(&format!("Killing {leader}, which leads acme's new home"));
        self.cluster.kill(&leader)?;
        let next = timed("a new leader was found", || self.cluster.leader_of("acme"))?;
        ensure!(next.name != leader, "{leader} still answers");
        sleep(A_WHILE);

        step("Checking the board, which listened through the release, the move and the kill");
        let acme = self.workspaces[0].lock().clone();
        board.catch_up(&self.edges, &acme)?;
        println!("    it was told of all {} writes, and equals acme's home", acme.writes);
        Ok(then)
    }

    fn show_a_live_change(&self) -> Result<Board> {
        step("A dispatcher's board listens to acme, and a technician saves a job");
        let (mut board, mut acme) = (Board::default(), self.workspaces[0].lock());
        board.catch_up(&self.edges, &acme)?;
        acme.work(&self.edges)?;
        board.catch_up(&self.edges, &acme)?;
        println!("    the board was told {}", board.last_change()?);
        Ok(board)
    }

    fn ship_in_stages(&self) -> Result<()> {
        step("Staging version 2 for acme alone. It renames a column and adds one");
        let release = json!({"sql": VERSION_2, "stage": {"databases": ["acme"]}});
        let path = format!("/v1/apps/{APP}/versions/2");
        timed("staged", || self.call(|edge| edge.put(&path, release.clone())))?;
        self.workspaces[0].lock().newest_version = 2;
        sleep(A_WHILE);
        let other = format!("{}/schema/2", CUSTOMERS[1]);
        let answer = self.call(|edge| match edge.sql(&other, "SELECT summary FROM jobs") {
            Err(refusal) if refusal.is(Code::NotYet) => Ok(refusal.code.into()),
            answer => answer,
        })?;
        expect(&other, &answer, &Code::NotYet.name().into())?;
        println!("    acme takes writes of both versions, and {} answers NOT_YET", CUSTOMERS[1]);

        step("Rolling it out to every workspace. Clients of version 1 keep writing");
        let path = format!("/v1/apps/{APP}/rollout");
        timed("rolled out", || self.call(|edge| edge.post(&path, json!({"percent": 100}))))?;
        for workspace in &self.workspaces {
            workspace.lock().newest_version = 2;
        }
        sleep(A_WHILE);
        Ok(())
    }

    fn check_homes(&self) -> Result<()> {
        step("Checking every home, as clients of both versions see it");
        for workspace in &self.workspaces {
            let workspace = workspace.lock();
            for version in [1, 2] {
                let db = format!("{}/schema/{version}", workspace.name);
                let rows = self.call(|edge| edge.sql(&db, "SELECT * FROM jobs ORDER BY id"))?;
                expect(&db, &rows, &workspace.rows(version))?;
            }
        }
        println!("    all {} acknowledged writes are there", self.writes());
        Ok(())
    }

    fn show_the_past(&self, moment: &str, acme: &Workspace) -> Result<()> {
        step(&format!("Support asks what acme held at {moment}, before all of that"));
        let db = format!("acme/at/{moment}");
        let rows = self.call(|edge| edge.sql(&db, "SELECT * FROM jobs ORDER BY id"))?;
        print_table(&json!(["id", "title", "status", "price"]), &rows);
        expect(&db, &rows, &acme.rows(1))
    }

    fn query_across(&self) -> Result<()> {
        step("An analyst asks across all workspaces, at one snapshot");
        let at = json!(Timestamp::now().to_string());
        let answer = self.call(|edge| edge.query(APP, BY_STATUS, at.clone()))?;
        println!("    {BY_STATUS}");
        print_table(&answer["columns"], &answer["rows"]);
        let jobs: Vec<_> = self.workspaces.iter().flat_map(|w| w.lock().jobs.clone()).collect();
        let by_status = STATUSES.iter().filter_map(|status| {
            let prices = jobs.iter().filter(|job| job.status == *status).map(|job| job.price);
            let count = prices.clone().count();
            (count > 0).then(|| json!([status, count, prices.sum::<i64>()]))
        });
        expect("the query", &answer["rows"], &by_status.collect())?;

        let changes = self.call(|e| e.query(APP, WRITES_AND_REPEATS, at.clone()))?;
        expect("history", &changes["rows"], &json!([[self.writes(), 0]]))?;
        println!("    history holds each of the {} writes exactly once", self.writes());
        Ok(())
    }

    fn writes(&self) -> u64 {
        self.workspaces.iter().map(|workspace| workspace.lock().writes).sum()
    }

    fn call(
        &self,
        call: impl Fn(&Client) -> Result<Value, tidewater_dev::Failure>,
    ) -> Result<Value> {
        at_any(&self.edges, call)
    }
}

fn step(text: &str) {
    println!("\n==> {text}");
}

fn timed<T>(what: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    work().inspect(|_| println!("    {what} in {} ms", start.elapsed().as_millis()))
}

fn expect(what: &str, found: &Value, expected: &Value) -> Result<()> {
    ensure!(found == expected, "{what} gave {found}, and should give {expected}");
    Ok(())
}

fn print_table(columns: &Value, rows: &Value) {
    let drawn =
        table::rows(table::list(columns).iter().filter_map(Value::as_str), table::list(rows));
    println!("\n      {}\n", drawn.replace('\n', "\n      "));
}
