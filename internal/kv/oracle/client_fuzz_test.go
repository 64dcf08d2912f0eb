package oracle

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
)

// FuzzAllocationResult requires that any result gives every caller of a batch either an error or
// its own timestamp, which is positive as an int64.
func FuzzAllocationResult(f *testing.F) {
	for _, first := range []uint64{0, 1, math.MaxInt64 - 2, math.MaxInt64 - 1, math.MaxUint64} {
		f.Add(codec.AppendUint64([]byte{resultOK}, first), uint8(2))
	}
	f.Add([]byte{resultMalformed}, uint8(0))
	f.Add([]byte{resultClockUnset}, uint8(1))
	f.Add([]byte{resultOK, 1}, uint8(0))
	f.Fuzz(func(t *testing.T, result []byte, lastIndex uint8) {
		var timestamps []uint64
		errorCount := 0
		sent := &batch{client: &Client{}}
		for range int(lastIndex) + 1 {
			sent.callers = append(sent.callers, caller{waiter: WaiterFunc(func(timestamp uint64, err error) {
				if err == nil {
					timestamps = append(timestamps, timestamp)
					return
				}
				if len(result) > 0 && result[0] == resultClockUnset {
					require.ErrorIs(t, err, ErrClockUnset)
				} else {
					require.ErrorIs(t, err, codec.ErrMalformed)
				}
				errorCount++
			})})
		}
		sent.Complete(result, nil)
		if errorCount == int(lastIndex)+1 {
			return
		}
		require.Len(t, timestamps, int(lastIndex)+1)
		require.Equal(t, codec.AppendUint64([]byte{resultOK}, timestamps[0]), result)
		for index, timestamp := range timestamps {
			require.Positive(t, int64(timestamp))
			require.Equal(t, timestamps[0]+uint64(index), timestamp)
		}
	})
}
