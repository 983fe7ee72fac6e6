//! `tidewater db verify`: compares homes with the lake.

use crate::remote::{Remote, name};
use crate::table;
use anyhow::{Result, ensure};
use serde_json::{Value, json};

/// Each is read whole, at its home and in the lake.
const DATABASES_AT_ONCE: usize = 4;
const AGREES: &str = "agrees";
const MENDED: &str = "mended";

#[derive(clap::Args)]
pub struct Verify {
    #[arg(value_parser = name, required_unless_present = "all", conflicts_with = "all")]
    db: Option<String>,
    /// Every database in the cluster
    #[arg(long)]
    all: bool,
    /// Give the lake the home's rows where they differ. The change feed gives that the cause `reseed`
    #[arg(long)]
    mend: bool,
}

impl Verify {
    pub fn run(&self, remote: &Remote) -> Result<()> {
        let verify =
            |db: &str| remote.post(&format!("/v1/history/{db}/verify"), json!({"mend": self.mend}));
        let mut reports = match &self.db {
            Some(db) => vec![with_state(verify(db)?)],
            None => crate::db::each(remote, None, DATABASES_AT_ONCE, |db| {
                let failed = |cause| json!({"db": db, "state": format!("failed: {cause}")});
                vec![verify(db).map_or_else(failed, with_state)]
            })?,
        };
        let agreeing = reports.extract_if(.., |it| it["state"] == AGREES).count();
        let left = reports.iter().filter(|it| it["state"] != MENDED).count();
        remote.show(&json!({"agreeing": agreeing, "databases": reports}), |reply| {
            let columns = [
                ("Database", "db"),
                ("Rows the lake lacks", "rows_missing"),
                ("Extra", "rows_extra"),
                ("Changed", "rows_changed"),
                ("Tables", "tables"),
                ("State", "state"),
            ];
            let sound = format!("The lake agrees with {}.", table::count(agreeing, "database"));
            match reports.is_empty() {
                true => sound,
                false => format!("{}\n{sound}", table::records(&columns, &reply["databases"])),
            }
        })?;
        let advice = if self.mend { "run this again" } else { "--mend mends those that differ" };
        let left_out = table::count(left, "database");
        ensure!(left == 0, "the lake is not known to agree with {left_out}: {advice}");
        Ok(())
    }
}

fn with_state(mut report: Value) -> Value {
    report["state"] = json!(match () {
        () if report["agrees"] == true => AGREES,
        () if !report["mended_to"].is_null() => MENDED,
        () if report["own_schema_differs"] == true => "its own schema differs",
        () => "differs",
    });
    report
}
