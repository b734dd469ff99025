//! The [`Runtime`] that replicas use: compiled modules by digest, in a cache of bounded size.
//!
//! The cache only saves time. Compiling costs no fuel and always gives the same result, a refusal
//! included, so no outcome depends on what is in it.

use std::mem;

use lockstep_model::{AbortCode, Blob, Digest, Halt, Runtime, Workspace, catalog::Module};

use crate::{
    InvalidModule,
    call::{Call, Stop},
    limits,
    program::Program,
};

/// Room for about a hundred small modules, or three of the largest.
const DEFAULT_CACHE_BYTES: usize = 96 << 20;
/// A module is idle once this many others have been compiled since its last use.
const IDLE_AGE: usize = 4;

pub struct Sandbox {
    /// The most recently used last.
    cache: Vec<Cached>,
    cache_bytes: usize,
    /// Kept for its buffers. Absent only while it is lent to an instance.
    call: Option<Box<Call>>,
    fuel_used: u64,
}

type Compiled = Result<Program, InvalidModule>;

struct Cached {
    digest: Digest,
    compiled: Box<Compiled>,
    /// How many modules have been compiled since it was last used.
    age: usize,
}

impl Cached {
    /// A refusal counts as a small module, which bounds the number of entries too.
    fn bytes(&self) -> usize {
        (*self.compiled).as_ref().map_or(limits::STACK_BYTES, Program::resident_bytes)
    }

    /// Idle modules go first. Size counts as well as age, or calls of a few large modules would keep
    /// a small one out.
    fn staleness(&self) -> (bool, usize) {
        (self.age >= IDLE_AGE, self.age * self.bytes())
    }
}

impl Sandbox {
    pub fn new() -> Sandbox {
        Sandbox::with_cache(DEFAULT_CACHE_BYTES)
    }

    /// Keeps compiled modules up to `cache_bytes`, and the latest one whatever its size.
    pub fn with_cache(cache_bytes: usize) -> Sandbox {
        Sandbox { cache: Vec::new(), cache_bytes, call: Some(Box::default()), fuel_used: 0 }
    }

    /// The fuel that the latest call used, out of [`limits::CALL_FUEL`].
    pub fn fuel_used(&self) -> u64 {
        self.fuel_used
    }
}

impl Default for Sandbox {
    fn default() -> Sandbox {
        Sandbox::new()
    }
}

impl Runtime for Sandbox {
    fn call(
        &mut self,
        module: &Module,
        procedure: &Blob,
        args: &[Blob],
        workspace: &mut Workspace,
    ) -> Result<Blob, Halt> {
        self.fuel_used = 0;
        let program = load(&mut self.cache, self.cache_bytes, module, workspace).as_mut();
        let program = program
            .map_err(|invalid| Halt::abort(AbortCode::InvalidModule, invalid.to_string()))?;

        let call = self.call.as_mut().expect("no call is running");
        call.strings.set_arguments(args);
        mem::swap(&mut call.workspace, workspace);
        let result;
        (result, self.fuel_used) = program.run(procedure, args.len() as u32, &mut self.call);
        let call = self.call.as_mut().expect("the call has ended");
        mem::swap(&mut call.workspace, workspace);
        // An instruction that lacks the fuel leaves what there is unspent.
        let ran_out = matches!(
            result.as_ref().map_err(|stop| &**stop),
            Err(Stop::Failed(AbortCode::OutOfFuel, _))
        );
        workspace.spend_fuel(if ran_out {
            workspace.allowance().fuel() + 1
        } else {
            self.fuel_used
        });
        let result = result.map_err(|stop| explain(*stop, &module.info.name, procedure, call));
        call.clear();
        result
    }

    fn must_compile(&self, module: &Module) -> bool {
        !self.cache.iter().rev().any(|it| it.digest == module.info.digest)
    }
}

