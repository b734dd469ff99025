//! The transactions of a batch that touch one partition, compressed once for their whole way.
//!
//! Up to nine sequencers receive, hash and store each batch, and three replicas get each section. Only those replicas
//! need to look inside. A run of similar calls shrinks to about a third, so the gateway compresses it, and every hop,
//! log and queue after that has less to copy and to keep.
//!
//! Budgets count the compressed bytes. So whoever unpacks a section must not keep many unpacked at a time.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{codec, log::Section};

/// Larger requests are mostly their values, which may be slow to compress, or shrink a thousandfold.
const MAX_MEAN_BYTES: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalSection {
    pub first_ordinal: u32,
    pub count: u32,
    /// Set if `stored` is an LZ4 block of so many bytes.
    plain_bytes: Option<u32>,
    #[serde(with = "codec::shared")]
    stored: Bytes,
}

impl LocalSection {
    pub fn pack(section: Section) -> LocalSection {
        let (count, plain_bytes) = (section.count as usize, section.txns.len());
        let block = (count > 1 && plain_bytes <= count * MAX_MEAN_BYTES)
            .then(|| lz4_flex::block::compress(&section.txns));
        match block.filter(|block| block.len() < plain_bytes) {
            Some(block) => LocalSection {
                plain_bytes: Some(plain_bytes as u32),
                stored: block.into_boxed_slice().into(),
                ..section.into()
            },
            None => section.into(),
        }
    }

    pub fn unpack(&self) -> Section {
        let decompress = |bytes| lz4_flex::block::decompress(&self.stored, bytes as usize);
        let txns = match self.plain_bytes.map(decompress) {
            Some(plain) => plain.expect("a sequencer compressed this").into(),
            None => self.stored.clone(),
        };
        Section { first_ordinal: self.first_ordinal, count: self.count, txns }
    }

    #[inline]
    pub fn stored_bytes(&self) -> usize {
        self.stored.len()
    }
}

/// Without compression.
impl From<Section> for LocalSection {
    fn from(Section { first_ordinal, count, txns }: Section) -> LocalSection {
        LocalSection { first_ordinal, count, plain_bytes: None, stored: txns }
    }
}

#[test]
fn only_a_run_of_small_requests_is_compressed_and_each_section_comes_back_whole() {
    for (count, bytes, shrinks) in [(20, 170, true), (1, 170, false), (20, 600, false)] {
        let mut txns = Vec::new();
        (0..count).for_each(|it| codec::append(&mut txns, &codec::Raw(&vec![it as u8; bytes])));
        let section = Section { first_ordinal: 7, count, txns: txns.into() };
        let sent = codec::encode(&LocalSection::pack(section.clone()));
        assert_eq!(sent.len() < section.txns.len(), shrinks);
        assert_eq!(codec::decode::<LocalSection>(&sent).unwrap().unpack(), section);
    }
}
