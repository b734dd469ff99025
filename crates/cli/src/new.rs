//! `lockstep new`: a project for procedures. The program carries the kit and copies it in, so the
//! project needs nothing of Lockstep's from a registry, and its kit matches this version.

use std::{fs, path::PathBuf};

use anyhow::{Context, ensure};
use lockstep_model::txn::validate_name;

use crate::{exit::Exit, output::say};

macro_rules! files {
    ($folder:literal: $($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../sdk/", $folder, "/", $name)))),*]
    };
}

/// Paths and their contents.
type Files = &'static [(&'static str, &'static str)];

struct Project {
    /// `MODULE` in these and in `build` stands for the module's name. The first has the procedures.
    template: Files,
    kit: Files,
    ignored: &'static str,
    build: &'static str,
}

const ASSEMBLYSCRIPT: Project = Project {
    template: &files!("templates/assemblyscript": "index.ts", "README.md", "package.json", "tsconfig.json"),
    kit: &files!("assemblyscript":
        "abi.ts", "arithmetic.mjs", "asconfig.json", "checked.ts", "compiler.mjs", "index.ts",
        "package.json", "targets.mjs", "transform.mjs"),
    ignored: "node_modules",
    build: "npm install && npm run build",
};

const RUST: Project = Project {
    template: &files!("templates/rust": "src/lib.rs", "README.md", "Cargo.toml", ".cargo/config.toml"),
    kit: &files!("rust": "Cargo.toml", "src/abi.rs", "src/lib.rs", "src/runtime.rs"),
    ignored: "target",
    build: "rustup target add wasm32-unknown-unknown && cargo build --release\n  \
            cp target/wasm32-unknown-unknown/release/procedures.wasm MODULE.wasm",
};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    Assemblyscript,
    Rust,
}

/// Start a project for writing procedures
#[derive(clap::Args)]
#[command(after_help = "\
Building it needs Node.js and npm, or Rust with the target wasm32-unknown-unknown.

Example:
  lockstep new gems && cd gems && npm install && npm run build")]
pub struct Args {
    /// A new or empty folder. The module is named after it
    dir: PathBuf,
    /// The language of the procedures
    #[arg(long, value_enum, default_value_t = Language::Assemblyscript)]
    lang: Language,
}

pub fn run(Args { dir, lang }: Args) -> anyhow::Result<Exit> {
    let Project { template, kit, ignored, build } = match lang {
        Language::Assemblyscript => ASSEMBLYSCRIPT,
        Language::Rust => RUST,
    };
    let absolute = std::path::absolute(&dir)?;
    let name = absolute.file_name().unwrap_or_default().to_string_lossy();
    validate_name(&(*name).into()).context("the module is named after its folder")?;
    let in_use = fs::read_dir(&dir).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(!in_use, "{} is not empty: name a new folder", dir.display());

    let write = |path: PathBuf, text: &str| {
        fs::create_dir_all(path.parent().expect("it is in the project"))?;
        fs::write(path, text)
    };
    let write_all = || {
        for (file, text) in template {
            write(dir.join(file), &text.replace("MODULE", &name))?;
        }
        for (file, text) in kit {
            write(dir.join("lockstep").join(file), text)?;
        }
        fs::write(dir.join(".gitignore"), format!("{ignored}\n*.wasm\n"))
    };
    write_all().with_context(|| format!("cannot write to {}", dir.display()))?;

    let dir = dir.display();
    say(format_args!("created {dir}: its procedures are in {}. Next:", template[0].0));
    say(format_args!("  cd {dir} && {}", build.replace("MODULE", &name)));
    say(format_args!("  lockstep try {name}.wasm spend ann 3 --set '{{ann}}/gems=10'"));
    Ok(Exit::Done)
}
