package oracle

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The oracle replicates the IDs of the signing keys whose revocation has been announced. Each allocation returns
// them if its client has an older revision. A process that has received a timestamp therefore knows every
// announcement that completed before that timestamp was issued.

// maxAnnouncedKeyCount bounds the saved state. A further announcement empties the list and raises the floor.
const maxAnnouncedKeyCount = 1024

// Revocations is the list of announced revocations.
type Revocations struct {
	// FloorTimestamp rises whenever the list can have lost a key, and then exceeds all timestamps issued before.
	FloorTimestamp uint64
	// revision rises with each change. It is at least the limit, so that it also exceeds those that a recovery has lost.
	revision uint64
	// keyIDs is sorted.
	keyIDs []uint64
}

// HasKey reports whether the revocation of keyID has been announced since FloorTimestamp last rose.
func (r Revocations) HasKey(keyID uint64) bool {
	_, isFound := slices.BinarySearch(r.keyIDs, keyID)
	return isFound
}

// appendRevocations appends typeByte and the length-prefixed list.
func appendRevocations(buffer []byte, typeByte byte, r *Revocations) []byte {
	encoded := codec.AppendUint64(codec.AppendUint64(nil, r.revision), r.FloorTimestamp)
	for _, keyID := range r.keyIDs {
		encoded = codec.AppendUint64(encoded, keyID)
	}
	return codec.AppendBytes(append(buffer, typeByte), encoded)
}

// cutRevocations decodes the output of appendRevocations if data starts with it, and returns the remaining bytes.
func cutRevocations(data []byte, typeByte byte) (r Revocations, rest []byte, err error) {
	if len(data) == 0 || data[0] != typeByte {
		return r, data, nil
	}
	outer := codec.NewReader(data[1:])
	reader := codec.NewReader(outer.ReadBytes())
	r.revision, r.FloorTimestamp = reader.ReadUint64(), reader.ReadUint64()
	for reader.Len() > 0 && reader.Err() == nil {
		r.keyIDs = append(r.keyIDs, reader.ReadUint64())
	}
	return r, outer.ReadRest(), reader.Err()
}

// addRevocation applies an operationAnnounceRevocation.
func (m *stateMachine) addRevocation(keyID uint64) {
	r := &m.revocations
	if r.HasKey(keyID) {
		return
	}
	if len(r.keyIDs) == maxAnnouncedKeyCount {
		m.resetRevocations()
	}
	index, _ := slices.BinarySearch(r.keyIDs, keyID)
	r.revision, r.keyIDs = max(r.revision+1, m.limit), slices.Insert(r.keyIDs, index, keyID)
}

func (m *stateMachine) resetRevocations() {
	r := &m.revocations
	*r = Revocations{FloorTimestamp: max(r.FloorTimestamp, m.limit) + 1, revision: max(r.revision+1, m.limit)}
}

// appendUnknownRevocations appends the list with typeByte, if it has changed since knownRevision.
func (m *stateMachine) appendUnknownRevocations(buffer []byte, typeByte byte, knownRevision uint64) []byte {
	if knownRevision >= m.revocations.revision {
		return buffer
	}
	return appendRevocations(buffer, typeByte, &m.revocations)
}

// appendKnownRevision begins an allocation.
func (c *Client) appendKnownRevision(buffer []byte) []byte {
	if c.revocations.revision == 0 {
		return buffer
	}
	return codec.AppendUint64(append(buffer, operationKnownRevocations), c.revocations.revision)
}

// acceptRevocations records the list with which the result of an allocation may start, and returns the remaining bytes.
func (c *Client) acceptRevocations(result []byte) (rest []byte, err error) {
	revocations, rest, err := cutRevocations(result, resultRevocations)
	if err != nil {
		return nil, fmt.Errorf("decode announced revocations: result=%.100x: %w", result, err)
	}
	if revocations.revision > c.revocations.revision {
		c.revocations = revocations
	}
	return rest, nil
}

// GetRevocations returns a list that is at least as new as each timestamp that the client has delivered.
func (c *Client) GetRevocations() Revocations { return c.revocations }

// AnnounceRevocation adds keyID to the list. GetRevocations shows that after the next timestamp.
func (c *Client) AnnounceRevocation(task *eventloop.Task, keyID uint64, deadline time.Duration) error {
	operation := codec.AppendUint64([]byte{operationAnnounceRevocation}, keyID)
	_, err := eventloop.Await(task, func(done func([]byte, error)) {
		c.sender.Send(protocol.KindWrite, deadline, &protocol.EncodedOperation{Key: oracleKey, Payload: operation, Done: done})
	})
	if err != nil {
		return fmt.Errorf("announce the revocation of key_id=%d to the oracle: %w", keyID, err)
	}
	return nil
}
