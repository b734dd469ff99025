//! Writes a pipeline's message of answers straight into its gRPC frame.
//!
//! Nearly all answers are a commit with a short result, or a refusal that many share. The generated
//! encoder would build each of them, and measure it three times. The field numbers are those of
//! `lockstep.proto`, and the test at the end holds the two together.

use lockstep_api as api;
use lockstep_model::Output;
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
                let mut fields = std::mem::take(&mut self.fields);
                let position = [(1u8, at.epoch.0), (2, at.index.into())];
                let lengths = position
                    .map(|(field, it)| encoding::uint64::encoded_len(field.into(), &it) as u64);
                put_number(&mut fields, 2, WireType::Varint, api::Status::Committed as u64);
                put_number(&mut fields, 3, WireType::LengthDelimited, lengths.iter().sum());
                for (field, number) in position {
                    put_number(&mut fields, field, WireType::Varint, number);
                }
                if !result.is_empty() {
                    put_number(&mut fields, 5, WireType::LengthDelimited, result.len() as u64);
                    fields.extend_from_slice(result);
                }
                self.push_encoded(sequence, &fields);
                fields.clear();
                self.fields = fields;
            }
            _ => self.push(api::Answer { sequence, ..convert::answer(answer) }),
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
            let commit = |result: Vec<u8>| Answer::Decided(at, Ok(Output::Value(result.into())));
            let answer = result.map_or(Answer::Unknown, commit);
            ours.push_from_core(sequence, answer.clone());
            let answer = convert::answer(answer);
            expected.answers.push(api::Answer { sequence, leader_zone, log_time_ms, ..answer });
        }
        ours.set_history("mark".into());
        assert_eq!(ours.decode(), expected);
    }
}
