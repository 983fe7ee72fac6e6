//! Runs an operator's statements on a database whose upgrade has failed, or says what they would bring.

use crate::Control;
use crate::databases::Entry;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_catalog::{Forward, Timeouts};
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply};
use tidewater_model::sql::{Command, Session, SqlRequest};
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
        let version = self.version_to_mend_in(entry.app.as_deref(), &info).await?;
        let request = |sql: String, session, close| {
            let commands = vec![Command::Sequence(sql)];
            SqlRequest { commands, version, session, close, ..SqlRequest::default() }
        };
        if !dry_run {
            let run = async |request| -> Result<Session> {
                let ran =
                    self.router().sql(name, Some(entry.db), request, Forward::Allowed).await?;
                ran.reply.results.into_iter().try_for_each(|result| result.map(drop))?;
                Ok(ran.reply.session)
            };
            // An upgrade may be under way, or start at this request. None can while it has the lock.
            let session = run(request("BEGIN IMMEDIATE".into(), Session::default(), false)).await?;
            if let Err(refusal) = self.check_still_failed(&entry, &info).await {
                drop(run(request("ROLLBACK".into(), session, true)).await);
                return Err(refusal);
            }
            run(request(format!("{sql}\n; COMMIT"), session, true)).await?;
            let described = self.describe_entry(&entry).await.map_err(|error| {
                Code::OutcomeUnknown.error(format!("the statements ran, but then: {error}"))
            });
            return Ok(json!(described?));
        }
        let request =
            request(format!("BEGIN IMMEDIATE; {sql}\n; COMMIT"), Session::default(), true);
        let call = GroupCall::TryRepair(entry.db, request.into());
        let (reply, _) = self.router().call_home(&mut home, call, Timeouts::SQL).await?;
        self.check_still_failed(&entry, &info).await?;
        match reply {
            GroupReply::Trials(mut trials) => match trials.remove(0) {
                Ok(trial) => Ok(json!(trial)),
                Err(untried) => Err(Code::Unavailable.error(untried.reason)),
            },
            _ => unreachable!("a repair is answered with its trial"),
        }
    }

    /// The statements are meant for the rows as they were before the upgrade.
    async fn check_still_failed(&self, entry: &Entry, was: &DatabaseInfo) -> Result<()> {
        let (_, now, _) = self.ask_home(entry).await?;
        if now.version == was.version && now.failed_upgrade.is_some() {
            return Ok(());
        }
        Err(Code::Conflict.error(format!(
            "{} has got past its failed upgrade meanwhile, and is on version {}, so nothing was run",
            now.name, now.version
        )))
    }
}
