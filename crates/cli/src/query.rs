//! `tidewater query`: SQL across all of an app's databases, at one snapshot.

use crate::remote::{Remote, name, print};
use crate::shell::{self, Shell};
use crate::table::{self, count, list};
use anyhow::{Context, Result};
use clap::ValueEnum;
use reqwest::Method;
use serde_json::{Value, json};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use tidewater_client::json;
use tidewater_model::Moment;

#[derive(clap::Args)]
pub struct Command {
    #[arg(value_parser = name)]
    app: String,
    /// Without any, it is read from standard input
    sql: Option<String>,
    /// A snapshot id, "tuesday 14:03", "2 hours ago" or an RFC 3339 time. By default, the newest
    #[arg(long, value_name = "MOMENT")]
    at: Option<String>,
    /// Leave out the databases that were erased after that moment, instead of being refused
    #[arg(long)]
    without_erased: bool,
    /// Write the rows to this file, in the format that its name ends in
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write the rows in this format, as they come, instead of as a table
    #[arg(long)]
    format: Option<Format>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Csv,
    Json,
    Parquet,
}

struct Session<'a> {
    remote: &'a Remote,
    app: String,
    moment: Option<Moment>,
    without_erased: bool,
}

pub fn run(command: Command, remote: &Remote) -> Result<()> {
    let mut session =
        Session { remote, app: command.app, moment: None, without_erased: command.without_erased };
    session.travel(command.at.as_deref())?;
    if command.output.is_none() && command.format.is_none() {
        return shell::run(&mut session, command.sql, ".tidewater_query_history");
    }
    let by_name = |file: &Path| Format::from_str(file.extension()?.to_str()?, true).ok();
    let format = command.format.or_else(|| by_name(command.output.as_deref()?));
    let format =
        format.context("end the file's name in .csv, .json or .parquet, or give --format")?;
    let sql = command.sql.map_or_else(|| io::read_to_string(io::stdin()), Ok)?;
    session.download(sql.trim_start_matches('\u{feff}'), format, command.output.as_deref())
}

impl Session<'_> {
    fn request(&self, sql: &str) -> Value {
        let at = self.moment.map(crate::moment::to_json);
        json!({"app": self.app, "sql": sql, "at": at, "without_erased": self.without_erased})
    }

    /// The file appears only once it has the whole answer.
    fn download(&self, sql: &str, format: Format, file: Option<&Path>) -> Result<()> {
        const CUT_SHORT: &str = "the query failed or was cut off before its last row";
        let format = format.to_possible_value().map(|value| value.get_name().to_owned());
        let mut body = self.request(sql);
        body["format"] = json!(format);
        let send = || {
            let reply = self
                .remote
                .send(self.remote.request(Method::POST, "/v1/lake/query").json(&body))?;
            let stale = reply.headers().get("tidewater-stale-regions");
            self.warn_of(stale.and_then(|regions| regions.to_str().ok()));
            anyhow::Ok(reply)
        };
        let Some(file) = file else {
            return match io::copy(&mut send()?, &mut io::stdout()) {
                Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
                    Err(error).context(CUT_SHORT)
                }
                _ => Ok(()),
            };
        };
        let cannot_write = || format!("can't write {}", file.display());
        let folder = file.parent().unwrap_or(Path::new("."));
        let partial = tempfile::Builder::new().make_in(folder, |path| File::create_new(path));
        let mut partial = partial.with_context(cannot_write)?;
        let mut reply = send()?;
        let snapshot = reply.headers().get("tidewater-snapshot");
        let read = self.moment_read(snapshot.and_then(|id| id.to_str().ok()?.parse().ok()));
        io::copy(&mut reply, &mut partial).context(CUT_SHORT).with_context(cannot_write)?;
        partial.persist(file).with_context(cannot_write)?;
        self.remote.remark(&format!("Wrote {}, at {read}.", file.display()));
        Ok(())
    }

    fn warn_of(&self, stale_regions: Option<&str>) {
        if let Some(regions) = stale_regions {
            self.remote.remark(&format!("This may lack recent writes in {regions}."));
        }
    }

    /// A read at a time has no snapshot.
    fn moment_read(&self, snapshot: Option<u64>) -> String {
        let asked = || self.moment.map(|it| it.to_string()).unwrap_or_default();
        snapshot.map_or_else(asked, |id| format!("snapshot {id}"))
    }
}

impl Shell for Session<'_> {
    fn prompt(&self) -> String {
        self.moment.map_or(self.app.clone(), |moment| format!("{}@{moment}", self.app))
    }

    fn execute(&mut self, statement: &str) -> Result<()> {
        let body = self.request(statement);
        let request = || self.remote.request(Method::POST, "/v1/lake/query").json(&body);
        let text = self.remote.patiently(request)?.text();
        let text = text.map_err(|error| self.remote.explain(error.into()))?;
        let reply = json::parse(&text).context("the reply is not JSON")?;
        let rows = list(&reply["rows"]);
        // A numeric may have more digits than a parsed number keeps, so both forms go by the reply's text.
        let columns = list(&reply["columns"]).iter().filter_map(Value::as_str);
        match self.remote.json {
            true => print(json::spell_infinities(&text)?.get())?,
            false => print(&table::exact_rows(columns, &text)?)?,
        }
        let read = self.moment_read(reply["snapshot"].as_u64());
        self.remote.remark(&format!("{} at {read}.", count(rows.len(), "row")));
        self.warn_of(
            reply.get("stale_regions").map(|_| table::field(&reply, "stale_regions")).as_deref(),
        );
        Ok(())
    }

    fn tables(&mut self) -> Result<()> {
        self.execute(
            "SELECT table_schema, table_name FROM information_schema.tables
             WHERE table_schema IN ('public', 'history') ORDER BY 1 DESC, 2",
        )
    }

    fn schema(&mut self, table: Option<&str>) -> Result<()> {
        self.execute(&format!(
            "SELECT table_name, column_name, data_type FROM information_schema.columns
             WHERE table_schema = 'public' AND table_name ILIKE '{}' ORDER BY 1, ordinal_position",
            table.unwrap_or("%").replace('\'', "''")
        ))
    }

    fn travel(&mut self, moment: Option<&str>) -> Result<()> {
        self.moment = moment.map(crate::moment::read).transpose()?;
        Ok(())
    }
}
