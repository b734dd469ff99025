//! The corners of the host's functions that the marketplace does not reach.

use lockstep_model::AbortCode;

use crate::world::{World, procedure};

#[test]
fn format_decodes_utf16_and_leaves_spare_placeholders_alone() {
    // "é%😀%" and then half of a surrogate pair.
    let data = r#"(data (i32.const 0) "\e9\00%\00\3d\d8\00\de%\00\3d\d8")"#;
    let none = "(i32.const 0)";
    let body = format!("(call $format {none} (i32.const 12) (i32.const 1) {none} {none} {none})");
    assert_eq!(procedure(data, &body).commits("f 5%", ""), "é5%😀%\u{fffd}");
}

#[test]
fn a_slice_is_clamped_to_its_string() {
    for (start, end, part) in [(1, 3, "bc"), (2, -1, "cd"), (3, 1, ""), (9, 12, "")] {
        let body = format!("(call $slice (i32.const 1) (i32.const {start}) (i32.const {end}))");
        assert_eq!(procedure("", &body).commits("f abcd", ""), part);
    }
}

#[test]
fn bytes_can_pass_through_the_modules_memory() {
    let body = "(call $memory_write (i32.const 1) (i32.const 65533))
        (i32.store8 (i32.const 65534) (i32.const 117))
        (call $memory_read (i32.const 65533) (i32.const 3))";
    let mut world = procedure("", body);
    assert_eq!(world.commits("f cat", ""), "cut");
    assert_eq!(
        world.aborts("f cats", "", AbortCode::Trap),
        "`m.f` trapped: it gave the host an address outside its exported `memory`"
    );
}

#[test]
fn a_scan_sees_the_calls_own_writes_in_key_order() {
    let body = "(call $put (i32.const 2) (i32.const 2))
        (call $put (i32.const 3) (i32.const 0))
        (local.set $i (call $scan (i32.const 1)))
        (call $format (i32.const 0) (i32.const 10) (local.get $i)
            (i32.add (local.get $i) (i32.const 1)) (i32.add (local.get $i) (i32.const 3)) (i32.const 0))";
    let mut world = procedure(r#"(data (i32.const 0) "%\00 \00%\00 \00%\00")"#, body);
    world.rows.extend(["{a}/2", "{a}/3", "{a}0"].map(|key| (key.into(), "x".into())));
    assert_eq!(world.commits("f {a}/ {a}/1 {a}/2", "{a}*"), "2 {a}/1 {a}/3");
}

#[test]
fn a_trap_names_the_procedure_and_the_reason() {
    for (body, reason) in [
        ("(i32.div_u (i32.const 1) (i32.const 0))", "integer divide by zero"),
        ("(i32.load (i32.const 65536))", "out of bounds memory access"),
        ("(call $length (i32.const 0))", "it used a value that is absent"),
        ("(i32.const 2)", "2 is not the handle of a string"),
        ("(call $buffer_take (i32.const 1))", "1 is not the handle of a buffer"),
    ] {
        let message = procedure("", body).aborts("f x", "", AbortCode::Trap);
        assert_eq!(message, format!("`m.f` trapped: {reason}"));
    }
    let message = procedure("", "(i32.const 0)").aborts("g", "", AbortCode::UnknownProcedure);
    assert_eq!(message, "`m.g` does not exist: the module has f");
}

#[test]
fn a_failed_assemblyscript_assertion_gives_its_message_and_place() {
    let code = wat::parse_str(
        r#"(module (import "env" "abort" (func $abort (param i32 i32 i32 i32)))
            (memory (export "memory") 1) (data (i32.const 0) "\04\00\00\00n\00o\00\02\00\00\00a\00")
            (func (export "f") (param i32)
                (call $abort (i32.const 4) (i32.const 12) (i32.const 3) (i32.const 7))))"#,
    );
    let message = World::new(&code.unwrap()).aborts("f", "", AbortCode::Trap);
    assert_eq!(message, "`m.f` trapped: no at a:3:7");
}

#[test]
fn a_failure_names_the_procedure_the_reason_and_the_key() {
    let fail = |world: &mut World, code| world.aborts("f {a}/1 {a}/2", "{a}/*", code);
    let get = |key| format!("(drop (call $get (i32.const {key})))");
    let mut world = procedure("", &format!("{} {} unreachable", get(1), get(2)));
    let message = fail(&mut world, AbortCode::Trap);
    assert!(message.starts_with("`m.f` trapped: ") && message.contains("unreachable"), "{message}");
    assert!(message.ends_with(" (last key: `{a}/2`)"), "{message}");

    // The same sandbox, which must not remember that key.
    world.module = procedure("", "unreachable").module;
    assert!(!fail(&mut world, AbortCode::Trap).contains("key"));

    let mut world = procedure("", "(drop (call $add (i32.const 1) (i64.const 1))) (i32.const 0)");
    world.rows.insert("{a}/1".into(), "many".into());
    let message = fail(&mut world, AbortCode::NotANumber);
    assert_eq!(message, "`m.f` failed: `{a}/1` holds `many`, not a number");
}
