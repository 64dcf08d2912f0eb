//go:build !linux

package eventloop

import "time"

// poller has no sockets on this system: a goroutine reads each, and posts its data.
type poller struct{}

func openPoller(func()) *poller                          { return nil }
func (*poller) closePoller()                             {}
func (*poller) findReadable() bool                       { return false }
func (*poller) runCallbacks()                            {}
func (*poller) requestWakeup()                           {}
func (*poller) blockThread(chan struct{}, time.Duration) {}
func (*poller) interruptThread()                         {}
