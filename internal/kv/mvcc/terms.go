package mvcc

import (
	"encoding/binary"
	"math"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/tagged"
)

// AccountStatus tells which Adds an account admits. The values are stored.
type AccountStatus uint8

// Account statuses.
const (
	AccountOpen AccountStatus = iota
	// AccountDebitsFrozen admits an Add that lowers the available amount only if it is forced.
	AccountDebitsFrozen
	// AccountFrozen admits only updates, and Adds that do nothing but release a held amount.
	AccountFrozen
	// AccountClosed admits nothing.
	AccountClosed
)

// Terms is the state of an account that can change, besides its balance. Each version of an account ends
// with its terms, unless they are zero.
type Terms struct {
	// Held is the part of the balance that debits cannot spend.
	Held int64
	// Minimum replaces that of the opening if HasMinimum.
	Minimum int64
	// Blocked is at least 0, and raises any minimum but math.MinInt64.
	Blocked int64
	// originalTime is the highest Modifiers.OriginalTime so far, or zero if some entry has none.
	originalTime uint64
	Status       AccountStatus
	HasMinimum   bool
}

// The first byte of encoded terms has these flags, and the status in its low bits. A profile starts with
// a timestamp, whose first byte lacks termsMarker.
const (
	termsStatusMask   = 0x03
	termsHeld         = 0x04
	termsMinimum      = 0x08
	termsOriginalTime = 0x10
	termsBlocked      = 0x20
	termsMarker       = 0x80
)

func (t *Terms) appendTo(buffer []byte) []byte {
	if *t == (Terms{}) {
		return buffer
	}
	flagIndex := len(buffer)
	if buffer = append(buffer, termsMarker|byte(t.Status)); t.Held != 0 {
		buffer[flagIndex] |= termsHeld
		buffer = codec.AppendUvarint(buffer, uint64(t.Held))
	}
	if t.HasMinimum {
		buffer[flagIndex] |= termsMinimum
		buffer = codec.AppendUvarint(buffer, uint64(-t.Minimum))
	}
	if t.originalTime != 0 {
		buffer[flagIndex] |= termsOriginalTime
		buffer = codec.AppendUvarint(buffer, t.originalTime)
	}
	if t.Blocked != 0 {
		buffer[flagIndex] |= termsBlocked
		buffer = codec.AppendUvarint(buffer, uint64(t.Blocked))
	}
	return buffer
}

// readTerms decodes the end of a row.
func readTerms(reader *codec.Reader) (terms Terms) {
	if reader.Len() == 0 {
		return terms
	}
	flags := reader.ReadUint8()
	if terms.Status = AccountStatus(flags & termsStatusMask); flags&termsMarker == 0 {
		reader.Fail()
	}
	if flags&termsHeld != 0 {
		terms.Held = int64(reader.ReadUvarint())
	}
	if terms.HasMinimum = flags&termsMinimum != 0; terms.HasMinimum {
		terms.Minimum = -int64(reader.ReadUvarint())
	}
	if flags&termsOriginalTime != 0 {
		terms.originalTime = reader.ReadUvarint()
	}
	if flags&termsBlocked != 0 {
		terms.Blocked = int64(reader.ReadUvarint())
	}
	return terms
}

// cutTerms splits what follows the entry in a stored row. Either part can be empty.
func cutTerms(tail []byte) (encodedProfile, terms []byte) {
	if len(tail) == 0 || tail[0]&termsMarker != 0 {
		return nil, tail
	}
	reader := codec.NewReader(tail)
	readProfile(&reader)
	return tail[:len(tail)-reader.Len()], tail[len(tail)-reader.Len():]
}

// ComputeDebitFloor returns the lowest value to which debits may take the balance less the held amount.
// minimum is at most 0, so the sum cannot overflow.
func ComputeDebitFloor(minimum, blocked int64) int64 {
	if minimum == math.MinInt64 {
		return minimum
	}
	return minimum + blocked
}

func (a *account) getDebitFloor() int64 {
	return ComputeDebitFloor(a.terms.GetMinimum(a.minimum), a.terms.Blocked)
}

// GetMinimum returns the minimum that applies, without Blocked.
func (t *Terms) GetMinimum(openingMinimum int64) int64 {
	if t.HasMinimum {
		return t.Minimum
	}
	return openingMinimum
}

