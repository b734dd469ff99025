//! Ports for a cluster, which no other test takes while its nodes are starting or down.
//!
//! A test cannot hold the ports that its nodes must listen on. So it claims a block of them by
//! holding the *UDP* port with the block's first number, which the kernel grants to one process and
//! takes back however that ends. The Python and browser tests claim the same blocks in the same way.
//! Tests that need only one listener stay below them, and outgoing connections above.

use std::net::{TcpListener, TcpStream, UdpSocket};

const FIRST_PORT: u16 = 20_000;
const BLOCK_PORTS: u16 = 64;
const BLOCKS: u16 = 199;

/// The first port of a block, which is ours until the socket is dropped.
pub fn claim() -> (u16, UdpSocket) {
    let attempt = |_| {
        let first = FIRST_PORT + BLOCK_PORTS * fastrand::u16(..BLOCKS);
        let claim = UdpSocket::bind(("127.0.0.1", first)).ok()?;
        // Listening to find out would be a race: a process that another test is starting holds a
        // copy of every socket for a moment.
        let is_taken = |port| TcpStream::connect(("127.0.0.1", port)).is_ok();
        (!(first..first + BLOCK_PORTS).any(is_taken)).then_some((first, claim))
    };
    (0..1000).find_map(attempt).expect("a free block of ports")
}

pub fn can_listen(port: u16) -> bool {
    TcpListener::bind(("127.0.0.1", port)).is_ok()
}
