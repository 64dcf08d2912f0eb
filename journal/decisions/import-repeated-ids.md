# An ID names one imported transfer

**Problem.** Two overlapping exports in one file gave a balance of 321,000 instead of 161,000, with exit status 0. Rows of +50,000, -50,000 and +700
with the ID `0` became one entry of +700. The importer compared an ID only with that of the previous row, and then always joined the two.

| Option for equal IDs | Verdict |
|---|---|
| Extend the list of placeholders | It had been extended three times, and `0` is also a valid ID. The list now only guards `--join-rows`. |
| Skip a copy silently | Rejected. It shifts the positions of all later transfers, so an import of an earlier release could not resume, and two fees with the ID `0` would become one. |
| Join without a flag if the ledger shows that an earlier run did | Rejected. The rest of the file would be netted as before. |
| Refuse by line, with one flag for each reading | Chosen. With all flags, a file has the transfers, positions and identity that it had before. |

`--join-rows` alone would double the posting in an overlap of exactly one row, so it refuses a posting that a joined line repeats.
`--allow-repeated-ids` alone still refuses an equal ID with equal content.

| Option for finding them | Verdict |
|---|---|
| A map of all IDs | Memory grows with the transfers. |
| One pass over the file for each hash partition | Time grows with the square of the size. |
| A temporary Pebble database | Not tried: it sorts and compacts, and this check needs no order. |
| Hash partitions in one unlinked temporary file | Chosen. It needs one pass, and a second one only to quote the IDs of refused lines. |

The first version read a whole partition at once. That is unbounded if every row has the same placeholder, so it now reads one block at a time.

| `--dry-run` on 4 shared vCPUs | Before | After |
|---|---|---|
| 1 million transfers with IDs, three alternating runs | 1.5 to 1.7 s, 42 MiB | 1.7 to 1.9 s, 101 MiB |
| 10 million, one run | 13.7 s, 42 MiB | 14.7 s, 97 MiB |
| 10 million copies of one row, one run | not measured | 14.4 s, 43 MiB |

## Copies with another ID

The first version hashed a whole transfer together with its ID, on the wrong guess that two exports agree on both. A salary was posted twice if one export
lacked the ID, if `001007` became `1007` and the reference changed its case, or if an export began within a joined transfer.

| Option | Verdict |
|---|---|
| Compare the content alone only if one ID is empty | Rejected. It misses `NULL`, an ID rounded to 15 digits, a prefix, and row numbers that restart in each export. |
| Ignore IDs between exports, and compare single postings | Chosen. It wrongly refuses equal transfers of one time on two pages of a paged export, which then need `--allow-equal-rows`. |
| Also ignore the reference | Rejected. With dates for times, two invoices of one amount would be refused. |
| Join rows by their normalized IDs | Rejected. It shifts the positions of an interrupted import. |

IDs that differ only in letter case now need `--allow-repeated-ids`, even if the old ledger distinguishes them.
The third key has a cost: in three alternating runs on 4 vCPUs, `--dry-run` of 1 million transfers with IDs took 2.7 to 3.0 s instead of 1.9 to 2.0 s.

**Limits.** IDs are not stored, so a transfer that another file repeats with a later time is still a new one. Another file's transfers are compared by
their entries, so under a new `--import-id`, a part of a joined transfer can pass for a new one.

## Transfers that span exports or files

An independent tester, a model, posted a row twice in two more ways, both with `--join-rows`.

- Rows were joined across a repeated header, and the joined posting counted as part of the first export. Such a join is now refused, because the row can be
  a copy, another transfer with a restarted ID, or a real continuation.
- A second file began inside the last transfer of the first. The comparison with other imports saw only net entries. It now reads each transfer of that time,
  and compares its postings too. Reading only the account's last transfer would have been cheaper, but misses a file that begins inside an earlier one.
