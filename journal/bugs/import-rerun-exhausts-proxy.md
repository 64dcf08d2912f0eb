# A rerun of an import failed behind nginx

**Found by** the independent client test, a model. It was a regression of [the check of opening times](import-changed-opening-time.md).

**How it showed.** Every rerun of a file with 20,000 dated openings exited 1 behind nginx that ends TLS.

**Cause.** The check made 1,024 unary calls at once. nginx needs a connection for each, and Debian gives it 768.

**Fix.** At most 48 are in flight, which also fits nginx's idle connections.

**Test.** `TestCheckOfOpeningsFitsTheConnectionsOfAProxy`.

**Cost.** A rerun checks 48 dated openings per call's latency.
