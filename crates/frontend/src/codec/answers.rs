//! Writes a pipeline's message of answers straight into its gRPC frame.
//!
//! Nearly all answers are a commit with a short result or with encoded rows, or a refusal that many share. The generated
//! encoder would build each of them, and measure it three times. The field numbers are those of
//! `lockstep.proto`, and the test at the end holds the two together.

use lockstep_api as api;
use lockstep_model::{Output, Position, read::Found};
use lockstep_sequencer::Answer;
use prost::{
    Message,
    encoding::{self, WireType},
};

use crate::{codec::convert, net::framing::HEADER_BYTES, shares::budget::SMALL_BYTES};

/// About what the answer to a trade takes.
const USUAL_BYTES: usize = 48;

/// An encoded `Answers`.
pub struct Answers {
    /// Empty, or with room for gRPC's header in front.
    frame: Vec<u8>,
    /// The fields that every answer ends with.
    news: Vec<u8>,
    /// The fields of the answer that is being written.
    fields: Vec<u8>,
}

impl Answers {
    pub fn new(leader_zone: Option<u32>, log_time_ms: u64, likely_count: usize) -> Answers {
        let news = api::Answer { leader_zone, log_time_ms, ..Default::default() }.encode_to_vec();
        Answers { frame: Vec::with_capacity(likely_count * USUAL_BYTES), news, fields: Vec::new() }
    }

    pub fn size_bytes(&self) -> usize {
        self.frame.len()
    }

    pub fn push(&mut self, answer: api::Answer) {
        self.begin_answer(answer.encoded_len());
        answer.encode_raw(&mut self.frame);
        self.frame.extend_from_slice(&self.news);
    }

    /// `fields` is an encoded answer without its sequence.
    #[inline]
    pub fn push_encoded(&mut self, sequence: u64, fields: &[u8]) {
        self.begin_answer(encoding::uint64::encoded_len(1, &sequence) + fields.len());
        put_number(&mut self.frame, 1, WireType::Varint, sequence);
        self.frame.extend_from_slice(fields);
        self.frame.extend_from_slice(&self.news);
    }

    #[inline]
    pub fn push_from_core(&mut self, sequence: u64, answer: Answer) {
        match &answer {
            Answer::Decided(at, Ok(Output::Value(result))) if result.len() <= SMALL_BYTES => {
                let length = (!result.is_empty()).then_some(result.len() as u64);
                self.push_commit(sequence, *at, (5, WireType::LengthDelimited, length), result)
            }
            Answer::Read(Found { position, age_ms, rows }) => self.push_commit(
                sequence,
                *position,
                (12, WireType::Varint, age_ms.map(u64::from)),
                rows,
            ),
            _ => self.push(api::Answer { sequence, ..convert::answer(answer) }),
        }
    }

    /// After the position comes a field with a number or a length, if there is one, and then `rest`.
    #[inline]
    fn push_commit(
        &mut self,
        sequence: u64,
        at: Position,
        (field, wire_type, number): (u8, WireType, Option<u64>),
        rest: &[u8],
    ) {
        let fields = &mut self.fields;
        fields.clear();
        let position = [(1u8, at.epoch.0), (2, at.index.into())];
        let lengths =
            position.map(|(field, it)| encoding::uint64::encoded_len(field.into(), &it) as u64);
        put_number(fields, 1, WireType::Varint, sequence);
        put_number(fields, 2, WireType::Varint, api::Status::Committed as u64);
        put_number(fields, 3, WireType::LengthDelimited, lengths.iter().sum());
        position
            .into_iter()
            .for_each(|(field, it)| put_number(fields, field, WireType::Varint, it));
        number.into_iter().for_each(|it| put_number(fields, field, wire_type, it));
        self.begin_answer(self.fields.len() + rest.len());
        for part in [&self.fields, rest, &self.news] {
            self.frame.extend_from_slice(part);
        }
    }

    #[inline]
    fn begin_answer(&mut self, fields_bytes: usize) {
        if self.frame.is_empty() {
            self.frame.resize(HEADER_BYTES, 0);
        }
        let length = fields_bytes + self.news.len();
        put_number(&mut self.frame, 1, WireType::LengthDelimited, length as u64);
        self.frame.reserve(length);
    }

    /// Call it once, after the last answer.
    pub fn set_history(&mut self, mark: String) {
        self.frame.reserve_exact(encoding::string::encoded_len(2, &mark));
        encoding::string::encode(2, &mark, &mut self.frame);
    }

    pub fn into_frame(mut self) -> Vec<u8> {
        let length = u32::try_from(self.frame.len() - HEADER_BYTES).expect("it is far below 4 GiB");
        self.frame[1..HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
        // A frame is charged by its length.
        self.frame.shrink_to_fit();
        self.frame
    }

    #[cfg(test)]
    pub fn decode(self) -> api::Answers {
        api::Answers::decode(&self.into_frame()[HEADER_BYTES..]).unwrap()
    }
}

/// Appends the key of a field below 16, and then its value or its length.
#[inline]
fn put_number(out: &mut Vec<u8>, field: u8, wire_type: WireType, mut number: u64) {
    out.push(field << 3 | wire_type as u8);
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn answers_decode_as_if_the_generated_encoder_had_written_them(
        sent in proptest::prelude::any::<Vec<(u64, u64, u32, Option<Vec<u8>>)>>(),
        (leader_zone, log_time_ms) in proptest::prelude::any::<(Option<u32>, u64)>(),
    ) {
        let mut ours = Answers::new(leader_zone, log_time_ms, 0);
        let mut expected = api::Answers { answers: Vec::new(), history: "mark".into() };
        for (sequence, epoch, index, result) in sent.into_iter().chain([(0, 0, 0, Some(Vec::new()))]) {
            let at = lockstep_model::Position { epoch: lockstep_model::Epoch(epoch), index };
            let commit = |result: Vec<u8>| {
                if sequence % 2 == 0 {
                    return Answer::Decided(at, Ok(Output::Value(result.into())));
                }
                let mut rows = Vec::new();
                lockstep_model::read::push_row(&mut rows, &result.repeat(3), &result[result.len() / 2..]);
                Answer::Read(Found { position: at, age_ms: index.checked_sub(1 << 31), rows: rows.into() })
            };
            let answer = result.map_or(Answer::Unknown, commit);
            ours.push_from_core(sequence, answer.clone());
            let answer = convert::answer(answer);
            expected.answers.push(api::Answer { sequence, leader_zone, log_time_ms, ..answer });
        }
        ours.set_history("mark".into());
        assert_eq!(ours.decode(), expected);
    }
}
