# A few calls with a field of 30 MiB took a gateway to 3 GiB

**Found by** the independent test of overload, a model.

**Symptom.** Four `SplitRange` calls with a long `split_key`, or eight `GetSigningKey` calls with a long `key_id`, exceeded the 2 GiB that the manual advises.

**Cause.** The record of an administrative action, and some error messages, encoded or quoted the whole value several times before anything had validated it.

**Fix.** The interceptor refuses more than 2 MiB of text in any request but those that post, whose validation quotes only the start of a value.

**Test.** `TestAPI`, case "long text".
