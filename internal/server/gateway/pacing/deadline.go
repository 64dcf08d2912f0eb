package pacing

import (
	"sync"
	"time"
)

// deadlineSlack is how late a deadline may take effect if it is at least minLazyTimeout away.
const deadlineSlack, minLazyTimeout = time.Second, 5 * time.Second

// lazyDeadline passes a deadline to the socket only when a read or write needs it. net/http sets nine
// deadlines per HTTP/1.1 request, each of which moves a timer.
type lazyDeadline struct {
	applyDeadline func(time.Time) error

	mutex              sync.Mutex
	requested, applied time.Time
	userCount          int
}

func (d *lazyDeadline) setDeadline(deadline time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.requested = deadline; d.userCount > 0 {
		d.applyLocked()
	}
}

// addUsers takes 1 before a read or write, and -1 after it.
func (d *lazyDeadline) addUsers(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.userCount += count; count > 0 {
		d.applyLocked()
	}
}

func (d *lazyDeadline) applyLocked() {
	if delay := d.applied.Sub(d.requested); delay >= 0 && delay <= deadlineSlack {
		return
	}
	if d.applied = d.requested; time.Until(d.requested) >= minLazyTimeout {
		d.applied = d.requested.Add(deadlineSlack)
	}
	_ = d.applyDeadline(d.applied) // It fails only on a closed socket, and then so does the read or write.
}
