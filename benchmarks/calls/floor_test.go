package calls

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// floorPause separates two operations, as the other steps of a transfer do.
const floorPause = 500 * time.Microsecond

// BenchmarkFloor times the two waits of a transfer without any code of the database.
func BenchmarkFloor(b *testing.B) {
	runTimed(b, "sync", newSyncTimer(b))
	runTimed(b, "round_trip", newRoundTripTimer(b))
}

// newSyncTimer overwrites one page of an allocated file, and syncs it.
func newSyncTimer(b *testing.B) func(*testing.B) time.Duration {
	const pageSize, pageCount = 4096, 1024
	file, err := vfs.Default.Create(filepath.Join(b.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	b.Cleanup(func() { _ = file.Close() })
	page := make([]byte, pageSize)
	for range pageCount {
		_, err = file.Write(page)
		require.NoError(b, err)
	}
	require.NoError(b, file.Sync())
	var pageIndex int64
	return func(b *testing.B) time.Duration {
		time.Sleep(floorPause)
		pageIndex = (pageIndex + 1) % pageCount
		return measureDuration(func() {
			_, err := file.WriteAt(page, pageIndex*pageSize)
			require.NoError(b, err)
			require.NoError(b, file.SyncData())
		})
	}
}

// newRoundTripTimer exchanges 200 bytes over loopback TCP between two threads that block in the kernel.
func newRoundTripTimer(b *testing.B) func(*testing.B) time.Duration {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	dialed, dialErr := new(net.Dialer).DialContext(b.Context(), "tcp", listener.Addr().String())
	require.NoError(b, dialErr)
	accepted, err := listener.Accept()
	require.NoError(b, err)
	sender, responder := detachSocket(b, dialed), detachSocket(b, accepted)
	b.Cleanup(func() { _ = sender.Close() })
	go func() {
		defer responder.Close()
		_, _ = io.Copy(struct{ io.Writer }{responder}, struct{ io.Reader }{responder})
	}()
	message := make([]byte, 200)
	return func(b *testing.B) time.Duration {
		time.Sleep(floorPause)
		return measureDuration(func() {
			_, writeErr := sender.Write(message)
			_, readErr := io.ReadFull(sender, message)
			require.NoError(b, errors.Join(writeErr, readErr))
		})
	}
}

// detachSocket replaces socket with a blocking file, which Go's network poller does not watch.
func detachSocket(b *testing.B, socket net.Conn) *os.File {
	defer socket.Close()
	raw, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(b, err)
	var duplicate int
	require.NoError(b, raw.Control(func(descriptor uintptr) { duplicate, err = unix.Dup(int(descriptor)) }))
	require.NoError(b, errors.Join(err, unix.SetNonblock(duplicate, false)))
	return os.NewFile(uintptr(duplicate), "tcp")
}
