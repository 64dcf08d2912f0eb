package core

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/kalden/kalden/internal/kv/placement"
)

// rackMemory keeps the newest order of `kalden rack prefer` for a recovery of placement, whose survivor may have missed it.
type rackMemory struct {
	preference placement.RackPreference
	// savePreference may be nil. It runs outside the loop, once at a time.
	savePreference                     func(placement.RackPreference) error
	isSavingPreference, isSaveOutdated bool
}

// RestoreRackPreference takes the value that an earlier process has passed to save. Call it before the loop runs.
func (c *RecoveryClient) RestoreRackPreference(saved placement.RackPreference, save func(placement.RackPreference) error) {
	c.rackMemory = rackMemory{preference: saved, savePreference: save}
}

// GetRackPreference returns the one with the highest revision that the gateway has seen.
func (c *RecoveryClient) GetRackPreference() placement.RackPreference { return c.preference }

// ObserveRackPreference takes one that placement has stored, and saves it in the background.
func (c *RecoveryClient) ObserveRackPreference(stored placement.RackPreference) {
	if known := c.preference; stored.Revision > known.Revision || stored.Revision == known.Revision && !slices.Equal(stored.Racks, known.Racks) {
		c.preference, c.isSaveOutdated = stored, true
		c.saveRackPreference()
	}
}

func (c *RecoveryClient) saveRackPreference() {
	if c.savePreference == nil || c.isSavingPreference || !c.isSaveOutdated {
		return
	}
	var err error
	preference := c.preference
	c.isSavingPreference, c.isSaveOutdated = true, false
	c.options.Loop.Go(func() { err = c.savePreference(preference) }, func() {
		if c.isSavingPreference = false; err != nil {
			cmp.Or(c.options.Logger, slog.Default()).Error("cannot save the preferred racks", "error", err)
		}
		c.saveRackPreference()
	})
}
