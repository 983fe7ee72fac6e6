//! `tidewater db`.

use crate::history;
use crate::remote::{Remote, name};
use crate::table::{self, list};
use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

const PAGE: usize = 10_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a database
    Create(Create),
    /// List databases, in order of name
    List(List),
    /// Show where a database lives, and how far its log or its erasure has got
    Show {
        #[arg(value_parser = name)]
        db: String,
    },
    /// Move a database to another region. Its clients notice only a short wait
    Move {
        #[arg(value_parser = name)]
        db: String,
        region: String,
    },
    /// Delete a database and free its name. Its past stays readable until retention ends
    Delete {
        #[arg(value_parser = name)]
        db: String,
    },
    /// Print a database's transactions as they commit
    Watch(crate::changes::Watch),
    /// Delete a database and its whole past, for good
    ///
    /// No read gives its rows once this returns. Its bytes leave the bucket and the edges within
    /// `lake.erase_seconds`, a week by default, and `db show` says when they have. Its forks stay.
    Erase(crate::erase::Erase),
    /// Allow or refuse Python's libsql at a database with no app. A new one refuses it
    PythonLibsql {
        #[arg(value_parser = name)]
        db: String,
        #[command(flatten)]
        choice: crate::schema::PythonChoice,
    },
    /// Check FTS3 and FTS4 indexes, and rebuild those that are damaged
    Reindex(crate::reindex::Reindex),
    /// Compare a database's rows at its home with the lake's, and mend the lake's
    Verify(crate::verify::Verify),
    #[command(flatten)]
    History(history::Command),
}

#[derive(clap::Args)]
pub struct Create {
    /// Its name: 1 to 128 of a-z, 0-9, - and _
    #[arg(value_parser = name)]
    pub db: String,
    /// Where its home is, which should be near its users. `tidewater status` lists the regions
    #[arg(long)]
    pub region: String,
    /// The app whose schema it follows. Without one, it makes its own tables
    #[arg(long)]
    pub app: Option<String>,
    /// Fill it from a SQLite file or a .dump, or from another database as it is or was
    #[arg(long, value_name = "FILE | DB[@MOMENT]")]
    pub from: Option<String>,
    /// Leave out what this release did to rows, on their way from that moment. May be repeated
    #[arg(long, value_name = "N", requires = "from")]
    pub without_release: Vec<u32>,
}

#[derive(clap::Args, Default)]
pub struct List {
    /// Only names that start like this
    #[arg(long)]
    prefix: Option<String>,
    /// Only this region's
    #[arg(long)]
    region: Option<String>,
    /// Only this app's
    #[arg(long)]
    app: Option<String>,
    /// Stop after so many
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    let path = |db: &str| format!("/v1/databases/{db}");
    let described = match command {
        Command::Create(create) => match &create.from {
            Some(from) => history::create_from(remote, &create, from)?,
            None => remote
                .put(&path(&create.db), json!({"region": create.region, "app": create.app}))?,
        },
        Command::History(command) => return history::run(command, remote),
        Command::Watch(watch) => return watch.run(remote),
        Command::PythonLibsql { db, choice } => return choice.run(remote, "databases", &db),
        Command::Reindex(reindex) => return reindex.run(remote),
        Command::Verify(verify) => return verify.run(remote),
        Command::Erase(erase) => return erase.run(remote),
        Command::Show { db } => return crate::erase::show(remote, &db),
        Command::Move { db, region } => {
            remote.post(&(path(&db) + "/move"), json!({"region": region}))?
        }
        Command::List(filter) => return filter.run(remote),
        Command::Delete { db } => {
            let reply = remote.call(Method::DELETE, &path(&db), None)?;
            return remote.show(&reply, |_| format!("Deleted {db}."));
        }
    };
    remote.show(&described, describe)
}

/// Does some work for one database, or else for every database, so many at a time.
pub fn each(
    remote: &Remote,
    db: Option<&String>,
    at_once: usize,
    work: impl Fn(&str) -> Vec<Value> + Sync,
) -> Result<Vec<Value>> {
    let names = match db {
        Some(db) => vec![db.clone()],
        None => List::default().fetch(remote)?.iter().map(|it| table::field(it, "name")).collect(),
    };
    let reports = crate::fleet::for_each(remote, &names, at_once, |db| work(db).into());
    Ok(reports.iter().flat_map(list).cloned().collect())
}

pub fn describe(database: &Value) -> String {
    let lines = [
        ("Name", "name"),
        ("App", "app"),
        ("Region", "region"),
        ("Leader", "leader"),
        ("Epoch", "epoch"),
        ("LSN", "lsn"),
        ("Schema version", "schema_version"),
        ("Size", "size_bytes"),
        ("URL", "url"),
    ];
    table::properties(&lines, database)
}

impl List {
    pub fn of_app(app: &str) -> Self {
        Self { app: Some(app.into()), ..Self::default() }
    }

    pub fn fetch(&self, remote: &Remote) -> Result<Vec<Value>> {
        let limit = self.limit.unwrap_or(usize::MAX);
        let (mut databases, mut after) = (Vec::new(), Some(String::new()));
        while after.is_some() && databases.len() < limit {
            let size = Some(PAGE.min(limit - databases.len()).to_string());
            let Self { prefix, region, app, .. } = self;
            let query = json!({"after": after, "limit": size, "prefix": prefix, "region": region, "app": app});
            let mut query = query.as_object().cloned().unwrap_or_default();
            query.retain(|_, value| !value.is_null());
            let request = remote.request(Method::GET, "/v1/databases").query(&query);
            let page: Value = remote.send(request)?.json()?;
            databases.extend_from_slice(list(&page["databases"]));
            after = page["next"].as_str().map(String::from);
        }
        Ok(databases)
    }

    fn run(&self, remote: &Remote) -> Result<()> {
        remote.show(&json!({"databases": self.fetch(remote)?}), |reply| {
            let columns = [("Name", "name"), ("App", "app"), ("Region", "region")];
            table::records(&columns, &reply["databases"])
        })
    }
}
