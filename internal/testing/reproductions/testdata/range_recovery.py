"""Shared code of the scripts that test `kalden range recover`."""
import concurrent.futures, contextlib, hashlib, itertools, json, random, shutil, subprocess, sys, time

from harness import Cluster, build_posting, wait_until
from links import LinkCluster

IS_CONTROL = "--control" in sys.argv


class LazyLinkCluster(LinkCluster):
    """A LinkCluster that resolves the client process of a connection only when a link is cut, because reading /proc/net/tcp is slow."""

    def find_process_name(self, client_port, server_port):
        return super().find_process_name(client_port, server_port) if self.cut_links else (client_port, server_port)

    def resolve_process_names(self, *names):
        for connection in list(self.connections):
            if not connection.is_closed and connection.names & set(names):
                connection.names = {LinkCluster.find_process_name(self, *name) if isinstance(name, tuple) else name for name in connection.names}

    def hold_link(self, *names):
        self.resolve_process_names(*names)
        return super().hold_link(*names)


def list_ranges(cluster, *tables):
    return [info for info in cluster.fetch_json("/v1/ranges?page_size=1000")["ranges"] if not tables or info["table"] in tables]


def commit_transfers(cluster, key_prefix, transfer_count, batch_size=500, **fields):
    """Commits transfer_count transfers of 1 EUR from bank to alice, and returns their results."""
    def commit_batch(start_index):
        body = {"transfers": [{"request_key": f"{key_prefix}-{index}", "postings": [build_posting(1)], **fields}
                              for index in range(start_index, min(start_index + batch_size, transfer_count))]}
        for _ in range(20):
            results = cluster.fetch_json("/v1/transfers:batch", body)["results"]
            if all(result["outcome"] == "COMMITTED" for result in results):
                return results
        raise AssertionError(f"the batch with key_prefix={key_prefix} and start_index={start_index} has not committed: {results[0]}")

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        return [result for results in executor.map(commit_batch, range(0, transfer_count, batch_size)) for result in results]


def destroy_nodes(cluster, *names):
    """Sends SIGKILL to the nodes and deletes their data directories."""
    cluster.stop_processes(*(name for name in names if name in cluster.processes))
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))


def run_recovery(cluster, *arguments, timeout=90):
    """Runs `kalden range recover --no-audit --json`, and again with --disks-erased if it asks for that.

    Returns its exit code, its report ({} if it prints none) and its standard error.
    """
    result = subprocess.run([cluster.binary, "range", "recover", *arguments, "--no-audit", "--json", "--cluster", cluster.cluster_file],
                            capture_output=True, text=True, timeout=timeout)
    if "erase the disks of those nodes and add --disks-erased" in result.stderr and result.returncode != 0:
        planned = run_recovery(cluster, *arguments, "--dry-run", timeout=timeout)[1].get("ranges", [])
        assert any(info["table"] == "oracle" and not info["is_lossless"] for info in planned), f"the oracle has its majority in ranges={planned}: {result.stderr}"
        return run_recovery(cluster, *arguments, "--disks-erased", timeout=timeout)
    report = {}
    with contextlib.suppress(ValueError):
        report = json.JSONDecoder().raw_decode(result.stdout)[0]
    return result.returncode, report, result.stderr.strip()


def describe_recovery(exit_code, report, error_output):
    return (f"exit_code={exit_code}, tables={sorted({info['table'] for info in report.get('ranges', [])})}, "
            f"missing_record_count={report.get('missing_record_count')}, undecided_attempt_count={len(report.get('undecided_attempts', []))}, "
            f"unverified_timestamp={report.get('unverified_timestamp')}" + (f", error={error_output.splitlines()[-1]!r}" if exit_code else ""))


def wait_until_plan_exists(cluster, *lost_names):
    def has_plan():
        exit_code, report, _ = run_recovery(cluster, *lost_names, "--dry-run")
        return exit_code == 0 and report["ranges"]

    assert wait_until(has_plan, 30), f"--dry-run lists no range: {run_recovery(cluster, *lost_names, '--dry-run')}"


def start_backup(cluster):
    """Starts `kalden backup run`, waits until it is attached, and returns its location."""
    location = cluster.root + "/backup"
    cluster.start_command("backup", "backup", "run", location, "--cluster", cluster.cluster_file)
    assert wait_until(lambda: cluster.fetch_json("/v1/status")["is_backup_attached"], 30), "the backup is not attached: " + cluster.read_log("backup")
    return location


def save_checkpoint(cluster):
    """Writes the newest checkpoint to a file for --checkpoint, and returns its path."""
    path = cluster.root + "/checkpoint"
    with open(path, "w") as file:
        file.write(cluster.fetch_json("/v1/checkpoint?wait=true")["checkpoint"])
    return path


def recover_with_acceptance(cluster, *arguments):
    """Is run_recovery, but repeats the command with --force-exclusion and --accept-loss if it asks for them. Raises AssertionError unless the recovery then succeeds."""
    recovery = run_recovery(cluster, *arguments)
    if recovery[0] != 0 and "only the lost disks may have" in recovery[2]:
        recovery = run_recovery(cluster, *arguments, "--force-exclusion")
    if recovery[0] != 0 and recovery[1].get("loss_id"):
        recovery = run_recovery(cluster, *arguments, "--accept-loss", recovery[1]["loss_id"])
    assert recovery[0] == 0, "the recovery has failed: " + describe_recovery(*recovery)
    return recovery


