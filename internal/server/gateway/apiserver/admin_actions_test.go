package apiserver

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/server/config"
)

func TestEveryChangingAdminMethodIsAnAction(t *testing.T) {
	visitMethods(t, func(method protoreflect.MethodDescriptor, role config.Role, request proto.Message) {
		if recovery, isRecovery := request.(*kaldenv1.RecoverRangesRequest); isRecovery {
			recovery.Step = kaldenv1.RecoverRangesRequest_START
		}
		name := string(method.Name())
		isRead := strings.HasPrefix(name, "Get") || strings.HasPrefix(name, "List")
		if strings.Contains(string(role), string(config.RoleAdmin)) {
			require.Equal(t, !isRead, role == config.RoleAdmin && isAdminAction(fmt.Sprintf("/%s/%s", method.Parent().FullName(), name), request), name)
		}
	})
	require.False(t, isAdminAction(kaldenv1.Admin_DrainNodes_FullMethodName, &kaldenv1.ChangeNodesRequest{DryRun: true}))
	require.False(t, isAdminAction(kaldenv1.Admin_RecoverRanges_FullMethodName, &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_PLAN}))
}

func TestParametersOmitBytesAndLongValues(t *testing.T) {
	request := &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_SUPPLY, LostNodes: []string{"a", "b\x1b"}, Leaves: [][]byte{[]byte("secret")}}
	parameters, err := formatParameters(request)
	require.NoError(t, err)
	require.Equal(t, `{"leaves":{"json_size":12,"json_sha256":"`+config.GetDigest([]byte(`["c2VjcmV0"]`))+`"},"lost_nodes":["a","b\u001b"],"step":"SUPPLY"}`, parameters)
	for _, nameCount := range []int{maxParameterBytes/4 - 1, 10_000} {
		request.LostNodes = slices.Repeat([]string{"n"}, nameCount)
		parameters, err = formatParameters(request)
		require.NoError(t, err)
		require.Less(t, len(parameters), maxResponseBytes/maxActionPageSize-1024)
		require.Contains(t, parameters, `"step":"SUPPLY"`)
	}
}

func TestParametersOmitNestedBytes(t *testing.T) {
	request := new(kaldenv1.RecoverRangesRequest)
	require.NoError(t, protojson.Unmarshal([]byte(`{"requests": [{"reason": "c2VjcmV0"}]}`), request))
	parameters, err := formatParameters(request)
	require.NoError(t, err)
	require.Regexp(t, `^{"requests":{"json_size":23,"json_sha256":"\w+"}}$`, parameters)
}

func TestOnlyPagesAndPollsOfOneSubjectShareARecord(t *testing.T) {
	findKey := func(request proto.Message, response any) continuation {
		key, isFound := findContinuation(&config.Credential{Name: "operator"}, "method", request, response)
		require.True(t, isFound)
		return key
	}
	started := findKey(&kaldenv1.PublishStateRequest{}, &kaldenv1.PublishStateResponse{MinCutoffTimestamp: 7})
	require.Equal(t, started, findKey(&kaldenv1.PublishStateRequest{MinCutoffTimestamp: 7}, nil))
	require.NotEqual(t, started, findKey(&kaldenv1.PublishStateRequest{MinCutoffTimestamp: 8}, nil))
	require.NotEqual(t, started, findKey(&kaldenv1.PublishStateRequest{MinCutoffTimestamp: 7, Rebuild: true}, nil))

	page := findKey(&kaldenv1.AttachHistoryRequest{HighTimestamp: 5}, nil)
	require.Equal(t, page, findKey(&kaldenv1.AttachHistoryRequest{HighTimestamp: 5, StartKey: []byte{1}}, nil))
	require.NotEqual(t, page, findKey(&kaldenv1.AttachHistoryRequest{LowTimestamp: 5, HighTimestamp: 9}, nil))
	for _, request := range []proto.Message{&kaldenv1.PublishStateRequest{}, &kaldenv1.AttachHistoryRequest{HighTimestamp: 5, IsProbe: true}, &kaldenv1.ConfirmHistoryRequest{}} {
		_, isFound := findContinuation(&config.Credential{}, "method", request, nil)
		require.False(t, isFound, "%T", request)
	}
}
