//! The interpreter and machine code agree on every outcome and on its fuel. A [`World`] checks that
//! at each call, so these tests only have to reach the places where engines could differ.

use std::sync::mpsc;

use lockstep_model::{AbortCode, Runtime, Workspace, catalog::Module};
use lockstep_procedure::{Sandbox, validate};

use crate::world::{MARKETPLACE, World, assemble, procedure};

const INTEGERS: &str = "0 1 -1 2 31 32 63 64 128 0x7fffffff -0x80000000";
const LONGS: &str =
    "0x80000000 0x100000000 0x20000000000001 0x7fffffffffffffff -0x8000000000000000";
const FLOATS: &str = "0 -0 0.5 -0.5 -1 2.5 0x1p-149 0x1p31 -0x1p31 -0x1.000002p31 0x1p32 0x1p63 -0x1p63 \
    0x1p64 -0x1p64 0x1p127 inf -inf nan -nan nan:0x1234 -nan:0x401234";

/// Code that turns a value of this type into an `i64` with the same bits.
pub fn to_bits(ty: &str) -> &'static str {
    match ty {
        "i32" => "i64.extend_i32_u",
        "i64" => "",
        "f32" => "i32.reinterpret_f32 i64.extend_i32_u",
        "f64" => "i64.reinterpret_f64",
        _ => "ref.is_null i64.extend_i32_u",
    }
}

/// Each numeric instruction, with the type of its operands, their number, and the type of its result.
fn numeric_instructions() -> Vec<(String, &'static str, usize, &'static str)> {
    let mut all = Vec::new();
    for ty in ["i32", "i64", "f32", "f64"] {
        let [unary, binary, comparisons] = match &ty[..1] {
            "i" => [
                "clz ctz popcnt extend8_s extend16_s",
                "add sub mul div_s div_u rem_s rem_u and or xor shl shr_s shr_u rotl rotr",
                "eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u",
            ],
            _ => [
                "abs neg ceil floor trunc nearest sqrt",
                "add sub mul div min max copysign",
                "eq ne lt gt le ge",
            ],
        };
        for (names, count, result) in [(unary, 1, ty), (binary, 2, ty), (comparisons, 2, "i32")] {
            all.extend(names.split(' ').map(|name| (format!("{ty}.{name}"), ty, count, result)));
        }
    }
    for (int, float) in [("i32", "f32"), ("i32", "f64"), ("i64", "f32"), ("i64", "f64")] {
        for sign in ["s", "u"] {
            all.push((format!("{int}.trunc_{float}_{sign}"), float, 1, int));
            all.push((format!("{int}.trunc_sat_{float}_{sign}"), float, 1, int));
            all.push((format!("{float}.convert_{int}_{sign}"), int, 1, float));
        }
    }
    all.push(("f32.demote_f64".into(), "f64", 1, "f32"));
    all.push(("f64.promote_f32".into(), "f32", 1, "f64"));
    all.push(("i64.extend_i32_s".into(), "i32", 1, "i64"));
    all.push(("i32.wrap_i64".into(), "i64", 1, "i32"));
    all
}

