# Revocation, expiry and leaked connections

## Problem

A withdrawn credential moved money in three ways. The file was checked by the first call after a second had passed,
while concurrent calls used the old contents, however old. A failed reload kept the old contents, and 1,100 leaked health
checks against a limit of 1,024 descriptors made it fail, along with every dial to a node. And a certificate's validity
was checked only in the TLS handshake, also between processes.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who reloads | A background goroutine: when it is late, the old contents serve. | Every caller waits for a check that is due. A check is one `stat`, so its interval fell to 0.1 s. |
| A file that does not load | Keeping the old contents: a typing error in a revocation revokes nothing. | 503 and a failed `/readyz`. The price is that one bad file copied to all gateways stops the API until it is corrected. |
| Expiry between processes | A check per frame, on the transfer path. | A timer closes the connection. |
| A listener at its limit | `netutil.LimitListener` stops accepting, so a leak locks out new clients and health checks. Closing the least recently used connection of all hits quiet clients first. | Closing an unauthenticated connection, or one of the identity that has the most. |

Credentials are checked again after a request's body has arrived, because a client can delay that for any time.
The first version never marked a peer's connection as authenticated, so leaked sockets displaced gateways;
`TestLeakedSocketsDoNotDisplacePeers` found it.
