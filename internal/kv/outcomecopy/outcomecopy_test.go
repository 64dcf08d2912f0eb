package outcomecopy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// encodeCommit has the encoding of package txn.
func encodeCommit(startTimestamp uint64, recordBytes int) []byte {
	return codec.AppendBytes(codec.AppendUint64(codec.AppendUint64([]byte{0}, startTimestamp), startTimestamp+1), make([]byte, recordBytes))
}

// encodeBatch uses the length of gatewayName as the owner.
func encodeBatch(gatewayName string, outcomes []byte) []byte {
	return append(codec.AppendBytes(codec.AppendUint64(encodeAnswer(1), uint64(len(gatewayName))), gatewayName), outcomes...)
}

func listStartTimestamps(h *Holder, omittedOwners ...protocol.OwnerID) (timestamps []uint64) {
	for number, outcomes := h.ReadChunk(1, omittedOwners); number != 0; number, outcomes = h.ReadChunk(number+1, omittedOwners) {
		for _, row := range txn.DecodeCopiedOutcomes(outcomes).Committed {
			timestamps = append(timestamps, row.StartTimestamp)
		}
	}
	return timestamps
}

func TestHolderIsBoundedAndAStoppedGatewayKeepsItsCopy(t *testing.T) {
	const batchCount, recordBytes = 1000, 200 << 10
	var h Holder
	_, err := h.HandleFrame(encodeBatch("stopped", encodeCommit(1, 100)))
	require.NoError(t, err)
	for timestamp := uint64(2); timestamp <= batchCount; timestamp++ {
		_, err = h.HandleFrame(encodeBatch("busy", encodeCommit(timestamp, recordBytes)))
		require.NoError(t, err)
		require.LessOrEqual(t, h.byteCount, MaxHeldBytes)
	}
	require.Equal(t, []uint64{1}, listStartTimestamps(&h, protocol.OwnerID(len("busy"))))
	held := listStartTimestamps(&h)
	require.Greater(t, len(held), MaxHeldBytes/recordBytes/2)
	require.EqualValues(t, 1, held[0])
	for index, timestamp := range held[1:] {
		require.EqualValues(t, batchCount-len(held)+2+index, timestamp)
	}
}

func TestHolderRejectsMalformedBatches(t *testing.T) {
	var h Holder
	commit := encodeCommit(1, 100)
	for name, frame := range map[string][]byte{
		"no number":         encodeAnswer(1)[:4],
		"truncated outcome": encodeBatch("gateway", commit[:len(commit)-1]),
		"unanswered commit": encodeBatch("gateway", append([]byte{1}, commit[1:]...)),
		"short request row": encodeBatch("gateway", append([]byte{3}, encodeCommit(1, 4)[1:]...)),
	} {
		_, err := h.HandleFrame(frame)
		require.ErrorIs(t, err, codec.ErrMalformed, name)
	}
	require.Zero(t, h.GetLastNumber())
}

// frameRecorder is a transport.Network.
type frameRecorder struct {
	addresses []string
	frames    [][]byte
}

func (r *frameRecorder) Send(address string, frame []byte) {
	r.addresses, r.frames = append(r.addresses, address), append(r.frames, frame)
}

func TestSenderRepeatsAnUnansweredBatchToTheNextHolder(t *testing.T) {
	world, network := simworld.New(1), new(frameRecorder)
	pending := encodeCommit(1, 100)
	s := NewSender(SenderOptions{Loop: world.NewProcess("gateway"), Network: network, GatewayName: "gateway", TakeOutcomes: func() (taken []byte) {
		taken, pending = pending, nil
		return taken
	}})
	s.SetHolders([]string{"silent", "live"})
	world.RunFor(AnswerTimeout / 2)
	pending = encodeCommit(2, 100)
	world.RunFor(AnswerTimeout)
	require.Equal(t, []string{"silent", "live"}, network.addresses)

	s.SetHolders([]string{"silent", "live"})
	var h Holder
	for index := 1; index <= 2; index++ {
		answer, err := h.HandleFrame(network.frames[index])
		require.NoError(t, err)
		s.HandleFrame(answer)
		world.RunFor(2 * SendInterval)
	}
	world.RunFor(time.Minute)
	require.Equal(t, []string{"silent", "live", "live"}, network.addresses)
	require.Equal(t, []uint64{1, 2}, listStartTimestamps(&h))
}
