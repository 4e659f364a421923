//! Loopback ports that stay a node's own while it is down.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Result, bail};
use tokio::net::TcpSocket;

/// Below the ephemeral range, so that no outgoing connection takes a dead node's port.
const CANDIDATES: Range<u16> = 20_000..32_000;

/// A TCP port that no other cluster will pick.
///
/// The node itself must bind the TCP port, and lets go of it whenever it is killed. So the claim is
/// the UDP port of the same number, which the kernel grants once and frees when the harness ends.
#[derive(Debug)]
pub struct Port {
    address: SocketAddr,
    _claim: UdpSocket,
}

impl Port {
    /// Claims a free port.
    pub fn reserve() -> Result<Port> {
        for _ in CANDIDATES {
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(CANDIDATES)));
            let Ok(claim) = UdpSocket::bind(address) else { continue };
            let probe = TcpSocket::new_v4()?;
            probe.set_reuseaddr(true)?;
            if probe.bind(address).is_ok() {
                return Ok(Port { address, _claim: claim });
            }
        }
        bail!("no loopback port in {CANDIDATES:?} is free")
    }

    /// The address to listen on.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
