package stallbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/testing/workload"
)

// Of orphanCount transfers, every merchantStride-th credits the merchant, and committedCount are
// committed at the primary. Each locks a request, two accounts and an evidence row.
const (
	orphanCount      = 2500
	merchantStride   = 10
	committedCount   = 500
	locksPerTransfer = 4

	balancePageSize = 500
	callConcurrency = 512
	holdTimeout     = 5 * time.Second
)

func getPayerID(index int) string { return fmt.Sprint("payer-", index%orphanCount) }

func prepareOrphans(s *session, _ *workload.Benchmark) error {
	s.cluster.Gateways[len(s.cluster.Gateways)-1].Stop()
	var group errgroup.Group
	group.SetLimit(callConcurrency)
	for index := range orphanCount {
		group.Go(func() error {
			_, err := s.client.Ledger.OpenAccount(s.ctx, &kaldenv1.OpenAccountRequest{Id: getPayerID(index), Currency: "EUR", AllowNegative: true})
			return err
		})
	}
	return group.Wait()
}

// newOrphanLockTrial ends a coordinator that holds the locks of orphanCount transfers, and measures how
// long their rows are unreadable. It requires that exactly the acknowledged ones took effect.
func newOrphanLockTrial(isSilent bool) func(*session) (trial, error) {
	return func(s *session) (result trial, err error) {
		expected, err := s.readPayers()
		if err != nil {
			return result, err
		}
		victim, err := startCoordinator(s.ctx, s.cluster.Gateways[len(s.cluster.Gateways)-1])
		if err != nil {
			return result, err
		}
		defer victim.goroutines.Wait()
		defer victim.disconnect()
		wait.Sleep(s.ctx, time.Second) // It connects, and registers its signing key.

		ctx, endSilence := context.WithCancel(s.ctx)
		defer endSilence()
		transferIDs, err := s.holdLocks(victim, expected)
		if err != nil {
			return result, err
		}
		result.faulted, err = s.recordWindow(faultTime, func() error {
			failureTime := time.Now()
			if isSilent {
				victim.loop.Post(func() { <-ctx.Done() })
			} else {
				victim.disconnect()
			}
			err := s.readLockedRows(transferIDs, expected)
			result.metrics = Metrics{
				metricResolution: int(time.Since(failureTime).Milliseconds()), "locked_transfer_count": orphanCount,
				"locked_merchant_transfer_count": orphanCount / merchantStride, "committed_primary_count": len(transferIDs),
			}
			return err
		})
		victim.disconnect()
		return result, err
	}
}

// holdLocks returns the IDs of the committed transfers, and adds their postings to balances. It
// fails unless every transfer has reached its commit with all its locks.
func (s *session) holdLocks(victim *coordinator, balances map[string]int64) (transferIDs []uint64, err error) {
	isHeld, keyPrefix := make(chan error, orphanCount), rand.Uint64()
	victim.loop.Post(func() {
		victim.gate.lockCount, victim.gate.allowedCount = orphanCount*locksPerTransfer, committedCount
		for index := range orphanCount {
			posting := &kaldenv1.Posting{DebitAccountId: getPayerID(index), CreditAccountId: getPayerID(index + 1), Amount: 1 + int64(index), Currency: "EUR"}
			if index%merchantStride == 0 {
				posting.CreditAccountId = s.merchantID
			}
			call := ledger.NewTransferCall(provision.AdminCredential, &kaldenv1.TransferRequest{RequestKey: fmt.Sprint(keyPrefix, "-", index), Postings: []*kaldenv1.Posting{posting}})
			ledger.Run(victim.core.Ledger, call, victim.loop.Now()+2*holdTimeout, func(result *kaldenv1.TransferResult, _ error) {
				if result.Outcome != kaldenv1.Outcome_COMMITTED {
					isHeld <- fmt.Errorf("a transfer of the coordinator ended with {%v}", result)
					return
				}
				balances[posting.DebitAccountId] -= posting.Amount
				balances[posting.CreditAccountId] += posting.Amount
				if transferIDs = append(transferIDs, result.TransferId); len(transferIDs) < committedCount {
					return
				}
				if victim.gate.primaryCount != orphanCount {
					isHeld <- fmt.Errorf("%d transfers hold their locks, expected %d", victim.gate.primaryCount, orphanCount)
				}
				isHeld <- nil
			})
		}
	})
	select {
	case err := <-isHeld:
		if err != nil {
			return nil, err
		}
		return transferIDs, nil
	case <-time.After(holdTimeout):
		return nil, fmt.Errorf("the coordinator did not take its locks within %s", holdTimeout)
	}
}

// readLockedRows returns once the merchant, all payers and the committed evidence rows have been read.
func (s *session) readLockedRows(transferIDs []uint64, expected map[string]int64) error {
	var group errgroup.Group
	group.Go(func() error {
		_, err := s.client.Ledger.GetAccount(s.ctx, &kaldenv1.GetAccountRequest{Id: s.merchantID})
		return err
	})
	for _, transferID := range transferIDs {
		group.Go(func() error {
			_, err := s.client.Ledger.GetEvidence(s.ctx, &kaldenv1.GetEvidenceRequest{TransferId: transferID})
			return err
		})
	}
	balances, err := s.readPayers()
	for accountID, balance := range balances {
		if balance != expected[accountID] {
			err = fmt.Errorf("account=%s has balance=%d, expected %d", accountID, balance, expected[accountID])
		}
	}
	return errors.Join(err, group.Wait())
}

func (s *session) readPayers() (map[string]int64, error) {
	var accountIDs []string
	for index := range orphanCount {
		accountIDs = append(accountIDs, getPayerID(index))
	}
	balances := map[string]int64{}
	for page := range slices.Chunk(accountIDs, balancePageSize) {
		response, err := s.client.Ledger.ReadBalances(s.ctx, &kaldenv1.ReadBalancesRequest{AccountIds: page})
		if err != nil {
			return nil, err
		}
		for index, balance := range response.Balances {
			balances[page[index]] = balance.Balance
		}
	}
	return balances, nil
}
