package main

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

// writeBackupOverLink backs up a cluster through link, which then accepts no more. It returns the arguments of a restore on a
// machine that has only the root key. The cluster keeps running.
func writeBackupOverLink(t *testing.T) (link *net.TCPListener, arguments []string) {
	old, location := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1}), t.TempDir()
	topology, err := old.GetLayout().ReadTopology()
	require.NoError(t, err)
	link, err = net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { link.Close() })
	gatewayAddress, done := topology.Gateways[0].Address, make(chan struct{})
	go func() {
		defer close(done)
		for connection, err := link.Accept(); err == nil; connection, err = link.Accept() {
			go forwardConnection(t, connection, gatewayAddress)
		}
	}()
	clusterFile, rootKeyPath := old.GetClusterFile()+".link", filepath.Join(t.TempDir(), "root.key")
	require.NoError(t, os.WriteFile(clusterFile, []byte(strings.ReplaceAll(readTextFile(t, old.GetClusterFile()), gatewayAddress, link.Addr().String())), 0o600))
	require.NoError(t, os.WriteFile(rootKeyPath, []byte(readTextFile(t, old.GetLayout().GetRootKeyFile())), 0o600))
	selectCluster(t, clusterFile)
	runKalden(t, "account", "open", "alice", "--currency=EUR")
	runKalden(t, "evidence", "checkpoint")
	startBackup(t, []string{location})()
	require.NoError(t, link.SetDeadline(time.Now()))
	<-done
	arguments = buildRestoreArguments(t, old, location)
	arguments[3] = rootKeyPath
	return link, arguments
}

func forwardConnection(t *testing.T, connection net.Conn, address string) {
	defer connection.Close()
	if target, err := new(net.Dialer).DialContext(t.Context(), "tcp", address); err == nil {
		defer target.Close()
		go func() { _, _ = io.Copy(connection, target) }()
		_, _ = io.Copy(target, connection)
	}
}

func TestRestoreIsRefusedBesideAnUnreachableOldCluster(t *testing.T) {
	link, arguments := writeBackupOverLink(t)
	// With a full accept queue, connections time out.
	socket, err := link.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) { require.NoError(t, unix.Listen(int(descriptor), 0)) }))
	if connection, err := (&net.Dialer{Timeout: time.Second}).DialContext(t.Context(), "tcp", link.Addr().String()); err == nil {
		defer connection.Close()
	}
	requireKaldenFailure(t, "add --assume-stopped", deleteAssumeStopped(arguments)...)
	runKalden(t, arguments...)
}

func TestRestoreIsRefusedBesideAnOldClusterBehindARejectingFirewall(t *testing.T) {
	link, arguments := writeBackupOverLink(t)
	require.NoError(t, link.Close())
	requireKaldenFailure(t, "add --assume-stopped", deleteAssumeStopped(arguments)...)
}

func deleteAssumeStopped(arguments []string) []string {
	return slices.DeleteFunc(slices.Clone(arguments), func(argument string) bool { return argument == "--assume-stopped" })
}
