package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/base/fastexit"
	"github.com/kalden/kalden/internal/base/logqueue"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway"
	"github.com/kalden/kalden/internal/server/monitoring"
	"github.com/kalden/kalden/internal/server/node"
)

var defaultAnchorDirectory string

// nodeCommand is `kalden node`. Its subcommands administer the nodes of a running cluster.
var nodeCommand = newProcessCommand("node", "Run a node, or administer the nodes of a cluster", func(ctx context.Context, path string) error {
	return runNode(ctx, path)
})

func runNode(ctx context.Context, path string, overrides ...func(*node.Options)) error {
	settings, err := config.LoadNode(path)
	if err != nil {
		return err
	}
	settings.AnchorDirectory = cmp.Or(settings.AnchorDirectory, defaultAnchorDirectory, filepath.Dir(path))
	if settings.AnchorDirectory, err = filepath.Abs(settings.AnchorDirectory); err != nil {
		return err
	}
	logProcessStart(&settings.Process)
	return node.Run(ctx, settings, overrides...)
}

func init() {
	nodeCommand.Flags().StringVar(&defaultAnchorDirectory, "anchor-directory", "",
		"`DIRECTORY` of the anchor, best on another device than the data, unless the configuration has anchor_directory (default: that of --config)")
	rootCommand.AddCommand(nodeCommand, newProcessCommand("gateway", "Run a gateway", func(ctx context.Context, path string) error {
		settings, err := config.LoadGateway(path)
		if err != nil {
			return err
		}
		logProcessStart(&settings.Process)
		return gateway.Run(ctx, settings)
	}))
}

func newProcessCommand(name, summary string, run func(ctx context.Context, configPath string) error) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	configPath := command.Flags().String("config", "", "configuration `FILE` written by kalden init")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	var level slog.Level
	command.Flags().TextVar(&level, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	format := command.Flags().String("log-format", "text", "`FORMAT` of the log: text (key=value) or json")
	command.RunE = func(command *cobra.Command, _ []string) error {
		standardError.Output = logqueue.StandardError
		defer logqueue.StandardError.Flush()
		options := &slog.HandlerOptions{Level: level}
		switch *format {
		case "text":
			slog.SetDefault(slog.New(slog.NewTextHandler(standardError, options)))
		case "json":
			slog.SetDefault(slog.New(slog.NewJSONHandler(standardError, options)))
		default:
			return fmt.Errorf(`log-format=%q must be "text" or "json"`, *format)
		}
		if err := fastexit.StartMemoryHolder(); err != nil {
			slog.Warn("peers will notice a crash of this process only after the kernel has freed its memory", "error", err)
		}
		err := run(command.Context(), *configPath)
		if err != nil && *format == "json" {
			// The line that main prints would not be JSON.
			slog.Error("process failed", "error", err)
			exitWithFailure()
		}
		return err
	}
	return command
}

func logProcessStart(settings *config.Process) {
	slog.SetDefault(slog.With("process", settings.Name))
	slog.Info("process starts", "version", monitoring.GetVersion())
}
