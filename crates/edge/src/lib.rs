//! Homes: serving, moving and shipping databases.
