package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/monitoring"
)

func init() {
	rootCommand.Version = monitoring.GetVersion()
	rootCommand.AddCommand(addJSONFlag(&cobra.Command{
		Use: "version", Short: "Show the version of this binary and of its formats", Args: cobra.NoArgs, RunE: runVersion,
	}))
}

func runVersion(command *cobra.Command, _ []string) error {
	formats := map[string]any{
		"version": monitoring.GetVersion(), "go_version": runtime.Version(),
		"storage_format": multiraft.FormatVersion, "wire_version": versions.Latest, "oldest_wire_version": versions.Oldest,
		"configuration_version": config.FormatVersion,
	}
	return printResult(command, formats, func(output io.Writer) {
		fmt.Fprintf(output, "kalden %s (%s %s/%s)\n", monitoring.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		fmt.Fprintf(output, "storage format %d, wire versions %d to %d, configuration version %d\n", multiraft.FormatVersion, versions.Oldest, versions.Latest, config.FormatVersion)
	})
}
