//! Writes each target's valid inputs to `DIR/TARGET/`, as a fuzzer's first corpus.

fn main() -> std::io::Result<()> {
    let dir = std::path::PathBuf::from(std::env::args_os().nth(1).unwrap_or("corpus".into()));
    for target in lanternpost_fuzz::TARGETS {
        std::fs::create_dir_all(dir.join(target.name))?;
        for (i, seed) in (target.seeds)().iter().enumerate() {
            std::fs::write(dir.join(target.name).join(format!("seed-{i}")), seed)?;
        }
    }
    Ok(())
}
