//! Finding what a sibling asks for in the segments of an [archive](super::archive).

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use lockstep_model::{
    Epoch, NodeId, codec,
    message::{Message, Refetch, Resent, Sibling, Slices, Want, Watermark, fingerprint},
    slice::LoanId,
    store::Scratch,
    tuning::ExecutorTuning,
};
use serde::{Deserialize, Serialize};

use crate::{
    context::Context,
    exchange::{Reply, max_whole_bytes},
};

/// Names an entry of a segment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Input {
    /// With its last epoch.
    Feed(Epoch),
    RowSet(LoanId),
}

/// The epochs that a segment has inputs for.
#[derive(Default)]
pub struct Span {
    fed_through: Epoch,
    row_sets: Option<(Epoch, Epoch)>,
}

#[derive(PartialEq, Eq)]
pub enum Query {
    SlicesAfter(Epoch),
    /// They are ascending.
    RowSets(Vec<LoanId>, Want),
}

/// Where a segment's inputs are.
#[derive(Clone)]
pub enum Place {
    /// Each of the `strings` belongs at its place in `run`.
    Memory {
        run: Bytes,
        strings: Vec<(usize, Bytes)>,
    },
    Disk {
        file: Arc<dyn Scratch>,
        range: Range<usize>,
        fingerprint: u64,
    },
}

/// Some queries, and the segments that may answer them.
pub struct Retrieval {
    me: NodeId,
    searches: Vec<Search>,
    places: Vec<Place>,
    max_whole_bytes: usize,
    tuning: ExecutorTuning,
}

struct Search {
    from: NodeId,
    query: Query,
    /// Of the segments that have been chosen for it.
    searched_bytes: usize,
    feeds: Vec<Slices>,
    feed_bytes: usize,
    reply: Reply,
    found: Vec<bool>,
}

impl Span {
    pub fn add(&mut self, input: Input) {
        match input {
            Input::Feed(through) => self.fed_through = through,
            Input::RowSet(LoanId { epoch, .. }) => {
                let (first, last) = self.row_sets.unwrap_or((epoch, epoch));
                self.row_sets = Some((first.min(epoch), last.max(epoch)));
            }
        }
    }

    pub fn last(&self) -> Epoch {
        self.row_sets.map_or(self.fed_through, |(_, last)| last.max(self.fed_through))
    }
}

impl Place {
    pub fn is_on_disk(&self) -> bool {
        matches!(self, Place::Disk { .. })
    }

    /// The inputs of a segment that is in memory, in order and without a copy.
    pub fn parts(&self) -> Vec<Bytes> {
        let Place::Memory { run, strings } = self else { panic!("the segment is on disk") };
        let (mut parts, mut from) = (Vec::new(), 0);
        for (at, string) in strings {
            parts.extend([run.slice(from..*at), string.clone()]);
            from = *at;
        }
        parts.push(run.slice(from..));
        parts
    }

    /// Gives nothing if the inputs are damaged. The replica's own state does not depend on them.
    pub fn read(self) -> Option<Bytes> {
        match self {
            Place::Memory { run, strings } if strings.is_empty() => Some(run),
            Place::Memory { .. } => Some(self.parts().concat().into()),
            Place::Disk { file, range, fingerprint: written } => {
                let inputs = file.read(range).ok().filter(|inputs| fingerprint(inputs) == written);
                if inputs.is_none() {
                    tracing::error!("the disk has lost inputs that were archived for a sibling");
                }
                inputs
            }
        }
    }
}

impl Query {
    pub fn may_need(&self, span: &Span) -> bool {
        match self {
            Query::SlicesAfter(after) => span.fed_through > *after,
            Query::RowSets(wanted, _) => span.row_sets.is_some_and(|(first, last)| {
                let next = wanted.get(wanted.partition_point(|id| id.epoch < first));
                next.is_some_and(|id| id.epoch <= last)
            }),
        }
    }
}

impl Retrieval {
    pub fn new(queries: Vec<(NodeId, Query)>, context: &Context) -> Retrieval {
        let tuning = context.tuning.executor;
        let search = |(from, query)| {
            let (wanted, want) = match &query {
                Query::SlicesAfter(_) => (0, Want::Probe),
                Query::RowSets(wanted, want) => (wanted.len(), *want),
            };
            let (reply, found) = (Reply::of_archive(want, &tuning), vec![false; wanted]);
            Search {
                from,
                query,
                searched_bytes: 0,
                feeds: Vec::new(),
                feed_bytes: 0,
                reply,
                found,
            }
        };
        Retrieval {
            me: context.me,
            searches: queries.into_iter().map(search).collect(),
            places: Vec::new(),
            max_whole_bytes: max_whole_bytes(&context.settings, &tuning),
            tuning,
        }
    }

    /// Takes the next segment, if some query may need it. One for slices needs only the first few.
    pub fn offer(&mut self, span: &Span, bytes: usize, place: &Place) {
        let mut is_needed = false;
        for Search { query, searched_bytes, .. } in &mut self.searches {
            let has_enough = matches!(query, Query::SlicesAfter(_))
                && *searched_bytes >= self.tuning.max_fragment_bytes;
            if !has_enough && query.may_need(span) {
                (*searched_bytes, is_needed) = (*searched_bytes + bytes, true);
            }
        }
        self.places.extend(is_needed.then(|| place.clone()));
    }

    pub fn needs_disk(&self) -> bool {
        self.places.iter().any(Place::is_on_disk)
    }

    /// Gives the replies. A segment that cannot be read does no harm, since every input is named.
    pub fn run(mut self) -> Vec<(NodeId, Message)> {
        for inputs in self.places.into_iter().filter_map(Place::read) {
            for (input, encoded) in codec::each::<(Input, &[u8])>(&inputs) {
                for search in &mut self.searches {
                    match input {
                        Input::Feed(through) => search.see_feed(through, encoded, &self.tuning),
                        Input::RowSet(id) => {
                            search.see_row_set(id, (encoded, &inputs), self.max_whole_bytes)
                        }
                    }
                }
            }
        }
        self.searches.into_iter().map(|search| search.reply_from(self.me)).collect()
    }
}

impl Search {
    fn see_feed(&mut self, through: Epoch, encoded: &[u8], tuning: &ExecutorTuning) {
        if matches!(self.query, Query::SlicesAfter(after) if through > after)
            && self.feed_bytes < tuning.max_fragment_bytes
        {
            let feed = codec::decode(encoded).expect("this replica encoded it");
            self.feeds.push(Slices { head: None, ..feed });
            self.feed_bytes += encoded.len();
        }
    }

    fn see_row_set(&mut self, id: LoanId, (row_set, within): (&[u8], &Bytes), max_whole: usize) {
        if let Query::RowSets(wanted, _) = &self.query
            && let Ok(at) = wanted.binary_search(&id)
            && !std::mem::replace(&mut self.found[at], true)
        {
            match row_set.len() <= max_whole {
                true => self.reply.add(id, row_set),
                false => self.reply.add_large(id, fingerprint(row_set), &within.slice_ref(row_set)),
            }
        }
    }

    fn reply_from(self, me: NodeId) -> (NodeId, Message) {
        let Query::RowSets(wanted, _) = self.query else {
            return (self.from, Sibling::Slices(self.feeds).into());
        };
        let missing = wanted.into_iter().zip(self.found).find(|(_, found)| !found);
        let gone = missing.map(|(id, _)| (id, Watermark::default()));
        let reply = Refetch::Resent(Resent { gone, ..self.reply.finish() });
        (self.from, reply.alone(me, (self.from, me.zone())).into())
    }
}
