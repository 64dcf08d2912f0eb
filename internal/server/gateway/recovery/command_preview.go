package recovery

import (
	"fmt"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// ExclusionFlag names the flag of the command that sets Command.ForcesExclusion.
const ExclusionFlag = "force-exclusion"

// ErrBeforeExclusion marks the refusals that Command.ForcesExclusion overrides.
var ErrBeforeExclusion = fmt.Errorf("%w before it has excluded any disk", ErrRefused)

// needsPreview is false if the gateways show that the replay will have all its sources, which saves a second plan.
func (c *Command) needsPreview(plan *kaldenv1.RecoverRangesResponse) bool {
	hasLossyRange := func(isSelected func(startKey []byte) bool) bool {
		return slices.ContainsFunc(plan.Ranges, func(planned *kaldenv1.RecoveredRange) bool {
			return (planned.Survivor != "" || planned.StartsEmpty) && !planned.IsLossless && isSelected(planned.StartKey)
		})
	}
	hasEarlierRows := slices.ContainsFunc(c.sources.Gateways, func(state *gatewayState) bool {
		return state.Journal.Head.UncommittedFrom != 1 || state.Journal.Head.Snapshot.Timestamp != 0
	})
	hasGap := findGapEnd(c.sources.listKnownGaps(gatewayRegistry{urls: plan.GatewayUrls})) != 0
	return !c.ForcesExclusion && !c.AreDisksErased && hasLossyRange(func(startKey []byte) bool {
		table := keyspace.GetTable(startKey)
		return hasGap && table == keyspace.TableEvidence || hasEarlierRows && (table == keyspace.TableRequest || keyspace.IsArchiveKey(startKey))
	})
}

// previewReplay fails with ErrBeforeExclusion if the replay could stop for lack of something that a lost disk may have.
// report is then not nil if records are missing.
func (c *Command) previewReplay() (report *kaldenv1.RecoverRangesResponse, err error) {
	c.sources.NeedsPreview = true
	report, err = c.requestPlan()
	if c.sources.NeedsPreview = false; err != nil {
		return nil, err
	}
	reasons, listedCount := report.LossReasons, uint64(len(report.MissingRecords))
	if listedCount < report.MissingRecordCount {
		reasons = append(reasons, fmt.Sprintf("a survivor lacks the records of %d commits, and only %d were compared with the gateways", report.MissingRecordCount, listedCount))
	}
	if listedCount > 0 {
		if err := c.deleteSuppliedRecords(report); err != nil {
			return nil, err
		}
	}
	const advice = "start one of the lost nodes, or add a source: each gateway, and --backup; if that is impossible, add --" + ExclusionFlag
	if report.MissingRecordCount = uint64(len(report.MissingRecords)); report.MissingRecordCount > 0 {
		report.LossReasons = nil
		return report, fmt.Errorf("%w: at least %d committed transfers lack their signed record, so the ranges could not be completed; %s to list all, and then restore a backup",
			ErrBeforeExclusion, report.MissingRecordCount, advice)
	}
	if len(reasons) > 0 && !c.ExpectsLoss {
		return nil, fmt.Errorf("%w: only the lost disks may have some acknowledged outcomes (%s); %s, after which the command lists any loss and asks before it accepts that",
			ErrBeforeExclusion, strings.Join(reasons, "; "), advice)
	}
	return nil, nil
}

// deleteSuppliedRecords deletes the missing records of report that a gateway or the backup has.
func (c *Command) deleteSuppliedRecords(report *kaldenv1.RecoverRangesResponse) error {
	for _, missing := range report.MissingRecords {
		c.sources.SoughtTransferIDs = append(c.sources.SoughtTransferIDs, missing.TransferId)
	}
	isSupplied, soughtIDs := map[uint64]bool{}, c.sources.SoughtTransferIDs
	err := c.askGateways(kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY, report.GatewayUrls)
	c.sources.SoughtTransferIDs = nil
	for _, state := range c.sources.Gateways {
		for _, transferID := range state.FoundTransferIDs {
			isSupplied[transferID] = true
		}
		state.FoundTransferIDs = nil
	}
	if err == nil && c.Backup != nil {
		err = c.VisitBackup(soughtIDs[0], func(leaves [][]byte, _ []*kaldenv1.UncommittedRequest) error {
			for _, data := range leaves {
				leaf, err := evidence.ParseLeaf(data)
				if err != nil {
					return err
				}
				if _, isSought := slices.BinarySearch(soughtIDs, leaf.TransferID); isSought {
					isSupplied[leaf.TransferID] = true
				}
			}
			return nil
		})
	}
	report.MissingRecords = slices.DeleteFunc(report.MissingRecords, func(missing *kaldenv1.UnestablishedTransfer) bool { return isSupplied[missing.TransferId] })
	return err
}
