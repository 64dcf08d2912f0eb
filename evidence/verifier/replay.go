package verifier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
)

// A partition with more distinct keys than defaultMaxPartitionKeys is partitioned again. With
// maxReplayWorkerCount, this bounds the memory of the replay to about 600 MB.
const (
	defaultMaxPartitionKeys = 200_000
	maxReplayWorkerCount    = 16
)

var errTooManyKeys = errors.New("partition has too many keys")

type currencyTotal struct {
	accountCount  uint64
	sum, positive big.Int
}

// replay combines the results of all partitions.
type replay struct {
	maxKeyCount         int
	acceptsRepeatedKeys bool
	checkEffect         EffectCheck
	visitState          func(*partitionState) error
	// states holds *partitionState values, whose maps have grown to the size of a partition.
	states           sync.Pool
	mutex            sync.Mutex
	totals           map[string]*currencyTotal
	repeatedOutcomes []RepeatedOutcome
	// failure is the one with the lowest index, so the result does not depend on the partitioning.
	failure *RecordError
}

// replayEvents checks the rules that span records. visitState, if not nil,
// receives the final state of each partition in order, so the replay is then sequential.
func replayEvents(ctx context.Context, events *partitions, options *Options, visitState func(*partitionState) error) (map[string]*currencyTotal, []RepeatedOutcome, error) {
	run := replay{
		maxKeyCount: cmp.Or(options.maxPartitionKeys, defaultMaxPartitionKeys), acceptsRepeatedKeys: options.AcceptsRepeatedKeys, checkEffect: options.CheckEffect,
		visitState: visitState, totals: map[string]*currencyTotal{},
	}
	workerCount := min(runtime.GOMAXPROCS(0), maxReplayWorkerCount)
	if visitState != nil {
		workerCount = 1
	}
	if err := run.replayPartitions(ctx, events, workerCount); err != nil {
		return nil, nil, err
	}
	if run.failure != nil {
		return nil, nil, run.failure
	}
	sortRepeatedOutcomes(run.repeatedOutcomes)
	return run.totals, run.repeatedOutcomes, nil
}

func summarizeCurrencies(totals map[string]*currencyTotal) ([]CurrencySummary, error) {
	summaries := []CurrencySummary{}
	for _, currency := range slices.Sorted(maps.Keys(totals)) {
		total := totals[currency]
		if total.sum.Sign() != 0 {
			return nil, fmt.Errorf("the balances in %q sum to %s, expected 0", currency, &total.sum)
		}
		summaries = append(summaries, CurrencySummary{Currency: currency, AccountCount: total.accountCount, PositiveTotal: total.positive.String()})
	}
	return summaries, nil
}

func (r *replay) replayPartitions(ctx context.Context, events *partitions, workerCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index := range partitionCount {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := r.replayInMemory(events, index); !errors.Is(err, errTooManyKeys) {
				return err
			}
			smaller, err := events.createSmaller(events.files[index].Name())
			if err != nil {
				return err
			}
			defer smaller.closeFiles()
			if err := events.readEvents(index, smaller.writeEvent); err != nil {
				return err
			}
			return r.replayPartitions(ctx, smaller, 1)
		})
	}
	return group.Wait()
}

func (r *replay) replayInMemory(events *partitions, index int) error {
	state, isReused := r.states.Get().(*partitionState)
	if !isReused {
		state = newPartitionState()
		state.acceptsRepeatedKeys, state.checkEffect = r.acceptsRepeatedKeys, r.checkEffect
	}
	defer r.states.Put(state)
	state.clearKeys()
	err := events.readEvents(index, func(event []byte) error {
		if state.countKeys() > r.maxKeyCount && events.createSmaller != nil {
			return errTooManyKeys
		}
		return state.applyEvent(event)
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure, isFailure := errors.AsType[*RecordError](err); isFailure {
		if r.failure == nil || cmp.Or(cmp.Compare(failure.Index, r.failure.Index), cmp.Compare(failure.Reason, r.failure.Reason)) < 0 {
			r.failure = failure
		}
		return nil
	}
	if err == nil {
		r.addBalances(state.accounts)
		r.repeatedOutcomes = append(r.repeatedOutcomes, state.repeatedOutcomes...)
	}
	if err == nil && r.visitState != nil {
		err = r.visitState(state)
	}
	return err
}

func (r *replay) addBalances(accounts map[string]*evidence.AccountState) {
	var balance big.Int
	for _, current := range accounts {
		total := r.totals[current.Currency]
		if total == nil {
			total = &currencyTotal{}
			r.totals[current.Currency] = total
		}
		total.accountCount++
		total.sum.Add(&total.sum, balance.SetInt64(current.Balance))
		total.positive.Add(&total.positive, balance.SetInt64(max(current.Balance, 0)))
	}
}
