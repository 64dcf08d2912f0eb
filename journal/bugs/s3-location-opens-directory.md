# `s3:/bucket` was a local directory

**Found by** the independent test of the manual, a model.

**How it showed.** A path function had shortened `s3://bucket/ledger`. The writer created `./s3:/bucket/ledger`, attached, and released receipts without an off-site copy.

**Cause.** Any text without `://` was a directory, and the S3 flags were then ignored.

**Fix.** Every command refuses a location that begins like a URL, and the S3 flags unless one of its locations is on S3. The flags stay legal for a partial backup and a base of which only one is.

**Test.** `TestS3FlagsNeedAnS3Location`.

**Cost.** A script that passes the S3 flags with a directory must drop them.
