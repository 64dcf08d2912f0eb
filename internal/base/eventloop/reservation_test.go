package eventloop

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var eightCPUs = []int{0, 1, 2, 3, 4, 5, 6, 7}

// fakeScheduler is the kernel as one process sees it. The processes of a machine share claimedCPUs.
type fakeScheduler struct {
	claimedCPUs          map[int]bool
	loopCPUs, workerCPUs []int
	runDelay             time.Duration
	affinityErr          error
}

type closerFunc func()

func (f closerFunc) Close() error {
	f()
	return nil
}

func (s *fakeScheduler) claimCPU(cpu int) io.Closer {
	if s.claimedCPUs[cpu] {
		return nil
	}
	s.claimedCPUs[cpu] = true
	return closerFunc(func() { delete(s.claimedCPUs, cpu) })
}

func (s *fakeScheduler) isClaimed(cpu int) bool               { return s.claimedCPUs[cpu] }
func (s *fakeScheduler) readRunDelay() (time.Duration, error) { return s.runDelay, nil }

func (s *fakeScheduler) setAffinities(loopCPUs, workerCPUs []int) error {
	s.loopCPUs, s.workerCPUs = loopCPUs, workerCPUs
	return s.affinityErr
}

func newFakeReservation(claimedCPUs map[int]bool) (*cpuReservation, *fakeScheduler) {
	scheduler := &fakeScheduler{claimedCPUs: claimedCPUs}
	return &cpuReservation{scheduler: scheduler, allowedCPUs: eightCPUs, workerCPUs: eightCPUs}, scheduler
}

func TestBusyLoopsReserveDistinctCPUsUpToAQuarter(t *testing.T) {
	claimedCPUs := map[int]bool{}
	first, firstScheduler := newFakeReservation(claimedCPUs)
	second, secondScheduler := newFakeReservation(claimedCPUs)
	third, thirdScheduler := newFakeReservation(claimedCPUs)
	for _, reservation := range []*cpuReservation{first, second, third, first} {
		reservation.adjustAffinity(true)
	}
	require.ElementsMatch(t, [][]int{{6}, {7}}, [][]int{firstScheduler.loopCPUs, secondScheduler.loopCPUs})
	for _, cpus := range [][]int{firstScheduler.workerCPUs, secondScheduler.workerCPUs, thirdScheduler.workerCPUs, thirdScheduler.loopCPUs} {
		require.Equal(t, eightCPUs[:6], cpus)
	}
	require.False(t, third.isPinned.Load())

	releasedCPUs := firstScheduler.loopCPUs
	first.adjustAffinity(false)
	third.adjustAffinity(true)
	require.Equal(t, releasedCPUs, thirdScheduler.loopCPUs)
	require.True(t, third.isPinned.Load())
}

func TestReservationEndsAndRestoresAllCPUs(t *testing.T) {
	for name, scenario := range map[string]struct {
		endReservation func(*cpuReservation, *fakeScheduler)
		// unpinnedCount is the number of further adjustments under load that reserve no CPU.
		unpinnedCount int
		isPermanent   bool
	}{
		"idle": {func(c *cpuReservation, _ *fakeScheduler) { c.adjustAffinity(false) }, 0, false},
		"contention": {func(c *cpuReservation, s *fakeScheduler) {
			for range maxContendedCount {
				require.True(t, c.isPinned.Load())
				s.runDelay += reservationInterval / 2
				c.adjustAffinity(true)
			}
		}, contentionPauseCount - 1, false},
		"restart in place": {func(c *cpuReservation, _ *fakeScheduler) { (&Runner{reservation: c}).DisableCPUReservation() }, 100, true},
		"changed cpuset": {func(c *cpuReservation, s *fakeScheduler) {
			c.adjustAffinity(false)
			s.affinityErr = errors.New("invalid argument")
			c.adjustAffinity(true)
		}, 100, true},
	} {
		t.Run(name, func(t *testing.T) {
			reservation, scheduler := newFakeReservation(map[int]bool{})
			reservation.adjustAffinity(true)
			require.Len(t, scheduler.loopCPUs, 1)
			scenario.endReservation(reservation, scheduler)
			for range scenario.unpinnedCount {
				reservation.adjustAffinity(true)
			}
			require.Empty(t, scheduler.claimedCPUs)
			require.Equal(t, [][]int{eightCPUs, eightCPUs}, [][]int{scheduler.loopCPUs, scheduler.workerCPUs})
			require.False(t, reservation.isPinned.Load())
			reservation.adjustAffinity(true)
			require.Equal(t, !scenario.isPermanent, reservation.isPinned.Load())
		})
	}
}
