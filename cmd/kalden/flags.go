package main

import (
	"errors"
	"fmt"
	"regexp"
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

// refuseEmptyCheckFlags keeps an unset shell variable from silently disabling the check that its flag asks for.
func refuseEmptyCheckFlags(command *cobra.Command, _ []string) error {
	for _, name := range []string{"checkpoint", "witness-policy"} {
		if flag := command.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf(`--%s="" must name a file`, name)
		}
	}
	return nil
}
