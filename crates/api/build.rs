use std::{env, fs, path::Path};

use prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let files = protox::compile(
        [
            "lockstep/v1/lockstep.proto",
            "lockstep/v1/tokens.proto",
            "lockstep/v1/recovery.proto",
            "lockstep/v1/backup.proto",
            "lockstep/v1/config.proto",
            "lockstep/v1/feed.proto",
            "lockstep/v1/watch.proto",
        ],
        ["../../proto"],
    )?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"), files.encode_to_vec())?;
    let mut config = tonic_prost_build::Config::new();
    config.enable_type_names();
    tonic_prost_build::configure()
        .bytes(".")
        .btree_map(".")
        .compile_fds_with_config(files, config)?;
    Ok(())
}
