# 9,900 connections take a gateway beyond its stated memory

**Found by** the independent client test, a model.

**How it showed.** One identity with 9,900 HTTP/2 connections took a gateway to 1.3 GiB. The documents say 0.9 GiB. The same calls on 100 connections take 0.3 GiB.

**Cause.** An authenticated connection holds 60 to 105 KiB of TLS and HTTP/2 buffers and stacks, which nothing reserves.

**Attempt.** A soft limit of 800 MiB for the Go runtime kept the peak at 842 MiB, but the collector then took so much time that 9,850 of 9,900 calls timed out. Reserving that memory would
allow one identity about 3,700 connections instead of the documented 10,000. Neither was kept. The recommended 2 GiB suffice.

**Profile.** With 9,900 idle connections, each held 12 KiB of frame buffer (x/net/http2), 10 KiB of TLS input, 8 KiB of `bufio` (net/http), 12 KiB of stacks and about 16 KiB of other state: 580 MiB in all.
The first two follow the largest frame and record that the client has sent, and none of these libraries shrinks or shares them. Beside the 384 MiB that one identity may reserve, that exceeds 0.9 GiB
before any garbage, so no setting of the collector can keep the three limits. Closing connections after their response lowers no peak, because clients reconnect at once. A fix needs its own TLS and HTTP/2 buffers.

**Open.** The script `many-connections-exceed-gateway-memory` shows it.
