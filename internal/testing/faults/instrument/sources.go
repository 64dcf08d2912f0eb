package instrument

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kalden/kalden/internal/network/relay"
)

// sourceFinder names the process that has opened a connection. It asks the kernel, because TLS hides the certificate.
type sourceFinder struct {
	// listProcesses returns the names of the cluster's processes by their IDs.
	listProcesses func() (map[int]string, error)
	// sources has, as of readTime, the owner of each connection, by its local port and remote address.
	sources  map[string]string
	readTime time.Time
}

// maxSocketReadCount bounds the reads for one connection. A read can skip a socket while others open or close.
const maxSocketReadCount = 3

// findSource returns "" for a process outside the cluster, such as a client.
func (f *sourceFinder) findSource(connection relay.Connection) (string, error) {
	key := fmt.Sprint(connection.SourcePort, " ", connection.ListenAddress)
	for range maxSocketReadCount {
		if _, isListed := f.sources[key]; isListed && connection.OpenTime.Before(f.readTime) {
			break
		}
		if err := f.readSources(); err != nil {
			return "", err
		}
	}
	return f.sources[key], nil
}

func (f *sourceFinder) readSources() error {
	f.sources, f.readTime = map[string]string{}, time.Now()
	names, err := f.listProcesses()
	if err != nil {
		return err
	}
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	owners := map[string]string{}
	for pid, name := range names {
		// A process that has exited has no connections.
		if process, err := files.Proc(pid); err == nil {
			targets, _ := process.FileDescriptorTargets()
			for _, target := range targets {
				owners[target] = name
			}
		}
	}
	sockets, err := files.NetTCP() //nolint:staticcheck // Netlink is faster, but this runs only when a fault or a connection begins.
	for _, socket := range sockets {
		f.sources[fmt.Sprintf("%d %s:%d", socket.LocalPort, socket.RemAddr, socket.RemPort)] = owners[fmt.Sprintf("socket:[%d]", socket.Inode)]
	}
	return err
}
