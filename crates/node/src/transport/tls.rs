//! TLS on a peer's socket, at no cost in system calls: still one read and one write a turn.
//!
//! The socket is read here and not by rustls, which would take it 4 KiB at a time.

use std::io::{self, ErrorKind, Read, Write};

use lockstep_model::NodeId;

use super::connection::Ended;
use lockstep_platform::security::Identity;

/// What a read can decrypt to beyond its own size: the rest of a record begun before.
const CARRIED_BYTES: usize = 17 << 10;

pub struct Tls(Box<rustls::Connection>);

impl Tls {
    /// The handshake fails unless the other side has the certificate of `peer`.
    pub fn dial(identity: &Identity, peer: NodeId) -> io::Result<Tls> {
        Ok(Tls(identity.start_dialling(peer).map_err(io::Error::other)?.into()))
    }

    /// The handshake fails unless the other side has some node's certificate. See [`Tls::is_of`].
    pub fn accept(identity: &Identity) -> io::Result<Tls> {
        let session = rustls::ServerConnection::new(identity.accepting.clone());
        Ok(Tls(Box::new(session.map_err(io::Error::other)?.into())))
    }

    pub fn is_of(&self, node: NodeId) -> bool {
        Identity::is_of(&self.0, node)
    }

    pub fn is_established(&self) -> bool {
        !self.0.is_handshaking()
    }

    pub fn has_unsent(&self) -> bool {
        self.0.wants_write()
    }

    /// A buffer for the socket, and one for what that may decrypt to.
    pub fn split(scratch: &mut [u8]) -> (&mut [u8], &mut [u8]) {
        scratch.split_at_mut((scratch.len() - CARRIED_BYTES) / 2)
    }

    pub fn decrypt<'a>(
        &mut self,
        mut sealed: &[u8],
        plain: &'a mut [u8],
        socket: &mut impl Write,
    ) -> Result<&'a [u8], Ended> {
        let mut length = 0;
        while !sealed.is_empty() {
            if self.0.read_tls(&mut sealed)? == 0 {
                return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
            }
            let state = self.0.process_new_packets().map_err(|error| {
                // The alert tells the other side's log why.
                _ = self.0.write_tls(socket);
                Ended::Refused(format!("TLS failed ({error}): compare the two nodes' certs"))
            })?;
            let end = length + state.plaintext_bytes_to_read();
            self.0.reader().read_exact(&mut plain[length..end])?;
            length = end;
        }
        Ok(&plain[..length])
    }

    /// Writes what is already encrypted, until all is gone or `socket` fails or would block.
    pub fn flush(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while self.0.wants_write() {
            self.0.write_tls(socket)?;
        }
        Ok(())
    }

    /// A sink for plain bytes. It keeps the last that it takes until [`Tls::flush`].
    pub fn onto<'a>(&'a mut self, socket: &'a mut impl Write) -> impl Write {
        Encrypting(self, socket)
    }
}

struct Encrypting<'a, Socket>(&'a mut Tls, &'a mut Socket);

impl<Socket: Write> Write for Encrypting<'_, Socket> {
    fn write(&mut self, plain: &[u8]) -> io::Result<usize> {
        self.flush()?;
        self.0.0.writer().write(plain)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush(self.1)
    }
}
