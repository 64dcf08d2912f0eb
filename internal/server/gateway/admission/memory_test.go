package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdentitiesLeaveMemoryForOthers(t *testing.T) {
	budget := NewMemoryBudget(1600)
	fillShare := func(identity string) *Reservation {
		reservation := budget.NewReservation(identity)
		for range 2000 {
			_ = reservation.ReserveBytes(1)
		}
		return reservation
	}
	first, second := fillShare("first"), fillShare("second")
	require.Equal(t, []int{1200, 300, 0}, []int{first.byteCount, second.byteCount, fillShare("first").byteCount})
	third := budget.NewReservation("third")
	require.ErrorIs(t, third.ReserveWithHeadroom(50, 50), ErrMemoryExhausted)
	require.NoError(t, third.ReserveBytes(50))

	for _, reservation := range []*Reservation{first, second, third, first} {
		reservation.Release()
		reservation.AdjustBytes(-1)
		require.Error(t, reservation.ReserveBytes(1))
	}
	require.Zero(t, budget.GetReservedBytes())
	require.Empty(t, budget.bytesByIdentity)
}

func TestReadsOfManyIdentitiesLeaveMemoryForWrites(t *testing.T) {
	budget := NewMemoryBudget(512)
	for _, identity := range "abcdefghij" {
		reads := budget.NewReservation(string(identity))
		reads.MarkAsRead()
		for range 512 {
			_ = reads.ReserveBytes(1)
		}
	}
	require.NoError(t, budget.NewReservation("payments").ReserveBytes(96))
}
