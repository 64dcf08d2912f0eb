package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/evidence/verifier"
)

func addRepeatedKeysFlag(command *cobra.Command, acceptsRepeatedKeys *bool) {
	command.Flags().BoolVar(acceptsRepeatedKeys, "accept-repeated-keys", false,
		"accept request keys with several outcomes, which the release b2df62df has caused in upgraded ledgers")
}

func printRepeatedOutcomes(output io.Writer, outcomes []verifier.RepeatedOutcome) {
	for _, repeated := range outcomes {
		if repeated.TransferID == 0 {
			fmt.Fprintf(output, "REPEATED KEY: request_digest=%s was also refused or cancelled.\n", repeated.RequestDigest)
		} else {
			fmt.Fprintf(output, "REPEATED KEY: transfer_id=%d repeats the request of record %d.\n", repeated.TransferID, *repeated.FirstRecordIndex)
		}
	}
}
