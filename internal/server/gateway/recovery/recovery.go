// Package recovery brings back the ranges that have lost their majority (docs/range-recovery.md). It keeps
// no state between steps: the progress is in the descriptors of those ranges, and in the journal.
package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// Durations before scaling.
const (
	operationTimeout = 5 * time.Second
	// retryTimeout is how long a step repeats an operation that fails.
	retryTimeout  = 30 * time.Second
	retryInterval = 100 * time.Millisecond
)

// ErrRefused marks an error that repeating the step does not resolve.
var ErrRefused = errors.New("the recovery is refused")

// incompleteRange is a range that the step writes to.
type incompleteRange struct {
	*protocol.Descriptor
	// steps waits for flushSteps.
	steps []byte
	// gaps lists, for a cold range, the spans that lack a period.
	gaps []coverageGap
	// purgedBound is that of an account range.
	purgedBound uint64
}

func (r *incompleteRange) isInTable(table keyspace.Table) bool {
	return keyspace.GetTable(r.StartKey) == table && !keyspace.IsArchiveKey(r.StartKey)
}

// step is one call. It runs in one task.
type step struct {
	*core.Core
	task     *eventloop.Task
	deadline time.Duration
	// ranges is in key order. client can use them, and no other incomplete range.
	ranges   []*incompleteRange
	client   *txn.Client
	response *kaldenv1.RecoverRangesResponse
	// silentAddresses have not answered a survey, and would delay each further one by its timeout.
	silentAddresses        []string
	hasSurveyed, hasForced bool
	// lacksDirectory reports that placement has failed to answer during the step.
	lacksDirectory bool
	// gatewayURLs has the gateways of all surveyed registries, by name.
	gatewayURLs map[string]string
	// removalTimestamp is the highest of those registries.
	removalTimestamp uint64
	sources          sources
	journal          journalView
	// ignoresCoverage applies to all incomplete cold ranges, and not only to those with gaps.
	ignoresCoverage bool
}

// RunStep executes request.
func RunStep(logic *core.Core, task *eventloop.Task, deadline time.Duration, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	s := &step{Core: logic, task: task, deadline: deadline, response: &kaldenv1.RecoverRangesResponse{}, gatewayURLs: map[string]string{}}
	if len(request.Sources) > 0 {
		if err := cmp.Or(json.Unmarshal(request.Sources, &s.sources), s.sources.validateFields()); err != nil {
			return nil, fmt.Errorf("%w: sources is malformed: %w", ErrRefused, err)
		}
	}
	s.client = logic.Transactions.NewRewritingClient(func(key, operation []byte) []byte {
		// Any replica answers a read of the archive, and only its coverage shows that it has all rows.
		if target := s.findRange(key); target != nil && (len(target.gaps) > 0 || s.ignoresCoverage || !mvcc.IsArchiveRead(operation)) {
			return mvcc.AppendPrivileged(nil, operation)
		}
		return operation
	})
	var err error
	switch request.Step {
	case kaldenv1.RecoverRangesRequest_PLAN:
		_, err = s.planForces(request.LostNodes)
		s.response.GatewayUrls = s.gatewayURLs
	case kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY:
		s.response.GatewayState = protocol.EncodeJSON(s.describeGateway())
	case kaldenv1.RecoverRangesRequest_START:
		err, s.response.GatewayUrls = s.startRecovery(request.LostNodes), s.gatewayURLs
	case kaldenv1.RecoverRangesRequest_SUPPLY:
		err = s.supplyBackup(request)
	case kaldenv1.RecoverRangesRequest_SUPPLY_RECENT:
		var state *gatewayState
		s.ignoresCoverage = true // The step concludes nothing from an absent row.
		state, err = s.supplyRecentOutcomes()
		s.response.GatewayState = protocol.EncodeJSON(state)
	case kaldenv1.RecoverRangesRequest_REPLAY:
		err = s.replayOutcomes(request)
	case kaldenv1.RecoverRangesRequest_RELEASE:
		err = s.releaseRanges()
	default:
		err = fmt.Errorf("%w: step=%d is unknown", ErrRefused, request.Step)
	}
	return s.response, err
}

func (s *step) sleep(duration time.Duration) { s.task.Sleep(s.Timing.Apply(duration)) }

// retryCall repeats call until it succeeds or is refused, for at most retryTimeout.
func (s *step) retryCall(call func(deadline time.Duration) error) error {
	for endTime := min(s.deadline, s.Loop.Now()+s.Timing.Apply(retryTimeout)); ; s.sleep(retryInterval) {
		err := call(min(s.deadline, s.Loop.Now()+s.Timing.Apply(operationTimeout)))
		if err == nil || errors.Is(err, ErrRefused) || errors.Is(err, protocol.ErrAdminRefused) || errors.Is(err, txn.ErrNotFound) || s.Loop.Now() >= endTime {
			return err
		}
	}
}

