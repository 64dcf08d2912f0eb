package admin_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/admin"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// gapSender omits the route at omittedIndex from the next gapCount lists of routes.
type gapSender struct {
	protocol.Sender
	omittedIndex, gapCount int
}

func (s *gapSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	payload := operation.AppendTo(nil)
	if !bytes.Contains(payload, []byte("list_routes")) || s.gapCount == 0 {
		s.Sender.Send(kind, deadline, operation)
		return
	}
	s.gapCount--
	s.Sender.Send(kind, deadline, &protocol.EncodedOperation{Key: operation.GetKey(), Payload: payload, Done: func(result []byte, err error) {
		var answer map[string][]byte
		_ = json.Unmarshal(result, &answer) // Only the routes matter.
		var encodedRoutes [][]byte
		for reader := codec.NewReader(answer["routes"]); reader.Len() > 0; {
			encodedRoutes = append(encodedRoutes, protocol.ReadRoute(&reader).AppendTo(nil))
		}
		remaining := slices.Concat(slices.Delete(encodedRoutes, s.omittedIndex, s.omittedIndex+1)...)
		operation.Complete(protocol.EncodeJSON(map[string][]byte{"routes": remaining}), err)
	}})
}

func TestRangeListWaitsForUnreportedRangesOrIsPartial(t *testing.T) {
	cluster := testcluster.Start(t, 1)
	listRanges := func(omittedIndex, gapCount, pageSize int) (page *kaldenv1.ListRangesResponse) {
		runTask(t, cluster, 5*time.Second, func(client placement.Client) {
			client.Sender = &gapSender{client.Sender, omittedIndex, gapCount}
			var err error
			page, err = admin.ListRangePage(cluster.Gateways[0].Core, client, nil, pageSize)
			assert.NoError(t, err)
		})
		return page
	}
	cluster.World.RunFor(3 * time.Second)
	rangeCount := len(listRanges(0, 0, 100).Ranges)
	require.False(t, listRanges(0, 0, 2).IsPartial)
	for _, omittedIndex := range []int{0, 3, rangeCount - 1} {
		page := listRanges(omittedIndex, 2, 100)
		require.Len(t, page.Ranges, rangeCount)
		require.False(t, page.IsPartial)
		page = listRanges(omittedIndex, 1000, 100)
		require.Len(t, page.Ranges, rangeCount-1)
		require.True(t, page.IsPartial)
	}
}
