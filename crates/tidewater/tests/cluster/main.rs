//! Tests that start real clusters and use them as clients do.

mod schemas;
mod homes;
mod support;
