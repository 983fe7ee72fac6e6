//! Tests that start real clusters and use them as clients do.

mod schemas;
mod homes;
mod catalog;
mod commands;
mod evacuation;
mod nodes;
mod openapi;
mod capture;
mod chinook;
mod history;
mod plain;
mod support;
mod tallies;
mod clients;
mod front_door;
mod tokens;
