//! SQLite on shared connections, with change capture.
