//! SQL across databases.