def compute_request_digest(request_key):
    """Returns the digest of a request_key of under 128 bytes for the identity admin. docs/reference/evidence-format.md defines it."""
    return hashlib.sha256(b"kalden request v1\n\x01\x05admin" + bytes([len(request_key)]) + request_key.encode()).digest()[:16]


def find_request_key(ranges, prefix):
    """Returns a request key of the identity admin whose request row is in one of ranges."""
    for request_key in (f"{prefix}-{index}" for index in range(10000)):
        digest = compute_request_digest(request_key)
        if any(bytes.fromhex(info["start_key"]) <= b"\x05" + digest < bytes.fromhex(info["end_key"]) for info in ranges):
            return request_key
    raise AssertionError(f"ranges={ranges} has no request range")


def list_dependent_ranges(ranges, names):
    """Returns the elements of ranges that have no majority without the nodes in names."""
    return [info for info in ranges if 2 * len(set(names) & set(info["replicas"])) >= len(info["replicas"])]


def list_tables(ranges):
    return [info["table"] for info in ranges]


def list_survivors(ranges, lost_names, *tables):
    """Returns the remaining nodes of those ranges of tables that depend on lost_names."""
    return sorted({name for info in list_dependent_ranges(ranges, lost_names) if info["table"] in tables for name in info["replicas"]} - set(lost_names))


@contextlib.contextmanager
def start_suitable_cluster(is_suitable, rack_choices=("abca", "abcab", "abcabc"), range_count_choices=(1, 2), cluster_class=Cluster, **options):
    """Yields a running cluster, its ranges, and two node names that satisfy is_suitable(ranges, lost_names). The initial placement is random."""
    for _ in range(60):
        with cluster_class(racks=random.choice(rack_choices), ranges_per_table=random.choice(range_count_choices), **options) as cluster:
            if hasattr(cluster, "start_proxies"):
                cluster.start_proxies()
            cluster.start_ledger()
            cluster.wait_until_healthy()
            ranges = list_ranges(cluster)
            for lost_names in itertools.combinations(cluster.node_names, 2):
                if is_suitable(ranges, lost_names):
                    print("ranges:", [(info["table"], "".join(name[-1] for name in info["replicas"])) for info in ranges], f"lost_names={lost_names}", flush=True)
                    yield cluster, ranges, lost_names
                    return
    raise AssertionError("none of 60 clusters has a suitable placement")


def commit_posting(cluster, request_key, amount, debit_account_id, credit_account_id):
    return cluster.fetch_json("/v1/transfers", {"request_key": request_key, "postings": [build_posting(amount, debit_account_id, credit_account_id)]})


def get_account_range_id(cluster, account_id):
    return cluster.fetch_json("/v1/ranges:show?selector.account_id=" + account_id)["range_id"]


def loses_some_account_ranges(ranges, lost_names):
    lost_tables = list_tables(list_dependent_ranges(ranges, lost_names))
    return (0 < lost_tables.count("account") < list_tables(ranges).count("account") and "request" in lost_tables and "evidence" not in lost_tables
            and not list_dependent_ranges(ranges, list_survivors(ranges, lost_names, "account", "request")))


def recover_after_partial_commits(cluster, ranges, lost_names, calls):
    """Sends calls, which are (path, body) pairs, while the survivors are down. Unless IS_CONTROL, the gateway loses its link to the tail's leader between their
    prewrites and commits. The gateway and lost_names then fail, and `range recover` runs. Returns the responses and the result of run_recovery."""
    lost_ranges, survivors = list_dependent_ranges(ranges, lost_names), list_survivors(ranges, lost_names, "account", "request")
    checkpoint_file = save_checkpoint(cluster)
    cluster.stop_processes(*survivors)
    tail_leader = next(name for name in cluster.list_ranges("evidence")[0]["replicas"] if name not in (*survivors, *lost_names))
    leaders = {info["range_id"]: tail_leader if info["table"] == "evidence" else next(name for name in info["replicas"] if name not in (*survivors, tail_leader)) for info in ranges}
    for range_id, name in leaders.items():
        cluster.fetch_json("/v1/ranges:transfer-leader", {"selector": {"range_id": range_id}, "node": name})
    cluster.resolve_process_names(*cluster.node_names)
    commit_transfers(cluster, "route-refresh", 50)
    with concurrent.futures.ThreadPoolExecutor(len(calls)) as executor:
        connections = LinkCluster.hold_link(cluster, "gateway-1", leaders[next(info["range_id"] for info in lost_ranges if info["table"] == "request")])
        futures = [executor.submit(cluster.call_api, *call) for call in calls]
        time.sleep(0.2)  # The tail stores the evidence locks.
        if not IS_CONTROL:
            cluster.cut_link("gateway-1", tail_leader)
        for connection in connections:
            connection.is_forwarding.set()
        responses = [future.result()[1] for future in futures]
    time.sleep(0.08)  # The other secondaries commit.
    cluster.stop_processes(*lost_names, "gateway-1")
    destroy_nodes(cluster, *lost_names)
    cluster.cut_links.clear()  # The held connections stay silent.
    cluster.start_processes(*survivors, "gateway-1")
    wait_until_plan_exists(cluster, *lost_names)
    recovery = recover_with_acceptance(cluster, *lost_names, "--without-backup", "--checkpoint", checkpoint_file)
    cluster.fetch_json("/readyz")
    time.sleep(7)  # The resolvers remove the remaining locks.
    return responses, recovery
