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

/// `MODULE` in these stands for the module's name.
const TEMPLATE: [(&str, &str); 4] =
    files!("template": "README.md", "index.ts", "package.json", "tsconfig.json");
const KIT: [(&str, &str); 4] =
    files!("assemblyscript": "abi.ts", "asconfig.json", "index.ts", "package.json");

/// Start a project for writing procedures
#[derive(clap::Args)]
#[command(after_help = "\
Building it needs Node.js and npm.

Example:
  lockstep new gems && cd gems && npm install && npm run build")]
pub struct Args {
    /// A new or empty folder. The module is named after it
    dir: PathBuf,
}

pub fn run(Args { dir }: Args) -> anyhow::Result<Exit> {
    let absolute = std::path::absolute(&dir)?;
    let name = absolute.file_name().unwrap_or_default().to_string_lossy();
    validate_name(&(*name).into()).context("the module is named after its folder")?;
    let in_use = fs::read_dir(&dir).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(!in_use, "{} is not empty: name a new folder", dir.display());

    let write_all = || {
        fs::create_dir_all(dir.join("lockstep"))?;
        for (file, text) in TEMPLATE {
            fs::write(dir.join(file), text.replace("MODULE", &name))?;
        }
        for (file, text) in KIT {
            fs::write(dir.join("lockstep").join(file), text)?;
        }
        fs::write(dir.join(".gitignore"), "node_modules\n*.wasm\n")
    };
    write_all().with_context(|| format!("cannot write to {}", dir.display()))?;

    let dir = dir.display();
    say(format_args!("created {dir}: its procedures are in index.ts. Next:"));
    say(format_args!("  cd {dir} && npm install && npm run build"));
    say(format_args!("  lockstep try {name}.wasm spend ann 3 --set '{{ann}}/gems=10'"));
    Ok(Exit::Done)
}
