//! The HTTP front door of every node.
