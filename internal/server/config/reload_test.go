package config

import (
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNoCallerGetsTheOldValueDuringAReload(t *testing.T) {
	path := writeTemporaryFile(t, "old")
	cache, err := newReloader(func() (*string, error) {
		time.Sleep(20 * time.Millisecond)
		content, err := os.ReadFile(path)
		return new(string(content)), err
	}, path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("changed"), SecretMode))
	time.Sleep(reloadInterval)
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			value, err := cache.getValue()
			assert.NoError(t, err)
			assert.Equal(t, "changed", *value)
		})
	}
	callers.Wait()
}

func TestFailedReloadIsReportedUntilItSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := writeTemporaryFile(t, "old")
		var loadErr error
		cache, err := newReloader(func() (*int, error) { return new(int), loadErr }, path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte("changed"), SecretMode))
		for _, loadErr = range []error{syscall.EMFILE, syscall.EMFILE, nil} {
			time.Sleep(reloadInterval)
			for range 2 {
				_, err = cache.getValue()
				require.Equal(t, loadErr, err)
			}
		}
	})
}
