package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

func TestSequenceIsNotReleasedWhileItsWriteIsQueuedOrProposed(t *testing.T) {
	makeRequests := func(sequences ...uint64) (requests []*clientRequest) {
		for _, sequence := range sequences {
			requests = append(requests, &clientRequest{position: protocol.QueuePosition{Sequence: sequence}})
		}
		return requests
	}
	for name, test := range map[string]struct {
		proposals        [][]*clientRequest
		queued           []*clientRequest
		expectedSequence uint64
	}{
		"all applied":              {nil, nil, 9},
		"proposed and queued":      {[][]*clientRequest{makeRequests(6, 7), makeRequests(8)}, makeRequests(9), 5},
		"only queued":              {nil, makeRequests(8, 9), 7},
		"proposal of earlier term": {[][]*clientRequest{makeRequests(0)}, makeRequests(0, 9), 8},
	} {
		p := proposer{proposals: test.proposals, queued: test.queued}
		p.lastSequence = 9
		require.Equal(t, test.expectedSequence, p.findReleasedSequence(), name)
	}
}
