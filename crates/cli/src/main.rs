//! The `lanternpost` binary.

#[global_allocator]
static ALLOCATOR: lanternpost_server::Allocator = lanternpost_server::Allocator;

fn main() -> std::process::ExitCode {
    lanternpost::main()
}
