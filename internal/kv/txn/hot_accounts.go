package txn

import (
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// ListHotAccounts yields the hot accounts of the account range that contains key, in key order.
func (c *Reader) ListHotAccounts(key []byte, deadline time.Duration, done func([]mvcc.HotAccount, error)) {
	c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadLoad(newOperationBuffer(key), key), func(answer reply) {
		if answer.err != nil {
			done(nil, answer.err)
			return
		}
		done(mvcc.DecodeHotAccounts(answer.payload))
	})
}
