package relay

import (
	"errors"
	"math"
	"sync"

	"golang.org/x/sys/unix"
)

// maxLimitedBytes replaces maxQueuedBytes under Impairment.BitsPerSecond, as the buffer of a router.
const maxLimitedBytes = 128 << 10

// randomOffset is SKF_AD_OFF + SKF_AD_RANDOM, from which a socket filter loads a random number.
const randomOffset = math.MaxUint32 - 0x1000 + 1 + 56

var (
	// selectorMutex guards selector, and is acquired before the mutex of a poller.
	selectorMutex sync.Mutex
	selector      Selector = func(Connection) (_, _ Impairment) { return }
)

// SetImpairments applies replacement to all present and future connections of the process.
func SetImpairments(replacement Selector) error {
	selectorMutex.Lock()
	defer selectorMutex.Unlock()
	selector = replacement
	pollers, err := getPollers()
	for _, p := range pollers {
		var accepted []*flow
		p.mutex.Lock()
		for _, f := range p.flows {
			if f.connection != nil {
				accepted = append(accepted, f)
			}
		}
		p.mutex.Unlock()
		for _, f := range accepted {
			sent, received := selector(*f.connection) // It may be slow, so the poller keeps running.
			p.mutex.Lock()
			if p.flows[int32(f.source)] == f {
				err = errors.Join(err, f.setImpairment(sent), f.reverse.setImpairment(received))
			}
			p.mutex.Unlock()
		}
	}
	return err
}

func (f *flow) setImpairment(impairment Impairment) error {
	previous := f.impairment
	if f.impairment = impairment; impairment.LossRate == previous.LossRate {
		return nil
	}
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(min(impairment.LossRate, 1) * math.MaxUint32), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	return unix.SetsockoptSockFprog(f.source, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
