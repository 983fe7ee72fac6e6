//! The ways in which the app's traffic can be sent to Tidewater.

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum ClientKind {
    /// As stock clients do: over HTTP/1.1, to any edge
    Stock,
    /// As the npm package does where WebSockets don't pass: JSON over HTTP/2, to each database's leader
    Http2,
    /// As the npm package's `fetch` does: JSON over the direct protocol
    Fetch,
    /// As the npm package's `createClient` does: statements and rows over the direct protocol
    #[default]
    Direct,
}
