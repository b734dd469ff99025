//! Asking a node, over a new connection, whether it is there and serving.

use std::io;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// Whether the node is serving. A dead node gives an error. A paused one never answers, although its
/// kernel accepts the connection, so the caller must set a deadline.
pub async fn probe(address: &str) -> io::Result<bool> {
    let mut node = TcpStream::connect(address).await?;
    node.write_all(b"GET /readyz HTTP/1.1\r\nHost: lockstep\r\nConnection: close\r\n\r\n").await?;
    let mut status = [0; b"HTTP/1.1 200".len()];
    node.read_exact(&mut status).await?;
    Ok(status.ends_with(b" 200"))
}
