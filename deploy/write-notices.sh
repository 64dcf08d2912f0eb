#!/usr/bin/env bash
# Prints the licences and notices of Go and of each module that is linked into the binary $1.
# It fails for a module without a licence file.
set -euo pipefail

# print_notices NAME DIRECTORY [FIND_OPTION...] includes the files of code that a module has copied into subdirectories.
print_notices() {
	local name=$1 directory=$2 paths
	paths=$(find "$directory" "${@:3}" -type f -regextype posix-extended -iregex '.*/((licen[sc]e|copying|notice|patents)[^/]*|licenses/[^/]*)' \
		! -name '*.go' ! -name '*.sh' ! -path '*/testdata/*' -printf '%P\n' | LC_ALL=C sort)
	[ -n "$paths" ] || { echo "$name has no licence file in $directory" >&2; exit 1; }
	while read -r path; do
		printf '\n======== %s: %s\n\n' "$name" "$path"
		cat "$directory/$path"
	done <<<"$paths"
}

echo "The kalden binary contains the following third-party software. These terms cover that software only."
print_notices "Go $(go env GOVERSION)" "$(go env GOROOT)/" -maxdepth 1
go version -m "$1" | awk '$1 == "dep" { print $2 }' | xargs go list -m -f '{{.Path}}@{{.Version}} {{.Dir}}' |
	while read -r module directory; do print_notices "$module" "$directory"; done
