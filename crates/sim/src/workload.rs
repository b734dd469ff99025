//! What clients ask for: every kind of request, on so few keys that nearly all of them conflict.

use std::time::Duration;

use enum_map::Enum;
use lockstep_model::{
    Blob, LogTime,
    catalog::Revision,
    limits,
    range::KeyRange,
    timer::parcel::PLACEHOLDER,
    txn::{Access, Check, Condition, Draft, Mutation, Op},
};

use crate::{dice::Dice, id_rules};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum)]
pub enum Kind {
    Read,
    ReadPrefix,
    Update,
    Transfer,
    /// A call that deposits: mostly into one fee wallet, and also into keys that others use.
    Pay,
    /// An update that deposits, beside other mutations and perhaps a check.
    Deposit,
    /// Reads, scans, empties, deletes or spoils the fee wallet, alone or beside another key.
    Sweep,
    /// A drop: every one of these writes the same key.
    Claim,
    Stir,
    HandOver,
    Chase,
    /// A call that touches a key that it did not declare.
    Trespass,
    /// A call whose cost is anything from that of a trade to more than the limit.
    Spin,
    /// So many keys that those which it shares are lent together.
    Wide,
    /// A change to the module: a deploy, a roll-back, or disabling or enabling a procedure.
    Deploy,
    /// A read of the catalog: the listing, or the module's code.
    ListModules,
    LookUp,
    BlindWrite,
    /// So many rows in one tag that it is loaded and evicted in parts.
    Hoard,
    /// The largest values, and prefixes that grow past the limits.
    Bulk,
    /// Keys and prefixes among the hoard's that may not exist: looked for, or deleted.
    Gaps,
    /// A call that discovers up to dozens of keys, one at a time.
    Walk,
    /// A large row at the start of a tag. The tag's first load stops there, so each key and prefix
    /// needs a load of its own, and two loads can hold the same row.
    Ballast,
    /// A call that uses the time, and discovers a key that a roll chooses.
    Gamble,
    /// Pages of prefixes, the hoard's among them: read, taken by a call, or deleted.
    Page,
    /// Sets or cancels a timer.
    Alarm,
    /// Takes the best offers of a book and sends a call for each, or inserts its own under its position.
    Order,
}

pub const MODULE: &str = "shop";
pub const BULK_PREFIX: &str = "{t1}!bulk/";
pub const BLIND_SUFFIX: &str = "!blind";
/// In the keys that say when a timer should ring. Nothing else touches them.
pub const ALARM: &str = "!alarm/";
/// In the keys that count what sent calls carry. Nothing else touches them.
pub const UNDER_WAY: &str = "!under-way/";
const FEES: &str = "{t1}/fees";
/// The longest value that a sweep puts there.
pub(crate) const MAX_FEE_BYTES: u64 = 40_000;

pub struct Workload {
    pub dice: Dice,
    /// For the kind and the date of an id.
    id_dice: Dice,
    /// The log's time, and `request_ttl`.
    pub clock: (LogTime, Duration),
    tags: u64,
    ids: Vec<Blob>,
    bulk_left: u32,
}

/// Marks an id that stands for a random one: its caller says so, and no other request is given it.
pub const RANDOM: &str = "-random";

pub fn is_random(id: &Blob) -> bool {
    id.windows(RANDOM.len()).any(|part| part == RANDOM.as_bytes())
}

/// Written without being read and under no declared prefix, so no answer depends on its value.
pub fn blind_key(tag: u64) -> Blob {
    format!("{{t{tag}}}{BLIND_SUFFIX}").into()
}

/// Every key of the tag, but for its blind and bulk ones.
pub fn whole_tag(tag: u64) -> Access {
    Access::read(format!("{{t{tag}}}/")).as_prefix()
}

pub fn update(mutations: Vec<Mutation>) -> Draft {
    Draft { id: None, accesses: Vec::new(), op: Op::Update { checks: Vec::new(), mutations } }
}

/// Some builds are larger than a chunk of a state transfer.
pub fn deploy(version: u32, build: u64) -> Draft {
    let code = format!("code {build}").repeat(1 << (build % 8)).into();
    let op = Op::Deploy { name: MODULE.into(), version, code };
    Draft { id: None, accesses: Vec::new(), op }
}

fn call(procedure: &str, args: Vec<Blob>, accesses: Vec<Access>, discover: bool) -> Draft {
    let op = Op::Call { module: MODULE.into(), procedure: procedure.into(), args, discover };
    Draft { id: None, accesses, op }
}

