//go:build long

package simbench

import (
	"testing"
	"time"
)

func TestSlightlyLateSenderHandsOverItsLeaders(t *testing.T) {
	t.Parallel()
	requireNormalLatencyBesideLateSender(t, 5*time.Millisecond)
}
