package logapply

import (
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// BuildRequestRow returns the request row that committed with leaf.
func BuildRequestRow(leaf *evidence.Leaf) (mvcc.Request, error) {
	fingerprint, err := new(Batch).addAccountWrites(leaf, &mvcc.Attempt{StartTimestamp: leaf.TransferID, Primary: leaf.RequestDigest})
	return mvcc.Request{State: mvcc.RequestCommitted, StartTimestamp: leaf.TransferID, Timestamp: leaf.CommitTimestamp, Fingerprint: fingerprint}, err
}
