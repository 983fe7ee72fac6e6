//! Management calls, and the work that keeps a cluster in shape.
//!
//! A call first writes what it means to do in the catalog, then does it in steps that are safe to
//! repeat. Whichever node leads the catalog is the [`driver`]: it finishes what others left undone,
//! and runs the long jobs. Nothing rests on there being only one driver.

mod apps;
mod balance;
mod checkup;
mod clock;
mod counting;
mod create;
mod databases;
mod distances;
mod driver;
mod dry_run;
mod earlier;
mod effort;
mod erasure;
mod evacuation;
mod finalize;
mod floors;
mod gauges;
mod groups;
mod http;
mod ids;
mod layout;
mod leases;
mod links;
mod loading;
mod looks;
mod losses;
mod merge;
mod moves;
mod nodes;
mod packet_loss;
mod peers;
mod placement;
mod purges;
mod python;
mod reach;
mod ready;
mod release_notes;
mod repair;
mod reseed;
mod residency;
mod retired;
mod rollout;
mod settings;
mod several;
mod shortages;
mod spreading;
mod stages;
mod status;
mod stopping;
mod survey;
mod targets;
mod vouching;
mod write_off;
mod written_additions;

pub use create::Wanted;
pub use databases::Described;
pub use http::{Body, Segments};
pub use leases::LeaseNote;
pub use loading::Reservation;
pub use looks::Asked;
pub use losses::Fate;
pub use merge::{AuditRow, DeletedDatabase};
pub use purges::{EdgePurge, Place};
pub use reseed::Listing;
pub use residency::last_homes;
pub use several::{GROUPS_AT_ONCE, several_at_once};

/// The decisions on where groups and databases go. They do no I/O, so the simulation runs them too.
pub mod placing {
    pub use crate::balance::{Balancer, Shift, choose};
    pub use crate::distances::Distances;
    pub use crate::layout::{GroupEntry, GroupState, Layout, Node, NodeState};
    pub use crate::placement::{Change, Placement};
    pub use crate::survey::{LeaderReport, Survey};
}

use std::sync::{Arc, OnceLock};
use tidewater_catalog::batch::{Batcher, batcher};
use tidewater_catalog::{Catalog, Router};
use tidewater_net::Net;

/// How many apps' versions a node keeps in memory. Others are read from the catalog again.
const CACHED_APPS: usize = 256;

/// One node's part in managing the cluster. Clones share it.
#[derive(Clone)]
pub struct Control(Arc<Shared>);

struct Shared {
    router: Router,
    loops: u16,
    effort: effort::Effort,
    creates: Batcher<Wanted, create::Outcome>,
    /// Takes the ids of databases that their homes have made.
    made: Batcher<Vec<tidewater_model::DbId>, ()>,
    versions: quick_cache::sync::Cache<String, tidewater_schema::App>,
    driver: driver::Signals,
    read_lake: OnceLock<checkup::LakeReader>,
    head_version: OnceLock<finalize::HeadVersion>,
    spread_erasure: OnceLock<erasure::Spreader>,
    erasure_looks: looks::Looks,
    readiness: ready::Readiness,
    shortages: shortages::Shortages,
    crashes: OnceLock<&'static [String]>,
    catalog_mark: parking_lot::Mutex<tidewater_model::Timestamp>,
    recent_marks: parking_lot::Mutex<
        std::collections::BTreeMap<tidewater_model::GroupId, tidewater_model::Timestamp>,
    >,
    /// Each group's, from the layouts that this node has read.
    regions: parking_lot::Mutex<std::collections::BTreeMap<tidewater_model::GroupId, String>>,
}

impl Control {
    /// `loops` is how many this node has, if it is an edge.
    pub fn start(router: Router, loops: u16) -> Self {
        let ((creates, batches), (made, notes)) = (batcher(), batcher());
        let versions = quick_cache::sync::Cache::new(CACHED_APPS);
        let (driver, read_lake, readiness, crashes, catalog_mark) = Default::default();
        let control = Self(Arc::new(Shared {
            router,
            loops,
            effort: Default::default(),
            creates,
            made,
            versions,
            driver,
            read_lake,
            readiness,
            shortages: Default::default(),
            crashes,
            catalog_mark,
            recent_marks: Default::default(),
            regions: Default::default(),
            head_version: OnceLock::new(),
            spread_erasure: OnceLock::new(),
            erasure_looks: Default::default(),
        }));
        control.serve_creates(batches, notes);
        control.serve_peers();
        tokio::spawn(control.clone().drive_when_leading());
        tokio::spawn(control.clone().keep_learning_nodes());
        tokio::spawn(control.clone().keep_learning_voters());
        tokio::spawn(control.clone().keep_comparing_reach());
        tokio::spawn(control.clone().read_marks());
        tokio::spawn(control.clone().keep_leaving_marks());
        tokio::spawn(control.clone().keep_comparing_settings());
        tokio::spawn(control.clone().keep_removing_retired());
        tokio::spawn(control.clone().keep_own_gauges());
        tokio::spawn(control.clone().keep_noting_shortages());
        tokio::spawn(control.clone().keep_counting_outages());
        control
    }

    pub fn router(&self) -> &Router {
        &self.0.router
    }

    fn net(&self) -> &Net {
        self.0.router.net()
    }

    fn catalog(&self) -> Catalog<'_> {
        self.0.router.catalog()
    }
}
