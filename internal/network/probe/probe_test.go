package probe

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

// relayAnswers copies from node to client, delay after each read. No writer waits for that, because synctest cannot wait for a mutex.
func relayAnswers(client, node net.Conn, delay time.Duration) {
	pending := make(chan func(), 100)
	defer close(pending)
	go func() {
		for deliver := range pending {
			deliver()
		}
	}()
	for {
		buffer := make([]byte, 4096)
		size, err := node.Read(buffer)
		if err != nil {
			return
		}
		due := time.After(delay)
		pending <- func() {
			<-due
			_, _ = client.Write(buffer[:size])
		}
	}
}

// runWithNodes gives body a client of nodes whose addresses are their round trips, as in "5ms/a". Any other address refuses connections.
func runWithNodes(t *testing.T, body func(t *testing.T, client *Client)) {
	synctest.Test(t, func(t *testing.T) {
		var servers sync.Map
		var dial func(context.Context, string) (net.Conn, error)
		dial = func(_ context.Context, address string) (net.Conn, error) {
			delay, err := time.ParseDuration(address[:len(address)-2])
			if err != nil {
				return nil, errors.New("connection refused")
			}
			serve, _ := servers.LoadOrStore(address, NewServer(NewClient(dial, protocol.Timing{}), func(context.Context) (Statistics, error) {
				return Statistics{ProcessID: 7, PeriodCounts: []uint64{0, 3}}, nil
			}))
			near, far := net.Pipe()
			relayed, served := net.Pipe()
			go serve.(func(net.Conn))(served)
			go relayAnswers(far, relayed, delay)
			go func() {
				_, _ = io.Copy(relayed, far)
				_ = relayed.Close()
			}()
			return near, nil
		}
		client := NewClient(dial, protocol.Timing{})
		body(t, client)
		// The test fails if a goroutine outlives the idle connections.
		time.Sleep(2 * idleTimeout)
		client.mutex.Lock()
		defer client.mutex.Unlock()
		require.Empty(t, client.connections)
	})
}

func TestTransferTakesFiveRoundTripsOfItsQuorums(t *testing.T) {
	runWithNodes(t, func(t *testing.T, client *Client) {
		request := Round{"1ms/r", Quorum{[]string{"2ms/r", "900ms/r"}, 1}}
		account := Round{"10ms/a", Quorum{[]string{"down/a", "20ms/a", "30ms/a", "40ms/a", "900ms/a"}, 3}}
		transfer := Transfer{Locks: []Round{request, account}, Oracle: Quorum{[]string{"100ms/o", "200ms/o", "900ms/o"}, 2}, Commit: request}
		for _, hasDialed := range []bool{true, false} {
			duration, answer, err := client.ProbeTransfer(transfer)
			require.NoError(t, err)
			require.Equal(t, hasDialed, answer.HasDialed)
			require.Equal(t, (10+40+200+1+2)*time.Millisecond, duration)
			time.Sleep(time.Second)
		}
	})
}

func TestProbeFailsWithoutAQuorum(t *testing.T) {
	runWithNodes(t, func(t *testing.T, client *Client) {
		for expected, round := range map[string]Round{
			"probe address=down/a: connection refused":  {"1ms/a", Quorum{[]string{"down/a", "1ms/b"}, 2}},
			"probe address=9s/a: no answer within time": {Leader: "9s/a"},
			"needs 2 answers of 1 nodes":                {"1ms/a", Quorum{[]string{"1ms/b"}, 2}},
		} {
			_, _, err := client.ProbeTransfer(Transfer{Commit: round})
			require.ErrorContains(t, err, expected)
		}
		statistics, err := client.FetchStatistics("1ms/a")
		require.NoError(t, err)
		require.Equal(t, Statistics{ProcessID: 7, PeriodCounts: []uint64{0, 3}}, statistics)
	})
}
