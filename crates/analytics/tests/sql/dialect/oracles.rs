//! A real PostgreSQL server and a real DuckDB, started for one test.

use serde_json::Value as Json;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

/// Each value as text, or the message of an error that the data caused.
pub type Verdict = Result<Vec<Vec<Option<String>>>, String>;

pub struct Postgres {
    client: Client,
    server: Child,
    _folder: tempfile::TempDir,
}

impl Postgres {
    pub async fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let is_root = rustix::process::geteuid().is_root();
        if is_root {
            std::os::unix::fs::chown(folder.path(), Some(NOBODY), Some(NOBODY)).unwrap();
        }
        let run = |program: &str, arguments: &str| {
            let mut command = Command::new(program);
            if is_root {
                command.uid(NOBODY).gid(NOBODY);
            }
            command.args(arguments.split(' ')).current_dir(&folder).stdout(Stdio::null());
            command
        };
        // Text sorts by its bytes, as in the lake, and letters outside ASCII have a case.
        let options = "-D data -U oracle -A trust -E UTF8 --no-sync --locale=C --lc-ctype=C.UTF-8";
        let made = run("initdb", options).status().expect("scripts/test puts initdb on the PATH");
        assert!(made.success());
        let mut server =
            run("postgres", "-D data -F -c listen_addresses= -c timezone=UTC -c jit=off -k");
        let server = server.arg(folder.path()).stderr(Stdio::null()).spawn().unwrap();
        let mut config = tokio_postgres::Config::new();
        config.host_path(folder.path()).user("oracle").dbname("postgres");
        let mut tries = 0..600;
        let (client, connection) = loop {
            match config.connect(NoTls).await {
                Ok(connected) => break connected,
                Err(error) => assert!(tries.next().is_some(), "PostgreSQL didn't start: {error}"),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        };
        tokio::spawn(connection);
        Self { client, server, _folder: folder }
    }

    pub async fn ask(&self, sql: &str) -> Verdict {
        let messages = self.client.simple_query(sql).await.map_err(|error| {
            let error = error.as_db_error().expect("the server is up");
            format!("{} {}", error.code().code(), error.message())
        })?;
        let row = |message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).map(String::from)).collect())
            }
            _ => None,
        };
        Ok(messages.into_iter().filter_map(row).collect())
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        let server = rustix::process::Pid::from_child(&self.server);
        rustix::process::kill_process(server, rustix::process::Signal::QUIT).unwrap();
        self.server.wait().unwrap();
    }
}

/// It ends when its input is closed.
pub struct DuckDb(Child);

impl DuckDb {
    pub fn start() -> Self {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/analysts");
        assert!(Command::new(folder.join("install")).status().unwrap().success());
        let mut python = Command::new(folder.join(".venv/bin/python"));
        python.arg(folder.join("oracle.py")).stdin(Stdio::piped()).stdout(Stdio::piped());
        Self(python.spawn().unwrap())
    }

    pub fn ask(&mut self, sql: &str) -> Verdict {
        writeln!(self.0.stdin.as_mut().unwrap(), "{}", Json::from(sql)).unwrap();
        let reply = BufReader::new(self.0.stdout.as_mut().unwrap()).lines().next();
        serde_json::from_str(&reply.unwrap().unwrap()).unwrap()
    }
}

impl Drop for DuckDb {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}
