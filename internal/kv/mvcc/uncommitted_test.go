package mvcc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// scanUncommitted closes and scans every request range. It returns the timestamps by key, and the
// number of scan operations that returned a page.
func (f *fixture) scanUncommitted(minTimestamp, maxTimestamp uint64) (timestamps map[string]uint64, pageCount int) {
	timestamps = map[string]uint64{}
	scan := mvcc.Scan{
		Kind: mvcc.ScanUncommittedRequests, StartKey: keyspace.TableRequest.GetStartKey(), EndKey: keyspace.TableRequest.GetEndKey(),
		MinTimestamp: minTimestamp, MaxTimestamp: maxTimestamp,
	}
	for ; len(scan.StartKey) > 0; pageCount++ {
		f.requireStatus(mvcc.StatusOK, scan.StartKey, mvcc.AppendCloseRange(nil, scan.StartKey, maxTimestamp))
		var err error
		scan.StartKey, err = mvcc.DecodeRows(f.requireAnswer(mvcc.StatusOK, f.startRead(scan.StartKey, scan.AppendTo(nil))), func(key, row []byte) error {
			request, err := mvcc.DecodeRequest(row)
			require.Zero(f.t, timestamps[string(key)], "duplicate key")
			timestamps[string(key)] = request.Timestamp
			return err
		})
		require.NoError(f.t, err)
	}
	return timestamps, pageCount
}

func getNumberedRequestKey(number int) []byte {
	return keyspace.AppendRequestKey(nil, mvcc.Digest{byte(number), byte(number >> 8), byte(number >> 16)})
}

func (f *fixture) storeOutcome(key []byte, state mvcc.RequestState, timestamp uint64) {
	f.requireStatus(mvcc.StatusOK, key, mvcc.AppendPrewriteRequest(nil, key, newAttempt(timestamp-1), nil))
	switch state {
	case mvcc.RequestCommitted:
		f.requireStatus(mvcc.StatusOK, key, mvcc.AppendCommitRequest(nil, key, timestamp-1, timestamp))
	case mvcc.RequestRefused:
		f.requireStatus(mvcc.StatusOK, key, mvcc.AppendRefuseRequest(nil, key, timestamp-1, timestamp, []byte{1}))
	default:
		f.requireStatus(mvcc.StatusFinal, key, mvcc.AppendCancelRequest(nil, key, timestamp))
	}
}

func TestClosedRequestRangeRejectsALateCancellation(t *testing.T) {
	f := newFixture(t)
	scan := mvcc.Scan{Kind: mvcc.ScanUncommittedRequests, StartKey: requestKey, EndKey: keyspace.TableRequest.GetEndKey(), MaxTimestamp: 20}
	f.requireAnswer(mvcc.StatusRejected, f.startRead(requestKey, scan.AppendTo(nil)))
	f.scanUncommitted(1, 20)
	require.NotNil(t, f.Split(requestKey))
	f.requireStatus(mvcc.StatusRejected, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 20))
	row := f.requireStatus(mvcc.StatusFinal, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 21))
	require.Equal(t, row, f.requireStatus(mvcc.StatusFinal, requestKey, mvcc.AppendCancelRequest(nil, requestKey, 20)))
}

func TestIncrementalScanSkipsCommittedRows(t *testing.T) {
	f := newFixture(t)
	for number := range 20_000 {
		f.storeOutcome(getNumberedRequestKey(number), mvcc.RequestCommitted, 10)
	}
	f.storeOutcome(getNumberedRequestKey(20_000), mvcc.RequestRefused, 15)
	timestamps, pageCount := f.scanUncommitted(1, 20)
	require.Len(t, timestamps, 1)
	require.Equal(t, 5, pageCount)
	for number := range 5000 {
		f.storeOutcome(getNumberedRequestKey(30_000+number), mvcc.RequestRefused, 25)
	}
	// However long the interval since the previous scan.
	const nextDay = uint64(24 * time.Hour)
	timestamps, pageCount = f.scanUncommitted(21, nextDay)
	require.Len(t, timestamps, 5000)
	require.Equal(t, 2, pageCount)

	// More outcomes than the index holds.
	for number := range 66_000 {
		f.storeOutcome(getNumberedRequestKey(40_000+number), mvcc.RequestCancelled, nextDay+5)
	}
	timestamps, _ = f.scanUncommitted(nextDay+1, nextDay+10)
	require.Len(t, timestamps, 66_000)
}

func TestUncommittedScansMatchAModel(t *testing.T) {
	const unit = uint64(10 * time.Second)
	rapid.Check(t, func(random *rapid.T) {
		f, stored, closedUnits := newFixture(t), map[string]uint64{}, uint64(0)
		for step := range 40 {
			key := getNumberedRequestKey(37 * step)
			switch state := mvcc.RequestState(rapid.IntRange(0, 4).Draw(random, "state")); {
			case state.IsFinal():
				timestamp := (closedUnits + rapid.Uint64Range(1, 4).Draw(random, "lead")) * unit
				if f.storeOutcome(key, state, timestamp); state != mvcc.RequestCommitted {
					stored[string(key)] = timestamp
				}
			case state == 0 && step%3 == 0:
				f.Split(key)
			default:
				closedUnits += rapid.Uint64Range(1, 3).Draw(random, "advance")
				minTimestamp := (closedUnits-rapid.Uint64Range(0, min(closedUnits, 9)).Draw(random, "length"))*unit + uint64(step%2)
				expected := map[string]uint64{}
				for key, timestamp := range stored {
					if minTimestamp <= timestamp && timestamp <= closedUnits*unit {
						expected[key] = timestamp
					}
				}
				actual, _ := f.scanUncommitted(minTimestamp, closedUnits*unit)
				require.Equal(random, expected, actual)
			}
		}
	})
}
