"""A ledger that an earlier release has archived, merged, split and moved within seconds."""
import concurrent.futures, glob, os, pathlib, re, threading, time
from harness import Cluster, build_posting, wait_until

SPLIT_HASH = 0x80000000


def compute_account_hash(account_id):
    """Returns the CRC32C by which the account table is ordered."""
    value = 0xFFFFFFFF
    for byte in account_id.encode():
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ 0x82F63B78 * (value & 1)
    return value ^ 0xFFFFFFFF


def find_account_id(prefix, is_upper):
    candidates = (f"{prefix}-{index}".ljust(64, "x") for index in range(1000))
    return next(account_id for account_id in candidates if (compute_account_hash(account_id) >= SPLIT_HASH) == is_upper)


LOW_ID, PAYER_ID, PAYEE_ID = find_account_id("low", False), find_account_id("payer", True), find_account_id("payee", True)


def get_identity(result):
    return result["outcome"], result["transfer_id"], result["commit_timestamp"]


class AgedCluster(Cluster):
    """Archives twice a second and flushes about 1 MiB at a time."""

    def __init__(self, binary):
        super().__init__(binary=binary, ranges_per_table=1, settings={
            "memory_mib": 16, "timeout_scale": 2, "disable_pinning": True, "archive": {"period_duration": "500ms", "purge_delay": "200ms"}})
        # outcomes holds each request with get_identity of its final result.
        self.outcomes = []

    def send_requests(self, requests):
        """Repeats the requests until each has a final outcome, and returns their identities."""
        results, deadline = {}, time.monotonic() + 60
        while pending := [request for request in requests if request["request_key"] not in results]:
            assert time.monotonic() < deadline, f"request_count={len(pending)} have no final outcome after timeout=60s"
            for result in self.fetch_json("/v1/transfers:batch", {"transfers": pending[:1000]})["results"]:
                if result["is_final"]:
                    results[result["request_key"]] = get_identity(result)
                else:
                    time.sleep(0.0002)
        return [results[request["request_key"]] for request in requests]

    def post_transfers(self, count, credit_account_id=PAYEE_ID, posting_count=1):
        postings = [build_posting(1, PAYER_ID, credit_account_id)] * posting_count
        requests = [{"request_key": os.urandom(8).hex(), "reference": os.urandom(70).hex(), "postings": postings} for _ in range(count)]
        self.outcomes += zip(requests, self.send_requests(requests))

    def post_for_flushes(self, flush_count, credit_account_id=PAYEE_ID):
        """Fills the buffers once per second, so that each flush has archived accounts, commits, refusals and cancellations."""
        for _ in range(flush_count):
            start_time = time.monotonic()
            self.post_transfers(90, credit_account_id, posting_count=128)
            self.post_transfers(100, credit_account_id)
            self.post_transfers(5, "missing-account")
            for request_key in (os.urandom(8).hex() for _ in range(5)):
                result = self.fetch_json("/v1/requests:cancel", {"request_key": request_key})
                self.outcomes.append(({"request_key": request_key, "postings": [build_posting(1, PAYER_ID, PAYEE_ID)]}, get_identity(result)))
            time.sleep(max(0.7, start_time + 1.2 - time.monotonic()))

    def count_archive_runs(self, name):
        """Returns the number of runs of the archive that a node of storage format 2 or 3 has written, by the keys in its MANIFEST."""
        manifests = glob.glob(self.get_data_directory(name) + "/**/MANIFEST-*", recursive=True)
        return len({run_id for path in manifests for run_id in re.findall(rb"\x10\0{6}(..)\x06\xff", pathlib.Path(path).read_bytes(), re.S)})

    def list_cold_ranges(self):
        return [item for item in self.fetch_json("/v1/ranges?page_size=1000")["ranges"] if item["table"] == "archive"]

    def start_aged_ledger(self):
        """Splits the archive among the accounts, and posts until each node has merged its first 16 runs of it."""
        self.start_ledger()
        for account_id in (LOW_ID, PAYER_ID, PAYEE_ID):
            self.fetch_json("/v1/accounts", {"id": account_id, "currency": "EUR", "allow_negative": True})
        self.post_transfers(100, LOW_ID)
        assert wait_until(self.list_cold_ranges, 30), "no cold range exists after timeout=30s"
        split = {"selector": {"range_id": self.list_cold_ranges()[0]["range_id"]}, "split_key": f"06ff03{SPLIT_HASH:08x}"}
        self.upper_range_id = self.fetch_json("/v1/ranges:split", split)["right"]["range_id"]
        deadline = time.monotonic() + 60
        while min(map(self.count_archive_runs, self.node_names)) <= 16:
            assert time.monotonic() < deadline, "a node has not merged the archive after timeout=60s"
            self.post_for_flushes(1, LOW_ID)

    def install_snapshot(self, name):
        """Stops a node until it needs a snapshot of the upper cold range, which leaves a mask from the accounts to the end of the requests."""
        self.stop_processes(name)
        self.post_transfers(20000)
        time.sleep(2.5)
        self.post_transfers(3000)
        self.start_processes(name)
        self.wait_until_healthy(60)
        pattern = rf'"installed snapshot".* range_id={self.upper_range_id}\b'
        assert wait_until(lambda: re.search(pattern, self.read_log(name)), 10), f"name={name} has installed no snapshot of range_id={self.upper_range_id}"

    def restart_processes(self, binary):
        """Restarts the nodes and then the gateway with binary, one at a time and under load."""
        self.binary, is_stopping = binary, threading.Event()

        def post_until_stopped():
            while not is_stopping.wait(0.05):
                self.post_transfers(10)

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            load = executor.submit(post_until_stopped)
            try:
                for name in (*self.node_names, "gateway-1"):
                    self.wait_until_healthy(60)
                    self.processes[name].terminate()
                    self.processes.pop(name).wait()
                    self.start_processes(name)
                    time.sleep(1 if name in self.node_names else 0)
            finally:
                is_stopping.set()
            load.result()

    def list_forgotten(self, outcomes):
        """Returns the elements of outcomes that a lookup does not find."""
        def is_forgotten(outcome):
            return self.fetch_json("/v1/requests/" + outcome[0]["request_key"])["outcome"] == "NOT_FOUND"

        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            return [outcome for outcome, is_selected in zip(outcomes, executor.map(is_forgotten, outcomes)) if is_selected]

    def count_changed(self, outcomes):
        """Repeats the requests of outcomes, and counts those whose result differs."""
        return sum(identity != expected for identity, (_, expected) in zip(self.send_requests([request for request, _ in outcomes]), outcomes))
