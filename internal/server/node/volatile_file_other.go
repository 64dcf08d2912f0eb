//go:build !linux

package node

import "errors"

const sharedMemoryDirectory = ""

func createVolatileFile(_, _ string) (string, error) { return "", errors.ErrUnsupported }
