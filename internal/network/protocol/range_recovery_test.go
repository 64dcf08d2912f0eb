package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
)

// untaggedDescriptor lacks only the role of its replica.
const untaggedDescriptor = "\x80\x01\x01a\x01b\x00\x00\x00\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00"

func TestDescriptorKeepsItsEncoding(t *testing.T) {
	for encoded, test := range map[string]struct {
		recovery          RangeRecovery
		expectedWatermark uint64
	}{
		untaggedDescriptor + "\x00":                     {},
		untaggedDescriptor + "\x80\x02\x07":             {RangeRecovery{Stage: StageMeasured, Timestamp: 7}, 0},
		untaggedDescriptor + "\x80\x02\x80\x80\x80\x08": {RangeRecovery{Stage: StageMeasured, Timestamp: WatermarkUnit}, WatermarkUnit},

		"\x80\x00\x01\x01\x00" + untaggedDescriptor + "\x00":         {RangeRecovery{Stage: StageForced, IsWatermark: true}, 0},
		"\x80\x00\x01\x02\x02\x07\x00" + untaggedDescriptor + "\x00": {RangeRecovery{Stage: StageMeasured, Timestamp: 7, IsWatermark: true}, 7},
	} {
		descriptor := &Descriptor{ID: 128, StartKey: []byte("a"), EndKey: []byte("b"), Replicas: []Replica{{ID: 1}}, Recovery: test.recovery}
		require.Equal(t, encoded, string(descriptor.AppendTo(nil)))
		reader := codec.NewReader([]byte(encoded))
		require.Equal(t, descriptor, ReadDescriptor(&reader))
		require.NoError(t, reader.Finish())
		require.Equal(t, test.expectedWatermark, test.recovery.GetWatermark())
	}
}

func TestDescriptorWithAnUnknownTagIsRejected(t *testing.T) {
	reader := codec.NewReader([]byte("\x80\x00\xc8\x01\x00" + untaggedDescriptor + "\x00"))
	ReadDescriptor(&reader)
	require.ErrorIs(t, reader.Err(), codec.ErrMalformed)
}
