# The baseline

The tag `baseline` is commit `17d0558bd680b3c81a702105009f256c982d19d6`, the first on which `kalden bench` ran
from start to finish and verified its result.

On a quiet virtual machine with 32 vCPUs, with each commit's default cluster and runs of 10 s:

| `kalden bench` | `baseline` | `e08425a` |
|---|---|---|
| `peak`, 25,000/s: p50, p99 | 16.2, 26.4 ms | 8.3, 15.6 ms |
| `mixed`, 25,000/s: p50, p99 | 17.9, 27.5 ms | |
| `peak`, 150,000/s offered, 200,000 accounts, alternating runs: committed per second | 102,166; 109,857; 119,020 | 150,007; 150,040; 150,052 |
| The same: p99 | timeouts | 37.2; 37.5; 42.3 ms |
| The same: CPU per transfer | 157; 145; 137 µs | 98; 100; 98 µs |
