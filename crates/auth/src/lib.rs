//! Tokens: EdDSA JWTs, the keys that sign them, and what each lets its bearer do.
//!
//! Every door calls [`Authority::verify`] for the caller's [`Grant`], then asks the grant for what
//! it needs. No error, log line or `Debug` output holds a token or a key.

mod authority;
mod grant;
mod id;
mod keys;
mod life;
mod proof;
mod revoked;

pub use authority::{Authority, Recalled};
pub use grant::{Grant, MayBeRevoked, Scope};
pub use id::TokenId;
pub use keys::{baton_key, generate_keys, retire_old_keys, rotate_keys};
pub use life::Life;
pub use proof::{check_vouch, sign_vouch};
pub use revoked::Revocation;
