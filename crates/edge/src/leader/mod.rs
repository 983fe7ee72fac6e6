//! What a leader keeps for one term, in parts that own their state.
//!
//! No part knows of [`Home`](crate::home::Home), which takes each call through them. A part that
//! holds work for later hands it back when it is due, and never runs it.

mod apps;
mod asking;
mod call;
mod comparisons;
mod deadlines;
mod delivery;
mod held;
mod loads;
mod locks;
mod log;
mod open;
mod parked;
mod previews;
mod quota;
mod rates;
mod rewrites;
mod rifts;
mod shipper;
mod spared;
mod staging;
mod sweep;
mod turns;
mod vouching;
mod watches;

pub use apps::ProposedApps;
pub use asking::Asking;
pub use call::{Began, Call, LONGEST_WAIT, count_shed};
pub use comparisons::{Comparisons, followed, still_due};
pub use deadlines::Deadlines;
pub use delivery::{Delivery, Due, UpgradeFailure};
pub use held::Held;
pub use loads::Loads;
pub use locks::{Key, Latest, Lock, Locks, UpgradeTry};
pub use log::{Log, Ticket};
pub use open::{Open, Snapshot};
pub use parked::{Deferred, Parked};
pub use previews::{Found, Preview, PreviewKey, Previews, WantedPreview};
pub use quota::Quota;
pub use rewrites::{LargeWrite, NextTry, PUT_OFF, Rewrites, Try, is_put_off};
pub use rifts::{Rifts, Screened};
pub use shipper::{Gathered, Shipper, cost, since_tick};
pub use spared::Sparing;
pub use staging::{CommitKind, Ready, Staging};
pub use sweep::{SWEEP_QUOTA, Sweep};
pub use turns::{Turn, Turns, Want};
pub use watches::{NewsDue, Watches};
