#!/usr/bin/env bash
# Builds dist/lanternpost-VERSION-TARGET.tar.gz, and its checksum, for this machine.
# With `PROGRAM FOLDER`, it packs a program that is built already, and writes to that folder.
set -euo pipefail
cd "$(dirname "$0")/.."

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
program=${1:-$staging/build/bin/lanternpost}
dist=${2:-dist}
[ $# != 0 ] || cargo install --locked --no-track --path crates/cli --root "$staging/build"
name=$("$program" --version | tr ' ' -)-$(rustc --print host-tuple)

mkdir -p "$staging/$name/completions" "$dist"
cp -R "$program" examples "$staging/$name"
# The manual comes with everything that it links to.
scripts/check_links.py --list-manual | xargs cp --parents -t "$staging/$name"
scripts/check_links.py "$staging/$name"
for shell in bash fish zsh; do
  "$program" completions "$shell" >"$staging/$name/completions/lanternpost.$shell"
done
tar -czf "$dist/$name.tar.gz" -C "$staging" "$name"
(cd "$dist" && shasum -a 256 "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$dist/$name.tar.gz"
