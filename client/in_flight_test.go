package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryVisitsOnlyMessagesWithAnExpiredCall(t *testing.T) {
	var table inFlightTable[time.Duration]
	first, second, third := new(time.Second), new(3*time.Second), new(4*time.Second)
	table.addMessage([]*time.Duration{first, second}, *first)
	table.addMessage([]*time.Duration{third}, *third)
	visitCount := 0
	getDeadline := func(deadline *time.Duration) time.Duration {
		visitCount++
		return *deadline
	}
	require.Equal(t, []*time.Duration{first}, table.removeExpiredCalls(time.Second, getDeadline))
	require.Empty(t, table.removeExpiredCalls(2*time.Second, getDeadline))
	require.Equal(t, 2, visitCount)
	require.ElementsMatch(t, []*time.Duration{second, third}, table.removeExpiredCalls(4*time.Second, getDeadline))
	require.Zero(t, table.callCount)
}
