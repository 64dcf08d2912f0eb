package simbench

import (
	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/testing/workload"
)

// GetClient returns the client of b, for traffic of the caller's own. Its calls advance while World runs.
func (b *Bench) GetClient() workload.AsyncClient { return b.client }

// OpenAccounts opens accounts besides those of the workload.
func (b *Bench) OpenAccounts(requests []*kaldenv1.OpenAccountRequest) error {
	return runRequests(b, requests)
}
