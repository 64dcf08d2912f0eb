#!/usr/bin/env bash
# Times a restore from a snapshot up to its first transfer, and then the latency of transfers before and during
# `restore-history`. Usage: run.sh KALDEN DIRECTORY [RATE], where `go run . -directory DIRECTORY` has written the backup.
set -euo pipefail
kalden=$1 backup=$2/backup root_key=$2/root.key rate=${3:-25000} work_directory=$(mktemp -d)
export KALDEN_CLUSTER=$work_directory/cluster/cluster.json
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work_directory"' EXIT

print_elapsed_time() { echo "$1=$(((${EPOCHREALTIME/./} - ${start_time/./}) / 1000))ms"; }
print_latency() {
	"$kalden" bench --cluster "$KALDEN_CLUSTER" --workload peak --namespace bank --accounts "$rate" --rate "$rate" --duration 8s \
		--balance-sample 1000 --evidence-sample 1000 >"$work_directory/bench.log" 2>&1 || tail -n 2 "$work_directory/bench.log"
	echo "$1: $(grep -i -m 1 '^transfer' "$work_directory/bench.log" | tr -s ' ')"
}

start_time=$EPOCHREALTIME
openssl pkey -in "$root_key" -pubout -out "$work_directory/root.pub"
"$kalden" backup verify "$backup" --from-snapshot --key "$work_directory/root.pub" --json >"$work_directory/verified.json" 2>/dev/null
print_elapsed_time verify_snapshots

start_time=$EPOCHREALTIME
"$kalden" restore "$backup" --from-snapshot --verified-snapshots "$work_directory/verified.json" --allow-fork --root-key "$root_key" --directory "$work_directory/cluster" \
	--node node-1,a,127.0.0.1:17401 --node node-2,b,127.0.0.1:17402 --node node-3,c,127.0.0.1:17403 \
	--gateway gateway-1,127.0.0.1:17411 --gateway gateway-2,127.0.0.1:17412 >"$work_directory/restore.log" 2>&1 || { cat "$work_directory/restore.log" && exit 1; }
print_elapsed_time restore
"$kalden" dev --directory "$work_directory/cluster" >"$work_directory/dev.log" 2>&1 &
until "$kalden" transfer account-1 account-2 1 EUR --request-key first >/dev/null 2>&1; do kill -0 $! && sleep 0.05; done
print_elapsed_time first_transfer

print_latency alone
start_time=$EPOCHREALTIME
{
	"$kalden" restore-history "$backup" --temporary-directory "$work_directory" 2>&1 | tail -n 1
	print_elapsed_time restore_history
} &
while kill -0 $! 2>/dev/null; do print_latency attaching; done
