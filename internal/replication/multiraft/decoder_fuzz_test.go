package multiraft

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

func newSampleEntries(firstIndex uint64) []*raftpb.Entry {
	return []*raftpb.Entry{
		{Index: new(firstIndex), Term: new(uint64(2)), Data: []byte{entryWrite, 1, 1, 7}},
		{Index: new(firstIndex + 1), Term: new(uint64(3)), Type: raftpb.EntryConfChangeV2.Enum()},
	}
}

// FuzzRaftMessage requires that whatever decodes survives another encoding unchanged.
func FuzzRaftMessage(f *testing.F) {
	sample := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Context: []byte("read"), Entries: newSampleEntries(5)}
	f.Add(appendRaftMessage(envelope{kind: messageRaft, rangeID: 7, from: 1, to: 2}.appendTo(nil), sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		header := readEnvelope(&reader)
		message := new(decodedMessage).readFrom(&reader, header)
		if reader.Err() != nil {
			return
		}
		reader = codec.NewReader(appendRaftMessage(header.appendTo(nil), message))
		require.Equal(t, header, readEnvelope(&reader))
		require.True(t, proto.Equal(message, new(decodedMessage).readFrom(&reader, header)))
		require.NoError(t, reader.Finish())
	})
}

// FuzzReplicaMetadata covers the stored form, which is also the first part of a snapshot.
func FuzzReplicaMetadata(f *testing.F) {
	descriptor := &protocol.Descriptor{ID: 7, StartKey: []byte{3}, EndKey: []byte{4}, Replicas: []protocol.Replica{{ID: 1}}}
	f.Add(replicaMetadata{descriptor: descriptor, applied: initialPosition, state: []byte{1}}.encodeValue())
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		encoded := readReplicaMetadata(&reader).encodeValue()
		if reader.Finish() == nil {
			reader = codec.NewReader(encoded)
			require.True(t, bytes.Equal(encoded, readReplicaMetadata(&reader).encodeValue()))
			require.NoError(t, reader.Finish())
		}
	})
}