fn fill(prefix: Blob, count: usize, bytes: usize) -> Draft {
    let args = vec![prefix.clone(), count.to_string().into(), bytes.to_string().into()];
    call("fill", args, vec![Access::write(prefix).as_prefix()], false)
}

fn read(accesses: Vec<Access>) -> Draft {
    Draft { id: None, accesses, op: Op::Read }
}

impl Workload {
    pub fn new(dice: Dice, id_dice: Dice, tags: u64) -> Workload {
        Workload { dice, id_dice, clock: Default::default(), tags, ids: Vec::new(), bulk_left: 8 }
    }

    /// `version` is the module's current one.
    pub fn draft(&mut self, kind: Kind, version: u32) -> Draft {
        let mut draft = self.anonymous(kind, version);
        draft.id = match (kind, self.dice.between(0, 99)) {
            (Kind::LookUp, _) => Some(self.old_id(|_| true)),
            // An id could take the write to another partition, and with it a rotten value.
            (Kind::BlindWrite, _) | (_, 0..30) => None,
            (_, 30..34) => Some(self.old_id(|id| !is_random(id))),
            _ => Some(self.new_id(draft.accesses.first())),
        };
        draft
    }

    /// A claim that can be in a [streak](lockstep_model::streak). Most buyers are strangers, whose loans nobody shares.
    pub fn rush(&mut self) -> Draft {
        let stranger = format!("{{s{}}}/coins", self.dice.between(0, 99)).into();
        let args = vec![if self.dice.percent(25) { self.key() } else { stranger }, "{t1}/a".into()];
        let accesses = Vec::from_iter(args.iter().cloned().map(Access::write));
        Draft { id: Some(self.new_id(accesses.first())), ..call("stir", args, accesses, false) }
    }

    fn anonymous(&mut self, kind: Kind, version: u32) -> Draft {
        match kind {
            Kind::Read => read(self.several(|this| Access::read(this.key()))),
            Kind::ReadPrefix => read(self.several(|this| Access::read(this.prefix()).as_prefix())),
            Kind::Update => {
                let checks = (0..self.dice.pick(&[0, 0, 1, 2])).map(|_| self.check()).collect();
                let op = Op::Update { checks, mutations: self.several(Self::mutation) };
                Draft { id: None, accesses: Vec::new(), op }
            }
            Kind::Transfer => {
                let (from, to) = (self.under("coins"), self.under("coins"));
                let accesses = vec![Access::write(from.clone()), Access::write(to.clone())];
                call("transfer", vec![from, to, self.number()], accesses, false)
            }
            Kind::Pay => self.pay(),
            Kind::Deposit => {
                let checks = (0..self.dice.pick(&[0, 0, 1])).map(|_| self.check()).collect();
                let op = Op::Update { checks, mutations: self.several(Self::deposit_or_other) };
                Draft { id: None, accesses: Vec::new(), op }
            }
            Kind::Sweep => self.sweep(),
            Kind::Claim => {
                let (stock, items) = (Blob::from("{t0}/stock"), self.under("item/"));
                let accesses =
                    vec![Access::write(items.clone()).as_prefix(), Access::write(stock.clone())];
                call("claim", vec![stock, items], accesses, false)
            }
            Kind::Stir => {
                let mut accesses = vec![Access::read(self.key())];
                accesses.extend(self.several(|this| Access::write(this.key())));
                let args = accesses.iter().map(|access| access.key.clone()).collect();
                call("stir", args, accesses, false)
            }
            Kind::HandOver => {
                let args = vec![self.under("item/"), self.under("item/")];
                let discover = self.dice.percent(30);
                let declared = args.iter().filter(|_| !discover);
                let accesses = declared.map(|key| Access::write(key.clone()).as_prefix()).collect();
                call("hand_over", args, accesses, discover)
            }
            Kind::Chase => {
                call("chase", vec![self.under("next"), self.under("next")], vec![], true)
            }
            Kind::Trespass => {
                let (known, other) = (self.key(), self.key());
                let accesses = vec![Access::write(known.clone())];
                call("stir", vec![known.clone(), known, other], accesses, self.dice.percent(30))
            }
            Kind::Spin => {
                let (key, fuel) = (self.under("coins"), self.dice.spread(1000, 4 * limits::FUEL));
                let accesses = vec![Access::write(key.clone()), Access::read(self.key())];
                call("spin", vec![key, fuel.to_string().into()], accesses, self.dice.percent(20))
            }
            Kind::Wide => {
                let padding = (0..16).map(|number| format!("{{t{}}}/{number}", self.tags).into());
                let mut keys: Vec<Blob> = padding.collect();
                keys.extend((0..8).map(|_| self.key()));
                let mut accesses: Vec<_> = keys.into_iter().map(Access::read).collect();
                accesses.push(Access::write(self.key()));
                let args = accesses[23..].iter().map(|access| access.key.clone()).collect();
                call("stir", args, accesses, false)
            }
            Kind::Deploy => self.change_module(version),
            Kind::ListModules => {
                let newer_than = self.dice.pick(&[0, version.saturating_sub(1), version]);
                let read = Op::ReadModule { name: MODULE.into(), newer_than };
                let op = if self.dice.percent(50) { Op::ListModules } else { read };
                Draft { id: None, accesses: Vec::new(), op }
            }
            Kind::LookUp => Draft { id: None, accesses: Vec::new(), op: Op::LookUp },
            Kind::BlindWrite => update(vec![Mutation::Put(blind_key(self.tag()), self.number())]),
            Kind::Hoard => fill(self.hoard_prefix().into(), self.dice.spread(1, 100) as usize, 40),
            Kind::Gaps => self.gaps(),
            Kind::Walk => {
                let steps = self.dice.spread(1, 40).to_string().into();
                call("walk", vec![self.tags.to_string().into(), steps], vec![], true)
            }
            Kind::Gamble => {
                let clock = format!("{{t{}}}!clock", self.tag()).into();
                call(
                    "gamble",
                    vec![clock, "/prize/".into(), self.tags.to_string().into()],
                    vec![],
                    true,
                )
            }
            Kind::Page => self.page(),
            Kind::Alarm => {
                let alarm = format!("{{t{}}}{ALARM}{}", self.tag(), self.dice.spread(1, 30)).into();
                let delay_ms =
                    self.dice.percent(85).then(|| self.dice.spread(1, 3000).to_string().into());
                call("arm", [alarm].into_iter().chain(delay_ms).collect(), vec![], true)
            }
            Kind::Order => self.order(),
            Kind::Ballast => {
                let key = format!("{{t{}}}!ballast", self.tag()).into();
                update(vec![Mutation::Put(key, vec![b'x'; 5000].into())])
            }
            Kind::Bulk if self.bulk_left == 0 => self.anonymous(Kind::Update, version),
            Kind::Bulk => self.bulk(),
        }
    }

