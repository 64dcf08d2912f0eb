# Tagged optional fields

**Problem.** Each new field had found its own unused bit. `recoveryFlag` is in the last replica's role, divisibility by `WatermarkUnit` tells a watermark from an
estimate, and `MaxSequenceNumber` replaces `Minimum`. Finality, voter policies, owners, external IDs, partial reversals and blocked amounts would each need another.

## Where the block goes

| Option | Verdict |
|---|---|
| After the value, up to its end | Descriptors are concatenated, operations end with a guard of any length, and transfers and updates already have optional suffixes. Each would need a flag. |
| A field count in every value | It changes every encoding, and with it the fingerprints of stored requests. |
| Protobuf | It has several encodings of one value, and skips unknown fields. Signatures and replica checksums need one. |
| A wrapper operation in `mvcc` | Every parser of the hot path would unwrap it, and a lock would not keep the fields. |
| A marker that no existing encoding has (chosen) | `80 00` is a padded varint and a timestamp above 2^63, so it fits before either. Absence costs no byte and one comparison. |

The first byte of `Modifiers` is a set of flags, and `IsChained` without a held amount is `80 00`. Its block therefore follows the flags. A plain transfer has no
modifiers, so its operations never reach the codec. In a record the block is part of the body, because the ledger, the audit and the importer all hash `AppendBody`. The record's version also
becomes 4. That is redundant, but an earlier verifier would otherwise report "not a minimal varint", which reads like tampering.

## Unknown tags

They are errors. A range of ignorable tags was considered for informational fields of records, so that old verifiers keep working. But every planned field has a rule that a verifier
must check, and a verifier that skipped one would report success for less than it claims. Within a cluster no process meets an unknown tag, because of the cluster version.
The application of a split, a membership change or a recovery stage ignored the decoder's error and would have skipped such an entry; it now stops the replica.

## The old encodings are still written

Replicas of both releases compare their rows during a rolling upgrade, and they learn the cluster version at different times. An encoder thus cannot consult the version.
The originator records its choice in the value: `RangeRecovery.IsWatermark` and `Modifiers.IsFormat3`. When version 5 is the oldest, their checks can go; the decoders stay for old logs.

Watermarks are still rounded down to `WatermarkUnit`. Exact ones would spare a recovery 17 ms of replay, which is not worth a change to what it proves.

## Adding a field

1. Add the tag, and one call each to the writer and the reader. In a record, write the block at the start of the type's `AppendBody`, and read it in `readTaggedFields`.
2. Require the cluster version where the value originates: `txn.Client.RequireVersion` on a gateway, and `multiraft.Options.Version` on a node.
3. For an operation without modifiers, insert the block before a varint, and extend `IsUnknownWrite`. Descriptors also travel as JSON, so omit the zero value there.
