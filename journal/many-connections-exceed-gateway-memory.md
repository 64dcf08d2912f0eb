# 9,900 connections take a gateway beyond its stated memory

**Found by** the independent client test, a model.

**How it showed.** One identity with 9,900 HTTP/2 connections took a gateway to 1.3 GiB. The documents say 0.9 GiB. The same calls on 100 connections take 0.3 GiB.

**Cause.** An authenticated connection holds 60 to 105 KiB of TLS and HTTP/2 buffers and stacks, which nothing reserves.

**Attempt.** A soft limit of 800 MiB for the Go runtime kept the peak at 842 MiB, but the collector then took so much time that 9,850 of 9,900 calls timed out. Reserving that memory would
allow one identity about 3,700 connections instead of the documented 10,000. Neither was kept. The recommended 2 GiB suffice.

**Open.** The script `many-connections-exceed-gateway-memory` shows it.