    fn pay(&mut self) -> Draft {
        let mut args = vec![self.under("coins"), self.number()];
        args.extend(
            self.several(|this| if this.dice.percent(70) { FEES.into() } else { this.key() }),
        );
        let mut accesses = vec![Access::write(args[0].clone())];
        let declared = args[2..].iter().cloned();
        match self.dice.between(0, 19) {
            0..2 => return call("pay", args, accesses, self.dice.percent(80)),
            2 => accesses.extend(declared.map(Access::write)),
            _ => accesses.extend(declared.map(Access::deposit)),
        }
        match self.dice.between(0, 19) {
            0..6 => accesses.push(Access::write(self.under("coins"))),
            6 => accesses.push(Access::read(self.prefix()).as_prefix()),
            7 => accesses.extend((0..16).map(|_| Access::read(self.key()))),
            _ => {}
        }
        call("pay", args, accesses, false)
    }

    /// Books lie among the keys that other requests scan, take and delete.
    fn order(&mut self) -> Draft {
        let book = if self.dice.percent(30) { self.hoard_prefix().into() } else { self.prefix() };
        let ledger =
            Blob::from(format!("{{t{}}}{UNDER_WAY}{}", self.tag(), self.dice.between(0, 3)));
        let (takes, reverse) = (self.dice.pick(&[0, 0, 1, 1, 2, 5]), self.dice.percent(30));
        let delay_ms = if self.dice.percent(15) { self.dice.spread(1, 3000) } else { 0 };
        let numbers = [takes, reverse.into(), delay_ms].map(|it| it.to_string().into());
        let mut args = vec![book.clone(), self.number(), ledger.clone(), self.under("coins")];
        args.extend(numbers);
        let page =
            KeyRange { reverse, write: true, ..KeyRange::first(&book, takes.max(1) as usize) };
        let (page, sends) = (page.access().expect("it is valid"), Access::write(PLACEHOLDER));
        let mut accesses = vec![page, Access::write(ledger), sends];
        match self.dice.between(0, 19) {
            0..3 => return call("order", args, Vec::new(), true),
            3 => accesses[0] = Access::write(book).as_prefix(),
            4 => _ = accesses.swap_remove(self.dice.pick(&[0, 2])),
            5..12 => accesses.push(Access::write(self.key())),
            _ => {}
        }
        call("order", args, accesses, self.dice.percent(10))
    }

