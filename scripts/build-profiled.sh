#!/usr/bin/env bash
# Builds target/profiled/lanternpost, which is optimised by a profile of nodes under load.
#
# It needs an llvm-profdata of the same version as `rustc -vV` names: `rustup component add llvm-tools`
# installs one, as does Debian's `llvm-22` for LLVM 22, and LLVM_PROFDATA names any other.
set -euo pipefail
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
profdata=$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata
[ -x "$profdata" ] || profdata=llvm-profdata-$llvm
profdata=${LLVM_PROFDATA:-$profdata}
if ! command -v "$profdata" >/dev/null; then
  echo "$profdata is missing: run 'rustup component add llvm-tools', or set LLVM_PROFDATA" >&2
  exit 1
fi
out=$PWD/target/profiled
program=$out/$host/release/lanternpost

# RUSTFLAGS would replace the flags in .cargo/config.toml. Naming the target spares build scripts.
# Profiles of values are off, since only a process that exits by itself writes them.
build() {
  cargo --config "target.$host.rustflags=[$1, '-Cllvm-args=-disable-vp']" build --locked --release \
    --target "$host" --target-dir "$out" -p lanternpost
}

cargo build --locked --release -p lanternpost-lab &
lab=$!
build "'-Cprofile-generate', '-Cllvm-args=-runtime-counter-relocation'"
wait "$lab"

# The lab kills its nodes, so they keep their counts in the files all along.
rm -rf "$out/counts"
LLVM_PROFILE_FILE="$out/counts/%p%c.profraw" target/release/lanternpost-lab run \
  workloads/training.toml --nodes 6 --real-share 0.01 --program "$program"
"$profdata" merge --output "$out/nodes.profdata" "$out/counts"

build "'-Cprofile-use=$out/nodes.profdata'"
cp "$program" "$out/lanternpost"
echo "$out/lanternpost"
