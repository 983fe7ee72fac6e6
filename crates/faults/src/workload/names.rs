//! A client that creates a database, fills it, moves it and deletes it, and then takes the same name
//! again. Each step goes to another node, which may remember an earlier database of that name.

use super::Workload;
use super::hrana::Stream;
use crate::record::{Answer, Call, NameStep, Outcome};
use rand::prelude::*;
use std::sync::atomic::Ordering::SeqCst;
use tidewater_dev::Client;

const TIMEOUT_SECONDS: u64 = 15;

impl Workload {
    /// Gives the name up after an unknown outcome, which might land on its next database.
    pub(super) fn reuse_a_name(&self, rng: &mut StdRng) {
        let db = format!("{}-brief-{}", self.header.app, self.next_tag());
        let mut is_certain = true;
        while is_certain && self.goes_on() {
            use NameStep::{Create, Delete, Fill, Move, Read};
            for step in [Create, Fill(self.next_tag()), Read, Move, Read, Delete, Read] {
                let region = self.regions.choose(rng).expect("there are regions").clone();
                while self.goes_on() {
                    self.rest(rng, 200);
                    let call = Call::Name { db: db.clone(), step };
                    let send = |client: &Client| take_step(client, &db, step, &region);
                    match self.ask_any(rng, TIMEOUT_SECONDS, call, send) {
                        Err(failure) if failure.code == "OUTCOME_UNKNOWN" => is_certain = false,
                        // A create is also refused while its region is evacuated.
                        Err(it) if it.is_transient() || step == Create && it.code == "CONFLICT" => {
                        }
                        _ => break,
                    }
                }
            }
        }
    }

    pub(super) fn next_tag(&self) -> i64 {
        self.last_tag.fetch_add(1, SeqCst) + 1
    }
}

fn take_step(client: &Client, db: &str, step: NameStep, region: &str) -> Outcome {
    match step {
        NameStep::Create => client.create(db, region, None).map(drop)?,
        NameStep::Fill(tag) => {
            client.script(db, &format!("CREATE TABLE IF NOT EXISTS t AS SELECT {tag} AS tag"))?;
        }
        NameStep::Move => client.move_to(db, region).map(drop)?,
        NameStep::Delete => client.delete(&format!("/v1/databases/{db}")).map(drop)?,
        NameStep::Read => {
            let mut stream = Stream::new(client, db, None);
            return Ok(Answer::RowsAt(stream.query("SELECT tag FROM t")?, stream.lsn()));
        }
    }
    Ok(Answer::Done)
}
