#!/usr/bin/env bash
# Prints the licences and notices of Go and of each module that is linked into the binary $1.
# It fails for a module without a licence file.
set -euo pipefail
shopt -s nullglob nocaseglob

print_notices() {
	local name=$1 files=("$2"/{licen[sc]e,copying,notice,patents}*)
	[ ${#files[@]} -gt 0 ] || { echo "$name has no licence file in $2" >&2; exit 1; }
	for file in "${files[@]}"; do
		printf '\n======== %s: %s\n\n' "$name" "${file##*/}"
		cat "$file"
	done
}

echo "The kalden binary contains the following third-party software. These terms cover that software only."
print_notices "Go $(go env GOVERSION)" "$(go env GOROOT)"
go version -m "$1" | awk '$1 == "dep" { print $2 }' | xargs go list -m -f '{{.Path}}@{{.Version}} {{.Dir}}' |
	while read -r module directory; do print_notices "$module" "$directory"; done
