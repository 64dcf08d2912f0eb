# Build tags for slow tests

**Problem.** `go test ./...` started dozens of real clusters, whose timeouts need idle processors, and ran the expected failures. On fewer than four cores it silently
skipped seven tests unless `KALDEN_TEST_LONG` was set. CI never ran the README's exact command, and the linter missed the files of four build tags.

| Option | Result |
|---|---|
| `testing.Short` | Rejected: the README's command would need a flag to be quick. |
| A skip by environment variable or processor count, as before | Rejected: the same command then tests different things on different machines. |
| The build tags `cluster`, `long` and `knownbugs` | Chosen. Helpers that several suites share stay in files without a tag. The list of test names was equal before and after the move. |

A tag only adds tests, so `go test -tags long ./...` would repeat all others. `.ci/test-tags` derives the names from the tagged files instead, and CI has no list to keep current.

## Measurements

Each is one run on a shared, busy machine.

| Run | CPU time |
|---|---|
| Before: `simbench`, `simulation`, `backup` and `multiraft`, without the seven skipped tests | 221, 215, 131 and 93 s |
| `go test ./...` on two cores after the first move, with an empty build cache for the project's packages | 21 minutes. The simulation took 294 s of its 600 s timeout, so its three longest tests and `TestRandomFaults` of `multiraft` moved too. |
| The same after the second move | 18.5 minutes, and 10 minutes of elapsed time. The longest packages took 149 s (`simulation`), 78 s (`simbench`) and 72 s (`client`, which mostly sleeps). |

CI now builds each earlier release once instead of once per script, runs the `long` tests beside the deliberate bugs, runs its two race steps in parallel, and runs the scripts of fixed and open bugs
in one pool instead of in sequence. Neither those gains nor the time on 32 cores were measured with this change.
