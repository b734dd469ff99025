//! Decodes one transaction after another into the same buffers.
//!
//! A replica runs most transactions as soon as it has decoded them. Making a new [`Txn`] for each would
//! take two allocations, and several copies of the whole value on its way out of the decoder.

use crate::{
    codec::{Malformed, take},
    discovery::Discovery,
    txn::{Access, Op, ReadWriteSet, Txn},
};

/// The most accesses, and arguments, that room is kept for.
const KEPT_ITEMS: usize = 16;
/// The first byte of an encoded [`Op::Call`].
const CALL: u8 = 2;

impl Txn {
    /// Becomes the transaction that is encoded in `bytes`.
    pub fn decode_over(&mut self, mut bytes: &[u8]) -> Result<(), Malformed> {
        let Txn { read_write_set, op, discovery, packed_id } = self;
        let ReadWriteSet { allowance, tenant, request, accesses, everywhere } = read_write_set;
        let bytes = &mut bytes;
        (*allowance, *tenant, *request) = take(bytes)?;
        refill(accesses, bytes, |bytes| {
            let (key, (prefix, kind)) = (take_string(bytes)?, take(bytes)?);
            Ok(Access { key: key.into(), prefix, kind })
        })?;
        *everywhere = take(bytes)?;
        match (&mut *op, *bytes) {
            (Op::Call { module, procedure, args, discover }, [CALL, rest @ ..]) => {
                *bytes = rest;
                *module = take_string(bytes)?.into();
                *procedure = take_string(bytes)?.into();
                refill(args, bytes, |bytes| Ok(take_string(bytes)?.into()))?;
                *discover = take(bytes)?;
            }
            _ => *op = take(bytes)?,
        }
        *discovery = take(bytes)?;
        *packed_id = take_string(bytes)?.into();
        Ok(())
    }

    /// Frees all but a few small buffers. It is then good only for [`Txn::decode_over`].
    #[inline]
    pub fn clear(&mut self) {
        clear(&mut self.read_write_set.accesses);
        match &mut self.op {
            Op::Call { args, .. } => clear(args),
            op => *op = Op::Read,
        }
        self.discovery = Discovery::Declared;
    }

    /// Frees the room that earlier transactions have left, which no budget counts.
    #[inline]
    pub fn shrink_to_fit(&mut self) {
        self.read_write_set.accesses.shrink_to_fit();
        if let Op::Call { args, .. } = &mut self.op {
            args.shrink_to_fit();
        }
    }
}

#[inline(always)]
fn take_string<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    if let [length @ ..0x80, rest @ ..] = *bytes
        && let Some((string, rest)) = rest.split_at_checked(usize::from(*length))
    {
        *bytes = rest;
        return Ok(string);
    }
    take(bytes)
}

#[inline(always)]
fn refill<T>(
    items: &mut Vec<T>,
    bytes: &mut &[u8],
    take_item: impl Fn(&mut &[u8]) -> Result<T, Malformed>,
) -> Result<(), Malformed> {
    let count: usize = take(bytes)?;
    items.clear();
    items.reserve_exact(count.min(bytes.len()));
    for _ in 0..count {
        items.push(take_item(bytes)?);
    }
    Ok(())
}

#[inline(always)]
fn clear<T>(items: &mut Vec<T>) {
    items.clear();
    items.shrink_to(KEPT_ITEMS);
}

#[test]
fn nothing_of_one_transaction_is_left_in_the_next() {
    use crate::{
        codec,
        txn::{Draft, Mutation},
    };

    let call = |count: usize, discover| Op::Call {
        module: "m".repeat(1 + count % 50).into(),
        procedure: "p".into(),
        args: (0..count).map(|length| vec![b'a'; length].into()).collect(),
        discover,
    };
    let update = Op::Update { checks: Vec::new(), mutations: vec![Mutation::Add("k".into(), 1)] };
    let ops = [Op::Read, update, call(0, false), call(3, true), call(200, false)];
    let txns = Vec::from_iter(ops.into_iter().enumerate().map(|(number, op)| {
        let kinds = [Access::read, Access::write, Access::deposit];
        let access = |at: usize| kinds[at % 3](format!("{{{at}}}{}", "k".repeat(at * 40)));
        let mut accesses = Vec::from_iter((0..number * 2).map(access));
        accesses.extend((number == 3).then(|| Access::read("{p}").as_prefix()));
        let id = (number % 2 == 0).then(|| "i".repeat(1 + number * 9).into());
        let mut txn = Draft { id, accesses, op }.seal(5).unwrap();
        if txn.op.discovers() {
            txn.discovery = Discovery::Guessed(vec!["{p}".into()]);
        }
        txn
    }));
    for (earlier, later) in txns.iter().flat_map(|a| txns.iter().map(move |b| (a, b))) {
        let (mut reused, encoded) = (earlier.clone(), codec::encode(later));
        reused.decode_over(&encoded).unwrap();
        assert_eq!(reused, *later);
        assert!(reused.decode_over(&encoded[..encoded.len() - 1]).is_err());
    }
}
