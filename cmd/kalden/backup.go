package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/scratchdb"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

const backupLocationHelp = "LOCATION is a directory or s3://BUCKET/PREFIX. S3 needs --s3-endpoint, and AWS_ACCESS_KEY_ID and\n" +
	"AWS_SECRET_ACCESS_KEY in the environment."

const (
	backupWorkerCount     = 8
	defaultBackupInterval = 500 * time.Millisecond
	// A bundle takes several round trips and syncs, so the records in flight bound the rate (journal/measurements/backup-throughput.md).
	backupExportWorkerCount, backupFetchBundleCount = 128, 8
)

func init() {
	rootCommand.AddCommand(newGroupCommand("backup", "Copy the ledger continuously to a directory or to S3",
		newBackupRunCommand(), newBackupVerifyCommand(), newBackupDetachCommand()))
}

// addStoreFlags adds the S3 flags, and returns the function that opens a backup's location.
func addStoreFlags(command *cobra.Command) func(location string) (objectstore.Store, error) {
	return bindStoreFlags(command, &objectstore.S3Options{})
}

// bindStoreFlags is addStoreFlags for a command that sets further options.
func bindStoreFlags(command *cobra.Command, options *objectstore.S3Options) func(location string) (objectstore.Store, error) {
	options.AccessKeyID, options.SecretAccessKey, options.SessionToken = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")
	command.Flags().StringVar(&options.Endpoint, "s3-endpoint", "", "`URL` of the S3-compatible server")
	command.Flags().StringVar(&options.Region, "s3-region", "", "region of the bucket (default: that of an AWS endpoint, or us-east-1)")
	command.Long += "\n\n" + backupLocationHelp
	return func(location string) (objectstore.Store, error) {
		if options.Endpoint+options.Region != "" && !hasS3Location(command, location) {
			return nil, fmt.Errorf("location=%q is not s3://BUCKET/PREFIX, but --s3-endpoint=%q and --s3-region=%q apply only to such a location; omit them for a directory",
				location, options.Endpoint, options.Region)
		}
		options.Logger = slog.New(slog.NewJSONHandler(standardError, nil))
		return objectstore.Open(command.Context(), location, *options)
	}
}

// hasS3Location also considers the command's other location, because only one of a partial backup and its base may be on S3.
func hasS3Location(command *cobra.Command, location string) bool {
	locations := append([]string{location}, command.Flags().Args()...)
	if base := command.Flag("base-backup"); base != nil {
		locations = append(locations, base.Value.String())
	}
	return slices.ContainsFunc(locations, func(candidate string) bool { return strings.HasPrefix(candidate, objectstore.S3Prefix) })
}

// runAsOnlyWriter calls write with the store at location, which it locks.
func runAsOnlyWriter(openStore func(string) (objectstore.Store, error), location string, write func(objectstore.Store) error) error {
	store, err := openStore(location)
	if err != nil {
		return err
	}
	return objectstore.RunAsOnlyWriter(store, write)
}

