//! `POST /v1/history/DB/verify` with `{"mend"?: true}`, which needs an admin's token.
//!
//! Compares a database's rows at its home with the lake's, at one LSN, while clients carry on. To mend,
//! the home logs the rows that differ as an ordinary write, so earlier moments keep their answers.

mod earlier;
mod findings;

use crate::pages::Reader;
use crate::reseed::home::{HomeCopy, app_in};
use crate::reseed::rows::Sides;
use crate::{History, Shared, wait};
use axum::Json;
use axum::extract::State;
use findings::{Findings, Report};
use serde::Deserialize;
use std::convert::Infallible;
use std::time::Duration;
use tidewater_control::{Body, Control, Segments};
use tidewater_engine::Context;
use tidewater_lake::Database;
use tidewater_model::home::{DatabaseInfo, GroupReply};
use tidewater_model::mend::{Compare, ComparisonId, Mend, Mended, Mends};
use tidewater_model::schema::Schema;
use tidewater_model::{Code, GroupId, Moment, Position, Result};

/// How often a database that moves on under a comparison is tried, and how soon again.
const TRIES: (usize, Duration) = (4, Duration::from_millis(250));
/// A try that has mended something before it failed counts for less.
const TRIES_THAT_MEND: usize = 256;
/// How many times the lake is waited for, a few seconds each, to have the record that is compared.
const WAITS_FOR_THE_LAKE: usize = 6;
const GO_ON_EVERY: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Options {
    #[serde(default)]
    mend: bool,
}

pub(crate) async fn post(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Body(Options { mend }): Body<Options>,
) -> Result<Json<Report>> {
    history.verify(&name, mend).await.map(Json)
}

/// One comparison, as the home's leader knows it.
#[derive(Clone, Copy)]
struct Loan {
    group: GroupId,
    id: ComparisonId,
}

impl Loan {
    /// A large database takes longer to read than the home waits.
    async fn keep(self, control: &Control) -> Infallible {
        loop {
            tokio::time::sleep(GO_ON_EVERY).await;
            _ = control.mend(self.group, Mend::Compare(self.id, Compare::GoOn)).await;
        }
    }

    fn call(self, shared: &Shared, step: Compare) -> Result<GroupReply> {
        wait(shared.control.mend(self.group, Mend::Compare(self.id, step)))
    }

    /// Returns the database's position once the home has logged those that are still due.
    fn mend(self, shared: &Shared, mends: Mends) -> Result<Position> {
        match self.call(shared, Compare::Mend(mends))? {
            GroupReply::Mended(Mended::Logged(position)) => Ok(position),
            other => unreachable!("{other:?} in reply to Mend"),
        }
    }
}

impl History {
    /// What an interrupted try has mended counts towards the next one's report.
    async fn verify(&self, name: &str, mends: bool) -> Result<Report> {
        let (mut report, mut spent) = (Report::default(), 0);
        loop {
            let (group, info) = self.0.control.find_at_home(name).await?;
            let (loan, before) =
                (Loan { group, id: ComparisonId(rand::random()) }, report.mended_to);
            let work = move |shared: &Shared| {
                let outcome = compare(shared, loan, info, mends, &mut report);
                _ = loan.call(shared, Compare::End);
                Ok((report, outcome))
            };
            let outcome;
            (report, outcome) = tokio::select! {
                done = self.on_tool_thread(work) => done?,
                never = loan.keep(&self.0.control) => match never {},
            };
            spent += if report.mended_to == before { TRIES_THAT_MEND / TRIES.0 } else { 1 };
            match outcome {
                Ok(()) => return Ok(report),
                Err(error) if error.code == Code::Conflict && spent < TRIES_THAT_MEND => {
                    tokio::time::sleep(TRIES.1).await;
                }
                Err(error) if report.mended_to.is_none() => return Err(error),
                Err(error) => {
                    let message = format!("some rows were mended, so run this again: {error}");
                    return Err(Code::OutcomeUnknown.error(message));
                }
            }
        }
    }
}

