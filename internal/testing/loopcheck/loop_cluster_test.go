//go:build cluster

package loopcheck

import (
	"testing"
)

// TestLoopNeverWaitsForFile covers cache misses, flushes, splits, changes of leader and a rebuild.
func TestLoopNeverWaitsForFile(t *testing.T) { checkLoopUnderLoad(t, 1000, 200) }
