# A credential with a repeated name had no record

**Found by** the independent test of uploads and claims, a model. It is a gap in the [record of credentials](credential-changes-without-record.md).

**How it showed.** A manually edited credentials file got a second entry with an existing name. Twelve such credentials posted, and 8 to 11 of them had no record.

**Cause.** The gateway compared one entry of each name, which the order of a map chose.

**Fix.** It compares all entries of a name, and a change lists all that remain. Refusing such a file was rejected, because b2df62df accepts it.

**Cost.** None for a file with distinct names, whose records and saved digests are unchanged.

**Test.** `TestCredentialLogOmitsNoChange`.
