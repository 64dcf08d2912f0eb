package config

import (
	"errors"
	"sync"
	"time"
)

// maxAdmissionWait covers the record of a change during an outage, or with a hung sync, and leaves a client time for another gateway.
const maxAdmissionWait = 2 * time.Second

// ErrNotAdmitted means that a credential is listed, but its Admission has not been granted in time.
var ErrNotAdmitted = errors.New("the gateway has not recorded the change of this credential yet, so it accepts it only for the status and the roles admin and monitor; its log has the cause")

// Admission delays the use of credentials until Grant is called. It is safe for concurrent use.
type Admission struct {
	granted chan struct{}
	// getDeadline counts from the first wait, so that the calls of one connection do not wait one after another.
	getDeadline func() time.Time
}

// NewAdmission returns an Admission that is not granted.
func NewAdmission() *Admission {
	return &Admission{make(chan struct{}), sync.OnceValue(func() time.Time { return time.Now().Add(maxAdmissionWait) })}
}

// Grant ends the waits. Call it once.
func (a *Admission) Grant() { close(a.granted) }

// IsGranted is true for nil.
func (a *Admission) IsGranted() bool {
	if a == nil {
		return true
	}
	select {
	case <-a.granted:
		return true
	default:
		return false
	}
}

func (a *Admission) waitForGrant() {
	select {
	case <-a.granted:
	case <-time.After(time.Until(a.getDeadline())):
	}
}
