package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

func TestRolledBackCancellationIsRejected(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(mvcc.StatusRolledBack, requestKey, mvcc.AppendCheckRequest(nil, requestKey, 20))
	f.requireStatus(mvcc.StatusRejected, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 20, 0))
	row := f.requireStatus(mvcc.StatusFinal, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 21, 0))
	require.Equal(t, row, f.requireStatus(mvcc.StatusFinal, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 20, 0)))
}

func TestCancellationInALogOfFormat1KeepsItsResult(t *testing.T) {
	encodeCancellation := func(timestamp uint64) []byte {
		return append([]byte{5}, mvcc.AppendCancelRequest(nil, requestKey, timestamp, 0)[1:]...)
	}
	f := newFixture(t)
	f.requireStatus(mvcc.StatusOK, requestKey, mvcc.AppendCloseRange(nil, requestKey, 10))
	f.requireStatus(mvcc.StatusRolledBack, requestKey, mvcc.AppendCheckRequest(nil, requestKey, 20))
	f.requireStatus(mvcc.StatusRejected, requestKey, encodeCancellation(10))
	f.requireStatus(mvcc.StatusFinal, requestKey, encodeCancellation(11))
}