    fn page(&mut self) -> Draft {
        let mut draft = match self.dice.between(0, 9) {
            0..4 => read(self.several(|this| this.range(false))),
            4..6 => {
                let prefix = self.range(true).stem().into();
                update(vec![Mutation::DeleteFirst(prefix, self.dice.spread(1, 20) as u32)])
            }
            _ => {
                let access = self.range(true);
                let KeyRange { prefix, after, limit, reverse, .. } =
                    access.range().expect("it is one");
                let numbers = [limit, reverse.into()].map(|it| it.to_string().into());
                let args = [[prefix, after.unwrap_or_default()].map(Blob::from), numbers].concat();
                let longer = KeyRange { prefix, after, limit: limit + 1, reverse, write: true };
                let discover = self.dice.percent(30);
                let declared = longer.access().into_iter().filter(|_| !discover);
                call("take", args, declared.collect(), discover)
            }
        };
        draft.accesses.extend(self.dice.percent(70).then(|| Access::write(self.key())));
        draft
    }

    fn range(&mut self, write: bool) -> Access {
        let prefix = if self.dice.percent(30) { self.hoard_prefix().into() } else { self.prefix() };
        let ends = ["", "1", "100020", "a/100003", "coins", "fees", "item/1", "z"];
        let after =
            self.dice.percent(50).then(|| [&prefix, self.dice.pick(&ends).as_bytes()].concat());
        let (limit, reverse) = (self.dice.spread(1, 60) as usize, self.dice.percent(50));
        let range = KeyRange { prefix: &prefix, after: after.as_deref(), limit, reverse, write };
        range.access().expect("it is valid")
    }

    fn sweep(&mut self) -> Draft {
        let mut draft = match self.dice.between(0, 9) {
            0..4 => read(vec![Access::read(FEES)]),
            4 => read(vec![Access::read("{t1}/f").as_prefix()]),
            5..7 => update(vec![Mutation::Put(FEES.into(), "0".into())]),
            7 => update(vec![Mutation::Delete(FEES.into())]),
            8 => update(vec![Mutation::Add(FEES.into(), -5)]),
            // A deposit keeps a long value, which passes the allowance of some readers.
            _ => {
                let value =
                    vec![self.dice.pick(b"z0"); self.dice.spread(1, MAX_FEE_BYTES) as usize];
                update(vec![Mutation::Put(FEES.into(), value.into())])
            }
        };
        draft.accesses.extend(self.dice.percent(40).then(|| Access::write(self.key())));
        draft
    }

    /// There are more builds than the catalog keeps, so that some roll-backs come too late.
    fn change_module(&mut self, current: u32) -> Draft {
        let version = current + self.dice.pick(&[0, 1, 1, 1, 2]);
        let procedure = self.dice.pick(&["stir", "chase"]).into();
        let revision = match self.dice.between(0, 9) {
            0..5 => return deploy(version, self.dice.any() % (2 * limits::KEPT_DIGESTS as u64)),
            5 => Revision::RollBack { to: None },
            6 => {
                Revision::RollBack { to: Some(self.dice.between(1, u64::from(current) + 1) as u32) }
            }
            7 => Revision::Disable(procedure),
            _ => Revision::Enable(procedure),
        };
        let op = Op::Revise { name: MODULE.into(), version, revision };
        Draft { id: None, accesses: Vec::new(), op }
    }

    /// A hoard has up to 100 rows, so some of these keys are among them and the others beyond.
    fn gaps(&mut self) -> Draft {
        let (stem, first) = (self.hoard_prefix(), 100_000 + self.dice.between(0, 150));
        let keys = (first..first + self.dice.spread(1, 20)).map(|row| format!("{stem}{row}"));
        match self.dice.between(0, 2) {
            0 => update(keys.map(|key| Mutation::Delete(key.into())).collect()),
            1 => read(keys.map(Access::read).collect()),
            _ => read(keys.map(|key| Access::read(key).as_prefix()).collect()),
        }
    }

    fn hoard_prefix(&mut self) -> String {
        format!("{{t1}}/{}", self.dice.pick(&["a/", "item/2", "z/"]))
    }

