//! How a request ended, and what its client is told.

use super::commit::{Place, Prepared};
use super::ground::Ground;
use crate::env::Reply;
use crate::pages::{Fault, View};
use tidewater_engine::{Done, Outcome, Rewrite, Transaction};
use tidewater_model::home::GroupReply;
use tidewater_model::sql::SqlReply;
use tidewater_model::{Code, Error, Position};
use tidewater_replication::Disk;

/// How a request on another thread ended.
pub enum Ran {
    Done(Done, Option<Prepared>),
    /// A large transaction has committed, on this view.
    Rewrote(Done, Box<Rewrite>, View),
    NotDone(Outcome),
    Faulted(Fault),
}

impl Ran {
    pub fn new(
        disk: &dyn Disk,
        outcome: Outcome,
        fault: Option<Fault>,
        ground: Ground,
        place: Place,
    ) -> Self {
        match (outcome, fault) {
            (_, Some(fault)) => Self::Faulted(fault),
            (Outcome::Done(mut done), None) => {
                let Ground::Newest(view) = ground else {
                    return match (&done.commit, &done.rewrite) {
                        (None, None) => Self::Done(done, None),
                        _ => Self::Faulted(Fault::Overtaken),
                    };
                };
                if let Some(rewrite) = done.rewrite.take() {
                    return Self::Rewrote(done, rewrite, view);
                }
                match done.commit.take().map(|c| place.prepare(disk, view, &c)).transpose() {
                    Ok(prepared) => Self::Done(done, prepared),
                    Err(fault) => Self::Faulted(fault),
                }
            }
            (other, None) => Self::NotDone(other),
        }
    }

    /// Whether it left a transaction open that it began itself.
    pub fn has_begun_anew(&self) -> bool {
        let (Self::Done(done, _) | Self::Rewrote(done, ..)) = self else { return false };
        done.transaction.as_ref().is_some_and(Transaction::is_new)
    }

    /// Ends a transaction that it left open and that may write. What it committed stays. Its session
    /// still names that transaction, so the client's next request is told that it has ended.
    pub fn roll_back_writer(&mut self) {
        if let Self::Done(done, _) | Self::Rewrote(done, ..) = self {
            done.transaction.take_if(|open| !open.is_read_only());
        }
    }
}

/// The reply to a request that ended with its database at `position`.
pub fn sql_reply(Done { results, session, repeats, .. }: Done, position: Position) -> Reply {
    Ok(GroupReply::Sql(SqlReply { results, session, position: repeats.unwrap_or(position) }))
}

pub fn rolled_back(fault: &Fault) -> Error {
    Code::Conflict.error(format!("the transaction was rolled back, as {fault}: run it again"))
}
