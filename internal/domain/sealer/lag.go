package sealer

import "time"

// lagTrend follows by how much the heads of one sealer were behind when they appeared.
type lagTrend struct {
	sealerID                 uint64
	lowest, previous, latest time.Duration
}

func (t *lagTrend) observeLag(sealerID uint64, lag time.Duration) {
	if sealerID != t.sealerID {
		*t = lagTrend{sealerID: sealerID, lowest: lag, latest: lag}
	}
	t.lowest, t.previous, t.latest = min(t.lowest, lag), t.latest, lag
}

// detectGrowth returns true once each time that the lag has grown by half under this sealer, and still grows. An overload
// that no sealer can follow thus causes ever fewer takeovers, and a sealer that catches up after a stall none.
func (t *lagTrend) detectGrowth(normalLag time.Duration) bool {
	hasGrown := t.previous > normalLag && t.latest > max(t.previous, max(t.lowest, normalLag)*3/2)
	if hasGrown {
		t.lowest = t.latest
	}
	return hasGrown
}
