//! Random modules, on both engines and on a reference: the unmetered module on an interpreter that
//! counts the fuel itself, as release 0.1 did. All three must agree, and no call may cost more than there.
//!
//! `MODULE_SEEDS=100000` tries more of them.

use std::env;

use lockstep_model::{AbortCode, Halt};
use lockstep_procedure::limits::{CALL_FUEL, START_FUEL};
use wasmi::{Caller, CustomFuelCosts, Engine, Linker, OperatorCost, Store, TrapCode};

use crate::{engines::to_bits, world::World};

/// A random module, and how many procedures it has. Each calls one of the functions, and returns a
/// checksum of the result, the globals and the start of the memory.
fn generate(seed: u64) -> (Vec<u8>, u32) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let config = wasm_smith::Config {
        max_imports: 0,
        max_exports: 0,
        min_types: 3,
        min_funcs: 4,
        max_funcs: 8,
        min_memories: 1,
        max_globals: 10,
        max_memory32_bytes: 1 << 18,
        max_table_elements: 100,
        max_data_segments: 3,
        max_element_segments: 3,
        disallow_traps: rng.bool(),
        allow_start_export: rng.u8(..4) == 0,
        reference_types_enabled: rng.u8(..4) == 0,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        multi_value_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        ..Default::default()
    };
    let entropy: Vec<u8> = (0..20_000).map(|_| rng.u8(..)).collect();
    let module = wasm_smith::Module::new(config, &mut arbitrary::Unstructured::new(&entropy));
    let mut module = module.unwrap();
    // Endless loops are slow to try.
    if rng.u8(..20) > 0 {
        module.ensure_termination(3000).unwrap();
    }
    let (code, mut text) = (module.to_bytes(), String::new());
    let mut out = wasmprinter::PrintFmtWrite(&mut text);
    wasmprinter::Config::new().name_unnamed(true).print(&code, &mut out).unwrap();
    let fields = &text["(module".len()..text.rfind(')').unwrap()];

    let types = wasmparser::validate(&code).unwrap();
    let types = types.as_ref();
    let add = |ty: &wasmparser::ValType| format!("{} call $mix ", to_bits(&ty.to_string()));
    let global = |it| format!("global.get {it} {}", add(&types.global_at(it).content_type));
    let globals: String = (0..types.global_count()).map(global).collect();
    let procedures = (0..types.function_count()).map(|number| {
        let ty = types[types.core_function_at(number)].unwrap_func();
        let arguments = ty.params().iter().map(|ty| match ty.to_string().strip_suffix("ref") {
            Some(kind) => format!("ref.null {kind} "),
            None => format!("{ty}.const {} ", rng.i32(..) >> rng.u32(..32)),
        });
        format!(
            r#"(func (export "procedure_{number}") (param i32) (result i32) {} call {} {} call $checksum)"#,
            arguments.collect::<String>(),
            number + 1,
            ty.results().iter().map(add).collect::<String>(),
        )
    });
    let text = format!(
        r#"(module (import "lockstep" "print_number" (func $print (param i64) (result i32)))
        {fields} {} (export "memory" (memory 0)) (global $sum (mut i64) (i64.const 0))
        (func $mix (param i64)
            (global.set $sum (i64.add (i64.mul (global.get $sum) (i64.const 31)) (local.get 0))))
        (func $checksum (result i32) (local i32) {globals}
            (if (memory.size) (then (loop (call $mix (i64.load (local.get 0)))
                (local.set 0 (i32.add (local.get 0) (i32.const 8)))
                (br_if 0 (i32.lt_u (local.get 0) (i32.const 65536))))))
            (call $print (global.get $sum))))"#,
        procedures.collect::<String>(),
    );
    (wat::parse_str(text).unwrap(), types.function_count())
}

/// A call's result and its fuel, unless the module cannot start.
fn reference(code: &[u8], procedure: &str) -> Option<Result<(i64, u64), TrapCode>> {
    let mut config = wasmi::Config::default();
    config
        .compilation_mode(wasmi::CompilationMode::Eager)
        .set_max_recursion_depth(512)
        .consume_fuel(true)
        .fuel_cost(CustomFuelCosts {
            bytes_copied_per_fuel: 8,
            fuel_per_bytes_translated: 0,
            fuel_per_bytes_validated: 0,
        })
        .operator_cost(OperatorCost {
            call: 10,
            call_indirect: 20,
            memory_grow: 20,
            memory_fill: 10,
            memory_copy: 10,
            memory_init: 10,
            table_grow: 20,
            table_fill: 10,
            table_copy: 10,
            table_init: 10,
            ..OperatorCost::default()
        });
    let engine = Engine::new(&config);
    let limits = wasmi::StoreLimitsBuilder::new().memory_size(16 << 20).table_elements(10_000);
    let (mut store, mut linker) = (Store::new(&engine, (0, limits.build())), Linker::new(&engine));
    store.limiter(|(_, limits)| limits);
    let print = |mut caller: Caller<(i64, _)>, number: i64| {
        caller.data_mut().0 = number;
        0
    };
    linker.func_wrap("lockstep", "print_number", print).unwrap();
    store.set_fuel(START_FUEL).unwrap();
    let module = wasmi::Module::new(&engine, code).unwrap();
    let instance = linker.instantiate_and_start(&mut store, &module).ok()?;
    let memory_bytes = instance.get_memory(&store, "memory").unwrap().data_size(&store);
    let start_fuel = START_FUEL - store.get_fuel().unwrap();
    let (instance_fuel, print_fuel) = (start_fuel + (memory_bytes / 8 + code.len()) as u64, 50);
    store.set_fuel(CALL_FUEL - instance_fuel - print_fuel).unwrap();
    let function = instance.get_typed_func::<u32, u32>(&store, procedure).unwrap();
    let returned = function.call(&mut store, 0).map_err(|error| error.as_trap_code().unwrap());
    Some(returned.map(|_| (store.data().0, CALL_FUEL - store.get_fuel().unwrap())))
}

#[test]
fn random_modules_do_what_they_did_unmetered_for_no_more_fuel() {
    let seeds = env::var("MODULE_SEEDS").map_or(300, |it| it.parse().unwrap());
    let (mut compiled, mut commits, mut traps) = (0, 0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let (code, procedures) = generate(seed);
        let mut world = World::new(&code);
        compiled += u64::from(world.is_compiled());
        for procedure in (0..procedures).map(|number| format!("procedure_{number}")) {
            let outcome = world.run(&procedure, "").map_err(|halt| match halt {
                Halt::Abort(abort) => abort,
                Halt::Undeclared(_) => unreachable!(),
            });
            match (reference(&code, &procedure), outcome) {
                // The reference hands growth beyond the limits to the module, as -1.
                (_, Err(abort)) if abort.message.contains("bytes of memory") => {}
                (None | Some(Err(TrapCode::OutOfFuel)), _) => {}
                (Some(Ok((checksum, fuel))), Ok(result)) => {
                    assert_eq!(result, checksum.to_string());
                    assert!(world.sandbox.fuel_used() <= fuel);
                    commits += 1;
                }
                (Some(Err(_)), Err(abort)) if abort.code == AbortCode::Trap => traps += 1,
                (expected, outcome) => panic!("{procedure} gave {outcome:?}, and not {expected:?}"),
            }
        }
    }
    println!("{compiled} modules were compiled, with {commits} commits and {traps} traps");
    assert!(compiled > seeds / 3 && commits > seeds && traps > seeds / 3);
}