// awaitCall is retryCall for an asynchronous call.
func awaitCall[T any](s *step, start func(deadline time.Duration, done func(T, error))) (value T, err error) {
	err = s.retryCall(func(deadline time.Duration) (err error) {
		value, err = eventloop.Await(s.task, func(done func(T, error)) { start(deadline, done) })
		return err
	})
	return value, err
}

// scanPages passes each page of scan to visit.
func scanPages[T any](s *step, read func(txn.Scan, time.Duration, func(txn.Page[T], error)), scan txn.Scan, visit func([]T) error) error {
	for next := &scan; next != nil; {
		page, err := awaitCall(s, func(deadline time.Duration, done func(txn.Page[T], error)) { read(*next, deadline, done) })
		if err != nil {
			return fmt.Errorf("scan from key=%x: %w", next.StartKey, err)
		}
		if err := visit(page.Items); err != nil {
			return err
		}
		next = page.Next
	}
	return nil
}

func (s *step) newPlacementClient(deadline time.Duration) placement.Client {
	return placement.Client{Loop: s.Loop, Task: s.task, Sender: s.Router, Timing: s.Timing, Deadline: deadline}
}

// completeAdmin returns the descriptor of the range once request has taken effect.
func (s *step) completeAdmin(request protocol.AdminRequest) (descriptor *protocol.Descriptor, err error) {
	err = s.retryCall(func(deadline time.Duration) error {
		status, err := s.newPlacementClient(deadline).CompleteAdmin(request)
		descriptor = status.Descriptor
		return err
	})
	return descriptor, err
}

func (s *step) describeRange(key []byte) (*protocol.Descriptor, error) {
	return s.completeAdmin(protocol.AdminRequest{Action: protocol.ActionDescribe, Key: key})
}

func (s *step) setStage(target *incompleteRange, stage protocol.RecoveryStage) error {
	progress := protocol.RangeRecovery{Stage: stage}
	if stage != protocol.StageComplete {
		progress.Timestamp = target.Recovery.GetWatermark()
	}
	descriptor, err := s.completeAdmin(protocol.AdminRequest{
		Action: protocol.ActionSetRecovery, Key: target.StartKey, Epoch: target.Epoch, Recovery: progress,
	})
	if err == nil {
		target.Descriptor = descriptor
	}
	return err
}

// execute returns the payload of an operation that must yield StatusOK.
func (s *step) execute(kind protocol.Kind, operation []byte) ([]byte, error) {
	return awaitCall(s, func(deadline time.Duration, done func([]byte, error)) {
		s.startOperation(kind, operation, deadline, done)
	})
}

func (s *step) startOperation(kind protocol.Kind, operation []byte, deadline time.Duration, done func([]byte, error)) {
	key := mvcc.GetOperationKey(operation)
	s.client.ExecuteOperation(kind, key, operation, deadline, func(status mvcc.Status, payload []byte, err error) {
		if err != nil {
			err = fmt.Errorf("range of key=%x: %w", key, err)
		} else if status == mvcc.StatusRejected && len(payload) == 0 {
			err = fmt.Errorf("%w: another recovery has changed the range of key=%x; repeat the command", ErrRefused, key)
		} else if status != mvcc.StatusOK {
			err = fmt.Errorf("%w: the row with key=%x contradicts the evidence table (status=%d); restore a backup", ErrRefused, payload, status)
		}
		done(payload, err)
	})
}

func (s *step) surveyRange(key, endKey []byte) (survey mvcc.Survey, err error) {
	payload, err := s.execute(protocol.KindRead, mvcc.AppendSurvey(nil, key, endKey))
	if err == nil {
		err = json.Unmarshal(payload, &survey)
	}
	return survey, err
}

func getNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }

// visitTraces yields the traces in [startKey, endKey) from minTimestamp on. A row that moves meanwhile is seen once or twice.
func (s *step) visitTraces(startKey, endKey []byte, minTimestamp uint64, visit func(mvcc.Trace)) error {
	if err := s.visitTracesOf(mvcc.TracesInPeriods, startKey, endKey, minTimestamp, visit); err != nil {
		return err
	}
	return s.visitTracesOf(mvcc.TracesRetained, startKey, endKey, minTimestamp, visit)
}

func (s *step) visitTracesOf(source mvcc.TraceSource, startKey, endKey []byte, minTimestamp uint64, visit func(mvcc.Trace)) error {
	for key := startKey; bytes.Compare(key, endKey) < 0 && (source == mvcc.TracesInPeriods || keyspace.GetTable(key) == keyspace.TableAccount); {
		var page mvcc.TracePage
		payload, err := s.execute(protocol.KindRead, mvcc.AppendScanTraces(nil, key, endKey, source, minTimestamp))
		if err == nil {
			s.task.RunBlocking(func() { err = json.Unmarshal(payload, &page) })
		}
		if err != nil {
			return err
		}
		for _, trace := range page.Traces {
			visit(trace)
		}
		key = page.EndKey
	}
	return nil
}

