package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/kalden/kalden/internal/base/terminal"
	"github.com/kalden/kalden/internal/domain/ledger"
)

// standardError receives all errors, logs and progress lines, which may repeat text that users wrote.
var standardError = terminal.Writer{Output: os.Stderr}

// escapeOutput applies terminal.Writer to the output of all commands and of the default logger.
func escapeOutput(root *cobra.Command) {
	root.SetOut(terminal.Writer{Output: os.Stdout})
	root.SetErr(standardError)
	log.SetOutput(standardError)
}

// getDataOutput returns the standard output for a file format, which is escaped only on a terminal.
func getDataOutput(command *cobra.Command) io.Writer {
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return command.OutOrStdout()
	}
	return os.Stdout
}

// addJSONFlag gives command the --json flag that printResult follows.
func addJSONFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("json", false, "print the result as JSON")
	return command
}

// printResult prints value as JSON under --json, a protobuf message as the HTTP API would.
// Otherwise it calls printText, in whose output tabs separate aligned columns.
func printResult(command *cobra.Command, value any, printText func(output io.Writer)) error {
	isJSON, err := command.Flags().GetBool("json")
	if err != nil {
		return err
	}
	if !isJSON {
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		printText(terminal.Writer{Output: table}) // The table itself would interpret \v, \f and \xff.
		return table.Flush()
	}
	if message, isMessage := value.(proto.Message); isMessage {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(message)
		if err != nil {
			return fmt.Errorf("encode %T: %w", value, err)
		}
		value = json.RawMessage(encoded)
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// formatTimestamp returns a ledger timestamp as UTC time.
func formatTimestamp(timestamp uint64) string { return ledger.FormatTimestamp(timestamp) }

// newProgressBar returns a bar on standard error, which is visible on a terminal only. A total
// of -1 means unknown.
func newProgressBar(total int64, description string) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(isTerminal()),
		progressbar.OptionSetDescription(description),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionShowCount(),
		progressbar.OptionClearOnFinish(),
	)
}

func isTerminal() bool { return term.IsTerminal(int(os.Stderr.Fd())) }

// printIfSet prints a row of a table unless value is the zero value.
func printIfSet[T comparable](output io.Writer, label string, value T) {
	if value != *new(T) {
		fmt.Fprintf(output, "%s\t%v\n", label, value)
	}
}

// printQuotedIfSet is printIfSet for text that may hold a tab or a line break.
func printQuotedIfSet(output io.Writer, label, text string) {
	if text != "" {
		fmt.Fprintf(output, "%s\t%q\n", label, text)
	}
}
