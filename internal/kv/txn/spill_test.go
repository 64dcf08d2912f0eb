//go:build long

package txn

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestRandomExecutionsWithSpilledAccountsMatchModel(t *testing.T) {
	runRandomExecutions(t, func(e *execution) {
		key := buildAccountKey(drawElement(e, accountIDs[:4]))
		write := drawElement(e, [][]byte{mvcc.AppendSpillEntries(nil, key), mvcc.AppendSpillEntries(nil, key), mvcc.AppendNumberSpilledEntries(nil, key)})
		e.senders[0].Send(protocol.KindWrite, e.senders[0].process.Now()+time.Second, &protocol.EncodedOperation{Key: key, Payload: write, Done: func([]byte, error) {}})
	})
}

func TestResolverSpillsTheEntriesBehindAnUndecidedLock(t *testing.T) {
	const entryCount = 17_000
	c, g := newFundedCluster(t)
	inDoubt, key, writeCount := newTransfer("in doubt", "a", "b", 10), buildAccountKey("b"), 0
	primaryKey := keyspace.AppendRequestKey(nil, inDoubt.Digest)
	release := c.holdMessages(func(sent message) bool {
		if encoded, isEncoded := sent.sent.(*protocol.EncodedOperation); isEncoded && string(encoded.Payload) == string(mvcc.AppendSpillEntries(nil, key)) {
			writeCount++
		}
		return string(sent.key) == string(primaryKey) && inDoubt.first.state >= stateCommitting
	})
	g.runCall(OutcomeUnknown, inDoubt)
	for index := range entryCount {
		g.runCall(OutcomeCommitted, newTransfer(fmt.Sprint(index), "mint", "b", 1))
	}
	c.world.RunFor(time.Second)
	require.NotZero(t, writeCount)
	release()
	c.waitUntil(func() bool { return c.getLockCount() == 0 })
	g.requireBalances(100, entryCount, 0)
	c.requireEqualReplicas()
}

func TestUnspilledEntriesOfManyAccountsAreBounded(t *testing.T) {
	// No account reaches the 16,384 entries from which it is spilled by itself.
	const accountCount, entryCount, maxUnspilledEntryCount = 12, 12_000, 1 << 17
	c, g := newFundedCluster(t)
	inDoubtByKey, spillWrites := map[string]*testCall{}, map[string]bool{}
	release := c.holdMessages(func(sent message) bool {
		if encoded, isEncoded := sent.sent.(*protocol.EncodedOperation); isEncoded && string(encoded.Payload) == string(mvcc.AppendSpillEntries(nil, sent.key)) {
			spillWrites[string(sent.key)] = true
		}
		inDoubt := inDoubtByKey[string(sent.key)]
		return inDoubt != nil && inDoubt.first.state >= stateCommitting
	})
	for pair := range accountCount / 2 {
		from, to := fmt.Sprint("from", pair), fmt.Sprint("to", pair)
		g.runCall(OutcomeCommitted, newOpening(from, math.MinInt64))
		g.runCall(OutcomeCommitted, newOpening(to, 0))
		c.world.RunFor(100 * time.Millisecond)
		inDoubt := newTransfer(from, from, to, 10)
		inDoubtByKey[string(keyspace.AppendRequestKey(nil, inDoubt.Digest))] = inDoubt
		g.runCall(OutcomeUnknown, inDoubt)
	}
	for index := range entryCount * accountCount / 2 {
		if 2*index <= maxUnspilledEntryCount {
			require.Empty(t, spillWrites)
		}
		pair := index % (accountCount / 2)
		g.runCall(OutcomeCommitted, newTransfer(fmt.Sprint(index), fmt.Sprint("from", pair), fmt.Sprint("to", pair), 1))
	}
	require.LessOrEqual(t, (accountCount-len(spillWrites))*entryCount, maxUnspilledEntryCount)
	release()
	c.waitUntil(func() bool { return c.getLockCount() == 0 })
	c.requireEqualReplicas()
}
