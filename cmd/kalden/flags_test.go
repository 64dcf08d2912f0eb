package main

import "testing"

func TestEmptyFlagDoesNotDisableItsCheck(t *testing.T) {
	t.Parallel()
	requireKaldenFailure(t, `--witness-policy="" must name a file`, "verify", t.TempDir(), "--key=bank.pem", "--witness-policy=")
	requireKaldenFailure(t, `--checkpoint="" must name a file`, "verify", t.TempDir(), "--key=bank.pem", "--checkpoint=")
	requireKaldenFailure(t, `--checkpoint="" must name a file`, "backup", "verify", t.TempDir(), "--key=bank.pem", "--checkpoint=")
}
