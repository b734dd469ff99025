//! Asking a node, over a new connection, whether it is there and serving.

use std::io;

use lockstep_model::Topology;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// A dead node gives an error. A paused one never answers, although its kernel accepts the connection, so the
/// caller must set a deadline.
async fn ask(address: &str) -> io::Result<String> {
    let mut node = TcpStream::connect(address).await?;
    node.write_all(b"GET /readyz HTTP/1.1\r\nHost: lockstep\r\nUser-Agent: lockstep\r\nConnection: close\r\n\r\n").await?;
    let mut reply = String::new();
    if node.read_to_string(&mut reply).await? == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(reply)
}

pub async fn is_serving(address: &str) -> io::Result<bool> {
    Ok(ask(address).await?.starts_with("HTTP/1.1 200"))
}

/// `None` unless the node is serving. If it is, gives the partitions and lanes that it knows to be active.
pub async fn probe(address: &str) -> io::Result<Option<Topology>> {
    let reply = ask(address).await?;
    let number = |header| reply.lines().find_map(|line| line.strip_prefix(header)?.parse().ok());
    let size = number("lockstep-partitions: ").zip(number("lockstep-lanes: "));
    Ok(size.map(|(partitions, lanes)| Topology { partitions, lanes }))
}
