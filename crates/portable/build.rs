fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto/lockstep/portable");
    let names = ["portable", "objects"].map(|name| format!("lockstep/portable/v1/{name}.proto"));
    let files = protox::compile(names, ["../../proto"])?;
    prost_build::Config::new().bytes(["."]).compile_fds(files)?;
    Ok(())
}
