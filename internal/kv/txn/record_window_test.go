package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/simworld"
)

func TestRecordWindowBoundsReadsAndWaits(t *testing.T) {
	world := simworld.New(1)
	t.Cleanup(world.Close)
	window := &recordWindow{loop: world.NewProcess("gateway")}
	var releases []func()
	refusedCount := 0
	const batchCount = 4 + maxRecordWaiterCount + 1
	for range batchCount {
		window.acquire("", recordWindowSize/4, func(release func(), err error) {
			if err != nil {
				require.ErrorIs(t, err, ErrUnavailable)
				refusedCount++
			} else {
				releases = append(releases, release)
			}
		})
	}
	require.Len(t, releases, 4)
	require.Equal(t, 1, refusedCount)

	releases[0]()
	releases[0]()
	require.Len(t, releases, 5, "a repeated release frees nothing")

	world.RunFor(recordHoldDuration + time.Millisecond)
	require.Len(t, releases, 9, "unanswered reads leave the window")

	world.RunFor(2 * recordHoldDuration)
	require.Len(t, releases, 9)
	require.Equal(t, batchCount-9, refusedCount)
	require.Zero(t, window.usedCount)
}

func TestWaitForTheRecordWindowEndsAtTheDeadline(t *testing.T) {
	const timeout = 50 * time.Millisecond
	c, g := newFundedCluster(t)
	g.recordWindow.acquire("", recordWindowSize, func(func(), error) {})
	startTime := c.world.Now()
	_, err := awaitCall(g, func(query StatementQuery, _ time.Duration, done func(StatementPage, error)) {
		g.ReadStatementWithEvidence(query, g.process.Now()+timeout, done)
	}, StatementQuery{AccountID: "a", Limit: 1})
	require.Error(t, err)
	require.Less(t, c.world.Now()-startTime, 2*timeout)
	c.world.RunFor(recordHoldDuration)
	require.Zero(t, g.recordWindow.(*recordWindow).usedCount)
}

func TestBacklogOfPagesRefusesNoOtherIdentity(t *testing.T) {
	_, g := newFundedCluster(t)
	for range 2 * maxRecordWaiterCount {
		g.recordWindow.acquire("reports", recordWindowSize, func(release func(), err error) {
			if err == nil {
				g.process.After(10*time.Millisecond, release)
			}
		})
	}
	require.Len(t, requireCall(g, g.ReadStatementWithEvidence, StatementQuery{AccountID: "a", Limit: 1, Identity: "app"}).Evidence, 1)
}