    /// Two fills of one shape pass a limit, so later reads of the whole prefix are too large.
    fn bulk(&mut self) -> Draft {
        self.bulk_left -= 1;
        let (count, bytes) = match self.tags % 2 {
            0 => (limits::TXN_ROWS / 2 + 1, 1),
            _ => (limits::TXN_BYTES / limits::VALUE_BYTES / 2, limits::VALUE_BYTES),
        };
        match self.bulk_left {
            half @ 6.. => fill(format!("{BULK_PREFIX}{half}/").into(), count, bytes),
            5 => {
                let value = vec![b'y'; limits::VALUE_BYTES].into();
                update(vec![self.mutation(), Mutation::Put("{t0}!large".into(), value)])
            }
            4 => read(vec![Access::read(self.key()), Access::read("{t0}!large")]),
            _ => read(vec![Access::write(self.key()), Access::read(BULK_PREFIX).as_prefix()]),
        }
    }

    fn new_id(&mut self, first: Option<&Access>) -> Blob {
        let serial = match self.ids.len() {
            even if even % 2 == 0 => even.to_string(),
            odd => format!("{odd}{RANDOM}"),
        };
        let id = Blob::from(match (first, self.dice.percent(60)) {
            (Some(access), true) => format!("{}#{serial}", access.key),
            (None, true) => format!("{{t{}}}#{serial}", self.tag()),
            (_, false) => format!("request-{serial}"),
        });
        let id = if self.id_dice.percent(50) { self.dated(&id) } else { id };
        self.ids.push(id.clone());
        id
    }

    /// Most clients know the time. One that was frozen may be behind by more than the window.
    fn dated(&mut self, prefix: &[u8]) -> Blob {
        let (dice, (now, window)) = (&mut self.id_dice, self.clock);
        let millis = match dice.between(0, 99) {
            0..3 => now.millis + dice.spread(1, 2000),
            3..15 => now.millis.saturating_sub(dice.between(0, 2 * window.as_millis() as u64)),
            _ => now.millis.saturating_sub(dice.spread(1, 100)),
        };
        id_rules::dated_id(prefix, LogTime { millis }, dice.any()).into()
    }

    fn old_id(&mut self, is_fit: fn(&Blob) -> bool) -> Blob {
        let back = self.dice.spread(1, 500) as usize;
        let old = self.ids.iter().rev().skip(back - 1).find(|id| is_fit(id));
        old.cloned().unwrap_or_else(|| self.new_id(None))
    }

    fn several<T>(&mut self, mut one: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.dice.pick(&[1, 1, 1, 2, 2, 3, 6])).map(|_| one(self)).collect()
    }

    fn tag(&mut self) -> u64 {
        self.dice.between(0, self.tags - 1)
    }

    fn under(&mut self, name: &str) -> Blob {
        format!("{{t{}}}/{name}", self.tag()).into()
    }

    pub fn key(&mut self) -> Blob {
        match self.dice.pick(&["coins", "a", "b", "item/0", "item/1", "item/2", "item/", ""]) {
            "" => format!("untagged-{}", self.tag()).into(),
            name => self.under(name),
        }
    }

    fn prefix(&mut self) -> Blob {
        let name = self.dice.pick(&["", "item/", "item/1"]);
        self.under(name)
    }

    fn number(&mut self) -> Blob {
        self.dice.between(0, 20).to_string().into()
    }

    fn check(&mut self) -> Check {
        let condition = match self.dice.between(0, 4) {
            0 => Condition::Exists,
            1 => Condition::Absent,
            2 => Condition::Equals(self.number()),
            3 => Condition::AtLeast(0),
            _ => Condition::AtMost(10),
        };
        Check { key: self.key(), condition }
    }

    fn deposit_or_other(&mut self) -> Mutation {
        let key = if self.dice.percent(30) { FEES.into() } else { self.key() };
        match self.dice.between(0, 19) {
            0 => Mutation::Deposit(key, self.dice.pick(&[i64::MAX, i64::MIN])),
            1..14 => Mutation::Deposit(key, self.dice.pick(&[-3, 0, 1, 7])),
            _ => self.mutation(),
        }
    }

    fn mutation(&mut self) -> Mutation {
        match self.dice.between(0, 19) {
            0 => Mutation::Put(self.key(), vec![b'z'; self.dice.spread(1, 12_000) as usize].into()),
            1..4 => Mutation::Delete(self.key()),
            4..10 => Mutation::Put(self.key(), self.number()),
            _ => Mutation::Add(self.key(), self.dice.between(1, 9) as i64),
        }
    }
}
