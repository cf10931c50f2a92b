//! The build script of each program that runs a node.
//!
//! Linux can map a program's code in huge pages only if it lies alike in the file and in memory.

fn main() {
    println!("cargo::rerun-if-changed=../server/align_program.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux") {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    }
}
