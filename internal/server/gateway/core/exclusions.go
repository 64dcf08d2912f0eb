package core

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

const exclusionPollInterval = 10 * time.Millisecond

// exclusions keeps the excluded stores across restarts. If those held the oracle's majority, they can serve their old
// history to a gateway that reaches no other node.
type exclusions struct {
	stores []protocol.StoreID
	// save may be nil. It runs outside the loop, once at a time.
	save       func([]protocol.StoreID) error
	savedCount int
	isSaving   bool
	saveErr    error
}

// RestoreExclusions excludes the stores that an earlier process has passed to save. Call it before the loop runs.
func (c *RecoveryClient) RestoreExclusions(saved []protocol.StoreID, save func([]protocol.StoreID) error) {
	c.exclusions = exclusions{stores: saved, save: save, savedCount: len(saved)}
	c.router.ExcludeStores(saved)
}

// ExcludeStores makes the router reject the routes that need stores, and saves those in the background.
func (c *RecoveryClient) ExcludeStores(stores []protocol.StoreID) {
	c.router.ExcludeStores(stores)
	previousCount := len(c.stores)
	for _, store := range stores {
		if !slices.Contains(c.stores, store) {
			c.stores, c.saveErr = append(c.stores, store), nil
			c.deliverResults() // From now on, the recent outcomes must have every answer of store.
		}
	}
	if len(c.stores) > previousCount {
		c.handleExclusion()
	}
	c.startSaving()
}

func (c *RecoveryClient) startSaving() {
	if c.save == nil || c.isSaving || c.saveErr != nil || c.savedCount == len(c.stores) {
		return
	}
	var err error
	stores := slices.Clone(c.stores)
	c.isSaving = true
	c.options.Loop.Go(func() { err = c.save(stores) }, func() {
		if c.isSaving, c.saveErr = false, err; err != nil {
			cmp.Or(c.options.Logger, slog.Default()).Error("cannot save the excluded stores", "error", err)
			return
		}
		c.savedCount = len(stores)
		c.startSaving()
	})
}

// SaveExclusions returns nil once all excluded stores are saved.
func (c *RecoveryClient) SaveExclusions(task *eventloop.Task, deadline time.Duration) error {
	c.saveErr = nil
	for c.startSaving(); c.isSaving; task.Sleep(exclusionPollInterval) {
		if c.options.Loop.Now() >= deadline {
			return protocol.ErrDeadlineExceeded
		}
	}
	return c.saveErr
}
