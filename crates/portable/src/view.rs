//! Looks into an entry in place. The generated types would allocate for each of a trade's forty fields.
//!
//! Like [`split`](crate::blocks::split), all of this panics on bytes that [`write`](crate::write) has not made.

use prost::encoding::decode_varint;

/// Parts of a [`Transaction`](crate::Transaction).
#[derive(Default)]
pub struct Transaction<'a> {
    pub wall_ms: u64,
    pub id: &'a [u8],
    pub tenant: u32,
    pub call: Option<Call<'a>>,
    /// Whether any of its accesses is more than a read.
    pub may_write: bool,
    pub aborted: bool,
    pub outcome: &'a [u8],
    /// These begin at the first field of their kind.
    writes: Fields<'a>,
    deposits: Fields<'a>,
}

#[derive(Clone, Copy, Default)]
pub struct Call<'a> {
    pub module: &'a [u8],
    pub procedure: &'a [u8],
    pub version: u32,
    fields: Fields<'a>,
}

impl<'a> Transaction<'a> {
    /// From one of the entries that `split` gives, if that is a transaction.
    #[inline]
    pub fn of(entry: &'a [u8]) -> Option<Self> {
        let mut rest = Fields(Fields(Fields(entry).all(1).next()?).all(3).next()?);
        let mut view = Transaction::default();
        while let (from_here, Some(Field { tag, number, bytes })) = (rest, rest.take()) {
            match tag {
                1 => view.wall_ms = number,
                3 => view.id = bytes,
                6 => view.tenant = number as u32,
                7 => view.call = Some(Call::of(Fields(bytes))),
                // A read's kind is left out.
                10 if !view.may_write => view.may_write = Fields(bytes).all(3).next().is_some(),
                15 if view.writes.0.is_empty() => view.writes = from_here,
                16 if view.deposits.0.is_empty() => view.deposits = from_here,
                17 => view.aborted = number != 0,
                18 => view.outcome = bytes,
                _ => {}
            }
        }
        Some(view)
    }

    /// Each key, with its encoded [`Write`](crate::Write).
    #[inline]
    pub fn writes(&self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        self.writes.all(15).map(|write| (Fields(write).first(1), write))
    }

    /// Each key, with its amount in decimal.
    #[inline]
    pub fn deposits(&self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        self.deposits.all(16).map(Fields).map(|it| (it.first(1), it.first(2)))
    }
}

impl<'a> Call<'a> {
    #[inline]
    fn of(mut fields: Fields<'a>) -> Self {
        let mut call = Call { fields, ..Call::default() };
        while let Some(Field { tag, number, bytes }) = fields.take() {
            match tag {
                1 => call.module = bytes,
                2 => call.procedure = bytes,
                5 => call.version = number as u32,
                _ => {}
            }
        }
        call
    }

    #[inline]
    pub fn args(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.fields.all(3)
    }
}

/// What is left of a message.
#[derive(Clone, Copy, Default)]
struct Fields<'a>(&'a [u8]);

/// It has either a number or bytes.
struct Field<'a> {
    tag: u64,
    number: u64,
    bytes: &'a [u8],
}

impl<'a> Fields<'a> {
    #[inline(always)]
    fn varint(&mut self) -> u64 {
        if let [small @ ..0x80, rest @ ..] = self.0 {
            self.0 = rest;
            return (*small).into();
        }
        decode_varint(&mut self.0).expect("a replica wrote these entries")
    }

    #[inline(always)]
    fn take(&mut self) -> Option<Field<'a>> {
        self.0.first()?;
        let (key, number, bytes);
        (key, number) = (self.varint(), self.varint());
        (bytes, self.0) = self.0.split_at(if key & 7 == 2 { number as usize } else { 0 });
        Some(Field { tag: key >> 3, number, bytes })
    }

    #[inline]
    fn all(mut self, tag: u64) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || self.take()).filter(move |it| it.tag == tag).map(|it| it.bytes)
    }

    #[inline]
    fn first(self, tag: u64) -> &'a [u8] {
        self.all(tag).next().unwrap_or_default()
    }
}
