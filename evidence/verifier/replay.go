package verifier

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"runtime"
	"slices"
	"sync"
	"unique"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
)

// A partition with more distinct keys than defaultMaxPartitionKeys is partitioned again. With
// maxReplayWorkerCount, this bounds the memory of the replay to about 400 MB.
const (
	defaultMaxPartitionKeys = 200_000
	maxReplayWorkerCount    = 16
)

// The first byte of an event's key. The value begins with the record's index and transfer ID.
const (
	namespaceRequest    = 'r'
	namespaceTransferID = 't'
	namespaceAccount    = 'a'
)

// The kind of an account event follows. Then come the amount and the currency.
const (
	kindEntry = iota
	kindOpening
	kindOpeningAllowNegative
)

var errTooManyKeys = errors.New("partition has too many keys")

func appendRecordPosition(buffer []byte, index, transferID uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, index), transferID)
}

func appendUniquenessEvents(buffer []byte, index uint64, header *evidence.Header) []byte {
	buffer = endEvent(appendRecordPosition(beginEvent(buffer, namespaceRequest, header.RequestDigest[:]), index, header.TransferID), len(buffer))
	transferID := binary.BigEndian.AppendUint64(make([]byte, 0, 8), header.TransferID)
	return endEvent(appendRecordPosition(beginEvent(buffer, namespaceTransferID, transferID), index, header.TransferID), len(buffer))
}

func appendOpeningEvent(buffer []byte, index, transferID uint64, opening *evidence.Opening) []byte {
	kind := byte(kindOpening)
	if opening.AllowNegative {
		kind = kindOpeningAllowNegative
	}
	return appendAccountEvent(buffer, index, transferID, kind, evidence.Entry{AccountID: opening.AccountID, Currency: opening.Currency})
}

func appendEntryEvent(buffer []byte, index, transferID uint64, entry evidence.Entry) []byte {
	return appendAccountEvent(buffer, index, transferID, kindEntry, entry)
}

func appendAccountEvent(buffer []byte, index, transferID uint64, kind byte, entry evidence.Entry) []byte {
	event := appendRecordPosition(beginEvent(buffer, namespaceAccount, entry.AccountID), index, transferID)
	event = binary.AppendVarint(append(event, kind), entry.Amount)
	return endEvent(append(event, entry.Currency...), len(buffer))
}

type account struct {
	currency      unique.Handle[string]
	allowNegative bool
	balance       int64
}

// partitionState is the state of the keys of one partition.
type partitionState struct {
	// firstIndexes maps a request digest or a transfer ID, padded with zeros, to its record.
	firstIndexes map[[1 + evidence.DigestSize]byte]uint64
	accounts     map[string]*account
}

func (s *partitionState) applyEvent(event []byte) error {
	keyEnd, _ := getEventBounds(event)
	key := event[eventHeaderSize:keyEnd]
	index, length := binary.Uvarint(event[keyEnd:])
	value := event[keyEnd+length:]
	var err error
	if key[0] == namespaceAccount {
		amount, length := binary.Varint(value[9:])
		err = s.applyAccountEvent(key[1:], value[8], amount, value[9+length:])
	} else {
		err = s.applyUniquenessEvent(key, index)
	}
	if err != nil {
		return &RecordError{Index: index, TransferID: binary.BigEndian.Uint64(value), Reason: err.Error()}
	}
	return nil
}

func (s *partitionState) applyUniquenessEvent(key []byte, index uint64) error {
	var paddedKey [1 + evidence.DigestSize]byte
	copy(paddedKey[:], key)
	firstIndex, isDuplicate := s.firstIndexes[paddedKey]
	switch {
	case !isDuplicate:
		s.firstIndexes[paddedKey] = index
		return nil
	case key[0] == namespaceRequest:
		return fmt.Errorf("its request key was already applied by record %d", firstIndex)
	default:
		return fmt.Errorf("its transfer ID is also that of record %d", firstIndex)
	}
}

func (s *partitionState) applyAccountEvent(accountID []byte, kind byte, amount int64, currency []byte) error {
	current := s.accounts[string(accountID)]
	switch {
	case kind != kindEntry && current != nil:
		return fmt.Errorf("account %q is already open", accountID)
	case kind != kindEntry:
		s.accounts[string(accountID)] = &account{currency: unique.Make(string(currency)), allowNegative: kind == kindOpeningAllowNegative}
		return nil
	case current == nil:
		return fmt.Errorf("account %q has not been opened", accountID)
	case current.currency.Value() != string(currency):
		return fmt.Errorf("account %q holds %q, but the posting is in %q", accountID, current.currency.Value(), currency)
	}
	balance := current.balance + amount
	if (balance > current.balance) != (amount > 0) {
		return fmt.Errorf("amount %d overflows the balance %d of account %q", amount, current.balance, accountID)
	}
	if balance < 0 && !current.allowNegative {
		return fmt.Errorf("it takes account %q, which may not go negative, to %d", accountID, balance)
	}
	current.balance = balance
	return nil
}

type currencyTotal struct {
	accountCount  uint64
	sum, positive big.Int
}

// replay combines the results of all partitions.
type replay struct {
	maxKeyCount int
	// states holds *partitionState values, whose maps have grown to the size of a partition.
	states sync.Pool
	mutex  sync.Mutex
	totals map[string]*currencyTotal
	// failure is the one with the lowest index, so the result does not depend on the partitioning.
	failure *RecordError
}

// replayEvents checks uniqueness, account bounds and zero-sum. maxKeyCount 0 selects the default.
func replayEvents(ctx context.Context, events *partitions, maxKeyCount int) ([]CurrencySummary, error) {
	run := replay{maxKeyCount: cmp.Or(maxKeyCount, defaultMaxPartitionKeys), totals: map[string]*currencyTotal{}}
	if err := run.replayPartitions(ctx, events, min(runtime.GOMAXPROCS(0), maxReplayWorkerCount)); err != nil {
		return nil, err
	}
	if run.failure != nil {
		return nil, run.failure
	}
	summaries := []CurrencySummary{}
	for _, currency := range slices.Sorted(maps.Keys(run.totals)) {
		total := run.totals[currency]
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
			smaller, err := createPartitions(events.files[index].Name())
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
		state = &partitionState{firstIndexes: map[[1 + evidence.DigestSize]byte]uint64{}, accounts: map[string]*account{}}
	}
	defer r.states.Put(state)
	clear(state.firstIndexes)
	clear(state.accounts)
	err := events.readEvents(index, func(event []byte) error {
		if len(state.firstIndexes)+len(state.accounts) > r.maxKeyCount {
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
	}
	return err
}

func (r *replay) addBalances(accounts map[string]*account) {
	var balance big.Int
	for _, current := range accounts {
		total := r.totals[current.currency.Value()]
		if total == nil {
			total = &currencyTotal{}
			r.totals[current.currency.Value()] = total
		}
		total.accountCount++
		total.sum.Add(&total.sum, balance.SetInt64(current.balance))
		total.positive.Add(&total.positive, balance.SetInt64(max(current.balance, 0)))
	}
}
