package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/server/config"
)

// duplicateProbeTimeout, before scaling, delays only a node whose own address drops its packets.
const duplicateProbeTimeout = 500 * time.Millisecond

// lockDataDirectory fails, having changed no file, if another process runs the data directory or a
// copy of the node. It locks the directory itself, because creating a lock file would change it.
func lockDataDirectory(ctx context.Context, settings *config.Node, tlsConfig *tls.Config) (io.Closer, error) {
	if err := durable.MkdirAll(settings.DataDirectory, config.DirectoryMode); err != nil {
		return nil, err
	}
	directory, err := os.Open(settings.DataDirectory)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, settings.GetTiming().Apply(duplicateProbeTimeout))
	defer cancel()
	switch err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case errors.Is(err, unix.EWOULDBLOCK):
		err = errors.New("another process already runs this data directory; no file was changed")
	case err != nil:
		err = fmt.Errorf("lock: %w", err)
	case transport.IsNodeRunning(ctx, settings.Address, tlsConfig):
		err = recordDuplicate(settings, fmt.Errorf("%w at address=%q; no file was changed in the data directory", transport.ErrDuplicateProcess, settings.Address))
	default:
		return directory, nil
	}
	return nil, errors.Join(err, directory.Close())
}

// locateAnchors returns the provenance options of a node, and whether all its anchors are on the device
// of its data, where a copy of that device includes them.
func locateAnchors(settings *config.Node) (options provenance.Options, isShared bool, err error) {
	cluster, err := settings.LoadClusterID()
	if err != nil {
		return options, false, err
	}
	if isInside(settings.AnchorDirectory, settings.DataDirectory) {
		return options, false, fmt.Errorf("anchor_directory=%q must be outside data_directory=%q", settings.AnchorDirectory, settings.DataDirectory)
	}
	if err := createWritableDirectory(settings.AnchorDirectory); err != nil {
		return options, false, fmt.Errorf("anchor_directory=%q must be writable: %w", settings.AnchorDirectory, err)
	}
	name := fmt.Sprintf("%s-%s.anchor", settings.Name, cluster)
	options = provenance.Options{
		Owner: provenance.Owner{Cluster: string(cluster), Address: settings.Address, Name: settings.Name}, AllowsUnowned: cluster.IsDerived(),
		AnchorFile: filepath.Join(settings.AnchorDirectory, name), GetFileID: provenance.ReadFileID,
	}
	if getDevice(settings.AnchorDirectory) != getDevice(settings.DataDirectory) {
		return options, false, nil
	}
	if directory := findMirrorDirectory(settings.DataDirectory, getDevice); directory != "" {
		options.MirrorFile = filepath.Join(directory, name)
		slog.Info("anchor_directory is on the device of the data, so the anchor has a mirror", "path", options.MirrorFile)
	}
	return options, options.MirrorFile == "", nil
}

// findMirrorDirectory returns a directory in the user's state directory if that is on another device
// than dataDirectory, or "". In a container it may not outlast the process, so it cannot replace
// anchor_directory. A temporary cluster leaves nothing there.
func findMirrorDirectory(dataDirectory string, getDevice func(path string) string) string {
	home, _ := os.UserHomeDir()
	directory := filepath.Join(cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state")), "kalden")
	if isInside(dataDirectory, os.TempDir()) || !filepath.IsAbs(directory) ||
		getDevice(directory) == getDevice(dataDirectory) || createWritableDirectory(directory) != nil {
		return ""
	}
	return directory
}

func isInside(path, directory string) bool {
	return strings.HasPrefix(filepath.Clean(path)+"/", filepath.Clean(directory)+"/")
}

func createWritableDirectory(path string) error {
	return cmp.Or(durable.MkdirAll(path, config.DirectoryMode), unix.Access(path, unix.W_OK))
}

// getDevice returns the device of the absolute path, or of its nearest ancestor that exists.
func getDevice(path string) string {
	var status unix.Stat_t
	for unix.Stat(path, &status) != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return fmt.Sprint(status.Dev)
}
