package txn

import (
	"fmt"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// The commits, refusals and cancellations that a client has stored can be copied to another machine (package outcomecopy).

// maxUncopiedBytes bounds the outcomes that wait for TakeUncopiedOutcomes. Beyond it they are dropped, so the copy has the newest ones.
const maxUncopiedBytes = 8 << 20

// SetCopying selects whether the client and its siblings collect their outcomes for TakeUncopiedOutcomes.
func (c *OutcomeCache) SetCopying(isCopied bool) {
	log := &c.recentRecords.stored
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.isCopied = isCopied; !isCopied {
		log.uncopied = nil
	}
}

// TakeUncopiedOutcomes returns those since its previous call, in the order of their answers. Its results may be concatenated.
func (c *OutcomeCache) TakeUncopiedOutcomes() (encoded []byte) {
	log := &c.recentRecords.stored
	log.mutex.Lock()
	defer log.mutex.Unlock()
	encoded, log.uncopied = log.uncopied, make([]byte, 0, len(log.uncopied))
	return encoded
}

// addUncopied takes one encoded outcome, under the mutex. An unanswered commit is omitted, because its copy could miss its rollback.
func (r *outcomeLog) addUncopied(kind byte, encoded []byte) {
	if !r.isCopied || kind != recentCommit && kind != recentRequestRow {
		return
	}
	if len(r.uncopied)+len(encoded) > maxUncopiedBytes {
		r.uncopied = r.uncopied[:0]
	}
	r.uncopied = append(r.uncopied, encoded...)
}

// CheckCopiedOutcomes returns an error unless encoded has the form of results of TakeUncopiedOutcomes.
func CheckCopiedOutcomes(encoded []byte) error {
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		offset := len(encoded) - reader.Len()
		if kind, row := readOutcome(&reader); reader.Err() != nil || kind != recentCommit && (kind != recentRequestRow || len(row.Value) <= keyspace.DigestSize+1) {
			return fmt.Errorf("outcome at offset=%d: %w", offset, codec.ErrMalformed)
		}
	}
	return nil
}

// DecodeCopiedOutcomes sets Committed and Requests, which alias encoded. That must have passed CheckCopiedOutcomes.
func DecodeCopiedOutcomes(encoded []byte) *RecentOutcomes {
	outcomes := new(RecentOutcomes)
	outcomes.addChunk(encoded, nil)
	return outcomes
}
