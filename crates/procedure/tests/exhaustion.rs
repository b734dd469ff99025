//! A machine that runs out of memory must stop. If the procedure saw a failed `memory.grow`, or the
//! call aborted, this replica would differ from the others.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

use lockstep_model::{Runtime, Workspace, catalog::Module};
use lockstep_procedure::Sandbox;

thread_local!(static REFUSE_NEXT_LARGE: Cell<bool> = const { Cell::new(false) });

struct Scarce;

// SAFETY: every request goes to the system's allocator, or fails as the contract allows.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Scarce {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= 30_000 && REFUSE_NEXT_LARGE.replace(false) {
            return std::ptr::null_mut();
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Scarce = Scarce;

fn call_without_memory(fields: &str, body: &str) {
    let text = format!(r#"(module {fields} (func (export "f") (param i32) {body}))"#);
    let module = Module::standalone("m", &wat::parse_str(text).unwrap());
    REFUSE_NEXT_LARGE.set(true);
    _ = Sandbox::new().call(&module, &"f".into(), &[], &mut Workspace::default());
}

#[test]
#[should_panic(expected = "this machine is out of memory")]
fn while_starting() {
    call_without_memory("(memory 1)", "");
}

#[test]
#[should_panic(expected = "this machine is out of memory")]
fn while_growing_memory() {
    call_without_memory("(memory 0)", "(drop (memory.grow (i32.const 1)))");
}

#[test]
#[should_panic(expected = "this machine is out of memory")]
fn while_growing_a_table() {
    call_without_memory(
        "(table 0 funcref)",
        "(drop (table.grow (ref.null func) (i32.const 9000)))",
    );
}

#[test]
#[should_panic(expected = "this machine is out of memory")]
fn while_growing_the_stack() {
    let deep = format!("(func $deep (local {}) (call $deep))", "i64 ".repeat(1000));
    call_without_memory(&deep, "(call $deep)");
}
