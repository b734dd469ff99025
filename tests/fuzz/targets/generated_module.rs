//! Valid WebAssembly that calls the host, which mutating bytes seldom gives.

#![no_main]

use std::sync::LazyLock;

use arbitrary::Unstructured;
use wasm_smith::{Config, Module};

static CONFIG: LazyLock<Config> = LazyLock::new(|| {
    let exports = r#"(module
        (func (export "f") (param i32) (result i32) unreachable)
        (func (export "g") (param i32) unreachable))"#;
    Config {
        available_imports: Some(wat::parse_str(include_str!("host.wat")).unwrap()),
        exports: Some(wat::parse_str(exports).unwrap()),
        min_imports: 4,
        max_memories: 1,
        max_tables: 1,
        max_memory32_bytes: 1 << 20,
        max_table_elements: 100,
        max_instructions: 300,
        allow_start_export: true,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        multi_value_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        ..Config::default()
    }
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(module) = Module::new(CONFIG.clone(), &mut Unstructured::new(bytes)) {
        lockstep_fuzz::check_module(&module.to_bytes());
    }
});
