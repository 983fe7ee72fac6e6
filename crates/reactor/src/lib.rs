//! What the parts of an edge's loop share. A loop is one thread that waits for all its sockets at
//! once, and then runs whatever has arrived to its end.

mod front;
mod poller;
mod wire;

pub use front::{Front, FrontCall, HomeCall, Outcome, Ticket};
pub use poller::{Bell, Mail, Mailbox, Owner, Poller, Ready, Sockets};
pub use wire::{Received, Wire};
