#!/usr/bin/env bash
# Builds dist/lanternpost-VERSION-TARGET.tar.gz, and its checksum, for this machine.
set -euo pipefail
cd "$(dirname "$0")/.."

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
cargo install --locked --no-track --path crates/cli --root "$staging/build"
program=$staging/build/bin/lanternpost
name=$("$program" --version | tr ' ' -)-$(rustc --print host-tuple)

mkdir -p "$staging/$name/completions" dist
cp -R "$program" README.md LICENSE docs examples "$staging/$name"
for shell in bash fish zsh; do
  "$program" completions "$shell" >"$staging/$name/completions/lanternpost.$shell"
done
tar -czf "dist/$name.tar.gz" -C "$staging" "$name"
(cd dist && shasum -a 256 "$name.tar.gz" >"$name.tar.gz.sha256")
echo "dist/$name.tar.gz"
