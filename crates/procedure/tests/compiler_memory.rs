//! Compiling stays within the memory that is set aside for it, even for modules made to be costly.

#![cfg(target_arch = "x86_64")]
#![allow(clippy::disallowed_methods, reason = "this prints how long each module took")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::{
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    time::Instant,
};

use lockstep_model::catalog::Module;
use lockstep_procedure::Sandbox;

static HELD: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

struct Counting;

// SAFETY: every request goes to the system's allocator.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(HELD.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn costly_modules() -> Vec<(&'static str, Vec<u8>)> {
    let repeated =
        |text: &str| format!("(func (param i32) (result i32) local.get 0 {})", text.repeat(10_000));
    let signature =
        |bits: u32| (0..32).map(move |bit| ["i64 ", "f64 "][(bits >> bit & 1) as usize]);
    let typed = |number| {
        let parameters: String = signature(number).collect();
        format!(
            "(func $f{number} (param {parameters}) (local {})) (elem func $f{number})",
            "i64 ".repeat(280)
        )
    };
    let wide = format!("block local.get 0 br_table {} end ", "0 ".repeat(60_000));
    let spills = format!("block {} call $nothing br 0 end ", "local.get 0 ".repeat(300));
    let fields = [
        ("nothing", String::new()),
        ("indirect calls", repeated("call_indirect (result i32) ")),
        ("table reads", repeated("table.get ref.is_null ")),
        ("table copies", repeated("local.get 0 local.get 0 table.copy local.get 0 ")),
        ("memory copies", repeated("local.get 0 local.get 0 memory.copy local.get 0 ")),
        ("growth", repeated("memory.grow ")),
        (
            "conversions",
            repeated("f32.convert_i32_u i64.trunc_f32_u f64.convert_i64_u i32.trunc_f64_u "),
        ),
        (
            "wide conversions",
            repeated(
                "i64.extend_i32_u f32.convert_i64_u i64.trunc_f32_u f64.convert_i64_u i64.trunc_f64_u f64.convert_i64_u i32.trunc_f64_u ",
            ),
        ),
        ("loads", repeated("i32.load offset=4000000000 ")),
        ("table fills", repeated("ref.null func local.get 0 table.fill local.get 0 ")),
        ("table growth", repeated("ref.null func local.get 0 table.grow local.set 0 ")),
        (
            "table segments",
            repeated("local.get 0 local.get 0 table.init 0 local.get 0 ") + "(elem func $zero)",
        ),
        ("branches", repeated("call $zero br_if 0 ")),
        ("loops", repeated("loop end ")),
        ("a wide branch", format!("(func (param i32) {wide})")),
        ("spills", format!("(func (param i32) {})", spills.repeat(100))),
        ("signatures", (0..500).map(typed).collect()),
        ("elements", format!("(elem func {})", "$zero ".repeat(20_000))),
        (
            "element expressions",
            format!("(elem (i32.const 0) funcref {})", "(ref.func $zero)".repeat(10_000)),
        ),
        ("element segments", "(elem func $zero)".repeat(5000)),
        ("data segments", r#"(data (i32.const 1) "x")"#.repeat(5000)),
        ("globals", "(global (mut funcref) (ref.func $zero))".repeat(5000)),
    ];
    let module = |(name, fields)| {
        let text = format!(
            r#"(module (memory 1) (table 10000 funcref) (func (export "f") (param i32))
            (func $nothing) (func $zero (result i32) i32.const 0) {fields})"#
        );
        (name, wat::parse_str(text).unwrap())
    };
    let marketplace = include_bytes!("../../../examples/marketplace/marketplace.wasm");
    fields.map(module).into_iter().chain([("the marketplace", marketplace.into())]).collect()
}

#[test]
fn compiling_takes_no_more_than_was_reserved() {
    let mut excessive = Vec::new();
    for (name, code) in costly_modules() {
        let (start, started) = mpsc::channel();
        let mut sandbox =
            Sandbox::new().with_compiler(usize::MAX, move |it| start.send(it).unwrap());
        sandbox.compile(&Module::standalone("m", &code));
        let compilation = started.try_recv().expect(name);
        let (reserved, before, began) =
            (compilation.reserved_bytes(), HELD.load(Relaxed), Instant::now());
        PEAK.store(before, Relaxed);
        compilation.run().expect(name);
        let (peak, took) = (PEAK.load(Relaxed) - before, began.elapsed());
        let [code, peak, reserved] = [code.len(), peak, reserved].map(|bytes| bytes >> 10);
        println!("{name}, {code} KiB: {took:.0?}, and {peak} of {reserved} KiB");
        // The machine code is mapped, not allocated, and is a copy of something that was counted.
        excessive.extend((peak + peak / 3 > reserved).then_some(name));
    }
    assert_eq!(excessive, [""; 0]);
}
