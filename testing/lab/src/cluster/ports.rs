//! Loopback ports that stay a node's own while it is down.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use anyhow::{Result, bail};
use tokio::net::TcpSocket;

const CANDIDATES: u16 = 12_000;
const FIRST_UNPRIVILEGED: u16 = 1024;
/// No common system starts its ephemeral range below this unless it is told to.
const USUAL_END: u16 = 32_000;

/// Below the ephemeral range, so that no outgoing connection takes the port of a node that is down
/// or has yet to start. `TEST_PORTS=FIRST-LAST` names other ports, for a machine that is shared.
fn candidates() -> Range<u16> {
    if let Ok(given) = std::env::var("TEST_PORTS") {
        let ends = given.split_once('-').map(|(first, last)| (first.parse(), last.parse::<u16>()));
        let Some((Ok(first), Ok(last))) = ends else { panic!("TEST_PORTS looks like 23000-23999") };
        return first..last.saturating_add(1);
    }
    let ephemeral = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok();
    let first_ephemeral = ephemeral.and_then(|range| range.split_whitespace().next()?.parse().ok());
    let leaves_room = |&first: &u16| first >= FIRST_UNPRIVILEGED + CANDIDATES;
    let end = first_ephemeral.filter(leaves_room).unwrap_or(USUAL_END).min(USUAL_END);
    end - CANDIDATES..end
}

/// A TCP port that no other cluster will pick.
///
/// The node itself must bind the TCP port, and releases it whenever it is killed. So the claim is
/// the UDP port of the same number, which the kernel grants once and frees when the harness ends.
#[derive(Debug)]
pub struct Port {
    address: SocketAddr,
    _claim: UdpSocket,
}

impl Port {
    /// Claims a free port.
    pub fn reserve() -> Result<Port> {
        let candidates = candidates();
        for _ in 0..CANDIDATES {
            let port = rand::random_range(candidates.clone());
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            let Ok(claim) = UdpSocket::bind(address) else { continue };
            let probe = TcpSocket::new_v4()?;
            probe.set_reuseaddr(true)?;
            if probe.bind(address).is_ok() {
                return Ok(Port { address, _claim: claim });
            }
        }
        bail!("no loopback port in {candidates:?} is free")
    }

    /// The address to listen on.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
