package recovery

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// ErrRefused marks an error that repeating the step does not resolve.
var ErrRefused = errors.New("the recovery is refused")

// recoveryRequest is one call of RunStep. It runs in one task.
type recoveryRequest struct {
	client   *rangeClient
	surveyor *nodeSurveyor
	sources  sources
	// survey is that of loadRanges.
	survey *clusterSurvey
}

// RunStep executes request.
func RunStep(logic *core.Core, task *eventloop.Task, deadline time.Duration, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
	r := &recoveryRequest{client: newRangeClient(logic, task, deadline), surveyor: newNodeSurveyor(logic, task)}
	if len(request.Sources) > 0 {
		if err := cmp.Or(json.Unmarshal(request.Sources, &r.sources), r.sources.validateFields()); err != nil {
			return nil, fmt.Errorf("%w: sources is malformed: %w", ErrRefused, err)
		}
	}
	switch request.Step {
	case kaldenv1.RecoverRangesRequest_PLAN:
		return r.planRecovery(request.LostNodes)
	case kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY:
		state := describeMemory(logic, r.sources.SoughtTransferIDs)
		err := r.findCopiedRecords(state)
		return &kaldenv1.RecoverRangesResponse{GatewayState: protocol.EncodeJSON(state)}, err
	case kaldenv1.RecoverRangesRequest_START:
		return r.startRecovery(request.LostNodes)
	case kaldenv1.RecoverRangesRequest_SUPPLY:
		return &kaldenv1.RecoverRangesResponse{}, r.supplyBackup(request)
	case kaldenv1.RecoverRangesRequest_SUPPLY_RECENT:
		state, err := r.supplyRecentOutcomes()
		return &kaldenv1.RecoverRangesResponse{Ranges: r.client.ranges.convertRanges(), GatewayState: protocol.EncodeJSON(state)}, err
	case kaldenv1.RecoverRangesRequest_REPLAY:
		return r.replayOutcomes(request)
	case kaldenv1.RecoverRangesRequest_RELEASE:
		err := r.releaseRanges()
		return &kaldenv1.RecoverRangesResponse{Ranges: r.client.ranges.convertRanges()}, err
	default:
		return nil, fmt.Errorf("%w: step=%d is unknown", ErrRefused, request.Step)
	}
}

// loadRanges fills the ranges of the client, and requires each to be at least at minStage.
func (r *recoveryRequest) loadRanges(minStage protocol.RecoveryStage) error {
	survey := r.surveyor.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{}})
	r.client.gateway.Recovery.ExcludeStores(survey.abandoned)
	r.survey = survey
	// The only replica of a range may not have answered the survey.
	keys := slices.Clone(r.sources.RangeKeys)
	for _, replica := range survey.replicas {
		keys = append(keys, replica.Descriptor.StartKey)
	}
	if err := r.client.loadRangesOfKeys(keys); err != nil {
		return err
	}
	for _, target := range r.client.ranges {
		if target.Recovery.Stage < minStage {
			return fmt.Errorf("%w: range %d has not finished the previous step; repeat the command", ErrRefused, target.ID)
		}
	}
	return nil
}

func runPhases(phases ...func() error) error {
	for _, phase := range phases {
		if err := phase(); err != nil {
			return err
		}
	}
	return nil
}
