//! Plays many seeds on many threads, and prints how to replay each that fails.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::{Parser, ValueEnum};
use lanternpost_sim::{Marks, Mode, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs real devices and nodes through seeded faults, and checks every promise.
///
/// To see all that happens in one seed: SIM_TRACE=1 lanternpost-sim MODE --first SEED --seeds 1
#[derive(Parser)]
struct Args {
    /// What goes wrong.
    mode: Mode,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds.
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// How many to play at once [default: one for each CPU].
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Stop after this many failures.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    // It shows that a change alters no behaviour, as 220 equal digests once did. It is off because
    // it prints a line for each seed. Turn it on before and after a change that is to alter no
    // frame. See journal/decisions/splitting-the-node.md.
    /// Print a digest of each seed's frames and their times, to compare two builds.
    #[arg(long)]
    digests: bool,
    /// Break a rule on purpose, to see the checks fail.
    #[cfg(feature = "sabotage")]
    #[arg(long = "break", value_parser = rule)]
    broken: Option<lanternpost_identity::sabotage::Rule>,
}

#[cfg(feature = "sabotage")]
fn rule(name: &str) -> Result<lanternpost_identity::sabotage::Rule, &'static str> {
    use lanternpost_identity::sabotage::Rule::*;
    let named = [J3, J4, K1, S2, S4, S7, S8, D2, D7, D8, D9, D10, D11, T1, L1, L13, H1]
        .into_iter()
        .find(|rule| format!("{rule:?}").eq_ignore_ascii_case(name));
    named.ok_or("expected J3, J4, K1, S2, S4, S7, S8, D2, D7, D8, D9, D10, D11, T1, L1 or L13")
}

#[derive(Default)]
struct Tally {
    passed: u64,
    failed: BTreeMap<u64, String>,
    marks: Marks,
    /// The longest time to agree, and its seed.
    slowest: (u64, u64),
}

fn main() -> ExitCode {
    let args = Args::parse();
    let (start, next, tally) = (Instant::now(), AtomicU64::new(0), Mutex::new(Tally::default()));
    let threads = args.threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    std::thread::scope(|scope| {
        (0..threads).for_each(|_| _ = scope.spawn(|| play(&args, &next, &tally)))
    });
    let Tally { passed, failed, marks, slowest } =
        tally.into_inner().expect("no thread panics while counting");
    marks.iter().for_each(|(what, count)| println!("{count:>10}  {what}"));
    let mode = args.mode.to_possible_value().expect("every mode has a name");
    for (seed, why) in &failed {
        println!("FAILED {} --seeds 1 --first {seed}: {why}", mode.get_name());
    }
    println!(
        "{passed} seeds passed and {} failed in {:.0} s; the longest time to agree was {} ms (seed {})",
        failed.len(),
        start.elapsed().as_secs_f64(),
        slowest.0,
        slowest.1
    );
    if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn play(args: &Args, next: &AtomicU64, tally: &Mutex<Tally>) {
    #[cfg(feature = "sabotage")]
    lanternpost_identity::sabotage::set(args.broken);
    let offsets = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
    for seed in offsets
        .take_while(|offset| *offset < args.seeds)
        .map(|offset| args.first.wrapping_add(offset))
    {
        let outcome = run(args.mode, seed);
        let mut tally = tally.lock().expect("no thread panics while counting");
        match outcome {
            Ok(passed) => {
                if args.digests {
                    println!("seed {seed} has digest {:016x}", passed.digest);
                }
                tally.passed += 1;
                tally.slowest = tally.slowest.max((passed.agreed_ms, seed));
                passed
                    .marks
                    .into_iter()
                    .for_each(|(what, count)| *tally.marks.entry(what).or_default() += count);
            }
            Err(why) => _ = tally.failed.insert(seed, why),
        }
        if tally.failed.len() >= args.max_failures {
            return;
        }
    }
}
