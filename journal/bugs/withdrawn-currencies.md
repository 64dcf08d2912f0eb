# Decimal places of withdrawn currencies

**Problem.** A statement printed 12.50 LTL as `1250`, because `moov-io/iso4217` lacks most withdrawn codes, and an unknown code had no decimal places.

| Option | Verdict |
|---|---|
| The standard's list of withdrawn codes | It has no decimal places. It supplies the codes, from `datasets/currency-codes`. |
| Refuse every unknown code | Rejected. Units such as `POINTS` are documented to have no decimal places. |
| The table of `java.util.Currency` in OpenJDK 17, and a refusal for the withdrawn codes that it lacks | Chosen. `--decimal-places` supplies those, and serves units outside the standard too. |
