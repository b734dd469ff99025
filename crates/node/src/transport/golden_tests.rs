//! The frames of the last release still decode to the same messages, and those encode to the same
//! frames. A rolling upgrade needs both.
//!
//! Each line of the recording is a frame in base64, and then what it means. The first is a hello. If you
//! rename a type or a field, rename it there too. Never change a frame.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    fs,
    sync::Mutex,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use lockstep_membership::founding::Charter;
use lockstep_model::{
    Digest, ExecResult, Topology, codec,
    era::Era,
    log::{Batch, EpochRecord, LaneEntry, Section},
    message::{Addressed, Consensus, Down, Message, Order, TableStamp, Tokens},
    slice::{Borrowing, Lend, Renewal, RowSet, Slice},
    store::LogId,
    txn::Txn,
};
use lockstep_platform::{
    ClusterFile,
    membership::{Greeting, Replacement},
};
use lockstep_sim::{Scenario, World};
use serde::{Deserialize, Serialize};

use super::{Item, frame, hello::Hello};

fn path(release: &str) -> String {
    format!("{}/../../tests/migration/golden/frames-{release}.txt", env!("CARGO_MANIFEST_DIR"))
}

fn cluster() -> ClusterFile {
    let cluster = ClusterFile::local(Topology { partitions: 2, lanes: 1 }, 7000).unwrap();
    ClusterFile { id: "golden".into(), ..cluster }
}

fn framed(value: &impl Serialize) -> String {
    let (mut outbox, mut wire) = (frame::Outbox::default(), Vec::new());
    outbox.push(value);
    outbox.write_to(&mut wire).unwrap();
    BASE64_STANDARD.encode(wire)
}

fn payload(frame: &str) -> Vec<u8> {
    let wire = BASE64_STANDARD.decode(frame).unwrap();
    frame::take(&mut &wire[..], frame::MAX_PAYLOAD_BYTES).unwrap().unwrap().to_vec()
}

/// A message in words, with all that it carries in encoded form.
struct Meaning(String);

impl Meaning {
    fn of(item: &Item) -> String {
        match item {
            Item::Message(message) => {
                let mut meaning = Meaning(format!("{message:?}"));
                meaning.add_contents(message);
                meaning.0
            }
            Item::Replacements(all) => format!("{all:?}"),
            Item::Charter(charter) => format!("Charter of {}", charter.founding()),
            Item::NotAtYourAddress => "NotAtYourAddress".into(),
            Item::Era(era) => format!("{era:?}"),
        }
    }

    fn of_hello(hello: &Hello) -> String {
        let Hello { from, founding, has_charter, era, awaits_lane, greeting, is_probe, .. } = hello;
        format!("Hello {:?}", (from, founding, has_charter, era, awaits_lane, greeting, is_probe))
    }

    fn add(&mut self, value: impl Debug) {
        self.0 += &format!(" | {value:?}");
    }

    fn decode<'a, T: Deserialize<'a> + Serialize + Debug>(&mut self, bytes: &'a [u8]) {
        let value: T = codec::decode(bytes).unwrap();
        assert_eq!(codec::encode(&value), bytes, "{value:?}");
        self.add(value);
    }

    fn add_contents(&mut self, message: &Message) {
        match message {
            Message::Consensus(log, Consensus::Raft(raft)) => {
                for entry in &raft.entries {
                    match log {
                        LogId::Epochs => self.add(EpochRecord::of(entry)),
                        _ => self.add(LaneEntry::of(entry)),
                    }
                }
            }
            Message::Order(Order::Propose {
                batch: Batch { cross_partition, locals, .. }, ..
            }) => {
                let sections = cross_partition.iter().chain(locals.iter().map(|it| &it.1));
                sections.for_each(|it| self.add_section(it));
            }
            Message::Down(Down::Slices(feed)) => {
                feed.slices.iter().for_each(|it| self.add_slice(it))
            }
            Message::RowSets(row_sets) => {
                for (id, bytes) in row_sets.runs().flat_map(|run| run.iter()) {
                    self.add(id);
                    match id.renewed() {
                        Some(_) => self.decode::<Renewal>(bytes),
                        None => self.decode::<RowSet>(bytes),
                    }
                }
            }
            Message::ExecResults { exec_results, .. } => {
                for it in codec::each::<Addressed>(exec_results) {
                    self.add((it.boot, it.batch, it.ordinal, it.cost, it.times));
                    self.decode::<ExecResult>(it.exec_result.0);
                }
            }
            _ => {}
        }
    }

    fn add_section(&mut self, section: &Section) {
        section.encoded_txns().for_each(|txn| self.decode::<Txn>(txn));
    }

