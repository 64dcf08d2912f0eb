# The Go client kept presenting a revoked certificate

**Found by** the independent client test, a model.

**Symptom.** After a rotation and the revocation of the old certificate, every call failed for two minutes.

**Cause.** The file is read in a handshake, and the client reopened its streams on the same connection.

**Fix.** After `UNAUTHENTICATED`, the client closes a connection whose certificate file has changed, and repeats the call. The first version still failed the calls of that 0.1 s, as a second test, also a model, found.

**Test.** `TestAPI/client_certificate_rotation`.
