//! Change capture against plain SQLite, through the whole system: at the home, on a promoted
//! follower, after a move, at each past moment, in an export, and in an import, a fork and a restore.

use crate::plain::{self, Contents, Plain};
use crate::support::*;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tidewater_dev::hrana::Request;
use tidewater_dev::{Client, Cluster, Failure, repeat};

/// One script, run on one stream, with what SQLite held after each of its commits.
struct Case {
    db: String,
    moments: Vec<(String, Contents)>,
}

impl Case {
    fn run(client: &Client, db: String, script: &Path) -> Self {
        client.create(&db, REGIONS[0], None).unwrap();
        let (plain, mut stream, mut moments) = (Plain::new(), client.stream(&db), Vec::new());
        for sql in fs::read_to_string(script).unwrap().lines().filter(|sql| !sql.starts_with("--"))
        {
            let request = || Request::execute(sql, Vec::new());
            let sent =
                repeat(Duration::from_secs(60), Failure::is_transient, || stream.send([request()]));
            let ([result], expected) = (sent.unwrap(), plain.run(sql));
            let rows = result.as_ref().ok().map(|answer| answer.tables[0].rows.len());
            assert_eq!(
                rows,
                expected.as_ref().ok().copied(),
                "{db}: {sql}: {result:?} but {expected:?}"
            );
            if plain.0.is_autocommit() {
                moments.push((now(), plain.contents()));
            }
        }
        Self { db, moments }
    }

    fn last(&self) -> &Contents {
        &self.moments.last().unwrap().1
    }

    fn check_home(&self, client: &Client, when: &str) {
        assert_eq!(&plain::contents(client, &self.db), self.last(), "{} {when}", self.db);
    }

    /// Every other moment comes first, so that copies are both built afresh and rolled forward.
    fn check_past(&self, client: &Client) {
        let (odd, even) = (self.moments.iter().skip(1).step_by(2), self.moments.iter().step_by(2));
        for (time, expected) in odd.rev().chain(even) {
            let past = format!("{}/at/{time}", self.db);
            assert_eq!(&plain::contents(client, &past), expected, "{past}");
        }
    }

    fn check_copies(&self, cluster: &Cluster) {
        let (client, db) = (cluster.client(), self.db.as_str());
        let file = cluster.dir().join(format!("{db}.sqlite"));
        let file = file.to_str().unwrap();
        printed(cluster, &["db", "export", db, file]);
        assert_eq!(&Plain::open(file).contents(), self.last(), "the export of {db}");

        let (time, then) = &self.moments[self.moments.len() / 2];
        for (copy, from, expected) in
            [("import", file, self.last()), ("fork", &format!("{db}@{time}"), then)]
        {
            let copy = format!("{db}-{copy}");
            printed(cluster, &["db", "create", &copy, "--region", REGIONS[0], "--from", from]);
            assert_eq!(&plain::contents(&client, &copy), expected, "{copy}");
        }
        for (time, expected) in
            [&self.moments[self.moments.len() / 2], self.moments.last().unwrap()]
        {
            printed(cluster, &["db", "restore", db, time]);
            for place in [db.to_string(), format!("{db}/at/{}", now())] {
                let restored = plain::contents(&client, &place);
                assert_eq!(
                    restored.without_counters(),
                    expected.without_counters(),
                    "{place} restored"
                );
            }
        }
    }
}

fn each<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn check_everywhere(folder: PathBuf) {
    let scripts = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    let scripts: Vec<_> = scripts.filter(|path| path.extension().unwrap() == "sql").collect();
    let cluster = cluster(2);
    let client = cluster.client();
    let name = |script: &PathBuf| script.file_stem().unwrap().to_str().unwrap().to_string();
    let cases = each(&scripts, |script| Case::run(&client, name(script), script));
    each(&cases, |case| case.check_home(&client, "at its home"));

    // Each edge in turn, so that every database is served by a follower of its first leader.
    let elsewhere = cluster.client_of("eu-west-1").unwrap();
    for node in ["us-east-1", "us-east-2", "us-east-3"] {
        cluster.kill(node).unwrap();
        each(&cases, |case| case.check_home(&elsewhere, "on a promoted follower"));
        cluster.start_node(node).unwrap();
        eventually("the node is back", || {
            tidewater(&cluster, &["status"]).status.success().then_some(())
        });
    }
    let client = cluster.client();
    each(&cases, |case| {
        client.persistently(|client| client.move_to(&case.db, REGIONS[1])).unwrap();
        case.check_home(&client, "after a move");
        case.check_past(&client);
        case.check_copies(&cluster);
    });
}

#[test]
fn p6_every_case_matches_sqlite_wherever_it_is_read() {
    check_everywhere(repository().join("crates/engine/tests/cases"));
}

#[test]
#[ignore = "needs the outside test data in ../shared"]
fn outside_cases_match_sqlite_wherever_they_are_read() {
    check_everywhere(shared("cases"));
}
