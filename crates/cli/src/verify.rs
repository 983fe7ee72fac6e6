//! `tidewater db verify`: compares homes with the lake.

use crate::remote::{Remote, confirm, name};
use crate::table;
use anyhow::{Result, ensure};
use serde_json::{Value, json};

/// Each is read whole, at its home and in the lake.
const DATABASES_AT_ONCE: usize = 4;
const AGREES: &str = "agrees";
const MENDED: &str = "mended";
const WARNING: &str = "Mending takes the homes to be right. If a database has run on Tidewater 0.4.0, its \
                       home may be the side that is damaged. The lake's rows stay in its past.";

#[derive(clap::Args)]
pub struct Verify {
    #[arg(value_parser = name, required_unless_present = "all", conflicts_with = "all")]
    db: Option<String>,
    /// Every database in the cluster
    #[arg(long)]
    all: bool,
    /// Show what differs, and ask to give the lake the home's rows. The change feed gives that the cause `reseed`
    #[arg(long)]
    mend: bool,
    /// With --mend, don't ask
    #[arg(long, requires = "mend")]
    yes: bool,
}

impl Verify {
    pub fn run(&self, remote: &Remote) -> Result<()> {
        let verify = |db: &str, mend: bool| {
            remote.post(&format!("/v1/history/{db}/verify"), json!({"mend": mend})).map(with_state)
        };
        let report = |db: &str, mend| {
            let failed = |cause| json!({"db": db, "state": format!("failed: {cause}")});
            verify(db, mend).unwrap_or_else(failed)
        };
        let mut reports = match &self.db {
            Some(db) => vec![verify(db, self.yes)?],
            None => {
                crate::db::each(remote, None, DATABASES_AT_ONCE, |db| vec![report(db, self.yes)])?
            }
        };
        let agreeing = reports.extract_if(.., |it| it["state"] == AGREES).count();
        if self.mend && !self.yes && reports.iter().any(differs) {
            eprintln!("{}\n{WARNING}", records(&json!(reports)));
            ensure!(
                confirm("Replace the lake's rows with the homes'?")?,
                "nothing was changed: to replace the lake's rows with the homes', add --yes"
            );
            // The answer covers only the databases that were shown.
            let shown = reports.extract_if(.., |it| differs(it)).map(|it| table::field(&it, "db"));
            let shown = Vec::from_iter(shown);
            reports.extend(crate::fleet::for_each(remote, &shown, DATABASES_AT_ONCE, |db| {
                report(db, true)
            }));
        }
        let is_left = |it: &&Value| it["state"] != MENDED && it["state"] != AGREES;
        let left = reports.iter().filter(is_left).count();
        remote.show(&json!({"agreeing": agreeing, "databases": reports}), |reply| {
            let sound = format!("The lake agrees with {}.", table::count(agreeing, "database"));
            match reports.is_empty() {
                true => sound,
                false => format!("{}\n{sound}", records(&reply["databases"])),
            }
        })?;
        let advice = if self.mend { "run this again" } else { "--mend mends those that differ" };
        let left_out = table::count(left, "database");
        ensure!(left == 0, "the lake is not known to agree with {left_out}: {advice}");
        Ok(())
    }
}

fn differs(report: &Value) -> bool {
    report["agrees"] == false
}

fn records(reports: &Value) -> String {
    let columns = [
        ("Database", "db"),
        ("Rows the lake lacks", "rows_missing"),
        ("Extra", "rows_extra"),
        ("Changed", "rows_changed"),
        ("Tables", "tables"),
        ("State", "state"),
    ];
    table::records(&columns, reports)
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
