package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/audit"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

const (
	recoveryStepTimeout = 24 * time.Hour
	// gatewayStepTimeout bounds the supply of a gateway that has just answered another call.
	gatewayStepTimeout = 5 * time.Minute
)

// rangeRecovery is one run of `kalden range recover` or `kalden node accept-data-loss`.
type rangeRecovery struct {
	command                                  *cobra.Command
	location, checkpointPath, acceptedLossID *string
	isWithoutBackup, allowsUnattested        *bool
	areDisksErased, forcesExclusion          *bool
	openStore                                func(string) (objectstore.Store, error)
}

func addRecoveryFlags(command *cobra.Command) rangeRecovery {
	return rangeRecovery{
		command:          command,
		location:         command.Flags().String("backup", "", "`LOCATION` of the backup, for the outcomes and the attachment that the survivors lack"),
		isWithoutBackup:  command.Flags().Bool("without-backup", false, "state that no backup is attached; this accepts no loss"),
		checkpointPath:   command.Flags().String("checkpoint", "", "`FILE` with the newest checkpoint that anyone has kept; the recovered log must extend it"),
		acceptedLossID:   command.Flags().String("accept-loss", "", "`LOSS_ID` of an earlier report: let the ranges serve although the outcomes that it lists may be lost"),
		areDisksErased:   command.Flags().Bool(recovery.ErasureFlag, false, "state that the disks of the lost nodes are erased or destroyed; needed if they held the oracle's majority"),
		forcesExclusion:  command.Flags().Bool(recovery.ExclusionFlag, false, "exclude the lost disks although only they may have some outcomes; this accepts no loss"),
		allowsUnattested: addUnattestedFlag(command),
		openStore:        addStoreFlags(command),
	}
}

func newRangeRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "recover [LOST_NODE...]", Short: "Bring back the ranges that have lost most of their replicas",
		Long: "Bring back the ranges that have lost most of their replicas with the disks of LOST_NODE, a name or an address.\n\n" +
			"Those disks are excluded forever, so start the nodes instead if the disks still exist. Each range continues from its\n" +
			"surviving replica, and serves again once it is completed from the other tables and checked. An audit follows.\n" +
			"Do not restart the gateways before: they hold the newest records. After any interruption, repeat the command.",
	}
	isDryRun := command.Flags().Bool("dry-run", false, "check the plan, list the ranges and their survivors, and change nothing")
	skipsAudit := command.Flags().Bool("no-audit", false, "end once the ranges serve, without the audit")
	// A recovery can make the gateways build the index again, which takes as long as reading the whole log.
	r, runAudit := addRecoveryFlags(command), addAuditFlags(command, audit.Run, new(true))
	return newClientCommand(command, func(command *cobra.Command, lostNodes []string, cluster *client.Client) error {
		// A step has no deadline, so it would wait forever for a gateway that is down.
		if _, err := cluster.Admin.GetStatus(command.Context(), &kaldenv1.GetStatusRequest{}); err != nil {
			return err
		}
		steps, err := r.newSteps(cluster, lostNodes)
		if err != nil {
			return err
		}
		if *isDryRun {
			plan, err := steps.CheckPlan()
			if err != nil {
				return err
			}
			return printResult(command, plan, func(output io.Writer) { printRecoveredRanges(output, plan.Ranges) })
		}
		if err := steps.Run(); err != nil || *skipsAudit {
			return err
		}
		fmt.Fprintln(standardError, "Auditing the ledger, which serves meanwhile. `kalden audit` does the same.")
		ctx, cancel := context.WithTimeout(command.Context(), time.Minute) // The sealer and the backup catch up first.
		defer cancel()
		if _, err := cluster.Evidence.GetCheckpoint(ctx, &kaldenv1.GetCheckpointRequest{Wait: true}); err != nil {
			return fmt.Errorf("the ranges serve, but the audit has no checkpoint: %w", err)
		}
		return runAudit(cluster)
	})
}

func (r rangeRecovery) runStep(target *client.Client, timeout time.Duration, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	ctx, cancel := context.WithTimeout(r.command.Context(), timeout)
	defer cancel()
	return target.Admin.RecoverRanges(ctx, request)
}

func (r rangeRecovery) newSteps(cluster *client.Client, lostNames []string) (*recovery.Command, error) {
	path, err := getClusterPath(r.command)
	if err != nil {
		return nil, err
	}
	options, err := client.LoadOptions(path)
	if err != nil {
		return nil, err
	}
	steps := &recovery.Command{
		LostNames: lostNames, GatewayURLs: options.URLs, IsWithoutBackup: *r.isWithoutBackup, AcceptedLossID: *r.acceptedLossID, AreDisksErased: *r.areDisksErased,
		ForcesExclusion: *r.forcesExclusion,
		SendStep: func(url string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
			if url == "" {
				return r.runStep(cluster, recoveryStepTimeout, request)
			}
			options.URLs = []string{url}
			return r.askGateway(options, request)
		},
		HandleReport: func(report *kaldenv1.RecoverRangesResponse) error {
			for _, warning := range report.Warnings {
				fmt.Fprintln(standardError, "WARNING: "+warning)
			}
			return printResult(r.command, report, func(output io.Writer) { printRecoveryReport(output, report) })
		},
		PrintProgress: func(message string) { fmt.Fprintln(standardError, message) },
	}
	return steps, r.openSources(steps)
}

