//! Runs an operator's statements on a database whose upgrade has failed, or says what they would bring.

use crate::Control;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_catalog::{Forward, Timeouts};
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_model::{Code, Result};

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Repair {
    sql: String,
    #[serde(default)]
    dry_run: bool,
}

impl Control {
    /// Gives the database just after the write, which prompts another try. A dry run gives a trial.
    pub(crate) async fn repair(
        &self,
        name: &str,
        Repair { sql, dry_run }: Repair,
    ) -> Result<Value> {
        let entry = self.entry(name).await?;
        let (mut home, info, _) = self.ask_home(&entry).await?;
        if info.failed_upgrade.is_none() {
            return Err(Code::Conflict.error(match info.app {
                Some(_) => format!("{name} has no failed upgrade, so nothing was run"),
                None => format!("{name} has no app, so it has no upgrade to mend"),
            }));
        }
        let commands = vec![Command::Sequence(format!("BEGIN IMMEDIATE; {sql}\n; COMMIT"))];
        let version = self.version_to_mend_in(entry.app.as_deref(), &info).await?;
        let request = SqlRequest { commands, version, close: true, ..SqlRequest::default() };
        if !dry_run {
            let ran = self.router().sql(name, Some(entry.db), request, Forward::Allowed).await?;
            ran.reply.results.into_iter().try_for_each(|result| result.map(drop))?;
            let described = self.describe_entry(&entry).await.map_err(|error| {
                Code::OutcomeUnknown.error(format!("the statements ran, but then: {error}"))
            });
            return Ok(json!(described?));
        }
        let call = GroupCall::TryRepair(entry.db, request.into());
        match self.router().call_home(&mut home, call, Timeouts::SQL).await?.0 {
            GroupReply::Trials(mut trials) => match trials.remove(0) {
                Ok(trial) => Ok(json!(trial)),
                Err(untried) => Err(Code::Unavailable.error(untried.reason)),
            },
            _ => unreachable!("a repair is answered with its trial"),
        }
    }
}
