//! Notes when each source of requests was last empty, so that the core can tell a request's age.
//!
//! A node stops reading when it must: the listener while all places are taken, HTTP/1 during a
//! request, and a pipeline that is full or whose answers are not being read. A repeat that waited
//! there until its id was forgotten would run a second time. So each request goes to the core with
//! the last time at which its source was empty, and the sequencer's gateway decides whether the
//! request is still young enough to run.
//!
//! Sources are nested: a stream's bytes come through a connection, which came through the listener.
//! An inner source counts as empty only as of the time when the source around it was.

use std::{
    io,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::{Duration, Instant},
};

// A request also lies unread while the machine sleeps.
use boot_time::Instant as Uptime;
use futures::{Stream, StreamExt};
use lockstep_model::clock::LastEmpty;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::{TcpListener, TcpStream},
    time::{Interval, MissedTickBehavior, interval},
};

use crate::access::guard::Denial;

/// A listener, a connection and a stream may each overstate a wait by two looks.
const MAX_IDLE_LOOKS: u32 = 6;

pub struct Backlog {
    since: Mutex<Uptime>,
    /// How often the source is looked at while it is idle.
    look_interval: Duration,
    /// That of a stream's connection. An empty stream says nothing of what still waits there.
    outer: Option<Arc<Backlog>>,
}

impl Backlog {
    pub fn new(since: Instant, look_interval: Duration) -> Arc<Backlog> {
        Backlog::at(Uptime::now() - since.elapsed(), look_interval)
    }

    fn at(since: Uptime, look_interval: Duration) -> Arc<Backlog> {
        Arc::new(Backlog { since: since.into(), look_interval, outer: None })
    }

    pub fn within(outer: Arc<Backlog>) -> Arc<Backlog> {
        let (since, look_interval) = (outer.emptied().into(), outer.look_interval);
        Arc::new(Backlog { since, look_interval, outer: Some(outer) })
    }

    /// Nothing that has just been read came before this.
    pub fn since(&self) -> Instant {
        Instant::now() - self.emptied().elapsed()
    }

    fn emptied(&self) -> Uptime {
        *self.since.lock().unwrap()
    }

    /// For a call that has just been read. It stays as it is, whatever the source does next.
    pub fn as_of_now(&self) -> Arc<Backlog> {
        Backlog::at(self.emptied(), self.look_interval)
    }

    /// Fails if what has just been read may have lain unread for longer than its caller waits.
    pub fn check(&self, timeout: Duration) -> Result<(), Denial> {
        if self.emptied().elapsed() < timeout + MAX_IDLE_LOOKS * self.look_interval {
            return Ok(());
        }
        let message = "the call lay unread for longer than its timeout, and has not run".into();
        Err(Denial { code: "late", message, ..Denial::waiting("") })
    }
}

/// A source that keeps its [`Backlog`] up to date.
pub struct Watched<Source> {
    source: Source,
    backlog: Arc<Backlog>,
    last_empty: LastEmpty<Uptime>,
    looks: Interval,
}

impl<Source> Watched<Source> {
    pub fn new(source: Source, backlog: Arc<Backlog>) -> Watched<Source> {
        let mut looks = interval(backlog.look_interval);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Watched { source, last_empty: LastEmpty::new(backlog.emptied()), backlog, looks }
    }

    pub fn source_mut(&mut self) -> &mut Source {
        &mut self.source
    }

    /// A source also seems empty to a task that has used up its turn, but then so does the timer.
    fn observe<T>(&mut self, poll: Poll<T>, context: &mut Context) -> Poll<T> {
        while poll.is_pending() && self.looks.poll_tick(context).is_ready() {
            let as_of = self.backlog.outer.as_deref().map_or_else(Uptime::now, Backlog::emptied);
            self.last_empty.found_empty(as_of);
            *self.backlog.since.lock().unwrap() = self.last_empty.since();
        }
        poll
    }
}

impl Watched<TcpListener> {
    /// The connection comes with a backlog of its own.
    pub async fn accept(&mut self) -> io::Result<(TcpStream, Arc<Backlog>)> {
        let accept =
            |context: &mut Context| self.observe(self.source.poll_accept(context), context);
        let (stream, _) = std::future::poll_fn(accept).await?;
        Ok((stream, self.backlog.as_of_now()))
    }
}

impl<Source: AsyncRead + Unpin> AsyncRead for Watched<Source> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.source).poll_read(context, buffer);
        self.observe(poll, context)
    }
}

impl<Source: Stream + Unpin> Stream for Watched<Source> {
    type Item = Source::Item;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Source::Item>> {
        let poll = self.source.poll_next_unpin(context);
        self.observe(poll, context)
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, stream};

    use super::*;

    const LOOK_EVERY: Duration = Duration::from_secs(1);

    #[tokio::test]
    async fn a_stream_is_no_fresher_than_its_connection_was_when_the_stream_was_empty() {
        let start = Uptime::now();
        let connection = Backlog::at(start, LOOK_EVERY);
        let backlog = Backlog::within(connection.clone());
        let mut idle = Watched::new(stream::pending::<()>(), backlog.clone());
        let mut look = async || {
            tokio::time::sleep(LOOK_EVERY + LOOK_EVERY / 10).await;
            assert!(idle.next().now_or_never().is_none());
            backlog.emptied()
        };
        assert_eq!([look().await, look().await], [start; 2]);

        let caught_up = Uptime::now();
        *connection.since.lock().unwrap() = caught_up;
        assert_eq!([backlog.emptied(), look().await, look().await], [start, start, caught_up]);
    }
}
