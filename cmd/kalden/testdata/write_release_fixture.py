"""Writes the backup, export, receipt and proof of a small ledger. Usage: write_release_fixture.py KALDEN_BINARY OUTPUT_DIRECTORY

PYTHONPATH must name internal/testing/reproductions/testdata. expected.json has the answers that a restored cluster must repeat.
root.key is the private root key of this test ledger.
"""
import json, pathlib, shutil, sys
from harness import Cluster, build_posting, run_checked_cli, wait_until

output, exchanges = pathlib.Path(sys.argv[2]), []


def run_command(*arguments):
    return run_checked_cli(*arguments, "--cluster", cluster.cluster_file)


def post_request(path, request_key, **fields):
    """Records the answer to a repetition of the request, and returns the transfer ID."""
    body = {"request_key": request_key, **fields}
    assert wait_until(lambda: cluster.call_api(path, body)[0] in (200, 402), 20), f"request={body} has response={cluster.call_api(path, body)}"
    response = cluster.call_api(path, body)[1]
    response.pop("message")
    exchanges.append({"path": path, "body": body, "response": response})
    return response["transfer_id"]


def post_each_kind(day):
    """Returns the paths of the new holds and of a transfer."""
    transfer_id = post_request("/v1/transfers", f"{day}-transfer", postings=[build_posting(1250)], reference="Zoë 支払", value_date="2027-01-31", external_id=f"E2E-{day}")
    post_request(f"/v1/transfers/{transfer_id}:reverse", f"{day}-reversal", amounts=["50"])
    post_request("/v1/transfers", f"{day}-split", postings=[build_posting(7, "alice", "bob"), build_posting(1, "bank", "bob")])
    post_request("/v1/transfers", f"{day}-refusal", postings=[build_posting(10**9, "bob", "alice")])
    post_request("/v1/requests:cancel", f"{day}-cancellation")
    post_request("/v1/accounts/bob:update", f"{day}-block", blocked_amount=str(day + 1))
    # The holds that stay pending would expire, so each one ends.
    captured_id, voided_id = (post_request("/v1/holds", f"{day}-hold-{index}", timeout_seconds=3600, **build_posting(5, "alice", "bob")) for index in range(2))
    post_request(f"/v1/holds/{captured_id}:update", f"{day}-hold-update", amount="9")
    post_request(f"/v1/holds/{captured_id}:capture", f"{day}-capture", amount="3")
    post_request(f"/v1/holds/{voided_id}:void", f"{day}-void")
    return [f"/v1/holds/{captured_id}", f"/v1/holds/{voided_id}", f"/v1/transfers/{transfer_id}"]


with Cluster(settings={"memory_mib": 128, "timeout_scale": 2}) as cluster:
    cluster.start_ledger()
    cluster.fetch_json("/v1/accounts", {"id": "bob", "currency": "EUR", "owner_id": "customer-1"})
    cluster.start_command("backup", "backup", "run", cluster.root + "/backup", "--cluster", cluster.cluster_file)
    paths = [f"/v1/accounts/{name}{suffix}" for name in ("bank", "alice", "bob") for suffix in ("", "/entries")]
    for day in range(2):
        paths += post_each_kind(day)
        snapshot_timestamp = cluster.fetch_json("/v1/status")["backup_snapshot_timestamp"]
        run_command("evidence", "publish-state", "--timeout", "30s")
        assert wait_until(lambda: cluster.fetch_json("/v1/status")["backup_snapshot_timestamp"] != snapshot_timestamp, 40), "no state snapshot after timeout=40s"
    run_command("statement", "alice", "--proof", str(output / "alice.proof"))
    paths += post_each_kind(2)
    for path in paths:
        exchanges.append({"path": path, "response": {field: value for field, value in cluster.fetch_json(path).items() if field != "timestamp"}})
    (output / "receipt.txt").write_text(run_command("evidence", "receipt", paths[-1].split("/")[-1]) + "\n")
    (output / "checkpoint.txt").write_text(run_command("evidence", "checkpoint") + "\n")
    run_command("evidence", "export", "--output", str(output / "export"))
    cluster.stop_processes(*cluster.processes)
    shutil.copytree(cluster.root + "/backup", output / "backup")
    shutil.copy(cluster.evidence_key_file, output / "bank.pem")
    shutil.copy(cluster.directory + "/operator/evidence-root.key", output / "root.key")
(output / "expected.json").write_text("[\n" + ",\n".join(map(json.dumps, exchanges)) + "\n]\n")
