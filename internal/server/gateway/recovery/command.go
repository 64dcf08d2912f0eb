package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxSupplyBytes bounds a request with outcomes of a backup, apart from its last one.
const maxSupplyBytes = 2 << 20

// anyGateway is the URL with which Command.SendStep chooses the gateway.
const anyGateway = ""

// Command is the sequence of steps of one `kalden range recover`. It runs outside the gateways.
type Command struct {
	LostNames []string
	// GatewayURLs adds to those of the registry.
	GatewayURLs []string
	// Backup and KeptCheckpoint may be nil. VisitBackup yields the outcomes of Backup from minTimestamp on.
	Backup          *BackupState
	VisitBackup     func(minTimestamp uint64, visit func(leaves [][]byte, requests []*kaldenv1.UncommittedRequest) error) error
	KeptCheckpoint  *evidence.Checkpoint
	IsWithoutBackup bool
	AcceptedLossID  string
	// AreDisksErased states that the lost stores can never start again.
	AreDisksErased bool
	// ForcesExclusion omits the refusals of ErrBeforeExclusion, as AreDisksErased does. ExpectsLoss keeps only that for missing records.
	ForcesExclusion, ExpectsLoss bool
	// SendStep executes request on the gateway at url, or on any if that is empty.
	SendStep func(url string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error)
	// HandleReport is called before the release, after which no step could compute the report again.
	HandleReport  func(*kaldenv1.RecoverRangesResponse) error
	PrintProgress func(message string)

	sources sources
}

// CheckPlan returns the ranges that Run would recover, or the refusal that would precede its first exclusion. It changes nothing.
// A refusal because of a silent gateway, that asks whether there is a backup, or that is an ErrBeforeExclusion, is only printed, so that
// the operator sees the plan before ending a process, erasing a disk or attaching a volume.
func (c *Command) CheckPlan() (*kaldenv1.RecoverRangesResponse, error) {
	plan, err := c.collectSources()
	if err != nil {
		return nil, err
	}
	warnings := plan.Warnings
	if slices.ContainsFunc(plan.Ranges, lacksEvidenceSurvivor) {
		if plan, err = c.requestPlan(); err != nil {
			return nil, err
		}
	}
	if c.needsPreview(plan) {
		if _, err := c.previewReplay(); err != nil {
			warnings = append(warnings, err.Error())
		}
	}
	if len(warnings) == len(plan.Warnings) && len(plan.Ranges) > 0 {
		checked, err := c.requestPlan()
		if warnings = checked.GetWarnings(); err != nil {
			warnings = append(plan.Warnings, err.Error())
		}
	}
	for _, warning := range warnings {
		c.PrintProgress("WARNING: without --dry-run, the command would stop: " + warning)
	}
	plan.Warnings = warnings
	return plan, nil
}

func (c *Command) requestPlan() (*kaldenv1.RecoverRangesResponse, error) {
	return c.sendStep(anyGateway, &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_PLAN, LostNodes: c.LostNames})
}

// collectSources changes nothing in the cluster. It returns the plan, which is not yet checked against the silent gateways.
func (c *Command) collectSources() (*kaldenv1.RecoverRangesResponse, error) {
	c.sources = sources{Backup: c.Backup, AreDisksErased: c.AreDisksErased, MayHaveBackup: !c.IsWithoutBackup}
	if kept := c.KeptCheckpoint; kept != nil {
		c.sources.KeptCheckpoint = &evidence.Checkpoint{TreeSize: kept.TreeSize, RootHash: kept.RootHash, Timestamp: kept.Timestamp}
	}
	plan, err := c.requestPlan()
	if err == nil && c.Backup != nil && c.Backup.ClusterID != "" && c.Backup.ClusterID != plan.ClusterId {
		return nil, fmt.Errorf("%w: the backup belongs to another cluster: it has cluster_id=%q, expected cluster_id=%q", ErrRefused, c.Backup.ClusterID, plan.ClusterId)
	} else if err == nil {
		err = c.askGateways(kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY, plan.GatewayUrls)
	}
	if err = cmp.Or(err, c.sources.validateFields()); err != nil {
		return nil, err
	}
	var heads []*sealer.Head
	for _, state := range c.sources.Gateways {
		if state.EvictedTimestamps == nil {
			return nil, fmt.Errorf("%w: gateway %s runs a release before d6ad2008, which omits checks of this command; stop the cluster, and start it with this release", ErrRefused, state.Name)
		}
		heads = append(heads, state.Journal.Head)
	}
	if err := c.Backup.checkSigners(heads); err != nil {
		return nil, err
	}
	return plan, c.checkBackupFiles(plan)
}