func (r rangeRecovery) openSources(steps *recovery.Command) error {
	if *r.location == "" && *r.checkpointPath == "" {
		return nil
	}
	rootKey, err := readRootKey(r.command)
	if err != nil {
		return err
	}
	if *r.checkpointPath != "" {
		steps.KeptCheckpoint = new(evidence.Checkpoint)
		if *steps.KeptCheckpoint, err = readCheckpointOf(*r.checkpointPath, rootKey); err != nil {
			return fmt.Errorf("--checkpoint=%s: %w", *r.checkpointPath, err)
		}
	}
	if *r.location == "" {
		return nil
	}
	var supply *restore.Supply
	store, err := r.openStore(*r.location)
	if err == nil {
		supply, err = restore.OpenSupply(r.command.Context(), store, rootKey, *r.allowsUnattested)
	}
	if err != nil {
		return fmt.Errorf("--backup=%s: %w", *r.location, err)
	}
	steps.Backup = supply.GetState()
	steps.VisitBackup = func(minTimestamp uint64, visit func([][]byte, []*kaldenv1.UncommittedRequest) error) error {
		return supply.VisitOutcomes(r.command.Context(), minTimestamp, visit)
	}
	return nil
}

func (r rangeRecovery) askGateway(options client.Options, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	gateway, err := client.New(options)
	if err != nil {
		return nil, err
	}
	defer gateway.Close()
	// A description has the default deadline.
	if request.Step == kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY {
		return gateway.Admin.RecoverRanges(r.command.Context(), request)
	}
	if _, err := gateway.Admin.RecoverRanges(r.command.Context(), &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY}); err != nil {
		return nil, err
	} else if request.Step == kaldenv1.RecoverRangesRequest_SUPPLY_RECENT {
		return r.runStep(gateway, gatewayStepTimeout, request)
	}
	return r.runStep(gateway, recoveryStepTimeout, request)
}

func printRecoveredRanges(output io.Writer, ranges []*kaldenv1.RecoveredRange) {
	if len(ranges) == 0 {
		fmt.Fprintln(output, "No range has lost its majority, and none is incomplete.")
		return
	}
	fmt.Fprintln(output, "RANGE\tTABLE\tSURVIVOR\tLOSSLESS")
	for _, recovered := range ranges {
		survivor := recovered.Survivor
		if recovered.StartsEmpty {
			survivor = "none"
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%t\n", recovered.RangeId, recovered.Table, survivor, recovered.IsLossless)
	}
}

func printRecoveryReport(output io.Writer, report *kaldenv1.RecoverRangesResponse) {
	printRecoveredRanges(output, report.Ranges)
	fmt.Fprintf(output, "\nCompared %d outcomes with the survivors.\n", report.OutcomeCount)
	if report.MissingRecordCount > 0 {
		fmt.Fprintf(output, "\nNOT ESTABLISHED: %d transfers have committed, but their signed records are lost. The first %d:\n", report.MissingRecordCount, len(report.MissingRecords))
		printUnestablished(output, report.MissingRecords)
	}
	if len(report.UndecidedAttempts) > 0 {
		fmt.Fprintf(output, "\nNOT ESTABLISHED: only the lost replicas can have had an outcome of %d attempts. They are rolled back, unless an outcome is assumed.\n"+
			"No client has had an outcome of those that are not marked.\n", len(report.UndecidedAttempts))
		printUnestablished(output, report.UndecidedAttempts)
	}
	if report.UnverifiedTimestamp != 0 {
		fmt.Fprintf(output, "\nNOT ESTABLISHED: outcomes after %s may have left no trace, and cannot be listed. If you accept that, have the clients\n"+
			"repeat their requests from that time on. Unless the attached backup was given, a later checkpoint may not match the log: give the newest with --checkpoint.\n",
			formatTimestamp(report.UnverifiedTimestamp))
	}
	for _, reason := range report.LossReasons {
		fmt.Fprintf(output, "Cause: %s.\n", reason)
	}
	switch {
	case report.WasReplayed:
		fmt.Fprintln(output, "An earlier run has completed ranges. The findings of its report still apply.")
	case report.IsCompleted && report.LossId == "":
		fmt.Fprintln(output, "Every acknowledged transfer is established.")
	}
}

func printUnestablished(output io.Writer, transfers []*kaldenv1.UnestablishedTransfer) {
	fmt.Fprintln(output, "TRANSFER\tCALLER\tREQUEST DIGEST\tCONTENT")
	for _, transfer := range transfers {
		var parts []string
		for _, posting := range transfer.Postings {
			parts = append(parts, fmt.Sprintf("%d %s from %s to %s", posting.Amount, posting.Currency, posting.DebitAccountId, posting.CreditAccountId))
		}
		for _, accountID := range slices.Sorted(maps.Keys(transfer.AccountAmounts)) {
			parts = append(parts, fmt.Sprintf("%s %+d", accountID, transfer.AccountAmounts[accountID]))
		}
		if transfer.CannotHaveCommitted {
			parts = append(parts, "at most refused or cancelled")
		}
		if transfer.MayBeAcknowledged {
			parts = append(parts, "MAY BE ACKNOWLEDGED")
		}
		if transfer.AssumedOutcome != kaldenv1.Outcome_OUTCOME_UNSPECIFIED {
			parts = append(parts, "assumed "+transfer.AssumedOutcome.String())
		}
		fmt.Fprintf(output, "%d\t%s\t%x\t%s\n", transfer.TransferId, transfer.Caller, transfer.RequestDigest, strings.Join(parts, ", "))
	}
}
