package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestEmptyFlagDoesNotDisableItsCheck(t *testing.T) {
	t.Parallel()
	requireKaldenFailure(t, `--witness-policy="" must have a value`, "verify", t.TempDir(), "--key=bank.pem", "--witness-policy=")
	requireKaldenFailure(t, `--checkpoint="" must have a value`, "verify", t.TempDir(), "--key=bank.pem", "--checkpoint=")
	requireKaldenFailure(t, `--checkpoint="" must have a value`, "backup", "verify", t.TempDir(), "--key=bank.pem", "--checkpoint=")
}

func TestEveryFlagRefusesEmptyAndConflictingValues(t *testing.T) {
	t.Parallel()
	checkedCount := 0
	for commands := []*cobra.Command{rootCommand}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		command := commands[0]
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			checkedCount++
			path, name := strings.Fields(command.CommandPath())[1:], "--"+flag.Name
			require.ErrorContains(t, checkArguments(command, append(path, name+"=")), name+`="" must have a value`)
			require.NoError(t, checkArguments(command, append(path, name+"=1", name+"=1")))
			require.Equal(t, isRepeatable(flag), checkArguments(command, append(path, name+"=1", name+"=2")) == nil, "%s %s", path, name)
		})
	}
	require.Greater(t, checkedCount, 300)
	requireKaldenFailure(t, `--checkpoint takes one value, but has "newer" and "older"`, "verify", t.TempDir(), "--key=bank.pem", "--checkpoint", "newer", "--checkpoint", "older")
	requireKaldenFailure(t, `--date="" must have a value`, "trial-balance", "--date", "")
	requireKaldenFailure(t, "an argument of `kalden backup run` is empty", "backup", "run", "")
}

func TestAmountWithALeadingZeroIsRefused(t *testing.T) {
	t.Parallel()
	for _, amounts := range []string{"1,000", "12,05", "0100"} {
		requireKaldenFailure(t, "without a separator or a leading zero", "transfer", "reverse", "1", "--amounts", amounts)
	}
}

func TestFlagIsNotTheValueOfAnother(t *testing.T) {
	t.Parallel()
	requireKaldenFailure(t, "--import-id lacks its value before --dry-run", "import", "file.csv", "--import-id", "--dry-run")
	requireKaldenFailure(t, "--reference lacks its value before --request-key", "transfer", "--reference", "--request-key=invoice-17")
	requireKaldenFailure(t, "no cluster file", "transfer", "--reference=--request-key", "--external-id", "--unrelated")
}

func TestShellCompletionTakesEmptyAndPartialWords(t *testing.T) {
	t.Parallel()
	require.Contains(t, runKalden(t, "__complete", "hold", ""), "capture")
	require.Contains(t, runKalden(t, "__complete", "transfer", "--ref"), "--reference")
}
