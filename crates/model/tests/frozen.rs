//! Receipts keep digests, fingerprints and outcomes for ever, so their bytes can never change. The values here
//! are those of format 13. If this test fails, undo the change: do not pin new values.

use lockstep_model::{
    Abort, AbortCode, Blob, Epoch, Outcome, Output, Position,
    catalog::Catalog,
    codec,
    txn::{Access, Check, Condition, Draft, Mutation, Op},
};

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn the_digest_of_an_id_and_the_fingerprint_of_each_operation_never_change() {
    let key = || Blob::from("{ann}/coins");
    let conditions = [
        Condition::Exists,
        Condition::Absent,
        Condition::Equals("7".into()),
        Condition::AtLeast(-300),
        Condition::AtMost(300),
    ];
    let checks = conditions.map(|condition| Check { key: key(), condition }).into();
    let mutations = vec![
        Mutation::Put(key(), "1".into()),
        Mutation::Delete(key()),
        Mutation::Add(key(), -5),
        Mutation::Deposit("{fees}".into(), 5),
    ];
    let call = |discover| Op::Call {
        module: "shop".into(),
        procedure: "buy".into(),
        args: vec!["a".into(), "".into()],
        discover,
    };
    let ops = [
        Op::Read,
        Op::Update { checks, mutations },
        call(false),
        call(true),
        Op::ListModules,
        Op::ReadModule { name: "shop".into(), newer_than: 300 },
    ];
    let found = ops.map(|op| {
        let accesses = vec![
            Access::write("{bob}/").as_prefix(),
            Access::read("rules"),
            Access::deposit("{tax}"),
        ];
        let txn = Draft { id: Some("{ann}order-17".into()), accesses, op }.seal(0).unwrap();
        let request = txn.read_write_set.request.unwrap();
        format!("{} {} {}", request.slot.0, hex(&request.id.0), hex(&request.fingerprint))
    });
    assert_eq!(
        found,
        [
            "8904 ab5c199d8f2b03a04e3f138f645064a0 dbae5ea6a3e5b149",
            "8904 ab5c199d8f2b03a04e3f138f645064a0 ec3982090f0bea9e",
            "8904 ab5c199d8f2b03a04e3f138f645064a0 df579b8a9d48167b",
            "8904 ab5c199d8f2b03a04e3f138f645064a0 e583759b9a4c787e",
            "8904 ab5c199d8f2b03a04e3f138f645064a0 3cd44fb799a62d07",
            "8904 ab5c199d8f2b03a04e3f138f645064a0 163ed75f2f4efef0"
        ]
    );
}

#[test]
fn the_encoding_of_each_outcome_never_changes() {
    use AbortCode::*;

    let (mut catalog, at) =
        (Catalog::default(), |epoch| Position { epoch: Epoch(epoch), index: 2 });
    let deploy = Op::Deploy { name: "shop".into(), version: 1, code: "code".into() };
    catalog.change(&deploy, at(300), &mut Default::default());
    let outputs = [
        Output::Value("ok".into()),
        Output::Rows(vec![("key".into(), "value".into())]),
        Output::Modules(catalog.list(at(301))),
        Output::IdempotencyRecord(Some((at(300), "ok".into()))),
        Output::Module(None),
    ];
    let found = outputs.map(|output| hex(&codec::encode(&Outcome::Ok(output))));
    assert_eq!(
        found,
        [
            "0000026f6b",
            "000101036b65790576616c7565",
            "0002010473686f7001bd124bf390b2978f6fa38a38904b8d7d04ac0202010000",
            "000301ac0202026f6b",
            "000400"
        ]
    );

    let codes = [
        Rejected,
        CheckFailed,
        NotANumber,
        Overflow,
        UndeclaredKey,
        UnknownProcedure,
        InvalidModule,
        VersionConflict,
        OutOfFuel,
        OutOfMemory,
        Trap,
        TooLarge,
        ProcedureDisabled,
        VersionUnavailable,
    ];
    for (number, code) in (0..).zip(codes) {
        assert_eq!(
            codec::encode(&Outcome::Err(Abort::new(code, "no")))[..],
            [1, number, 2, b'n', b'o']
        );
    }
}

#[test]
fn a_chosen_id_keeps_a_call_without_its_keys_and_still_knows_its_older_receipts() {
    let request = |accesses: Vec<Access>| {
        let (args, discover) = (vec!["ann".into()], accesses.is_empty());
        let op = Op::Call { module: "shop".into(), procedure: "pay".into(), args, discover };
        Draft { id: Some("order-17".into()), accesses, op }.seal(0).unwrap().read_write_set.request
    };
    let [bare, declared] = [vec![], vec![Access::write("ann")]].map(|it| request(it).unwrap());
    assert_eq!(declared.recorded_fingerprint(), bare.fingerprint);
    let (id, slot, fingerprint) = (declared.id, declared.slot, declared.fingerprint);
    let (tenant, position, outcome) = Default::default();
    let older =
        lockstep_model::txn::IdempotencyRecord { id, tenant, slot, fingerprint, position, outcome };
    assert!(declared.made(&older) && !bare.made(&older));
}
