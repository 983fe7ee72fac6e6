//! Tokens and their scopes.
