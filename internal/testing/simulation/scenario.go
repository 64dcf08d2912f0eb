package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/kalden/kalden/internal/kv/placement"
)

// Scenario is the sizes and faults of one run. Each seed enables a different subset of the faults:
// a fault that is always present would hide the states that need its absence.
type Scenario struct {
	Cluster      ClusterOptions
	GatewayCount int

	AccountCount   int
	ContentionRate float64
	// BurstSize is the largest number of calls that start together.
	BurstSize int
	// ShortTimeoutRate is the fraction of calls whose deadline is below one second.
	ShortTimeoutRate float64

	Latency                              time.Duration
	LossRate, DuplicationRate, DelayRate float64
	PreserveOrder                        bool

	// Faults names the enabled elements of faultTypes. One starts about every FaultInterval.
	Faults                       []string
	FaultInterval, FaultDuration time.Duration
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawScenario(random *rand.Rand) Scenario {
	scenario := Scenario{
		Cluster: ClusterOptions{
			NodeCount:   drawElement(random, 3, 3, 3, 4, 5, 6),
			MemoryBytes: drawElement[int64](random, 128<<10, 512<<10, 512<<10, 1<<20, 4<<20),
			Bootstrap:   placement.BootstrapOptions{TailCount: drawElement(random, 1, 1, 1, 2, 3), RangesPerTable: drawElement(random, 1, 1, 2, 3)},
			Placement: placement.Settings{
				ReplaceAfter:       drawElement(random, time.Second, 2*time.Second, time.Minute),
				ReplaceRackAfter:   2 * time.Second,
				MaxRangeBytes:      drawElement[uint64](random, 0, 0, 48<<10, 128<<10),
				SplitOperationRate: drawElement(random, 0, 0, 200.0),
			},
		},
		GatewayCount:     drawElement(random, 1, 2, 2, 3),
		AccountCount:     drawElement(random, 6, 12, 60),
		ContentionRate:   drawElement(random, 0.1, 0.3, 0.7),
		BurstSize:        drawElement(random, 2, 8, 8, 24),
		ShortTimeoutRate: drawElement(random, 0, 0.05, 0.4),
		Latency:          drawElement(random, 300*time.Microsecond, time.Millisecond, 4*time.Millisecond),
		LossRate:         drawElement(random, 0, 0, 0.002, 0.02),
		DuplicationRate:  drawElement(random, 0, 0.01, 0.1),
		DelayRate:        drawElement(random, 0, 0.003, 0.03),
		PreserveOrder:    random.IntN(2) == 0,
		FaultInterval:    drawElement(random, 60*time.Millisecond, 200*time.Millisecond, 500*time.Millisecond),
		FaultDuration:    drawElement(random, 2*time.Second, 4*time.Second, 6*time.Second),
	}
	enabledRate := drawElement(random, 0.15, 0.4, 0.8)
	for _, fault := range faultTypes {
		if random.Float64() < enabledRate {
			scenario.Faults = append(scenario.Faults, fault.name)
		}
	}
	return scenario
}
