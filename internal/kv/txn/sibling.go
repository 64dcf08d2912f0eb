package txn

import (
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// SiblingOptions has the Options in which a sibling differs.
type SiblingOptions struct {
	Loop   eventloop.Loop
	Sender protocol.QueueingSender
	Oracle Oracle
	Trace  *slowtrace.Trace
	// RunExclusively runs callback, now or later, while no sibling is running.
	RunExclusively func(callback func())
}

// NewSibling returns a client that may run concurrently with the other siblings of c, but not with c. The methods of c that
// serve a range recovery cover its outcomes and reads too. Siblings call the functions in the Options of c concurrently.
func (c *Client) NewSibling(own SiblingOptions) *Client {
	options := c.options
	options.Loop, options.Sender, options.Oracle, options.Trace = own.Loop, own.Sender, own.Oracle, own.Trace
	sibling := NewClient(options)
	sibling.highestTimestamp = c.highestTimestamp
	sibling.recordWindow = siblingRecordWindow{c.recordWindow, own.RunExclusively}
	sibling.recentRecords.sharedOutcomes, sibling.recentRecords.reads = c.recentRecords.sharedOutcomes, c.getRecentReads()
	c.recentRecords.siblings = append(c.recentRecords.siblings, &sibling.recentRecords)
	return sibling
}

// siblingRecordWindow changes a shared window only while no sibling is running.
type siblingRecordWindow struct {
	recordLimiter
	runExclusively func(callback func())
}

func (w siblingRecordWindow) acquire(identity string, readCount int, start func(release func(), err error)) {
	w.runExclusively(func() {
		w.recordLimiter.acquire(identity, readCount, func(release func(), err error) {
			start(func() { w.runExclusively(release) }, err)
		})
	})
}
