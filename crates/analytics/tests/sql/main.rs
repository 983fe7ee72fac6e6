//! SQL across databases, against real lake nodes in one process.

mod answers;
mod comparisons;
mod declared;
mod dialect;
mod differential;
mod joins;
mod lab;
mod large;
mod limits;
mod local_times;
mod memory;
mod mixed;
mod pruning;
mod refusals;
mod repeatable;
mod subqueries;
mod tables;

use lab::{Analyst, Lab};

const PLENTY: usize = 1 << 30;

async fn lab_with(tables: Vec<tidewater_model::schema::Table>) -> (Lab, Analyst) {
    let lab = Lab::start(1, tables).await;
    let analyst = lab.analyst(0, 3, PLENTY, false);
    (lab, analyst)
}
