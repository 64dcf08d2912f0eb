package main

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kalden/kalden/internal/domain/ledger"
)

// addTimestampFlag adds a flag that takes a ledger timestamp or an RFC 3339 time.
func addTimestampFlag(command *cobra.Command, timestamp *uint64, name, usage string) {
	command.Flags().Func(name, usage+", as a ledger timestamp or an RFC 3339 `TIME`", func(value string) (err error) {
		*timestamp, err = parseTimestamp(value)
		return err
	})
}

// parseTimestamp refuses a date alone, which names neither a time zone nor an end of the day.
func parseTimestamp(value string) (uint64, error) {
	const example = "a time with its zone, such as 2027-01-31T23:59:59Z"
	if parsed, err := time.Parse(time.RFC3339Nano, strings.ToUpper(value)); err == nil {
		return max(ledger.ConvertTime(parsed), 1), nil
	}
	timestamp, err := strconv.ParseUint(value, 10, 64)
	if err != nil {
		return 0, errors.New("expected nanoseconds since 1970, or " + example)
	}
	if err := ledger.ValidateTimestamp("timestamp", timestamp); err != nil {
		return 0, fmt.Errorf("%w; or give %s", err, example)
	}
	return timestamp, nil
}

var (
	numberTypePattern = regexp.MustCompile(`^(u?int|float)\d*$`)
	decimalPattern    = regexp.MustCompile(`^[-+]?((0|[1-9][\d_]*)(\.\d*)?|\.\d+)([eE][-+]?\d+)?$`)
)

// decimalValue is a numeric flag. pflag alone reads 010 as 8, and accepts NaN.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	if !decimalPattern.MatchString(text) {
		return errors.New("expected a decimal number without a unit, comma or leading zero")
	}
	return v.Value.Set(text)
}

// requireDecimalFlags makes every numeric flag of command and its subcommands a decimalValue.
func requireDecimalFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if numberTypePattern.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		requireDecimalFlags(subcommand)
	}
}

// checkArguments refuses an ambiguous command line, and sets no flag. An empty value, as from an unset
// shell variable, would select the default. A repeated flag would lose all its values but the last.
func checkArguments(command *cobra.Command, arguments []string) error {
	if command.DisableFlagParsing {
		return nil // The command that completes a line for the shell takes empty and partial words.
	}
	flags, values := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError), make(map[string]string)
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(command.Flags())
	err := flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		if value == "" {
			return fmt.Errorf(`--%s="" must have a value; omit the flag for its default`, flag.Name)
		}
		// Without quotes, an unset variable leaves no word, and the next flag becomes the value.
		if word, isFlag := strings.CutPrefix(value, "--"); isFlag && !slices.Contains(arguments, "--"+flag.Name+"="+value) {
			if name, _, _ := strings.Cut(word, "="); flags.Lookup(name) != nil {
				return fmt.Errorf("--%s lacks its value before --%s; to pass that text, write --%[1]s=%[3]s", flag.Name, name, value)
			}
		}
		if previous, isRepeated := values[flag.Name]; isRepeated && previous != value && !isRepeatable(flag) {
			return fmt.Errorf("--%s takes one value, but has %q and %q", flag.Name, previous, value)
		}
		values[flag.Name] = value
		return nil
	})
	if err == nil && slices.Contains(flags.Args(), "") {
		return fmt.Errorf("an argument of `%s` is empty", command.CommandPath())
	}
	return err
}

// isRepeatable reports whether each occurrence of flag adds to a list.
func isRepeatable(flag *pflag.Flag) bool {
	_, isSlice := flag.Value.(pflag.SliceValue)
	return isSlice || strings.HasSuffix(flag.Usage, "(repeatable)")
}