    fn add_slice(&mut self, slice: &Slice) {
        for round in &slice.rounds {
            codec::each::<Lend>(round.lends.bytes()).for_each(|lend| self.add(lend));
            let (mut hosted, mut borrowing) = (round.hosted.reader(), Borrowing::default());
            loop {
                if !hosted.is_at_stop() {
                    let (envelope, txn) = hosted.take(&mut borrowing).unwrap();
                    self.add((envelope, &borrowing));
                    self.decode::<Txn>(txn);
                } else if let Some(streak) = hosted.take_streak() {
                    let first = streak.first(&mut borrowing).envelope;
                    self.add(format_args!("Streak {:?}", (streak.count(), streak.loans(), first)));
                } else {
                    break;
                }
            }
        }
        slice.locals.iter().for_each(|(_, section)| self.add_section(section));
    }
}

#[test]
fn the_frames_of_0_2_0_mean_the_same() {
    let (text, cluster) = (fs::read_to_string(path("0.2.0")).unwrap(), cluster());
    let mut lines = text.lines().map(|line| line.split_once(' ').unwrap());
    let (frame, meaning) = lines.next().unwrap();
    let hello = Hello::new(&cluster, cluster.nodes[0].name).check(&payload(frame)).unwrap();
    assert_eq!(Meaning::of_hello(&hello), meaning);
    assert!(codec::encode(&hello).starts_with(&payload(frame)));

    assert!(lines.clone().count() > 60, "the recording has lost some frames");
    for (frame, meaning) in lines {
        let item: Item = codec::decode(&payload(frame)).expect(meaning);
        // A field of a later format must be empty.
        assert_eq!(
            Meaning::of(&item)
                .replace(", branches: Branches([])", "")
                .replace(", revoked: Revoked([])", "")
                .replace(", receipt_retention_s: None", ""),
            meaning
        );
        assert_eq!(framed(&item), frame, "{meaning}");
    }
}

/// For each kind of message, and each name of a type or a variant, the shortest line that has it.
static SHORTEST: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());

fn keep_if_shortest(item: Item) {
    let meaning = Meaning::of(&item);
    let line = format!("{} {meaning}\n", framed(&item));
    let unescaped = meaning.replace(r"\\", "").replace(r#"\""#, "");
    let words =
        unescaped.split('"').step_by(2).flat_map(|it| it.split(|c| !char::is_alphanumeric(c)));
    let names = Vec::from_iter(words.filter(|it| it.starts_with(char::is_uppercase)));
    let (kind, mut shortest) = (names[..names.len().min(2)].join(" "), SHORTEST.lock().unwrap());
    for name in names.into_iter().chain([&kind[..]]) {
        if shortest.get(name).is_none_or(|kept| kept.len() > line.len()) {
            shortest.insert(name.into(), line.clone());
        }
    }
}

fn overhear(message: &Message) {
    // Describing is slow, so only the first few of each kind and length are looked at.
    static COUNTS: Mutex<BTreeMap<(u8, u8, usize), u32>> = Mutex::new(BTreeMap::new());
    let (bytes, mut counts) = (codec::encode(message), COUNTS.lock().unwrap());
    let count = counts.entry((bytes[0], bytes[1], bytes.len())).or_default();
    *count += 1;
    if bytes.len() < 1000 && *count < 20 {
        keep_if_shortest(Item::Message(message.clone()));
    }
    if let Message::Order(Order::Epochs { records, .. }) = message {
        records.iter().filter_map(|it| Era::after(it)).map(Item::Era).for_each(keep_if_shortest);
    }
}

#[test]
#[ignore = "tools/record-golden runs it"]
fn record_golden_frames() {
    for seed in 0..40 {
        World::play(Scenario { overhear, ..Scenario::draw(seed) });
    }
    // The simulator has none of what drivers alone say to each other.
    let stamp = TableStamp { version: 3, digest: Digest::of(&[b"table"]) };
    let overruled = Tokens::Overruled { stamp, table: "table".into() };
    for it in [
        Tokens::Have(stamp),
        Tokens::Newer(Some("table".into())),
        overruled,
        Tokens::Checked(stamp),
    ] {
        keep_if_shortest(Item::Message(Message::Tokens(it)));
    }
    let cluster = cluster();
    let (me, node) = (cluster.nodes[0].name, cluster.nodes[1].clone());
    let (name, claim) = (node.name, Replacement { incarnation: Default::default(), node });
    let charter = Charter { genesis: Default::default(), founders: Vec::new() };
    let greeting = Greeting {
        name,
        process: 7,
        site: Default::default(),
        claim: Some(claim.clone()),
        is_listed: true,
    };
    let mut hello = Hello::new(&cluster, name).addressed_to(me, Some(greeting), false);
    (hello.founding, hello.has_charter, hello.era) = (Some(charter.founding()), true, 2);
    for item in [Item::Replacements(vec![claim]), Item::Charter(charter), Item::NotAtYourAddress] {
        keep_if_shortest(item);
    }

    let mut text = format!("{} {}\n", framed(&hello), Meaning::of_hello(&hello));
    text.extend(BTreeSet::from_iter(SHORTEST.lock().unwrap().values().cloned()));
    fs::write(path(env!("CARGO_PKG_VERSION")), text).unwrap();
}
