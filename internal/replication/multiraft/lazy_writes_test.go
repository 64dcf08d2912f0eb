package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// waitingKeySet is a keySet whose reads of a missing key wait until it is written.
type waitingKeySet struct {
	keySet
	tickets map[string]multiraft.ReadTicket
}

func (w waitingKeySet) Apply(key, result []byte) []byte {
	if ticket, found := w.tickets[string(key)]; found {
		delete(w.tickets, string(key))
		w.host.CompleteRead(ticket, []byte{1})
	}
	return w.keySet.Apply(key, result)
}

func (w waitingKeySet) Read(key, result []byte, ticket multiraft.ReadTicket) []byte {
	if extended := w.keySet.Read(key, result, ticket); extended[len(result)] == 1 {
		return extended
	}
	w.tickets[string(key)] = ticket
	return result
}

func TestLazyWriteWaitsOnlyOnStoreWithManyActiveLeaders(t *testing.T) {
	const roundTime = 15 * time.Millisecond
	c := startClusterWithOptions(t, 1, clusterOptions{nodeCount: 3, rangeCount: 900, bufferBytes: 4 << 20, hasWaitingReads: true})
	c.sendWrites(20, 300)
	// startLazyWrite returns once the write has reached its leader.
	startLazyWrite := func() (key []byte, isDone func() bool) {
		key, hasResult := c.newKey(), false
		c.router.SendLazily(c.client.Now()+time.Second, &protocol.EncodedOperation{Key: key, Payload: key, Done: func(_ []byte, err error) {
			require.NoError(t, err)
			hasResult = true
		}})
		c.world.RunFor(roundTime)
		return key, func() bool { return hasResult }
	}
	for name, release := range map[string]func(key []byte) time.Duration{
		"timeout": func([]byte) time.Duration { return protocol.MaxLazyDelay },
		"write": func(key []byte) time.Duration {
			c.sendOperation(protocol.KindWrite, append(key, 0), time.Second, func([]byte, error) {})
			return roundTime
		},
		"waiting read": func(key []byte) time.Duration {
			c.sendOperation(protocol.KindRead, key, time.Second, func([]byte, error) {})
			return roundTime
		},
	} {
		c.sendWrites(60, 50)
		key, isDone := startLazyWrite()
		require.False(t, isDone(), name)
		require.True(t, c.world.RunUntil(release(key), isDone), name)
	}
	c.world.RunFor(2 * time.Second)
	_, isDone := startLazyWrite()
	require.True(t, isDone())
}
