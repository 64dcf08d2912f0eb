"""Shared code of the scripts that interrupt an upgrade."""
from harness import *


def run_interrupted_upgrade(cluster, list_anchor_paths):
    """Commits a transfer of 7, stops every process, and starts all but node-3 with BINARY.

    node-1 is killed at its first write of the anchor, and restarted. With --enospc that write fails instead, and --control injects no fault.
    list_anchor_paths returns the anchor path of node-2 in a list, which is empty until that path is known.
    """
    cluster.commit_transfer("before-upgrade", 7)
    time.sleep(3)
    cluster.stop_processes(*cluster.processes)
    cluster.binary = BINARY
    cluster.start_processes("node-2", "gateway-1")
    if "--control" not in sys.argv:
        assert wait_until(list_anchor_paths, 20), "node-2 has no anchor path after timeout=20s: " + cluster.read_log("node-2")
        interrupt_first_start(cluster, list_anchor_paths()[0].replace("node-2", "node-1"), "--enospc" in sys.argv)
    cluster.start_processes("node-1")


def interrupt_first_start(cluster, anchor_path, is_disk_full):
    data_directory = cluster.get_data_directory("node-1")
    old_names = set(os.listdir(data_directory))
    cluster.command_prefix = build_fault_prefix("pwrite64", anchor_path, "error=ENOSPC") if is_disk_full else build_kill_prefix("pwrite64", anchor_path)
    cluster.start_processes("node-1")
    cluster.command_prefix = []
    exit_code, log = cluster.processes["node-1"].wait(20), cluster.read_log("node-1")
    is_interrupted = exit_code > 0 and "no space left on device" in log if is_disk_full else exit_code == -signal.SIGKILL
    assert is_interrupted, f"node-1 has exit_code={exit_code} with is_disk_full={is_disk_full}: {log}"
    assert set(os.listdir(data_directory)) - old_names, f"data_directory={data_directory} has only old_names={old_names}, so the fault preceded its upgrade"


def report_availability(cluster):
    """Passes if the cluster serves the transfer of run_interrupted_upgrade, and node-1 has retired no store."""
    is_serving = wait_until(lambda: cluster.read_balance() == 7, 30)
    retired_names = [name for name in os.listdir(cluster.get_data_directory("node-1")) if name.startswith("retired-")]
    report_verdict(is_serving and not retired_names, f"two intact nodes of three have is_serving={is_serving} within 30 s, and node-1 has retired_names={retired_names}")