fn compare(
    shared: &Shared,
    loan: Loan,
    info: DatabaseInfo,
    mends: bool,
    report: &mut Report,
) -> Result<()> {
    let GroupReply::Mended(Mended::Lent { position, version }) =
        loan.call(shared, Compare::Begin(info.db))?
    else {
        unreachable!("Begin is answered with a position")
    };
    let info = DatabaseInfo { position, version, ..info };
    let pages = |first| Mend::Compare(loan.id, Compare::Pages(first));
    let home = &HomeCopy::fetch_by(shared, loan.group, &info, pages)?;
    let (app, in_lake) = (app_in(shared, loan.group, &info)?, in_lake(shared, &info)?);
    report.begin(&info);
    if !has_the_same_own_schema(shared, &home.database, &in_lake)? {
        report.own_schema_differs = true;
        if mends && report.mended_to.is_some() {
            return Err(Code::Unavailable.error("the lake still has another own schema for it"));
        } else if mends {
            let own_schema = home.database.own_schema.clone();
            report.mended_to = Some(loan.mend(shared, Mends { own_schema, ..Mends::default() })?);
            // The home follows no write beyond a change of schema.
            return Err(Code::Conflict.error("its own schema was mended, and its rows come next"));
        }
    }
    let sides =
        Sides { shared, lake: &shared.lake, app: app.as_ref(), home, in_lake: Some(&in_lake) };
    let send = |changes| loan.mend(shared, Mends { changes, own_schema: None });
    let mut findings = Findings::new(report, mends.then_some(&send));
    sides.compare_one_history(&mut findings)?;
    findings.finish()
}

fn in_lake(shared: &Shared, info: &DatabaseInfo) -> Result<Database> {
    let at = Some(Moment::Record { lsn: info.position.lsn, db: None });
    let read = || wait(shared.lake.database(info.db, at));
    let is_late = |found: &Result<_>| found.as_ref().is_err_and(|it| it.code == Code::NotYet);
    let found = (1..WAITS_FOR_THE_LAKE).map(|_| read()).find(|found| !is_late(found));
    let found = match found.unwrap_or_else(read) {
        // Retention may have passed that record, but never a database's live rows.
        Err(error) if error.code == Code::PastRetention => {
            let newest = wait(shared.lake.database(info.db, None))?;
            let has_moved_on =
                || Code::Conflict.error(format!("{} was written meanwhile", info.name));
            Some(newest.filter(|it| it.position() == info.position).ok_or_else(has_moved_on)?)
        }
        found => found?,
    };
    found.filter(|it| (it.position(), it.version) == (info.position, info.version)).ok_or_else(
        || {
            Code::Unavailable.error(format!(
                "the lake has another record than {} has at {}: see `tidewater status`",
                info.name, info.position
            ))
        },
    )
}

/// A database that is made from an image logs no own schema, though the image may have one. The lake's
/// copies of it start from that image too.
fn has_the_same_own_schema(shared: &Shared, home: &Database, in_lake: &Database) -> Result<bool> {
    let at_home = outline(home.own_schema.as_deref());
    let is_logged = at_home == outline(in_lake.own_schema.as_deref());
    if is_logged || in_lake.own_schema.is_some() {
        return Ok(is_logged);
    }
    let new = shared.live_release(in_lake.app, in_lake.version)?.new_database(shared)?;
    let of_new = shared.engine.own_schema(Context::new(&mut Reader::new(&new), None))?;
    Ok(at_home == outline(Some(&of_new)))
}

/// What rows are read by, and what a copy is made from. Versions of Tidewater may describe the rest
/// in other ways.
fn outline(own: Option<&Schema>) -> impl PartialEq + use<> {
    let tables = own.iter().flat_map(|own| &own.tables).map(|table| {
        let columns = Vec::from_iter(table.columns.iter().map(|column| column.id));
        (table.id, table.sql.clone(), columns)
    });
    let objects = own.iter().flat_map(|own| &own.objects).map(|object| object.sql.clone());
    let objects = std::collections::BTreeSet::from_iter(objects);
    (std::collections::BTreeSet::from_iter(tables), objects)
}
