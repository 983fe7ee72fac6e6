//! Management calls and the work that keeps a cluster in shape.
