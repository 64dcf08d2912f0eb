package verifier

import (
	"encoding/binary"
	"fmt"
	"math"
	"unique"

	"github.com/kalden/kalden/evidence"
)

// The first byte of an event's key. The value begins with the record's index and transfer ID.
const (
	namespaceRequest = 'r'
	// namespaceRecord has a transfer ID as its key: first for that record, then for those that refer to it.
	namespaceRecord  = 't'
	namespaceAccount = 'a'
	// These two have an account ID as their key, and occur only for an Interval. They set and extend its Account.
	namespaceBase    = 'b'
	namespaceHistory = 'h'
)

// uncommittedIndex replaces the record's index in the event of a refused or cancelled request, which follows those of all records.
const uncommittedIndex = math.MaxUint64

// The kind of an event in namespaceRecord follows.
const (
	kindIrreversible = iota
	// These two continue with the results of appendReversible and appendReversal.
	kindReversible
	kindReversal
	// These two continue with the encoded record.
	kindHold
	kindHoldChange
)

// The flags of an event in namespaceAccount.
const (
	flagForce = 1 << iota
	flagSetsLimit
	flagAllowNegative
	flagImported
	flagSetsBlocked
)

func appendRecordPosition(buffer []byte, index, transferID uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, index), transferID)
}

// appendRecordEvents appends the events of leaf outside namespaceAccount.
func appendRecordEvents(buffer []byte, postingSeed string, index uint64, leaf *evidence.Leaf) []byte {
	buffer = endEvent(appendRecordPosition(beginEvent(buffer, namespaceRequest, leaf.RequestDigest[:]), index, leaf.TransferID), len(buffer))
	appendEvent := func(subjectID uint64, kind byte, content []byte) {
		key := binary.BigEndian.AppendUint64(make([]byte, 0, 8), subjectID)
		event := appendRecordPosition(beginEvent(buffer, namespaceRecord, key), index, leaf.TransferID)
		buffer = endEvent(append(append(event, kind), content...), len(buffer))
	}
	content := make([]byte, 0, 64)
	switch transfer := &leaf.Transfer; {
	case leaf.Type == evidence.TypeHold:
		appendEvent(leaf.TransferID, kindHold, leaf.Signed.Record)
	case leaf.Type != evidence.TypeTransfer:
		appendEvent(leaf.TransferID, kindIrreversible, nil)
	case transfer.Reverses != 0:
		appendEvent(leaf.TransferID, kindIrreversible, nil)
		appendEvent(transfer.Reverses, kindReversal, appendReversal(content, postingSeed, &leaf.Record))
	default:
		appendEvent(leaf.TransferID, kindReversible, appendReversible(content, postingSeed, transfer))
	}
	if change := leaf.GetHoldChange(); change != nil {
		appendEvent(change.HoldID, kindHoldChange, leaf.Signed.Record)
	}
	return buffer
}

func appendAccountEvent(buffer []byte, index, transferID uint64, effect *evidence.Effect) []byte {
	var flags byte
	for bit, isSet := range [...]bool{effect.Force, effect.SetsLimit, effect.AllowNegative, effect.IsImported, effect.SetsBlocked} {
		if isSet {
			flags |= 1 << bit
		}
	}
	event := appendRecordPosition(beginEvent(buffer, namespaceAccount, effect.AccountID), index, transferID)
	event = append(event, byte(effect.Type), byte(effect.Status), flags)
	for _, number := range [...]int64{effect.Amount, effect.HeldChange, effect.OverdraftLimit, effect.Blocked} {
		event = binary.AppendVarint(event, number)
	}
	return endEvent(append(event, effect.Currency...), len(buffer))
}

// decodeEffect leaves out the account ID and the currency, and returns the latter.
func decodeEffect(content []byte) (_ evidence.Effect, currency []byte) {
	flags, rest := content[2], content[3:]
	var numbers [4]int64
	for index := range numbers {
		var length int
		numbers[index], length = binary.Varint(rest)
		rest = rest[length:]
	}
	return evidence.Effect{
		Type: evidence.RecordType(content[0]), Status: evidence.AccountStatus(content[1]),
		Force: flags&flagForce != 0, SetsLimit: flags&flagSetsLimit != 0, AllowNegative: flags&flagAllowNegative != 0,
		Entry: evidence.Entry{Amount: numbers[0]}, HeldChange: numbers[1], OverdraftLimit: numbers[2], IsImported: flags&flagImported != 0,
		SetsBlocked: flags&flagSetsBlocked != 0, Blocked: numbers[3],
	}, rest
}