// checkBackupFiles reads the outcomes that only the backup has, so that a damaged file is found before any exclusion.
func (c *Command) checkBackupFiles(plan *kaldenv1.RecoverRangesResponse) error {
	minTimestamp := uint64(math.MaxUint64)
	for _, planned := range plan.Ranges {
		if lacksEvidenceSurvivor(planned) {
			minTimestamp = min(minTimestamp, max(mvcc.GetEvidenceTimestamp(planned.StartKey), 1))
		}
	}
	if c.Backup == nil || minTimestamp == math.MaxUint64 {
		return nil
	}
	if err := c.VisitBackup(minTimestamp, func([][]byte, []*kaldenv1.UncommittedRequest) error { return nil }); err != nil {
		return fmt.Errorf("%w: an evidence range has no surviving replica, and the backup cannot supply it: %w", ErrRefused, err)
	}
	return nil
}

// sampleBackup returns sources.SampledTransferIDs and sources.SampledUncommittedStarts, evenly from minTimestamp on. It returns none if that is 0, or if another source has the changes of the tails.
func (c *Command) sampleBackup(minTimestamp uint64) (transferIDs, uncommittedStarts []uint64, _ error) {
	lacksGatewayMemory := len(c.sources.SilentGateways) > 0 || slices.ContainsFunc(c.sources.Gateways, func(state *gatewayState) bool { return state.KnownTimestamp == 0 })
	if minTimestamp == 0 || c.Backup == nil || c.Backup.IsAttested || !lacksGatewayMemory {
		return nil, nil, nil
	}
	records, uncommitted := timestampSampler{minTimestamp: minTimestamp}, timestampSampler{minTimestamp: minTimestamp}
	for _, start := range c.Backup.UndecidedTimestamps {
		uncommitted.addTimestamp(start)
	}
	err := c.VisitBackup(minTimestamp, func(leaves [][]byte, requests []*kaldenv1.UncommittedRequest) error {
		for _, data := range leaves {
			leaf, err := evidence.ParseLeaf(data)
			if err != nil {
				return err
			}
			records.addTimestamp(leaf.TransferID)
		}
		for _, request := range requests {
			uncommitted.addTimestamp(getStartTimestamp(request))
		}
		return nil
	})
	return records.samples, uncommitted.samples, err
}

// Run returns nil once all ranges serve.
func (c *Command) Run() error {
	plan, err := c.collectSources()
	if err != nil {
		return err
	}
	if c.needsPreview(plan) {
		if report, err := c.previewReplay(); report != nil {
			return cmp.Or(c.HandleReport(report), err)
		} else if err != nil {
			return err
		}
	}
	if c.sources.SampledTransferIDs, c.sources.SampledUncommittedStarts, err = c.sampleBackup(plan.SupplyTimestamp); err != nil {
		return fmt.Errorf("read the newest records of the backup: %w", err)
	}
	started, err := c.sendStep(anyGateway, &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_START, LostNodes: c.LostNames})
	if c.sources.SampledTransferIDs, c.sources.SampledUncommittedStarts = nil, nil; slices.ContainsFunc(started.GetRanges(), mayLackSettings) {
		c.PrintProgress("WARNING: placement continues from a survivor that may have missed changes. Afterwards check `kalden status` and `kalden node list`, " +
			"and repeat each drain or decommission that they lack. The gateways restore `kalden rack prefer`, unless none that answers has learned of it.")
	}
	if err == nil {
		err = c.supplyOutcomes(started)
	}
	if err != nil {
		return err
	}
	c.PrintProgress(fmt.Sprintf("Completing %d ranges from the other tables.", len(started.Ranges)))
	report, err := c.replayOutcomes()
	if err != nil {
		return err
	}
	report.Ranges = started.Ranges
	if err := cmp.Or(c.HandleReport(report), c.checkReport(report)); err != nil {
		return err
	}
	for _, undecided := range report.UndecidedAttempts {
		if undecided.AssumedOutcome == kaldenv1.Outcome_OUTCOME_UNSPECIFIED {
			c.sources.RolledBackIDs = append(c.sources.RolledBackIDs, undecided.TransferId)
		}
	}
	c.PrintProgress("Each range serves once it has a second replica. Start another node if only one is left.")
	_, err = c.sendStep(anyGateway, &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_RELEASE})
	return err
}

func lacksEvidenceSurvivor(recovered *kaldenv1.RecoveredRange) bool {
	return keyspace.GetTable(recovered.StartKey) == keyspace.TableEvidence && recovered.StartsEmpty
}

func mayLackSettings(recovered *kaldenv1.RecoveredRange) bool {
	return keyspace.GetTable(recovered.StartKey) == keyspace.TablePlacement && !recovered.IsLossless
}

func (c *Command) sendStep(url string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	request.Sources = protocol.EncodeJSON(c.sources)
	return c.SendStep(url, request)
}

