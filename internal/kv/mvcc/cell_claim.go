package mvcc

import (
	"maps"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
)

// A call whose reads of a cell are slow loses every compare-and-set to faster calls. It therefore claims a key, and younger
// calls yield to it. Like overtakenAdd, a claim is advice in the answer to a read, and is neither stored nor replicated.

// maxClaimAge ends the claim of a call that has stopped. It exceeds the time that a slow gateway needs for a draft and its prewrite.
const maxClaimAge = time.Second

// ClaimAction is what AppendCellClaim does to the claim of a key.
type ClaimAction uint8

// Claim actions. None affects the claim of an older call.
const (
	ClaimCheck ClaimAction = iota
	ClaimAcquire
	ClaimRelease
)

type cellClaim struct {
	firstTimestamp uint64
	expiryTime     time.Duration
}

// AppendCellClaim encodes a read of a key in a shard of cells, by the call that began at firstTimestamp. It yields StatusLocked
// if an older call has claimed the key, and otherwise StatusOK. An earlier release has no claims, and yields StatusMalformed.
func AppendCellClaim(buffer, key []byte, firstTimestamp uint64, action ClaimAction) []byte {
	return append(codec.AppendUint64(beginOperation(buffer, codeAwaitAdmission, key), firstTimestamp), byte(action))
}

func (t *accountTable) executeCellClaim(key []byte, reader *codec.Reader) Status {
	firstTimestamp, action, now := reader.ReadUint64(), ClaimAction(reader.ReadUint8()), t.host.GetTime()
	switch claim := t.cellClaims[string(key)]; {
	case reader.Finish() != nil || action > ClaimRelease:
		return StatusMalformed
	case now < claim.expiryTime && claim.firstTimestamp < firstTimestamp:
		return StatusLocked
	case action == ClaimAcquire:
		if t.cellClaims == nil {
			t.cellClaims = map[string]cellClaim{}
		}
		maps.DeleteFunc(t.cellClaims, func(_ string, other cellClaim) bool { return other.expiryTime <= now })
		t.cellClaims[string(key)] = cellClaim{firstTimestamp: firstTimestamp, expiryTime: now + maxClaimAge}
	case action == ClaimRelease && claim.firstTimestamp == firstTimestamp:
		delete(t.cellClaims, string(key))
	}
	return StatusOK
}
