# The Java and TypeScript clients sent requests that encoding had altered

**Problem.** The gateway validates what it receives, but both clients could change a request before they sent it.

- The generated TypeScript codecs drop unknown fields and coerce values. A capture with `ammount: 10n` thus had no amount, and paid the whole hold.
- Both languages allow lone surrogates in a string, which UTF-8 cannot encode. Their encoders replace them, so distinct request keys became one.

**Fix.** The TypeScript client decodes its own encoding and compares it with the request, field by field. That needs no list of fields, so it covers every later call too.
The errors of the codecs name no field, so after one, the client encodes each child alone to find it. Java's builders already reject unknown fields and wrong types, so the Java client only searches the strings for lone surrogates.
An operation that fails these checks is `INVALID`, any other call fails with `INVALID_ARGUMENT`, and nothing is sent.

The same change made both clients retry the items of `BatchOpenAccounts` that have transient errors, as the Go client does.

**Cost.** TypeScript decodes each request once more. The throughput with and without the check was not compared.

**Tests.** `TestRequestThatEncodingWouldAlterIsNotSent` and `TestTransientItemErrorsOfAnAccountBatchAreRetried`, in `.ci/check-clients`.
