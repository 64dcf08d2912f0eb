package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

func init() {
	rootCommand.AddCommand(newGroupCommand("clock", "Correct the clock that dates transfers", newClockStepCommand()))
}

func newClockStepCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "step --current-time TIME", Short: "Set the ledger clock to the wall time that most of the oracle's voters agree on", Args: cobra.NoArgs,
		Long: "Set the ledger clock to the wall time that most of the oracle's voters agree on.\n\n" +
			"A step forward cannot be undone, so that time must be within two minutes of --current-time.\n" +
			"After a step back, timestamps advance at an eighth of real time until it has caught up.",
	}
	currentTime := command.Flags().String("current-time", "", "the present `TIME` in RFC 3339, from a source that the nodes do not use")
	return newClientCommand(command, func(command *cobra.Command, _ []string, cluster *client.Client) error {
		clock, err := cluster.Admin.StepClock(command.Context(), &kaldenv1.StepClockRequest{CurrentTime: *currentTime})
		if err != nil {
			return err
		}
		return printResult(command, clock, func(output io.Writer) { printLedgerClock(output, clock) })
	})
}

func printLedgerClock(output io.Writer, clock *kaldenv1.LedgerClock) {
	switch {
	case clock == nil:
		fmt.Fprintln(output, "Ledger time\tunknown")
		return
	case clock.IsSet:
		fmt.Fprintf(output, "Ledger time\t%s\n", clock.Time)
	default:
		fmt.Fprintf(output, "Ledger time\tnot set since %s: %s\n", clock.Time, clock.UnsetReason)
	}
	var skews []string
	for _, voter := range clock.Voters {
		relation := "ahead of"
		if voter.SkewMs < 0 {
			relation = "behind"
		}
		skews = append(skews, fmt.Sprintf("%s %s %s", (time.Duration(voter.SkewMs)*time.Millisecond).Abs(), relation, voter.Node))
	}
	fmt.Fprintf(output, "Clock skew\t%s\n", strings.Join(skews, ", "))
}