func newBackupRunCommand() *cobra.Command {
	command := addKeyFlag(&cobra.Command{
		Use:   "run LOCATION",
		Short: "Keep a backup current, until interrupted",
		Long: "Keep a backup current, until interrupted. Once it has caught up, it attaches to the cluster, which from then\n" +
			"on releases a checkpoint or a receipt only after the backup has stored it.",
		Args: cobra.ExactArgs(1),
	})
	var storeOptions objectstore.S3Options
	openStore := bindStoreFlags(command, &storeOptions)
	interval := command.Flags().Duration("interval", defaultBackupInterval, "time between rounds")
	isOnce := command.Flags().Bool("once", false, "store everything acknowledged so far and exit, without attaching")
	isCopy := command.Flags().Bool("no-attach", false, "never attach or release anything, as for a second copy")
	scanMiB := command.Flags().Int("scan-mib-per-second", 32, "rate at which stored files are read again, to find and repair lost ones")
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) error {
		if *interval <= 0 {
			return fmt.Errorf("--interval=%s must be positive", *interval)
		}
		if *scanMiB <= 0 {
			return fmt.Errorf("--scan-mib-per-second=%d must be positive", *scanMiB)
		}
		rootKey, err := readRootKey(command)
		if err != nil {
			return err
		}
		cluster.Close() // The follower replaces it.
		storeOptions.ReturnsRejections = !*isOnce
		logger := slog.New(slog.NewJSONHandler(standardError, nil))
		timeout, _ := command.Flags().GetDuration("timeout")
		follower, err := newClusterFollower(command.Flag("cluster").Value.String(), timeout, logger)
		if err != nil {
			return err
		}
		defer follower.Close()
		return runAsOnlyWriter(openStore, args[0], func(store objectstore.Store) error {
			writer := backup.NewWriter(backup.Options{
				Store: store, Service: kaldenv1.NewBackupClient(follower), RootKey: rootKey, NeverAttaches: *isCopy, WorkerCount: backupWorkerCount,
				ExportWorkerCount: backupExportWorkerCount, FetchBundleCount: backupFetchBundleCount,
				Logger: logger, GetWallTime: time.Now, DrawRandom: rand.Uint64,
				ReadGatewayURLs: follower.ReadGatewayURLs,
			})
			if !*isOnce {
				return writer.Run(command.Context(), *interval, float64(*scanMiB)*(1<<20))
			}
			status, err := writer.RunOnce(command.Context(), min(*interval, defaultBackupInterval))
			if err != nil {
				return err
			}
			return printResult(command, status, func(output io.Writer) {
				fmt.Fprintf(output, "Stored the new records in %s. Its manifest covers %d records up to %s.\n", args[0], status.TreeSize, formatTimestamp(status.SealedTimestamp))
				printUnsealedOutcomes(output, status)
				if status.Base.TreeSize > 0 {
					fmt.Fprintf(output, "It is partial: the first %d records are only in the backup from which the cluster was restored.\n", status.Base.TreeSize)
				}
				fmt.Fprintln(output, "This run may not have checked every earlier file. `kalden backup verify` checks the whole backup.")
			})
		})
	})
}

// addVerifyFlags adds the flags that select and check a backup. The function that it returns sets
// every option but RootKey.
func addVerifyFlags(command *cobra.Command, progress *stageProgress) func(location string) (restore.VerifyOptions, error) {
	openStore := addStoreFlags(command)
	checkpointPath := command.Flags().String("checkpoint", "", "`FILE` with the newest checkpoint known to be released, which the backup must extend")
	isSealedOnly := command.Flags().Bool("sealed-only", false, "omit the transfers that the backup stored while sealing was stopped")
	omittedIDs := command.Flags().UintSlice("omit-transfers", nil, "comma-separated `IDS` of unsealed transfers to omit, because they depend on a lost one")
	acceptsBrokenTerms := command.Flags().Bool(restore.BrokenTermsFlag, false, "keep unsealed records that break a block or a freeze, because an earlier release has signed them")
	fromSnapshot := command.Flags().Bool("from-snapshot", false, "start at a state snapshot; after a restore, \"kalden restore-history\" attaches the earlier outcomes")
	readVerifiedSnapshots := addVerifiedSnapshotsFlag(command)
	allowsUnattested, openBase := addUnattestedFlag(command), addBaseBackupFlag(command, openStore)
	var acceptsRepeatedKeys bool
	addRepeatedKeysFlag(command, &acceptsRepeatedKeys)
	return func(location string) (options restore.VerifyOptions, err error) {
		options.AcceptsRepeatedKeys, options.AcceptsBrokenTerms = acceptsRepeatedKeys, *acceptsBrokenTerms
		for _, transferID := range *omittedIDs {
			options.OmittedTransferIDs = append(options.OmittedTransferIDs, uint64(transferID))
		}
		options.ReportProgress, options.IsSealedOnly, options.AllowsUnattested = progress.showProgress, *isSealedOnly, *allowsUnattested
		options.FromSnapshot = *fromSnapshot
		if options.VerifiedSnapshots, err = readVerifiedSnapshots(); err != nil {
			return options, err
		}
		if options.BaseStore, err = openBase(); err != nil {
			return options, err
		}
		if options.Store, err = openStore(location); err == nil && *checkpointPath != "" {
			options.ReleasedCheckpoint, err = readProofFile(*checkpointPath, "checkpoint")
		}
		return options, err
	}
}

// addBaseBackupFlag returns a function that yields nil without the flag.
func addBaseBackupFlag(command *cobra.Command, openStore func(string) (objectstore.Store, error)) func() (objectstore.Store, error) {
	location := command.Flags().String("base-backup", "", "for a partial backup: `LOCATION` of the backup from whose snapshot its cluster was restored")
	return func() (store objectstore.Store, err error) {
		if *location != "" {
			store, err = openStore(*location)
		}
		return store, err
	}
}

func addUnattestedFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("allow-unattested", false, "accept a backup whose refusals, cancellations and unsealed records no valid signature covers")
}

func newBackupVerifyCommand() *cobra.Command {
	const summary = "Check everything that a restore would read, and change nothing"
	command := addJSONFlag(&cobra.Command{Use: "verify LOCATION --key FILE", Short: summary, Long: summary + ".", Args: cobra.ExactArgs(1)})
	var progress stageProgress
	getOptions := addVerifyFlags(command, &progress)
	keyPath := command.Flags().String("key", "", "the bank's public key")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	command.RunE = func(command *cobra.Command, args []string) error {
		options, err := getOptions(args[0])
		if err != nil {
			return err
		}
		if options.RootKey, err = evidence.ReadPublicKey(*keyPath); err != nil {
			return err
		}
		ctx := command.Context()
		if !signal.Ignored(syscall.SIGHUP) {
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
		}
		workDirectory, err := scratchdb.CreateDirectory("", "kalden-backup-verify-")
		if err != nil {
			return err
		}
		defer func() { _ = workDirectory.Remove() }()
		report, err := restore.Verify(ctx, options, workDirectory.Path)
		progress.finishStage()
		if err != nil {
			return err
		}
		return printResult(command, report, func(output io.Writer) { printBackupReport(output, report) })
	}
	return command
}

func printUnsealedOutcomes(output io.Writer, status backupformat.Status) {
	if status.SealedTimestamp < status.Timestamp {
		fmt.Fprintf(output, "Sealing had stopped at %s. Later outcomes are stored up to %s. Those of %d attempts were unknown, and are omitted.\n",
			formatTimestamp(status.SealedTimestamp), formatTimestamp(status.Timestamp), status.UndecidedCount)
	}
	if status.CompleteTimestamp < status.Timestamp {
		fmt.Fprintf(output, "They may have been acknowledged (loss ID %s). After a restore, clients must repeat the requests that were answered after %s.\n",
			status.LossID, formatTimestamp(status.CompleteTimestamp))
	}
}

func printBackupReport(output io.Writer, report *restore.Report) {
	fmt.Fprintf(output, "VERIFIED: the backup is complete up to %s.\nIt has %d transfers, %d accounts, %d refusals and %d cancellations.\n",
		formatTimestamp(report.CompleteTimestamp), report.TransferCount, report.AccountCount, report.RefusalCount, report.CancellationCount)
	printUnsealedOutcomes(output, report.Status)
	if report.FromSnapshotTimestamp != 0 {
		fmt.Fprintf(output, "The records up to the state snapshot of %s were read only to compute snapshots that were not yet verified.\n", formatTimestamp(report.FromSnapshotTimestamp))
	}
	if !report.IsAttested {
		fmt.Fprintln(output, "No signature covers its refusals, cancellations and unsealed records, so a removal of some would go unnoticed.")
	}
	if !report.IsManifestAttested {
		fmt.Fprintln(output, "No signature covers its identities and gateways, so a restore needs the old cluster's directory, or --accept-identities.")
	}
	if !report.IsAttached {
		fmt.Fprintln(output, "It is not attached to its cluster, which may have released later checkpoints.")
	}
}

func newBackupDetachCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "detach LOCATION|--lost",
		Short: "Release checkpoints and receipts without waiting for the backup",
		Long:  "Release checkpoints and receipts without waiting for the backup. Stop `kalden backup run` first.",
		Args:  cobra.MaximumNArgs(1),
	}
	openStore := addStoreFlags(command)
	isLost := command.Flags().Bool("lost", false, "detach a backup that cannot be reached; it must then never be restored")
	return newClientCommand(command, func(command *cobra.Command, args []string, cluster *client.Client) (err error) {
		service := kaldenv1.NewBackupClient(cluster)
		switch {
		case *isLost == (len(args) == 1):
			return errors.New("give either the backup's LOCATION or --lost")
		case *isLost:
			err = backup.DetachLost(command.Context(), service)
		default:
			err = runAsOnlyWriter(openStore, args[0], func(store objectstore.Store) error { return backup.Detach(command.Context(), store, service) })
		}
		if err != nil {
			return err
		}
		return printResult(command, map[string]bool{"is_attached": false}, func(output io.Writer) { fmt.Fprintln(output, "No backup is attached.") })
	})
}
