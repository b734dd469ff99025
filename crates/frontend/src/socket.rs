//! A client's socket as HTTP sees it, with three duties beyond moving bytes.
//!
//! - It ends the connection's turn after [`TURN_BYTES`]. HTTP/2 reads all that it can before any
//!   call runs, so this bounds both the wait of the thread's other connections and the memory that
//!   one turn can take.
//! - It notes whether the client is taking what it is sent.
//! - It follows the connection to another thread, so that the first thread is no longer woken for it.

use std::{
    io::{self, IoSlice},
    os::fd::AsFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::backlog::Watched;

const TURN_BYTES: usize = 64 << 10;

/// What a socket and its connection tell each other. Only the connection's task uses it.
#[derive(Default)]
pub struct Flow {
    pub read_in_turn_bytes: AtomicUsize,
    pub is_write_blocked: AtomicBool,
    /// Set when the connection has changed threads, and cleared when the socket has followed.
    pub has_moved: AtomicBool,
}

pub struct Socket<Stream> {
    pub stream: Watched<Stream>,
    /// Finds the TCP stream beneath any encryption.
    pub tcp_of: fn(&mut Stream) -> &mut TcpStream,
    pub flow: Arc<Flow>,
}

impl<Stream: Unpin> Socket<Stream> {
    /// Registers the socket with the current thread's runtime, if the connection has moved.
    fn follow(&mut self) -> io::Result<()> {
        if self.flow.has_moved.load(Relaxed) {
            self.flow.has_moved.store(false, Relaxed);
            let tcp = (self.tcp_of)(self.stream.source_mut());
            *tcp = TcpStream::from_std(tcp.as_fd().try_clone_to_owned()?.into())?;
        }
        Ok(())
    }

    fn write<T>(
        &mut self,
        step: impl FnOnce(Pin<&mut Stream>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.follow()?;
        let poll = step(Pin::new(self.stream.source_mut()));
        self.flow.is_write_blocked.store(poll.is_pending(), Relaxed);
        poll
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Socket<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.follow()?;
        let read_bytes = self.flow.read_in_turn_bytes.load(Relaxed);
        if read_bytes >= TURN_BYTES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.flow.read_in_turn_bytes.store(read_bytes + buffer.filled().len() - before, Relaxed);
        poll
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Socket<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.write(|stream| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.write(|stream| stream.poll_write_vectored(context, slices))
    }

    /// Otherwise HTTP would copy whole answers into a buffer that no reservation covers.
    fn is_write_vectored(&self) -> bool {
        true
    }

    /// A plain TCP stream flushes at once, which says nothing about whether the client reads.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.follow()?;
        Pin::new(self.stream.source_mut()).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.write(|stream| stream.poll_shutdown(context))
    }
}
