//go:build clients

package conformance

import (
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/server/config"
)

// delayingListener gives connections that stop reading for uploadDelay once they have read a handshake's worth of bytes.
type delayingListener struct {
	net.Listener
	uploadDelay     time.Duration
	connectionCount *atomic.Int64
}

type delayingConnection struct {
	net.Conn
	uploadDelay time.Duration
	readBytes   int
}

func (l delayingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.connectionCount.Add(1)
	return &delayingConnection{Conn: connection, uploadDelay: l.uploadDelay}, nil
}

func (c *delayingConnection) Read(buffer []byte) (int, error) {
	if c.readBytes > 8<<10 {
		time.Sleep(c.uploadDelay)
		c.uploadDelay = 0
	}
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 8<<10)])
	c.readBytes += byteCount
	return byteCount, err
}

// The other clients take any received byte for the answer to a ping.
func TestTypeScriptPingWaitsBehindASlowUpload(t *testing.T) {
	t.Parallel()
	gateway, clusterFile := &mockGateway{reactions: []any{committed}, uploadDelay: 15 * time.Second}, filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, config.WriteJSON(clusterFile, startMockGateways(t, gateway), config.SecretMode))
	output, err := exec.CommandContext(t.Context(), "node", "slow-upload.mjs", clusterFile).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.EqualValues(t, 1, gateway.connectionCount.Load())
}

// TypeScript counts silence on the thread that reads.
func TestJavaTakesNoDelayOfItsTransportThreadForSilence(t *testing.T) {
	t.Parallel()
	gateway, clusterFile := &mockGateway{reactions: []any{committed}}, filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, config.WriteJSON(clusterFile, startMockGateways(t, gateway), config.SecretMode))
	command := driverCommands["java"]
	arguments := slices.Concat(command[1:len(command)-1], []string{"SlowTransport.java", clusterFile})
	output, err := exec.CommandContext(t.Context(), command[0], arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.EqualValues(t, 1, gateway.itemCount.Load())
}
