package admission

// Kind is a kind of call. The kinds are in the order of their priority.
type Kind uint8

// The kinds up to KindLog are online: a customer may be waiting.
const (
	// KindTransfer is a single write, or a small batch.
	KindTransfer Kind = iota
	// KindLookup is a read of a few balances or rows.
	KindLookup
	// KindPage is a small page of a statement.
	KindPage
	// KindLog is a small read of the sealed log or its index: a receipt, a search, or a page of the feed or the backup.
	KindLog
	KindBulkWrite
	KindBulkRead
	kindCount
)

// kindWeights divides the work in flight between flows that all have a backlog. A read takes about half the time of a transfer and
// a quarter of its CPU time, so transfers get most of the capacity.
var kindWeights = [kindCount]int{KindTransfer: 8, KindLookup: 4, KindPage: 3, KindLog: 2, KindBulkWrite: 1, KindBulkRead: 1}

// IsWrite reports whether the calls take locks.
func (k Kind) IsWrite() bool { return k == KindTransfer || k == KindBulkWrite }

// IsBulk reports whether the calls use only the capacity that online calls leave.
func (k Kind) IsBulk() bool { return k >= KindBulkWrite }

// GetBulkKind returns the kind of a large call of k.
func (k Kind) GetBulkKind() Kind {
	if k.IsWrite() {
		return KindBulkWrite
	}
	return KindBulkRead
}

// isProtected reports whether other work yields to the calls. Readers of the log poll for as long as they run, and would slow every import.
func (k Kind) isProtected() bool { return k < KindLog }

// Class selects a flow.
type Class struct {
	Identity string
	Kind     Kind
}
