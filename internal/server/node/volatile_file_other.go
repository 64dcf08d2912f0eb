//go:build !linux

package node

import (
	"errors"

	"github.com/kalden/kalden/internal/replication/provenance"
)

const sharedMemoryDirectory = ""

func createVolatileFile(_, _ string, _ provenance.Owner) (string, error) {
	return "", errors.ErrUnsupported
}

// RemoveVolatileFile does nothing, because each start counts as a reboot here.
func RemoveVolatileFile(string) error { return nil }
