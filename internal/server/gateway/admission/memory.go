package admission

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// shareFactor is how many times the free memory one identity may hold. Alone it can take three
// quarters of the budget, and a second one three quarters of the rest, so an identity that holds
// little is refused last, and no quota needs configuring.
const shareFactor = 3

func exceedsShare(held, free int) bool { return held > shareFactor*free }

// ErrMemoryExhausted refuses work for which an identity may reserve no more memory.
var ErrMemoryExhausted = status.Error(codes.ResourceExhausted, "the identity's unfinished calls and unread results fill its share of the gateway's memory; retry after a delay")

// MemoryBudget bounds the memory of requests and results, in total and per identity. It is safe for
// concurrent use. Nothing waits for it, so holders cannot deadlock.
type MemoryBudget struct {
	totalBytes int

	// mutex also guards every Reservation.
	mutex           sync.Mutex
	reservedBytes   int
	bytesByIdentity map[string]int
	// readBytesByIdentity is the part of bytesByIdentity in the reservations with isRead, and readBytes its sum.
	readBytes           int
	readBytesByIdentity map[string]int
}

// NewMemoryBudget returns a budget of totalBytes.
func NewMemoryBudget(totalBytes int) *MemoryBudget {
	return &MemoryBudget{totalBytes: totalBytes, bytesByIdentity: map[string]int{}, readBytesByIdentity: map[string]int{}}
}

// GetReservedBytes returns the sum of all reservations.
func (b *MemoryBudget) GetReservedBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.reservedBytes
}

// PublishMetrics publishes the state of b.
func (b *MemoryBudget) PublishMetrics(registry prometheus.Registerer) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kalden_gateway_reserved_bytes", Help: "Memory reserved for unfinished calls and unread results.",
	}, func() float64 { return float64(b.GetReservedBytes()) })
}

// Reservation is the memory of one call, stream or response. After Release it stays empty.
type Reservation struct {
	budget             *MemoryBudget
	identity           string
	byteCount          int
	isRead, isReleased bool
}

// NewReservation returns an empty reservation of identity.
func (b *MemoryBudget) NewReservation(identity string) *Reservation {
	return &Reservation{budget: b, identity: identity}
}

// MarkAsRead makes the reservation leave a quarter of its identity's share, and of the budget, to writes. Reads can wait for
// a backup or a lock until their deadlines, and would otherwise take the memory of transfers that need neither.
func (r *Reservation) MarkAsRead() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	byteCount := r.byteCount
	r.adjustLocked(-byteCount)
	r.isRead = true
	r.adjustLocked(byteCount)
}

// ReserveBytes adds byteCount, or returns ErrMemoryExhausted. Call it before allocating.
func (r *Reservation) ReserveBytes(byteCount int) error { return r.ReserveWithHeadroom(byteCount, 0) }

// ReserveWithHeadroom is ReserveBytes if headroomBytes more would fit too.
func (r *Reservation) ReserveWithHeadroom(byteCount, headroomBytes int) error {
	b, neededBytes := r.budget, byteCount+headroomBytes
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.isRead {
		if exceedsShare(b.readBytesByIdentity[r.identity]+neededBytes, b.totalBytes/(shareFactor+1)*shareFactor-b.readBytes-neededBytes) {
			return ErrMemoryExhausted
		}
		neededBytes += b.readBytesByIdentity[r.identity] / shareFactor
	}
	if r.isReleased || exceedsShare(b.bytesByIdentity[r.identity]+neededBytes, b.totalBytes-b.reservedBytes-neededBytes) {
		return ErrMemoryExhausted
	}
	r.adjustLocked(byteCount)
	return nil
}

// AdjustBytes adds byteCount regardless of the limits: it is negative for freed memory, and positive
// for memory that replaces reserved memory.
func (r *Reservation) AdjustBytes(byteCount int) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.adjustLocked(byteCount)
}

// Release frees the whole reservation. It may be called repeatedly.
func (r *Reservation) Release() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.adjustLocked(-r.byteCount)
	r.isReleased = true
}

func (r *Reservation) adjustLocked(byteCount int) {
	if r.isReleased {
		return
	}
	b := r.budget
	r.byteCount += byteCount
	b.reservedBytes += byteCount
	if addBytes(b.bytesByIdentity, r.identity, byteCount); r.isRead {
		addBytes(b.readBytesByIdentity, r.identity, byteCount)
		b.readBytes += byteCount
	}
}

func addBytes(bytesByIdentity map[string]int, identity string, byteCount int) {
	if bytesByIdentity[identity] += byteCount; bytesByIdentity[identity] == 0 {
		delete(bytesByIdentity, identity)
	}
}
