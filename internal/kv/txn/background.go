package txn

import (
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// backgroundSender adds protocol.KindBackground to the operations of Send.
type backgroundSender struct{ protocol.QueueingSender }

func (s backgroundSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	s.QueueingSender.Send(kind|protocol.KindBackground, deadline, operation)
}

// GetBackgroundClient returns a client for reads that yield to transfers. Call it for each read, so that it
// knows the timestamps that c has had.
func (c *Client) GetBackgroundClient() *Client {
	if c.background == nil {
		options := c.options
		options.Sender = backgroundSender{options.Sender}
		c.background = NewClient(options)
		c.background.recentRecords.reads = c.getRecentReads()
	}
	c.background.highestTimestamp = max(c.background.highestTimestamp, c.highestTimestamp)
	return c.background
}
