package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/base/textfile"
	"github.com/kalden/kalden/internal/operations/restore"
)

// addVerifiedSnapshotsFlag returns a function that yields restore.SnapshotOptions.VerifiedSnapshots.
func addVerifiedSnapshotsFlag(command *cobra.Command) func() ([]string, error) {
	path := command.Flags().String("verified-snapshots", "",
		"`FILE` with the output of an earlier \"kalden backup verify --json\", whose snapshots --from-snapshot does not compute from the log again")
	return func() ([]string, error) {
		if *path == "" {
			return nil, nil
		}
		var report restore.Report
		content, err := textfile.ReadFile(*path)
		if err == nil {
			err = json.Unmarshal(content, &report)
		}
		if err != nil {
			return nil, fmt.Errorf("--verified-snapshots=%q: %w", *path, err)
		}
		return report.VerifiedSnapshots, nil
	}
}
