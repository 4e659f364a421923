//! Proof that a refusal has come through no proxy.
//!
//! A proxy may send a request twice, and pass on only the second answer. The first may have been
//! stored. So a replica's refusal names the TCP connection on which the request came. If that is the
//! client's own, nothing in between has repeated the request.

use std::net::SocketAddr;

use sha2::{Digest, Sha256};

/// The header of a failed write that has the [`connection_id`].
pub const CONNECTION_HEADER: &str = "tidemark-connection";

/// Names a TCP connection by its two ends. It is a hash, so that a refusal does not show the
/// addresses behind a proxy.
pub fn connection_id(client: SocketAddr, server: SocketAddr) -> String {
    let ends = [client, server].map(|end| format!("{} {}", end.ip().to_canonical(), end.port()));
    Sha256::digest(ends.join(" ")).iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_listens_on_ipv6_names_an_ipv4_connection_as_its_client_does() {
        let id = |client: &str, server: &str| {
            connection_id(client.parse().unwrap(), server.parse().unwrap())
        };
        let by_client = id("10.0.0.1:5000", "10.0.0.2:7400");
        assert_eq!(by_client, id("[::ffff:10.0.0.1]:5000", "[::ffff:10.0.0.2]:7400"));
        assert_ne!(by_client, id("10.0.0.1:5000", "10.0.0.3:7400"));
    }
}