// Modifiers turn an Add into one of these, of which only a forced Add and an import combine:
//
//   - A hold raises the held amount, and has no amount. A release lowers it, and its amount is at most 0.
//   - A forced Add may pass the minimum.
//   - An import has an OriginalTime.
//   - An update sets the status, the minimum or the blocked amount, under an exclusive lock. It has no amount.
//   - A check is rejected like a credit, but takes no lock and changes nothing. It has no amount. The status can change
//     before its attempt commits, which therefore also uses AppendReadTerms.
//
// Those without an amount write a hidden version, except that a check writes nothing.
type Modifiers struct {
	HeldChange int64
	// OriginalTime must be at least that of each committed entry of the account, all of which must have one.
	OriginalTime uint64
	// ChainID and ChainIndex apply with IsChained. The sender commits the imports of one ChainID by ascending ChainIndex.
	ChainID, ChainIndex uint64
	// MaxSequenceNumber, unless zero, must exceed the number of committed entries, and the import then waits for the locks of
	// other chains, except with UnlimitedSequenceNumber.
	MaxSequenceNumber uint64
	// Minimum applies with SetsMinimum, and is at most 0. Status applies with SetsStatus.
	Minimum, Blocked        int64
	Status                  AccountStatus
	SetsMinimum, SetsStatus bool
	IsForced, IsCheck       bool
	// Blocked applies with SetsBlocked.
	SetsBlocked bool
	// IsChained lets an import share the account with chained ones, unless their commits could make OriginalTime fall.
	IsChained bool
	// IgnoresOrder admits an OriginalTime below a committed one, so that a restore repeats whatever a log has.
	IgnoresOrder bool
	// IsFormat3 encodes MaxSequenceNumber in place of Minimum, which an import lacks. Only the entries and locks of storage format 3 have it.
	IsFormat3 bool
}

// The tags of the optional fields of Modifiers, which follow their flags in an operation and in a lock.
const (
	tagMaxSequenceNumber tagged.Tag = 1
	// tagBlocked has Blocked + 1, because a field cannot be zero.
	tagBlocked tagged.Tag = 2
)

// IsUpdate reports whether the Add needs an exclusive lock.
func (m *Modifiers) IsUpdate() bool { return m.SetsMinimum || m.SetsStatus || m.SetsBlocked }

// IsFrozenBy reports whether status rules out an Add of amount that is not an update.
func (m *Modifiers) IsFrozenBy(status AccountStatus, amount int64) bool {
	return status == AccountFrozen && (amount != 0 || m.HeldChange >= 0) || status == AccountDebitsFrozen && amount < m.HeldChange && !m.IsForced
}

func (m *Modifiers) listFlags() [6]*bool {
	return [...]*bool{&m.SetsMinimum, &m.SetsStatus, &m.IsForced, &m.IsCheck, &m.IgnoresOrder, &m.IsChained}
}

func (m *Modifiers) appendTo(buffer []byte) []byte {
	flags := byte(m.Status)
	for index, isSet := range m.listFlags() {
		if *isSet {
			flags |= 4 << index
		}
	}
	fields, bound := tagged.NewWriter(append(buffer, flags)), m.Minimum
	if m.IsFormat3 {
		bound -= int64(m.MaxSequenceNumber)
	} else {
		fields = fields.AddUint(tagMaxSequenceNumber, m.MaxSequenceNumber)
	}
	if m.SetsBlocked {
		fields = fields.AddUint(tagBlocked, uint64(m.Blocked)+1)
	}
	buffer = binary.AppendVarint(codec.AppendUvarint(binary.AppendVarint(fields.FinishBlock(), m.HeldChange), m.OriginalTime), bound)
	if m.IsChained {
		buffer = codec.AppendUvarint(codec.AppendUint64(buffer, m.ChainID), m.ChainIndex)
	}
	return buffer
}

func (m *Modifiers) readFields(fields *tagged.Reader[[]byte]) {
	m.MaxSequenceNumber = fields.ReadUint(tagMaxSequenceNumber)
	if value := fields.ReadUint(tagBlocked); value != 0 {
		m.SetsBlocked, m.Blocked = true, int64(value-1)
	}
}

func readModifiers(reader *codec.Reader) Modifiers {
	flags := reader.ReadUint8()
	m := Modifiers{Status: AccountStatus(flags & termsStatusMask)}
	fields := reader.BeginFields()
	m.readFields(&fields)
	reader.EndFields(&fields)
	m.HeldChange, m.OriginalTime, m.Minimum = reader.ReadVarint(), reader.ReadUvarint(), reader.ReadVarint()
	for index, isSet := range m.listFlags() {
		*isSet = flags&(4<<index) != 0
	}
	if m.IsChained {
		m.ChainID, m.ChainIndex = reader.ReadUint64(), reader.ReadUvarint()
	}
	if m.OriginalTime != 0 && m.Minimum < 0 {
		m.MaxSequenceNumber, m.Minimum, m.IsFormat3 = uint64(-m.Minimum), 0, true
	}
	return m
}

// isValid reports whether m and amount are one of the combinations that Modifiers lists.
func (m *Modifiers) isValid(amount int64) bool {
	switch isTransfer := m.IsForced || m.OriginalTime != 0; {
	case m.Minimum > 0 || m.Blocked < 0 || m.OriginalTime > maxTimestamp || m.HeldChange < -maxTimestamp:
		return false
	case m.IsUpdate() || m.IsCheck:
		return m.IsUpdate() != m.IsCheck && amount == 0 && m.HeldChange == 0 && !isTransfer
	default:
		return m.HeldChange == 0 || !isTransfer && (amount == 0 || amount < 0 && m.HeldChange < 0)
	}
}
