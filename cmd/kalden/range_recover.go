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
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/backup"
)

const (
	recoveryStepTimeout = 24 * time.Hour
	// maxSupplyBytes bounds a request with outcomes of a backup, apart from its last one.
	maxSupplyBytes = 256 << 10
)

// rangeRecovery is one run of `kalden range recover`.
type rangeRecovery struct {
	command *cobra.Command
	cluster *client.Client
}

func newRangeRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "recover [LOST_NODE...]", Short: "Bring back the ranges that have lost most of their replicas",
		Long: "Bring back the ranges that have lost most of their replicas with the disks of LOST_NODE.\n\n" +
			"Those disks are excluded forever, so start the nodes instead if the disks still exist. Each range continues from its\n" +
			"surviving replica, and serves again once it is completed from the other tables. An audit follows.\n" +
			"Do not restart the gateways before: they hold the newest records. After any interruption, repeat the command.",
	}
	isDryRun := command.Flags().Bool("dry-run", false, "list the ranges and their survivors, and change nothing")
	location := command.Flags().String("backup", "", "`LOCATION` of the backup, for the records that the survivor of an evidence range lacks")
	isWithoutBackup := command.Flags().Bool("without-backup", false, "continue although an evidence tail and a request range are both lost, and no backup exists")
	skipsAudit := command.Flags().Bool("no-audit", false, "end once the ranges serve, without the audit")
	openStore, runAudit := addStoreFlags(command), addAuditFlags(command)
	return newClientCommand(command, func(command *cobra.Command, lostNodes []string, cluster *client.Client) error {
		// A step has no deadline, so it would wait forever for a gateway that is down.
		if _, err := cluster.Admin.GetStatus(command.Context(), &kaldenv1.GetStatusRequest{}); err != nil {
			return err
		}
		r := rangeRecovery{command, cluster}
		if *isDryRun {
			plan, err := r.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_PLAN, LostNodes: lostNodes})
			if err != nil {
				return err
			}
			return printResult(command, plan, func(output io.Writer) { printRecoveredRanges(output, plan.Ranges) })
		}
		var store backup.Store
		if *location != "" {
			var err error
			if store, err = openStore(*location); err == nil {
				_, err = backup.ReadStatus(store)
			}
			if err != nil {
				return fmt.Errorf("--backup=%s: %w", *location, err)
			}
		}
		if err := r.recoverRanges(lostNodes, store, *isWithoutBackup); err != nil || *skipsAudit {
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

func (r rangeRecovery) runStep(request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	ctx, cancel := context.WithTimeout(r.command.Context(), recoveryStepTimeout)
	defer cancel()
	return r.cluster.Admin.RecoverRanges(ctx, request)
}

// recoverRanges prints its report before the release, after which no step could compute it again.
func (r rangeRecovery) recoverRanges(lostNodes []string, store backup.Store, isWithoutBackup bool) error {
	started, err := r.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_START, LostNodes: lostNodes})
	if err != nil {
		return err
	}
	printRecoveryWarnings(standardError, started.Ranges)
	if started.SupplyTimestamp != 0 {
		if err := r.supplyRecentRecords(); err != nil {
			return err
		}
	}
	var recoveryPoint uint64
	if started.SupplyTimestamp != 0 && store != nil {
		if recoveryPoint, err = r.supplyBackup(store, started.SupplyTimestamp); err != nil {
			return fmt.Errorf("copy records from the backup: %w", err)
		}
	}
	fmt.Fprintf(standardError, "Completing %d ranges from the other tables.\n", len(started.Ranges))
	report, err := r.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_REPLAY, BackupTimestamp: recoveryPoint, WithoutBackup: isWithoutBackup})
	if err != nil {
		return err
	}
	report.Ranges = started.Ranges
	if err := printResult(r.command, report, func(output io.Writer) { printRecoveryReport(output, report) }); err != nil {
		return err
	}
	switch {
	case report.MissingRecordCount > 0 && store == nil:
		return fmt.Errorf("%d committed transfers lack their signed record, so the ranges stay incomplete: repeat the command with --backup", report.MissingRecordCount)
	case report.MissingRecordCount > 0:
		return fmt.Errorf("%d committed transfers lack their signed record, also in the backup, so the ranges stay incomplete: "+
			"restore the backup, and have the clients repeat those transfers", report.MissingRecordCount)
	}
	fmt.Fprintln(standardError, "Each range serves once it has a second replica. Start another node if only one is left.")
	_, err = r.runStep(&kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_RELEASE})
	return err
}

