#!/usr/bin/env bash
# Builds the browser's module into crates/ui/page, where it is committed, or into the folder $1.
# With `--lint`, it runs Clippy for that target instead. .ci/run installs the tools.
# With `--check`, it needs no tools, and fails unless the committed module was built from this code.
set -euo pipefail
cd "$(dirname "$0")/.."
target=$PWD/target/web
export CC_wasm32_unknown_unknown=${CC_wasm32_unknown_unknown:-clang-19}
export AR_wasm32_unknown_unknown=${AR_wasm32_unknown_unknown:-llvm-ar-19}
module=(--locked -p lanternpost-web --target wasm32-unknown-unknown)
[ "${1:-}" != --lint ] || exec cargo clippy "${module[@]}" --target-dir "$target-lint" -- -D warnings

# Another C compiler or compressor gives other bytes, so a fresh build can't vouch for the committed one.
# A build therefore records a digest of all that went into it, beside those of the files that came out.
record=crates/web/module.sha256
digest_inputs() {
  local crates
  crates=$(cargo tree "${module[@]}" -p lanternpost-qr --edges normal --prefix none |
    sed -nE 's|^lanternpost-([a-z]+) .*|crates/\1/Cargo.toml crates/\1/src|p')
  # shellcheck disable=SC2086  # It is a list of paths with no spaces.
  git ls-files --cached --others --exclude-standard -z Cargo.{toml,lock} scripts/build-web.sh $crates |
    LC_ALL=C sort -zu | xargs -0 sha256sum | sha256sum | sed 's/-$/inputs/'
}
digest_outputs() { sha256sum crates/ui/page/{core.{js,d.ts,wasm.br},qr.{js,d.ts,wasm}}; }
inputs=$(shopt -s inherit_errexit && digest_inputs)
if [ "${1:-}" = --check ]; then
  { echo "$inputs" && digest_outputs; } | diff $record - && exit
  echo "The committed module was not built from this code. Run scripts/build-web.sh, and commit what it writes." >&2
  exit 1
fi

out=${1:-crates/ui/page}
# With no machine's paths in it, the same source gives the same bytes.
export RUSTFLAGS="--remap-path-prefix=$PWD=. -Ctarget-feature=+simd128"
for registry in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do
  RUSTFLAGS+=" --remap-path-prefix=$registry=crates"
done
# SQLite is used as an ordered map, which needs none of its extensions.
export SQLITE_WASM_RS_FLAGS="-DSQLITE_OMIT_JSON"
for part in BYTECODE_VTAB COLUMN_METADATA DBPAGE_VTAB DBSTAT_VTAB FTS5 MATH_FUNCTIONS PREUPDATE_HOOK \
  RTREE SESSION STMTVTAB; do
  SQLITE_WASM_RS_FLAGS+=" -USQLITE_ENABLE_$part"
done
cargo build "${module[@]}" --target-dir "$target" --profile web
mkdir -p "$out"
bind() {
  wasm-bindgen --target web --omit-default-module-path --remove-name-section --remove-producers-section \
    --out-name "$1" --out-dir "$target/bound" "$target/wasm32-unknown-unknown/web/lanternpost_$2.wasm"
  cp "$target/bound/$1".{js,d.ts} "$out"
}
bind core web
brotli --best --lgwin=24 -c "$target/bound/core_bg.wasm" >"$out/core.wasm.br"
wc -c "$out/core.wasm.br"

# QR codes are a module of their own, which the page loads when it needs one.
cargo rustc --locked -p lanternpost-qr --crate-type cdylib --target wasm32-unknown-unknown \
  --target-dir "$target" --profile web
bind qr qr
cp "$target/bound/qr_bg.wasm" "$out/qr.wasm"

[ $# != 0 ] || { echo "$inputs" && digest_outputs; } >$record
