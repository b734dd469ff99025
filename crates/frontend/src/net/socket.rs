//! A client's socket as HTTP sees it, with five duties beyond moving bytes.
//!
//! - It ends the connection's turn after [`TURN_BYTES`]. HTTP/2 reads all that it can before any
//!   call runs, so this bounds both the wait of the thread's other connections and the memory that
//!   one turn can take.
//! - It notes whether the client is taking what it is sent.
//! - It follows the connection to another thread, so that the first thread is no longer woken for it.
//! - It warns an HTTP/2 client that the connection will end. See [`Flow::must_warn`].
//! - It shows what it reads to [`Fragments`].

use std::{
    io::{self, IoSlice},
    os::fd::AsFd,
    pin::Pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use axum::http::Request;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::{net::fragments::Fragments, relay::backlog::Watched, shares::naps};

/// The HTTP/2 library also limits the small frames that wait in it. Those of one turn stay below that.
const TURN_BYTES: usize = 64 << 10;
const HTTP2_START: &[u8] = b"PRI ";
/// HTTP/2's `GOAWAY`, with no error and the highest stream id, so that it turns down no call.
const WARNING: &[u8] = &[0, 0, 8, 7, 0, 0, 0, 0, 0, 0x7f, 0xff, 0xff, 0xff, 0, 0, 0, 0];

/// What a socket and its connection tell each other. Only the connection's task uses it.
#[derive(Default)]
pub struct Flow {
    pub read_in_turn_bytes: AtomicUsize,
    pub is_write_blocked: AtomicBool,
    /// Set when the connection has changed threads, and cleared when the socket has followed.
    pub has_moved: AtomicBool,
    /// Set to have an HTTP/2 client make no further calls here, and cleared when the socket has begun to say so.
    ///
    /// The library's own shutdown takes no more calls once a ping has come back. But gRPC's clients
    /// answer a ping ahead of the calls that they have queued, and the library then takes those
    /// calls' frames for an error, which fails every open call. So the client is warned earlier.
    pub must_warn: AtomicBool,
    pub fragments: Mutex<Fragments>,
}

impl Flow {
    /// Adds to a request that its target had a `#`, if it had. See [`fragments`](crate::net::fragments).
    pub fn mark_fragment<Content>(&self, request: &mut Request<Content>, number: u64) {
        if let Some(fragment) = self.fragments.lock().unwrap().take(number) {
            request.extensions_mut().insert(fragment);
        }
    }
}

pub struct Socket<Stream> {
    stream: Watched<Stream>,
    /// Finds the TCP stream beneath any encryption.
    tcp_of: fn(&mut Stream) -> &mut TcpStream,
    flow: Arc<Flow>,
    /// What is left of a warning, which goes before anything else.
    unsent: &'static [u8],
    /// What has been read to tell the protocol, and is yet to be read by that.
    peeked: Vec<u8>,
}

impl<Stream: AsyncRead + Unpin> Socket<Stream> {
    /// Call it before anything is read.
    pub async fn speaks_http2(&mut self) -> io::Result<bool> {
        let mut start = vec![0; HTTP2_START.len()];
        self.read_exact(&mut start).await?;
        let is_http2 = start == HTTP2_START;
        let mut fragments = Fragments::new(is_http2);
        fragments.scan(&start)?;
        *self.flow.fragments.lock().unwrap() = fragments;
        self.peeked = start;
        Ok(is_http2)
    }
}

impl<Stream: Unpin> Socket<Stream> {
    pub fn new(
        stream: Watched<Stream>,
        tcp_of: fn(&mut Stream) -> &mut TcpStream,
        flow: &Arc<Flow>,
    ) -> Socket<Stream> {
        Socket { stream, tcp_of, flow: flow.clone(), unsent: &[], peeked: Vec::new() }
    }

    /// Registers the socket with the current thread's runtime, if the connection has moved.
    fn follow(&mut self) -> io::Result<()> {
        if self.flow.has_moved.load(Relaxed) {
            self.flow.has_moved.store(false, Relaxed);
            let tcp = (self.tcp_of)(self.stream.source_mut());
            *tcp = TcpStream::from_std(tcp.as_fd().try_clone_to_owned()?.into())?;
        }
        Ok(())
    }
}

impl<Stream: AsyncWrite + Unpin> Socket<Stream> {
    fn finish_warning(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(self.stream.source_mut()).poll_write(context, self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.unsent = &self.unsent[written..],
            }
        }
        Poll::Ready(Ok(()))
    }

    fn write<T>(
        &mut self,
        context: &mut Context,
        step: impl FnOnce(Pin<&mut Stream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.follow()?;
        let poll = match self.finish_warning(context)? {
            Poll::Ready(()) => step(Pin::new(self.stream.source_mut()), context),
            Poll::Pending => Poll::Pending,
        };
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
        if !self.peeked.is_empty() {
            let length = self.peeked.len().min(buffer.remaining());
            buffer.put_slice(self.peeked.drain(..length).as_slice());
            return Poll::Ready(Ok(()));
        }
        let read_bytes = self.flow.read_in_turn_bytes.load(Relaxed);
        if read_bytes >= TURN_BYTES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.flow.read_in_turn_bytes.store(read_bytes + buffer.filled().len() - before, Relaxed);
        naps::note_bytes(buffer.filled().len() - before);
        self.flow.fragments.lock().unwrap().scan(&buffer.filled()[before..])?;
        poll
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Socket<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        naps::note_bytes(bytes.len());
        self.write(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        naps::note_bytes(slices.iter().map(|it| it.len()).sum());
        self.write(context, |stream, context| stream.poll_write_vectored(context, slices))
    }

    /// Otherwise HTTP would copy whole answers into a buffer that no reservation covers.
    fn is_write_vectored(&self) -> bool {
        true
    }

    /// A plain TCP stream flushes at once, which says nothing about whether the client reads.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.follow()?;
        // HTTP/2 flushes in every turn, and only between frames.
        if self.flow.must_warn.load(Relaxed) {
            self.flow.must_warn.store(false, Relaxed);
            self.unsent = WARNING;
        }
        ready!(self.finish_warning(context))?;
        Pin::new(self.stream.source_mut()).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.write(context, |stream, context| stream.poll_shutdown(context))
    }
}
