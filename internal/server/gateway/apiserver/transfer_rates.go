package apiserver

import (
	"context"
	"math"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/server/gateway/admin"
)

const rateInterval = time.Second

// admissionPeers implements admission.Peers.
type admissionPeers struct {
	*health.GatewayMonitor
	*admin.Service
}

// sampleTransferRates derives rates from the histograms until ctx is done, so a transfer costs nothing more.
// Reading a histogram can wait for a goroutine, so it does not run on the loop.
func (s *Server) sampleTransferRates(ctx context.Context) {
	ticker := time.NewTicker(rateInterval)
	defer ticker.Stop()
	previousCounts, previousTime := make(map[kaldenv1.Outcome]uint64), time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		all, err := s.ReadTransferStatistics()
		if err != nil {
			continue
		}
		var rates placement.TransferRates
		seconds := max(time.Since(previousTime), rateInterval).Seconds()
		for _, statistics := range all {
			rate := int(math.Ceil(float64(statistics.TransferCount-previousCounts[statistics.Outcome]) / seconds))
			previousCounts[statistics.Outcome] = statistics.TransferCount
			switch statistics.Outcome {
			case kaldenv1.Outcome_COMMITTED:
				rates.Committed += rate
			case kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Outcome_UNKNOWN:
				rates.Retry += rate
			default:
				rates.Refused += rate
			}
		}
		previousTime = time.Now()
		s.core.Loop.Post(func() { s.admin.SetTransferRates(rates) })
	}
}
