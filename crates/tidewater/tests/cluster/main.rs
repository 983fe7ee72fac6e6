//! Tests that start real clusters and use them as clients do.

mod analysts;
mod capture;
mod catalog;
mod chinook;
mod clients;
mod commands;
mod dev;
mod evacuation;
mod faults;
mod fixture;
mod front_door;
mod history;
mod homes;
mod lake;
mod large_upgrades;
mod main_job;
mod nodes;
mod openapi;
mod paths;
mod plain;
mod schemas;
mod support;
mod tallies;
mod tokens;
mod websocket;
mod write_off;
