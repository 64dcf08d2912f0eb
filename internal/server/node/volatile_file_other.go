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
