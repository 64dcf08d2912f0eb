package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestAcceptedLossNeedsEveryAbsentNode(t *testing.T) {
	for _, test := range []struct{ cause, awaitedNodes, names, expectedError string }{
		{"absent_voter", "node-1 node-2", "node-2 node-1 gateway-2", ""},
		{"absent_voter", "node-1 node-2 node-3", "node-2", "ranges also wait for node-1, node-3:"},
		{"no_majority", "node-1 node-2", "node-1", "ranges also wait for node-2:"},
		{"no_majority", "node-1 node-2", "node-1 node-2", ""},
		{"no_majority", "node-1", "node-1 gateway-2", "or run `kalden range recover`"},
		{"conflict", "node-2", "node-1 node-2", "restore a backup"},
		{"absent_voter", "node-3", "node-1 node-2", `no range waits for name="node-1, node-2"`},
	} {
		var waits []*kaldenv1.WaitingRanges
		for awaited := range strings.FieldsSeq(test.awaitedNodes) {
			waits = append(waits, &kaldenv1.WaitingRanges{Node: "node-9", AwaitedNode: awaited, RangeCount: 1, Cause: test.cause})
		}
		if accepted, err := SelectAcceptedWaits(waits, strings.Fields(test.names)); test.expectedError == "" {
			require.NoError(t, err, "test=%+v", test)
			require.Equal(t, waits, accepted)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}