/// Runs each expression, which gives an `i64`, as a procedure of one module.
fn run_each(fields: &str, expressions: &[String]) -> Vec<Result<String, lockstep_model::Halt>> {
    let functions = expressions.iter().enumerate().map(|(number, it)| {
        format!(r#"(func (export "f{number}") (param i32) (result i32) {it} call $print_number)"#)
    });
    let mut world = World::new(&assemble(&(fields.to_owned() + &functions.collect::<String>())));
    assert!(world.is_compiled());
    let run = |(number, expression)| {
        println!("{expression}");
        world.run(&format!("f{number}"), "")
    };
    expressions.iter().enumerate().map(run).collect()
}

/// Engines fold constants, so each operand is tried as a constant and as the result of a call.
#[test]
fn every_numeric_instruction_gives_the_same_bits_at_its_edges() {
    for (instruction, ty, count, result) in numeric_instructions() {
        let edges = match ty {
            "i32" => INTEGERS.into(),
            "i64" => format!("{INTEGERS} {LONGS}"),
            _ => FLOATS.into(),
        };
        let forms = |it| [format!("{ty}.const {it}"), format!("{ty}.const {it} call $same")];
        let operands: Vec<String> = edges.split(' ').flat_map(forms).collect();
        let case = |operands: &str| format!("{operands} {instruction} {}", to_bits(result));
        let row = |right| operands.iter().map(move |left| case(&format!("{left} {right}")));
        // A row's results are summed, unless one trap would hide the others.
        let sum = |right| {
            let terms = row(right).map(|it| format!(" i64.const 31 i64.mul {it} i64.add"));
            format!("i64.const 0{}", terms.collect::<String>())
        };
        let expressions: Vec<String> = match count {
            1 => operands.iter().map(|it| case(it)).collect(),
            _ if instruction.ends_with("div_s") => operands.iter().flat_map(row).collect(),
            _ => operands.iter().map(sum).collect(),
        };
        run_each(&format!("(func $same (param {ty}) (result {ty}) local.get 0)"), &expressions);
    }
}

#[test]
fn memories_and_tables_have_the_same_edges() {
    let sizes = [0, 1, 2, 3, 255, 256, 9998, 9999, 65_535, 65_536, 65_537, i32::MAX, -3, -2, -1];
    let uses = [
        "(memory.grow #)",
        "(table.grow (ref.null func) #)",
        "(i32.load #)",
        "(i32.load8_u offset=0xffffffff #)",
        "(call_indirect (result i32) #)",
        "(ref.is_null (table.get #))",
        "(table.set # (ref.null func)) #",
        "(memory.fill (i32.const 0) # #) #",
        "(memory.fill # # (i32.const 0)) #",
        "(memory.copy (i32.const 1) (i32.const 0) #) #",
        "(memory.init $data (i32.const 0) (i32.const 0) #) #",
        "(data.drop $data) (memory.init $data # (i32.const 0) #) #",
        "(table.fill (i32.const 0) (ref.null func) #) #",
        "(table.copy (i32.const 1) (i32.const 0) #) #",
        "(table.init $elem # (i32.const 0) (i32.const 1)) #",
    ];
    let sized = |it: &str| sizes.map(|size| it.replace('#', &format!("(i32.const {size})")));
    let expressions = uses.map(|it| sized(&format!("{it} i64.extend_i32_s"))).concat();
    for (max_pages, max_entries, third_growth) in [("", "", "1"), ("2", "3", "-1")] {
        let fields = format!(
            r#"(memory 1 {max_pages}) (table 2 {max_entries} funcref) (data $data "xy")
            (elem (i32.const 0) $one) (elem $elem func $one) (func $one (result i32) i32.const 1)"#
        );
        let outcomes = run_each(&fields, &expressions);
        assert_eq!(outcomes[2].as_deref(), Ok(third_growth));
        assert!(outcomes[5].is_err(), "256 more pages are over the limit");
        assert_eq!(outcomes[14].as_deref(), Ok("-1"), "no memory can have so many pages");
    }
}

/// Recurses once for each byte of its argument, with this many locals and this many operands in use.
fn recursion(locals: usize, operands: usize) -> World {
    let fields = format!(
        "(func $deep (param i32 {}) (local {}) {}
            (if (local.get 0) (then (call $deep (i32.sub (local.get 0) (i32.const 1)) {}))) return)",
        "f64 ".repeat(31),
        "f64 ".repeat(locals),
        "(f64.neg (local.get 1))".repeat(operands),
        "(f64.neg (local.get 1))".repeat(31),
    );
    let zeros = "(f64.const 0)".repeat(31);
    procedure(&fields, &format!("(call $deep (call $length (i32.const 1)) {zeros}) (i32.const 0)"))
}

#[test]
fn calls_can_go_512_deep_whatever_the_size_of_their_frames() {
    let sizes = [(0, 0), (248, 0), (0, 248), (300, 0), (992, 990)];
    let compiled = sizes.map(|(locals, operands)| {
        let mut world = recursion(locals, operands);
        world.commits(&format!("f {}", "x".repeat(510)), "");
        let message = world.aborts(&format!("f {}", "x".repeat(511)), "", AbortCode::Trap);
        assert_eq!(message, "`m.f` trapped in `deep`: call stack exhausted");
        world.commits("f x", "");
        world.is_compiled()
    });
    assert_eq!(compiled[..3], [true; 3]);
}

