# An escaped slash in an ID selected another account

**Found by** the independent client test, a model.

**How it showed.** `GET /v1/accounts/x%2F..%2Falice` returned alice, and `:update` froze her, for a client that follows redirects.

**Cause.** Paths are routed in their decoded form, which `http.ServeMux` cleans by a redirect.

**Fix.** An escaped slash gets 400, except in a request key.

**Test.** `TestAPI/HTTP_invalid_operations`.

**Cost.** None.
