//! Versions published one after another, on one database outside the engine.

mod bursts;
mod changes;
mod contractions;
mod differential;
mod earlier;
mod fleet;
mod forms;
mod formulas;
mod in_step;
mod laws;
mod locks;
mod moves;
mod old_clients;
mod own;
mod rebuilds;
mod refusals;
mod retypes;
mod rowids;
mod saves;
mod search;
mod stock;
mod tools;
mod views;
mod withdrawals;
