//! One database at a past moment.