// findRange returns the element of ranges that contains key, or nil.
func (s *step) findRange(key []byte) *incompleteRange {
	index, _ := slices.BinarySearchFunc(s.ranges, key, func(r *incompleteRange, key []byte) int { return cmp.Or(bytes.Compare(r.EndKey, key), -1) })
	if index < len(s.ranges) && s.ranges[index].ContainsKey(key) {
		return s.ranges[index]
	}
	return nil
}

func (s *step) addRange(descriptor *protocol.Descriptor) {
	s.ranges = append(s.ranges, &incompleteRange{Descriptor: descriptor})
	slices.SortFunc(s.ranges, func(first, second *incompleteRange) int { return bytes.Compare(first.StartKey, second.StartKey) })
}

func (s *step) listRanges(table keyspace.Table) []*incompleteRange {
	return slices.DeleteFunc(slices.Clone(s.ranges), func(r *incompleteRange) bool { return !r.isInTable(table) })
}

// loadRanges fills ranges, and requires each to be at least at minStage.
func (s *step) loadRanges(minStage protocol.RecoveryStage) error {
	s.ranges, s.response.Ranges = nil, nil
	survey := s.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{}})
	s.Recovery.ExcludeStores(survey.abandoned)
	// The only replica of a range may not have answered the survey.
	keys := slices.Clone(s.sources.RangeKeys)
	for _, replica := range survey.replicas {
		keys = append(keys, replica.Descriptor.StartKey)
	}
	for _, key := range keys {
		if err := s.loadAdjacentRanges(key); err != nil {
			return err
		}
	}
	for _, r := range s.ranges {
		if r.Recovery.Stage < minStage {
			return fmt.Errorf("%w: range %d has not finished the previous step; repeat the command", ErrRefused, r.ID)
		}
		s.response.Ranges = append(s.response.Ranges, convertRange(r.Descriptor, ""))
	}
	return nil
}

// loadAdjacentRanges adds the range of key if that is incomplete, and those that may have split off it.
func (s *step) loadAdjacentRanges(key []byte) error {
	table := keyspace.GetTable(key)
	for table >= keyspace.TableAccount && keyspace.GetTable(key) == table && s.findRange(key) == nil {
		descriptor, err := s.describeRange(key)
		if err != nil || !descriptor.IsIncomplete() {
			return err
		}
		s.addRange(descriptor)
		key = descriptor.EndKey
	}
	return nil
}

func convertRange(descriptor *protocol.Descriptor, survivor string) *kaldenv1.RecoveredRange {
	table := keyspace.GetTable(descriptor.StartKey).String()
	if keyspace.IsArchiveKey(descriptor.StartKey) {
		table = "archive"
	}
	return &kaldenv1.RecoveredRange{RangeId: uint64(descriptor.ID), Table: table, Survivor: survivor, StartKey: descriptor.StartKey}
}

// maxStepBytes bounds one replay write, apart from its last step.
const maxStepBytes = 256 << 10

// flushSteps writes the waiting steps of each range that has more than minBytes of them.
func (s *step) flushSteps(minBytes int, ranges ...*incompleteRange) error {
	for _, r := range ranges {
		if len(r.steps) > minBytes {
			if _, err := s.execute(protocol.KindWrite, mvcc.AppendReplay(nil, r.StartKey, r.Epoch, r.steps)); err != nil {
				return err
			}
			r.steps = r.steps[:0]
		}
	}
	return nil
}

// releaseRanges lets the journal follow the ranges whose locks its sealing waits for. Cold ranges take longest to copy, and serve reads meanwhile.
func (s *step) releaseRanges() error {
	if err := s.loadRanges(protocol.StageReplayed); err != nil {
		return err
	}
	for _, r := range s.ranges {
		if err := s.waitForSecondVoter(r); err != nil {
			return err
		}
		if r.isInTable(keyspace.TableJournal) {
			if err := s.completeJournal(r); err != nil {
				return err
			}
		}
		if err := s.setStage(r, protocol.StageComplete); err != nil {
			return err
		}
	}
	return nil
}

// waitForSecondVoter keeps a range from acknowledging a write that only one disk has.
func (s *step) waitForSecondVoter(target *incompleteRange) error {
	for ; s.Loop.Now() < s.deadline; s.sleep(retryInterval) {
		descriptor, err := s.describeRange(target.StartKey)
		if err != nil || !descriptor.IsJoint() && len(slices.DeleteFunc(slices.Clone(descriptor.Replicas), isLearner)) > 1 {
			return err
		}
	}
	return fmt.Errorf("range %d has one replica: start another node, and repeat the command", target.ID)
}

func isLearner(member protocol.Replica) bool { return member.Role == quorum.RoleLearner }
