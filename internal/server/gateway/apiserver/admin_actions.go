package apiserver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
	// maxParameterBytes bounds the values that the record of an action has verbatim.
	maxParameterBytes = 16 << 10
	// A value of up to maxShortValueBytes stays verbatim even beyond that, so that a long one cannot hide it.
	maxShortValueBytes = 128
	// continuationTimeout is the longest interval between two calls of one command that share a record.
	continuationTimeout = time.Minute
)

// actionInterceptor passes administrative calls to the recorder before they run.
type actionInterceptor struct {
	core     *core.Core
	recorder *adminlog.Recorder
	// lastCallTimes maps each continuation to the time.Time of its latest call.
	lastCallTimes sync.Map
}

// continuation identifies the calls of one credential that a recorded call has already described.
type continuation struct {
	credentialName, method string
	// subject is the interval of an attachment, or the cutoff of a state root and whether it is rebuilt.
	subject [2]uint64
}

func newActionInterceptor(logic *core.Core, recorder *adminlog.Recorder, registry *prometheus.Registry) *actionInterceptor {
	gauge := promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "kalden_gateway_pending_admin_actions", Help: "Administrative actions of this gateway that have not committed yet.",
	})
	eventloop.Repeat(logic.Loop, time.Second, func() { gauge.Set(float64(recorder.GetPendingCount())) })
	return &actionInterceptor{core: logic, recorder: recorder}
}

// isAdminAction reports whether a call of a method with config.RoleAdmin can change anything. That is assumed of
// every method that HTTP does not map to GET.
func isAdminAction(method string, request proto.Message) bool {
	switch request := request.(type) {
	case *kaldenv1.ChangeNodesRequest:
		return !request.DryRun
	case *kaldenv1.AttachHistoryRequest:
		return !request.IsProbe
	case *kaldenv1.RecoverRangesRequest:
		return request.Step != kaldenv1.RecoverRangesRequest_PLAN && request.Step != kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY
	}
	route, err := getHTTPRoute(path.Dir(method)[1:], path.Base(method))
	return err != nil || !strings.HasPrefix(route, http.MethodGet)
}

// findContinuation reports whether a command sends request repeatedly, to poll for the result of an earlier call or to send pages.
// A call that starts a state root has no cutoff yet, so its response, if not nil, names that of its polls.
func findContinuation(credential *config.Credential, method string, request proto.Message, response any) (_ continuation, isFound bool) {
	key := continuation{credentialName: credential.Name, method: method}
	switch request := request.(type) {
	case *kaldenv1.AttachHistoryRequest:
		key.subject = [2]uint64{request.LowTimestamp, request.HighTimestamp}
		return key, !request.IsProbe
	case *kaldenv1.PublishStateRequest:
		publication, _ := response.(*kaldenv1.PublishStateResponse)
		if key.subject[0] = cmp.Or(request.MinCutoffTimestamp, publication.GetMinCutoffTimestamp()); request.Rebuild {
			key.subject[1] = 1
		}
		return key, key.subject[0] != 0
	}
	return key, false
}

// recordCall returns nil if a call of a method with config.RoleAdmin may run.
func (a *actionInterceptor) recordCall(ctx context.Context, credential *config.Credential, method string, request proto.Message) error {
	if !isAdminAction(method, request) {
		return nil
	}
	if key, isFound := findContinuation(credential, method, request, nil); isFound {
		if lastCallTime, isKnown := a.lastCallTimes.Load(key); isKnown && time.Since(lastCallTime.(time.Time)) <= continuationTimeout {
			return nil
		}
	}
	a.lastCallTimes.Range(func(key, lastCallTime any) bool {
		if time.Since(lastCallTime.(time.Time)) > continuationTimeout {
			a.lastCallTimes.Delete(key)
		}
		return true
	})
	return a.recordAction(ctx, credential, method, request)
}

// finishCall takes each call for which recordCall has returned nil.
func (a *actionInterceptor) finishCall(credential *config.Credential, method string, request proto.Message, response any) {
	if key, isFound := findContinuation(credential, method, request, response); isFound {
		a.lastCallTimes.Store(key, time.Now())
	}
}

func (a *actionInterceptor) recordAction(ctx context.Context, credential *config.Credential, method string, request proto.Message) error {
	parameters, err := formatParameters(request)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "encode the request for its record: %v", err)
	}
	action := adminlog.PendingAction{Identity: credential.Identity, AdminAction: evidence.AdminAction{Credential: credential.Name, Method: method, Parameters: parameters}}
	// No other gateway can run this step, and without it the recovery reports a possible loss.
	step, _ := request.(*kaldenv1.RecoverRangesRequest)
	isSupply := step.GetStep() == kaldenv1.RecoverRangesRequest_SUPPLY_RECENT
	_, err = core.RunTask(ctx, a.core, func(task *eventloop.Task, deadline time.Duration) (struct{}, error) {
		err := a.recorder.AdmitCall(task, action, deadline)
		if isSupply && errors.Is(err, adminlog.ErrNotRecorded) {
			err = a.recorder.RecordOnNodes(task, action, deadline)
		}
		return struct{}{}, err
	})
	isNotRecorded := errors.Is(err, adminlog.ErrNotRecorded)
	// A retry would stall the recovery, which can continue without this gateway.
	if isSupply && (isNotRecorded || errors.Is(err, adminlog.ErrNoNodeAnswers)) {
		return status.Error(codes.Aborted, err.Error())
	} else if isNotRecorded {
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}

// formatParameters returns request as compact JSON. A digest replaces each value beyond maxParameterBytes, and each
// field that has bytes at any depth, which can hold other records, state secrets included.
func formatParameters(request proto.Message) (string, error) {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(request)
	if err != nil {
		return "", err
	}
	var values map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &values); err != nil {
		return "", err
	}
	fields, remainingBytes := request.ProtoReflect().Descriptor().Fields(), maxParameterBytes
	for _, name := range slices.Sorted(maps.Keys(values)) {
		compact, err := json.Marshal(values[name]) // protojson adds random spaces.
		if err != nil {
			return "", err
		}
		if len(compact) > max(remainingBytes, maxShortValueBytes) || containsBytes(fields.ByTextName(name)) {
			values[name] = fmt.Appendf(nil, `{"json_size":%d,"json_sha256":%q}`, len(compact), config.GetDigest(compact))
		} else {
			remainingBytes -= len(compact)
		}
	}
	encoded, err = json.Marshal(values)
	return string(encoded), err
}

// containsBytes reports whether field is of bytes, or a message with such a field. No request type is recursive.
func containsBytes(field protoreflect.FieldDescriptor) bool {
	for index := 0; field.Message() != nil && index < field.Message().Fields().Len(); index++ {
		if containsBytes(field.Message().Fields().Get(index)) {
			return true
		}
	}
	return field.Kind() == protoreflect.BytesKind
}