/// Makes a failure name the procedure, the reason and the key.
#[cold]
fn explain(stop: Stop, module: &Blob, procedure: &Blob, call: &Call) -> Halt {
    let (code, reason) = match (stop, call.strings.get(call.last_key)) {
        (Stop::Failed(code, reason), Ok(key)) => (code, format!("{reason} (last key: `{key}`)")),
        (Stop::Failed(code, reason), Err(_)) => (code, reason),
        (Stop::Halt(Halt::Abort(abort)), _) if abort.code != AbortCode::Rejected => {
            (abort.code, format!("failed: {}", abort.message))
        }
        (Stop::Halt(halt), _) => return halt,
    };
    Halt::abort(code, format!("`{module}.{procedure}` {reason}"))
}

fn load<'a>(
    cache: &'a mut Vec<Cached>,
    cache_bytes: usize,
    module: &Module,
    workspace: &mut Workspace,
) -> &'a mut Compiled {
    let digest = module.info.digest;
    match cache.iter().rposition(|it| it.digest == digest) {
        Some(at) => cache[at..].rotate_left(1),
        None => {
            let compiled = Box::new(Program::compile(&module.code));
            workspace.note_overhead((*compiled).as_ref().map_or(0, Program::compilation_fuel));
            cache.iter_mut().for_each(|it| it.age += 1);
            cache.push(Cached { digest, compiled, age: 0 });
            while cache.len() > 1 && cache.iter().map(Cached::bytes).sum::<usize>() > cache_bytes {
                let stalest = (0..cache.len()).rev().max_by_key(|&at| cache[at].staleness());
                drop(cache.remove(stalest.expect("it is not empty")));
            }
        }
    }
    let used = cache.last_mut().expect("it was just put last");
    used.age = 0;
    &mut used.compiled
}

#[cfg(test)]
mod tests {
    use super::*;

    fn module_of_16_mib(number: u32) -> Module {
        let text = format!(r#"(module (memory 256) (func (export "f{number}") (param i32)))"#);
        Module::standalone("m", &wat::parse_str(text).unwrap())
    }

    /// So that a replica's turn ends with it, and short calls come next.
    #[test]
    fn compiling_a_megabyte_counts_as_the_longest_run() {
        let body = "(local.set 0 (i32.clz (local.get 0)))".repeat(200_000);
        let text = format!(r#"(module (func (export "run") (param i32) {body}))"#);
        let module = Module::standalone("m", &wat::parse_str(text).unwrap());
        let mut workspace = Workspace::default();
        assert!(load(&mut Vec::new(), DEFAULT_CACHE_BYTES, &module, &mut workspace).is_ok());
        assert_eq!(workspace.cost(), lockstep_model::Allowance::FULL);
    }

    #[test]
    fn large_modules_that_take_turns_do_not_keep_a_small_one_out() {
        let text = r#"(module (func (export "trade") (param i32)))"#;
        let small = Module::standalone("m", &wat::parse_str(text).unwrap());
        let mut sandbox = Sandbox::with_cache(32 << 20);
        for module in [&small, &module_of_16_mib(0), &module_of_16_mib(1)] {
            load(&mut sandbox.cache, sandbox.cache_bytes, module, &mut Workspace::default());
        }
        assert!(!sandbox.must_compile(&small));
    }

    #[test]
    fn a_large_module_that_is_in_use_outlasts_small_ones_that_are_not() {
        let (large, mut sandbox) = (module_of_16_mib(0), Sandbox::with_cache(24 << 20));
        for number in 0..100 {
            let text = format!(r#"(module (func (export "f{number}") (param i32)))"#);
            let small = Module::standalone("m", &wat::parse_str(text).unwrap());
            for module in [&large, &small] {
                load(&mut sandbox.cache, sandbox.cache_bytes, module, &mut Workspace::default());
            }
            assert!(!sandbox.must_compile(&large), "it was dropped for module {number}");
        }
    }

    #[test]
    fn the_cache_forgets_what_was_used_longest_ago() {
        let modules: Vec<Module> = (0..7).map(module_of_16_mib).collect();
        let mut cache = Vec::new();
        for number in [0, 1, 2, 3, 4, 0, 5, 6] {
            assert!(
                load(&mut cache, DEFAULT_CACHE_BYTES, &modules[number], &mut Workspace::default())
                    .is_ok()
            );
        }
        let kept: Vec<Digest> = cache.iter().map(|it| it.digest).collect();
        assert_eq!(kept, [3, 4, 0, 5, 6].map(|number| modules[number].info.digest));
    }
}
