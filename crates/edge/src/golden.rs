use crate::checkpoint::Checkpoint;
use crate::entry::{self, Item};
use crate::ledger::Ledger;
use crate::packs::Pack;
use crate::state::{Database, Gone, State};
use tidewater_formats::stored::{CHECKPOINT, ENTRY, LEDGER, SPOOL};
use tidewater_golden::{Golden, inner, message, stored};
use tidewater_model::home::{GroupCall, GroupReply, NodeCall, NodeStatus, Refusal};
use tidewater_model::record::Record;
use tidewater_model::shipping::{Receipt, Shipment};
use tidewater_replication::LogId;

#[test]
fn log_items() {
    let decode = |format, bytes: &'static [u8]| -> Result<Item<'static>, String> {
        let bytes = entry::in_current_format(format, bytes.into()).map_err(|it| it.to_string())?;
        entry::items(bytes.to_vec().leak()).next().unwrap().map_err(|it| it.to_string())
    };
    Golden { name: "item", version: ENTRY.version, encode: &Item::to_vec, decode: &decode }.check();
}

#[test]
fn a_group_s_files() {
    stored::<(Checkpoint, Ledger, Vec<Pack>)>("checkpoint", CHECKPOINT);
    inner::<(State, Vec<LogId>)>("checkpoint-state", CHECKPOINT.version);
    inner::<Database>("ledger-database", LEDGER.version);
    inner::<Gone>("ledger-gone", LEDGER.version);
    stored::<Vec<(u64, Record)>>("spool", SPOOL);
}

#[test]
fn messages() {
    message::<GroupCall>("group-call");
    message::<Result<GroupReply, Refusal>>("group-reply");
    message::<NodeCall>("node-call");
    message::<tidewater_model::Result<NodeStatus>>("node-status");
    message::<crate::PeerMessage>("edge");
    message::<tidewater_model::sql::PastRequest>("past");
    message::<Shipment>("shipment");
    message::<Receipt>("receipt");
}