#[test]
fn a_trap_names_the_function_that_it_happened_in() {
    let fields = r#"(func $fine) (func $divide (drop (i32.div_u (i32.const 1) (i32.const 0))))
        (func $outer (call $fine) (call $divide))
        (func $after (call $fine) unreachable)
        (func $misuse (drop (call $length (i32.const 9))))
        (func (export "sibling") (param i32) unreachable)
        (func (param i32) unreachable)"#;
    let first = wasmparser::validate(&assemble("")).unwrap().as_ref().function_count();
    let (sibling, nameless) = (first + 5, first + 6);
    let unreachable = "it reached an `unreachable` instruction";
    for (body, message) in [
        ("(call $outer)".into(), " in `divide`: integer divide by zero".into()),
        ("(call $after)".into(), format!(" in `after`: {unreachable}")),
        ("(call $misuse)".into(), " in `misuse`: 9 is not the handle of a string".into()),
        ("(call $fine) unreachable".into(), format!(": {unreachable}")),
        (format!("(call {sibling} (i32.const 0))"), format!(" in `sibling`: {unreachable}")),
        (
            format!("(call {nameless} (i32.const 0))"),
            format!(" in function {nameless}: {unreachable}"),
        ),
    ] {
        let mut world = procedure(fields, &(body + " (i32.const 0)"));
        assert_eq!(world.aborts("f", "", AbortCode::Trap), format!("`m.f` trapped{message}"));
    }
}

#[test]
fn metering_keeps_unusual_modules_valid() {
    let length = r#"(import "lockstep" "length" (func $length (param i32) (result i32)))"#;
    let f = r#"(func $f (export "f") (param i32)"#;
    for fields in [
        format!(r#"{length} (export "f" (func $length))"#),
        format!("{f} (drop (ref.func $f)))"),
        format!("{length} {f}) (global funcref (ref.func $f)) (elem funcref (ref.func $length))"),
        format!(r#"{f}) (global (export "debt") i32 (i32.const 0)) (memory (export "0") 0)"#),
        format!("{f} (local externref))"),
        format!("{f} (local {}) {} unreachable)", "i32 ".repeat(1023), "i32.const 0 ".repeat(1024)),
        format!("{f} {}) (func (result i32) i32.const 0)", "call 1 br_if 0 ".repeat(260_000)),
        (0..10_000).map(|number| format!(r#"(func (export "{number}") (param i32))"#)).collect(),
    ] {
        let code = wat::parse_str(format!("(module {fields})")).unwrap();
        assert_eq!(validate(&code).err(), None, "{fields:.200}");
    }
}

/// The code that follows a call is not at the start of a function or a loop, where fuel is checked first.
#[test]
fn a_deep_stack_cannot_run_far_past_its_fuel_as_it_returns() {
    let fields = format!(
        "(func $deep (param i32)
            (if (local.get 0) (then (call $deep (i32.sub (local.get 0) (i32.const 1)))))
            {} (if (i32.eq (local.get 0) (i32.const 402)) (then (drop (call $get (i32.const 1))))))",
        "(block (br_if 0 (local.get 0)))".repeat(20_000),
    );
    let mut world = procedure(&fields, "(call $deep (i32.const 500)) (i32.const 0)");
    assert!(!world.aborts("f late", "late", AbortCode::OutOfFuel).contains("last key"));
}

fn view(sandbox: &mut Sandbox, module: &Module) -> u64 {
    sandbox.call(module, &"view".into(), &["ann".into()], &mut Workspace::recon()).unwrap();
    sandbox.fuel_used()
}

#[test]
fn a_busy_module_is_compiled_once_and_interpreted_until_then_or_if_that_fails() {
    for succeeds in [true, false] {
        let (module, (start, started)) = (Module::standalone("m", MARKETPLACE), mpsc::channel());
        let mut sandbox = Sandbox::new().with_compiler(8 << 20, move |it| start.send(it).unwrap());
        let fuel = view(&mut sandbox, &module);
        assert!(started.try_recv().is_err(), "one call does not make it busy");
        (0..50_000).for_each(|_| assert_eq!(view(&mut sandbox, &module), fuel));
        assert_eq!(sandbox.compiled_modules(), 0);
        if let (compilation, true) = (started.try_recv().unwrap(), succeeds) {
            compilation.run().unwrap();
        }
        (0..50_000).for_each(|_| assert_eq!(view(&mut sandbox, &module), fuel));
        assert_eq!(sandbox.compiled_modules(), usize::from(succeeds));
        assert!(started.try_recv().is_err());
    }
}

#[test]
fn machine_code_stays_within_its_budget() {
    let mut sandbox = Sandbox::new().with_compiler(12 << 20, |it| it.run().unwrap());
    let compiled = [64, 65, 66, 67, 200].map(|pages| {
        let text = format!(r#"(module (memory {pages}) (func (export "f") (param i32)))"#);
        sandbox.compile(&Module::standalone("m", &wat::parse_str(text).unwrap()));
        sandbox.compiled_modules()
    });
    assert_eq!(compiled, [1, 2, 2, 2, 2]);
}
