//! Tests that start real clusters and use them as clients do.

mod capture;
mod catalog;
mod chinook;
mod commands;
mod evacuation;
mod history;
mod homes;
mod nodes;
mod openapi;
mod plain;
mod schemas;
mod dev;
mod main_job;
mod analysts;
mod support;
mod tallies;
mod clients;
mod front_door;
mod tokens;
mod lake;
