//! Laying out a whole cluster on one machine's loopback, for `tidewater dev` and for tests.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{Ipv4Addr, TcpListener};
use std::{io, path::Path};
use tidewater_model::NodeId;
use tidewater_model::config::{ClusterConfig, DevConfig, NodeConfig, Role};

/// Below the ports that the kernel gives to outgoing connections, which could otherwise take a
/// dead node's port before it is started again.
const PORTS: std::ops::Range<u16> = 10_000..16_360;
const BLOCK: u16 = 40;

/// Free ports, kept from other clusters for as long as this lives.
///
/// Ports come in blocks, and listening on a block's first port claims the rest. A block with any
/// port in use is passed over: nodes that were started by hand may want the others at any moment.
pub struct Ports {
    claims: Vec<TcpListener>,
    free: Vec<u16>,
    blocks: Box<dyn Iterator<Item = u16> + Send + Sync>,
}

impl Ports {
    /// The same folder gets the same ports again, as long as they are free.
    pub fn for_folder(folder: &Path) -> Self {
        let count = PORTS.len() / usize::from(BLOCK);
        let first =
            BuildHasherDefault::<DefaultHasher>::default().hash_one(folder) as usize % count;
        let blocks = PORTS.step_by(BLOCK.into()).cycle().skip(first).take(count);
        Self { claims: Vec::new(), free: Vec::new(), blocks: Box::new(blocks) }
    }

    /// A node with the given name, role and region, on ports of its own.
    pub fn node(
        &mut self,
        folder: &Path,
        id: NodeId,
        (name, role, region): (String, Role, &str),
    ) -> io::Result<NodeConfig> {
        Ok(NodeConfig {
            id,
            role,
            region: region.into(),
            host: Ipv4Addr::LOCALHOST.to_string(),
            zone: None,
            bind: None,
            url: None,
            port: self.take()?,
            peer_port: self.take()?,
            postgres_port: (role == Role::Lake).then(|| self.take()).transpose()?,
            dir: folder.join(&name),
            name,
        })
    }

    pub fn take(&mut self) -> io::Result<u16> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        loop {
            if let Some(port) = self.free.pop() {
                return Ok(port);
            }
            let first = self.blocks.next().ok_or_else(|| io::Error::other("no free ports"))?;
            let rest = first + 1..first + BLOCK;
            if let Ok(claim) = bind(first)
                && rest.clone().all(|port| bind(port).is_ok())
            {
                self.claims.push(claim);
                self.free = rest.rev().collect();
            }
        }
    }
}

/// A `dev` cluster in `folder` with the given names, roles and regions, numbered from 1.
pub fn cluster<'a>(
    folder: &Path,
    nodes: impl IntoIterator<Item = (String, Role, &'a str)>,
) -> io::Result<(ClusterConfig, Ports)> {
    let mut ports = Ports::for_folder(folder);
    let configs = (1..).zip(nodes).map(|(id, node)| ports.node(folder, NodeId(id), node));
    let configs = configs.collect::<io::Result<_>>()?;
    let dev = DevConfig { auth: false, cuts: folder.join("cuts.json") };
    Ok((ClusterConfig::of_nodes(configs, folder.join("keys"), Some(dev)), ports))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_in_which_an_unclaimed_node_listens_is_passed_over() {
        let folder = tempfile::tempdir().unwrap();
        let mut earlier = Ports::for_folder(folder.path());
        let port = earlier.take().unwrap();
        let _node = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        drop(earlier);
        assert_ne!(Ports::for_folder(folder.path()).take().unwrap() / BLOCK, port / BLOCK);
    }
}
