// Command kalden runs the nodes and gateways of a Kalden cluster, and is its command-line client.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/base/logqueue"
)

// rootCommand is `kalden`. Each file adds its subcommands from an init function.
var rootCommand = &cobra.Command{
	Use:           "kalden",
	Short:         "A replicated, sharded ledger database with signed evidence",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// statusPrefix matches the text that gRPC puts before the message of a status.
var statusPrefix = regexp.MustCompile(`rpc error: code = (\w+) desc = `)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels the command's context; a second one ends the process.
	context.AfterFunc(ctx, stop)
	escapeOutput(rootCommand)
	acceptLeadingJSONFlag(rootCommand)
	requireDecimalFlags(rootCommand)
	rootCommand.PersistentPreRunE = func(command *cobra.Command, _ []string) error { return checkArguments(command, os.Args[1:]) }
	if err := rootCommand.ExecuteContext(ctx); err != nil {
		exitWithError(err)
	}
}

func exitWithError(err error) {
	fmt.Fprintln(standardError, "kalden:", statusPrefix.ReplaceAllString(err.Error(), "$1: "))
	exitWithFailure()
}

func exitWithFailure() {
	logqueue.StandardError.Flush()
	os.Exit(1)
}

// acceptLeadingJSONFlag lets --json precede a subcommand's name. Cobra takes the word after a flag
// that the parent does not define as that flag's value.
func acceptLeadingJSONFlag(parent *cobra.Command) {
	if parent.HasSubCommands() && parent.Flags().Lookup("json") == nil {
		addJSONFlag(parent).Flag("json").Hidden = true
	}
	for _, subcommand := range parent.Commands() {
		acceptLeadingJSONFlag(subcommand)
	}
}

// newGroupCommand returns a command that only holds subcommands. An unknown subcommand is an error.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}
