//! How 0.3.0 and 0.3.1 greet. No later node talks to them, but `status` says who they are.

frozen! {
    struct Greeting { protocol: u32, cluster: u64, folder: Option<String>, from: u32 }
}

/// The id of its cluster, and of the node that sent it.
pub fn greeter(greeting: &[u8]) -> Option<(u64, u32)> {
    let Greeting { protocol, cluster, from, .. } = postcard::from_bytes(greeting).ok()?;
    matches!(protocol, 3 | 4).then_some((cluster, from))
}
