//! Asking a node, over a new connection, whether it is there and serving.

use std::io;

use lockstep_model::Topology;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// `None` unless the node is serving. If it is, gives the partitions and lanes that it knows to be active.
///
/// A dead node gives an error. A paused one never answers, although its kernel accepts the connection, so the
/// caller must set a deadline.
pub async fn probe(address: &str) -> io::Result<Option<Topology>> {
    let mut node = TcpStream::connect(address).await?;
    node.write_all(b"GET /readyz HTTP/1.1\r\nHost: lockstep\r\nConnection: close\r\n\r\n").await?;
    let mut reply = String::new();
    if node.read_to_string(&mut reply).await? == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let number = |header| reply.lines().find_map(|line| line.strip_prefix(header)?.parse().ok());
    let size = number("lockstep-partitions: ").zip(number("lockstep-lanes: "));
    Ok(size.map(|(partitions, lanes)| Topology { partitions, lanes }))
}