// recordState is what later records need of an earlier one.
type recordState struct {
	index uint64
	// These bound the result of appendReversible in partitionState.reversibles. They are equal if the record has none.
	startOffset, endOffset int
}

// partitionState is the state of the keys of one partition.
type partitionState struct {
	requestIndexes map[[evidence.DigestSize]byte]uint64
	records        map[uint64]recordState
	reversibles    []byte
	reversals      map[uint64]reversalState
	holds          map[uint64]*evidence.HoldState
	accounts       map[string]*evidence.AccountState
	// histories holds the Account to which an element of accounts belongs, if there is one.
	histories map[string]*Account
	// repeatedOutcomes is empty unless acceptsRepeatedKeys is set.
	acceptsRepeatedKeys bool
	repeatedOutcomes    []RepeatedOutcome
	// checkEffect may be nil.
	checkEffect EffectCheck
}

func newPartitionState() *partitionState {
	return &partitionState{
		requestIndexes: map[[evidence.DigestSize]byte]uint64{}, records: map[uint64]recordState{}, reversals: map[uint64]reversalState{},
		holds: map[uint64]*evidence.HoldState{}, accounts: map[string]*evidence.AccountState{}, histories: map[string]*Account{},
	}
}

func (s *partitionState) clearKeys() {
	clear(s.requestIndexes)
	clear(s.records)
	clear(s.reversals)
	s.reversibles, s.repeatedOutcomes = s.reversibles[:0], nil
	clear(s.holds)
	clear(s.accounts)
	clear(s.histories)
}

func (s *partitionState) countKeys() int {
	return len(s.requestIndexes) + len(s.records) + len(s.holds) + len(s.accounts) + len(s.reversibles)/reversibleBytesPerKey
}

func (s *partitionState) applyEvent(event []byte) error {
	keyEnd, _ := getEventBounds(event)
	namespace, key := event[eventHeaderSize], event[eventHeaderSize+1:keyEnd]
	index, length := binary.Uvarint(event[keyEnd:])
	transferID, content := binary.BigEndian.Uint64(event[keyEnd+length:]), event[keyEnd+length+8:]
	var err error
	switch namespace {
	case namespaceRequest:
		if err = s.applyRequestEvent([evidence.DigestSize]byte(key), index, transferID); index == uncommittedIndex {
			return err
		}
	case namespaceRecord:
		err = s.applyRecordEvent(binary.BigEndian.Uint64(key), index, content[0], content[1:])
	case namespaceBase:
		return s.applyBaseEvent(content)
	case namespaceHistory:
		err = s.applyHistoryEvent(key, content)
	default:
		err = s.applyAccountEvent(key, index, content)
	}
	if err != nil {
		return &RecordError{Index: index, TransferID: transferID, Reason: err.Error()}
	}
	return nil
}

func (s *partitionState) applyRecordEvent(subjectID, index uint64, kind byte, content []byte) error {
	switch kind {
	case kindReversal:
		return s.applyReversal(subjectID, index, content)
	case kindHoldChange:
		hold := s.holds[subjectID]
		if hold == nil {
			return fmt.Errorf("no earlier record creates hold %d", subjectID)
		}
		record, err := evidence.ParseRecord(content)
		if err != nil {
			return err
		}
		return hold.ApplyRecord(&record)
	}
	if first, isDuplicate := s.records[subjectID]; isDuplicate {
		return fmt.Errorf("its transfer ID is also that of record %d", first.index)
	}
	state := recordState{index: index}
	switch kind {
	case kindReversible:
		state.startOffset, state.endOffset = len(s.reversibles), len(s.reversibles)+len(content)
		s.reversibles = append(s.reversibles, content...)
	case kindHold:
		record, err := evidence.ParseRecord(content)
		if err != nil {
			return err
		}
		s.holds[subjectID] = evidence.NewHoldState(&record)
	}
	s.records[subjectID] = state
	return nil
}

func (s *partitionState) applyAccountEvent(accountID []byte, index uint64, content []byte) error {
	account := s.accounts[string(accountID)]
	if account == nil {
		account = &evidence.AccountState{}
		s.accounts[string(accountID)] = account
	}
	effect, currency := decodeEffect(content)
	if effect.Currency = account.Currency; string(currency) != account.Currency {
		effect.Currency = unique.Make(string(currency)).Value()
	}
	before := *account
	err := account.ApplyEffect(&effect)
	if err == nil && s.checkEffect != nil {
		err = s.checkEffect(index, new(before), new(effect)) // The copies keep both off the heap without a check.
	}
	if err != nil {
		return fmt.Errorf("account %q %w", accountID, err)
	}
	return nil
}
