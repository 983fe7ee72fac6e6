//! Versions published one after another, on one database outside the engine.

mod changes;
mod differential;
mod earlier;
mod fleet;
mod forms;
mod rebuilds;
mod retypes;
mod search;
mod stock;
mod tools;
