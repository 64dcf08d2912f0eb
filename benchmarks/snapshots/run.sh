#!/usr/bin/env bash
# Times a state snapshot and an incremental audit after one and after ten times the history, and then the
# latency of transfers during each. Usage: run.sh KALDEN [RATE], where RATE (100,000) scales all sizes.
set -euo pipefail
kalden=$1 rate=${2:-100000} work_directory=$(mktemp -d)
export KALDEN_CLUSTER=$work_directory/cluster/cluster.json
"$kalden" dev --directory "$work_directory/cluster" >"$work_directory/dev.log" 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -rf "$work_directory"' EXIT
until "$kalden" evidence checkpoint >/dev/null 2>&1; do kill -0 "$cluster_pid" && sleep 0.2; done

# post_transfers RATE SECONDS
post_transfers() {
	"$kalden" bench --cluster "$KALDEN_CLUSTER" --workload peak --namespace bank --accounts "$rate" --rate "$1" --duration "$2s" \
		--warmup 0s --balance-sample 1 --evidence-sample 1 >"$work_directory/bench.log" 2>&1 || tail -n 2 "$work_directory/bench.log"
}
# measure_command NAME ARGUMENTS...
measure_command() {
	local TIMEFORMAT="$1=%2Rs(cpu:%1U)"
	shift
	{ time "$kalden" "$@" >"$work_directory/command.log" 2>&1 || tail -n 2 "$work_directory/command.log"; } 2>&1 | tr '\n' ' '
}
measure_backup() { measure_command "$1" backup run --once "$work_directory/backup"; }
measure_audit() { measure_command "$1" audit --incremental --no-wait "${@:2}"; }
print_latency() {
	post_transfers $((rate / 4)) 4
	echo "$1: $(grep -i -m 1 '^transfer' "$work_directory/bench.log" | tr -s ' ')"
}

for seconds in 2 44; do
	post_transfers "$rate" "$seconds"
	rm -f "$work_directory/cluster/audit-state" # A full audit is faster for so many new records.
	measure_audit full_audit --concurrency 16 --rate 10000000
	measure_command root evidence publish-state
	measure_backup catch_up
	"$kalden" evidence checkpoint --json | grep -o '"tree_size": *"[0-9]*"'
	for _ in 1 2 3; do
		post_transfers "$rate" 1
		measure_command root evidence publish-state
		measure_backup snapshot
		measure_audit audit
		echo
	done
done
for _ in 1 2 3; do
	print_latency alone
	measure_command root evidence publish-state
	measure_backup snapshot &
	print_latency "with a snapshot"
	wait $!
done
measure_audit audit &
for _ in 1 2 3; do print_latency "with an audit"; done
wait $!
