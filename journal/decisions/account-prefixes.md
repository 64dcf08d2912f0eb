# Credentials that are limited to some accounts

**Problem.** Any credential with the role `post` could debit any account, void another service's hold and reverse its fees.

**Decision.** A credential has optional debit, credit and read prefixes. `checkScope` in `apiserver` has one rule per request type, and denies
every other type. Unary calls and stream items have the same request types, so they share the rules.

| Question | Options | Choice |
|---|---|---|
| An omitted list | No limit; no access | No limit. The common need is "debit only my accounts, pay anybody", and no prefix expresses "anybody". The command prints what stays unlimited, and refuses an empty value, which an unset shell variable produces. |
| Requests that name a record by its ID | Check the draft of the operation; read the record before the call | Read it first. The draft of a void has no credit account, a refusal such as `HOLD_VOIDED` has no record and is stored, and each new operation would need its own check. It costs a limited credential one more read. |
| That record is missing | Start the call, which stores `HOLD_NOT_FOUND`; deny | Deny. An ID is a start timestamp, so the record could commit between the check and the call. One error for both cases also hides which IDs exist. |
| A reversal | The credential could have posted the original; it could post the inverse | The inverse. Otherwise a credential with only debit prefixes could debit everybody whom it has paid. |
| Reading a transfer | One account is readable; all are; one of each posting is | One of each posting. "All" denies a service the receipt of its own payment, and "one" shows unrelated postings. |
| A lookup by request key, where two credentials share an identity | Deny; omit the account | Omit it. A client must always be able to learn whether its key has moved money. |
| The feed | Filter; deny | Deny. Consumers rely on indexes without gaps, and a filter would still read every record for every consumer. |
| A gateway of 9867983 | A second file that it ignores; new fields in `credentials.json` | New fields. It refuses unknown fields, and then every call. A second file would keep it serving, but a revocation would then depend on copying two files. |

**A gap that the design had missed.** The identities in a backup are decoded without a check for unknown fields, so a `restore` of 9867983 would have reissued a
limited credential without its limits. Such grants therefore have their own field, which that release ignores.

**Order of checks.** The check cannot run beside that of the roles, before the error of decoding. A request that was not decoded for lack of memory is empty,
and would be denied instead of being reported as overload.

**Denied calls** have one token bucket per credential. With a single bucket, a misconfigured client would hide everybody else's denials.

**Cost.** `BenchmarkScopeOfTransfer`, one run on three shared cores: 4 ns for a transfer of an unlimited credential, and 39 ns with three prefixes. Neither allocates.

**Tests.** `TestEveryMethodHasAScopeRule` and `TestEveryRecordTypeHasAReadRule` fail for a new method or record type without a rule.
`TestAPI/account_prefixes` calls every method of every service with another service's accounts and IDs.