func (c *Command) supplyOutcomes(started *kaldenv1.RecoverRangesResponse) error {
	for _, recovered := range started.Ranges {
		c.sources.RangeKeys = append(c.sources.RangeKeys, recovered.StartKey)
	}
	if started.SupplyTimestamp != 0 && c.Backup != nil {
		if err := c.supplyBackup(started.SupplyTimestamp); err != nil {
			return fmt.Errorf("copy records from the backup: %w", err)
		}
	}
	err := c.askGateways(kaldenv1.RecoverRangesRequest_SUPPLY_RECENT, started.GatewayUrls)
	// One gateway may have read a commit whose record only another has.
	if err == nil && slices.ContainsFunc(c.sources.Gateways, func(state *gatewayState) bool { return len(state.UnrecordedCommits)+len(state.Unanswered) > 0 }) {
		err = c.askGateways(kaldenv1.RecoverRangesRequest_SUPPLY_RECENT, started.GatewayUrls)
	}
	for _, state := range c.sources.Gateways {
		if state.ExclusionError != "" {
			c.PrintProgress(fmt.Sprintf("WARNING: gateway %s forgets the excluded disks when it restarts, so erase those: %s", state.Name, state.ExclusionError))
		}
	}
	return err
}

// askGateways replaces the gateways among the sources. One that does not answer is silent, and the later steps decide what follows from that.
func (c *Command) askGateways(step kaldenv1.RecoverRangesRequest_Step, urlsByName map[string]string) error {
	namesByURL := map[string]string{}
	for _, url := range c.GatewayURLs {
		namesByURL[url] = url
	}
	for _, name := range slices.Sorted(maps.Keys(urlsByName)) {
		namesByURL[urlsByName[name]] = name
	}
	delete(namesByURL, "")
	var states []*gatewayState
	var silent []string
	for _, url := range slices.Sorted(maps.Keys(namesByURL)) {
		state := new(gatewayState)
		response, err := c.sendStep(url, &kaldenv1.RecoverRangesRequest{Step: step})
		if err == nil {
			err = json.Unmarshal(response.GatewayState, state)
		}
		if err != nil && strings.Contains(err.Error(), ErrRefused.Error()) {
			return fmt.Errorf("gateway %s: %w", namesByURL[url], err)
		} else if err != nil {
			c.PrintProgress(fmt.Sprintf("The newest records of gateway %s are not available: %v", namesByURL[url], err))
			silent = append(silent, namesByURL[url])
		} else {
			states = append(states, state)
		}
	}
	c.sources.Gateways, c.sources.SilentGateways = states, silent
	return nil
}

func (c *Command) supplyBackup(minTimestamp uint64) error {
	request, byteCount := &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_SUPPLY}, 0
	addBytes := func(addedCount int) (err error) {
		if byteCount += addedCount; byteCount >= maxSupplyBytes {
			_, err = c.sendStep(anyGateway, request)
			request.Leaves, request.Requests, byteCount = nil, nil, 0
		}
		return err
	}
	err := c.VisitBackup(minTimestamp, func(leaves [][]byte, requests []*kaldenv1.UncommittedRequest) (err error) {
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
	if err != nil {
		return err
	}
	return addBytes(maxSupplyBytes)
}

// replayOutcomes joins the pages of the report.
func (c *Command) replayOutcomes() (*kaldenv1.RecoverRangesResponse, error) {
	for report := (&kaldenv1.RecoverRangesResponse{}); ; {
		page, err := c.sendStep(anyGateway, &kaldenv1.RecoverRangesRequest{
			Step: kaldenv1.RecoverRangesRequest_REPLAY, LostNodes: c.LostNames, WithoutBackup: c.IsWithoutBackup, AcceptedLossId: c.AcceptedLossID, ListOffset: report.NextListOffset,
		})
		if err != nil {
			return nil, err
		}
		page.MissingRecords, page.UndecidedAttempts = append(report.MissingRecords, page.MissingRecords...), append(report.UndecidedAttempts, page.UndecidedAttempts...)
		if report = page; report.NextListOffset == 0 {
			return report, nil
		}
	}
}

func (c *Command) checkReport(report *kaldenv1.RecoverRangesResponse) error {
	switch {
	case report.IsCompleted:
		return nil
	case report.MissingRecordCount == 0:
		return fmt.Errorf("%w: acknowledged outcomes may be lost, so the ranges stay incomplete: add the sources that the report names, "+
			"restore a backup, or accept the listed loss with --accept-loss %s", ErrRefused, report.LossId)
	case c.Backup == nil:
		return fmt.Errorf("%w: %d committed transfers lack their signed record, so the ranges stay incomplete: repeat the command with --backup", ErrRefused, report.MissingRecordCount)
	default:
		return fmt.Errorf("%w: %d committed transfers lack their signed record, also in the backup, so the ranges stay incomplete: "+
			"restore the backup, and have the clients repeat those transfers", ErrRefused, report.MissingRecordCount)
	}
}
