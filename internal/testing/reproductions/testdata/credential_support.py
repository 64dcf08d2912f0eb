"""Shared code of the credential scripts."""
import json, pathlib, resource, sys, time
from harness import Cluster, build_posting, run_checked_cli

IS_CONTROL = "--control" in sys.argv


def create_credential(cluster: Cluster, name: str) -> dict[str, str]:
    """Creates a credential that can post, and returns the headers that present it."""
    run_checked_cli("credential", "create", name, "--directory", cluster.directory, "--roles=post,read", "--identity", name, "--new-identity", "--debit-prefixes=*", "--credit-prefixes=*", "--read-prefixes=*")
    time.sleep(0.15)
    return {"Authorization": "Bearer " + json.loads(pathlib.Path(cluster.directory, "clients", name, "cluster.json").read_text())["token"]}


def list_changes(cluster: Cluster, name: str | None = None) -> list[tuple[str, bool]]:
    """Returns (name, is_removed) of each change of a credential in the signed log."""
    actions, page_token = [], "1"
    while page_token:
        page = cluster.fetch_json("/v1/admin-actions?page_token=" + page_token)
        actions, page_token = actions + page["actions"], page.get("next_page_token")
    return [(change["name"], change.get("is_removed", False)) for action in actions if action["method"].endswith("LoadCredentials")
            for change in json.loads(action["parameters"])["changes"] if name in (None, change["name"])]


def set_disk_full(cluster: Cluster, name: str, is_full: bool) -> None:
    """Makes each write of process name to a regular file fail, or succeed again."""
    resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_FSIZE, (0 if is_full else resource.RLIM_INFINITY, resource.RLIM_INFINITY))


def post_transfer(cluster: Cluster, request_key: str, headers: dict[str, str]) -> tuple:
    return cluster.call_api("/v1/transfers", {"request_key": request_key, "postings": [build_posting(1)]}, {**headers, "Grpc-Timeout": "1S"})