// supplyRecentRecords asks each gateway of the cluster file and of the registry. The replay finds what a silent one had.
func (r rangeRecovery) supplyRecentRecords() error {
	path, err := getClusterPath(r.command)
	if err != nil {
		return err
	}
	options, err := client.LoadOptions(path)
	if err != nil {
		return err
	}
	urls := slices.Clone(options.URLs)
	listed, _ := r.cluster.Admin.ListGateways(r.command.Context(), &kaldenv1.ListGatewaysRequest{})
	for _, gateway := range listed.GetGateways() {
		if gateway.Url != "" && !slices.Contains(urls, gateway.Url) {
			urls = append(urls, gateway.Url)
		}
	}
	for _, url := range urls {
		options.URLs = []string{url}
		if err := r.askGateway(options); err != nil {
			fmt.Fprintf(standardError, "The newest records of gateway %s are not available: %v\n", url, err)
		}
	}
	return nil
}

func (r rangeRecovery) askGateway(options client.Options) error {
	gateway, err := client.New(options)
	if err != nil {
		return err
	}
	defer gateway.Close()
	if _, err := gateway.Admin.GetStatus(r.command.Context(), &kaldenv1.GetStatusRequest{}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.command.Context(), time.Minute)
	defer cancel()
	_, err = gateway.Admin.RecoverRanges(ctx, &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_SUPPLY_RECENT})
	return err
}

func (r rangeRecovery) supplyBackup(store backup.Store, minTimestamp uint64) (recoveryPoint uint64, err error) {
	rootKey, err := readRootKey(r.command)
	if err != nil {
		return 0, err
	}
	request, byteCount := &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_SUPPLY}, 0
	addBytes := func(addedCount int) (err error) {
		if byteCount += addedCount; byteCount >= maxSupplyBytes {
			_, err = r.runStep(request)
			request.Leaves, request.Requests, byteCount = nil, nil, 0
		}
		return err
	}
	recoveryPoint, err = backup.VisitOutcomes(r.command.Context(), store, rootKey, minTimestamp, func(leaves [][]byte, requests []*kaldenv1.UncommittedRequest) (err error) {
		for index := 0; index < len(leaves) && err == nil; index++ {
			request.Leaves = append(request.Leaves, leaves[index])
			err = addBytes(len(leaves[index]))
		}
		for index := 0; index < len(requests) && err == nil; index++ {
			request.Requests = append(request.Requests, requests[index])
			err = addBytes(proto.Size(requests[index]))
		}
		return err
	})
	if err == nil {
		err = addBytes(maxSupplyBytes)
	}
	return recoveryPoint, err
}

func printRecoveredRanges(output io.Writer, ranges []*kaldenv1.RecoveredRange) {
	if len(ranges) == 0 {
		fmt.Fprintln(output, "No range has lost its majority, and none is incomplete.")
		return
	}
	fmt.Fprintln(output, "RANGE\tTABLE\tSURVIVOR")
	for _, recovered := range ranges {
		fmt.Fprintf(output, "%d\t%s\t%s\n", recovered.RangeId, recovered.Table, recovered.Survivor)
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
		fmt.Fprintf(output, "\nNOT ESTABLISHED: only the lost replicas can have had an outcome of %d attempts, which are rolled back.\n"+
			"Their clients got UNKNOWN, unless their gateway failed within milliseconds of its answer.\n", len(report.UndecidedAttempts))
		printUnestablished(output, report.UndecidedAttempts)
	}
	if report.UnverifiedTimestamp != 0 {
		fmt.Fprintf(output, "\nAn evidence tail and a request range were both lost. Outcomes after %s that no survivor or gateway has cannot be listed:\n"+
			"have the clients repeat their requests from that time on.\n", formatTimestamp(report.UnverifiedTimestamp))
	} else if report.MissingRecordCount == 0 && len(report.UndecidedAttempts) == 0 {
		fmt.Fprintln(output, "Every acknowledged transfer is established.")
	}
}

// recoveryWarnings has, by table, what the survivor of a range can have missed without a trace.
var recoveryWarnings = map[string]string{
	"archive": "If the survivor of an archive range has missed the upgrade from storage format 1, it lacks the refusals and cancellations from before that.",
	"journal": "The survivor of the journal may have missed the attachment of a backup. Keep `kalden backup run` running.",
	"oracle": "The lost nodes held the oracle's majority, so together they could serve their old history: erase their disks before they start again. " +
		"If the survivor has missed a change of the evidence tails, answers can be wrong until the audit shows it: keep clients away until that has passed.",
}

func printRecoveryWarnings(output io.Writer, ranges []*kaldenv1.RecoveredRange) {
	for _, table := range slices.Sorted(maps.Keys(recoveryWarnings)) {
		if slices.ContainsFunc(ranges, func(recovered *kaldenv1.RecoveredRange) bool { return recovered.Table == table }) {
			fmt.Fprintln(output, "WARNING:", recoveryWarnings[table])
		}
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
		fmt.Fprintf(output, "%d\t%s\t%x\t%s\n", transfer.TransferId, transfer.Caller, transfer.RequestDigest, strings.Join(parts, ", "))
	}
}
