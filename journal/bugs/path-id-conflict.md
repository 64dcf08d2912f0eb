# An ID in the path silently replaced another in the body

**Found by** a reading of the documents by a model.

**How it showed.** `POST /v1/holds/A:void` with `"hold_id": "B"` voided A. Captures, reversals and account updates did the same.

**Cause.** grpc-gateway decodes the body, and then assigns the path's parameters over it.

**Fix.** The body is compared with the path before decoding, in both JSON spellings. A difference is `INVALID_FIELD`, and consumes no key. An equal ID and the default value, which generated clients send, pass.

**Test.** `TestAPI/HTTP_invalid_operations`.

**Cost.** A client that relied on the override must omit the ID from the body.
