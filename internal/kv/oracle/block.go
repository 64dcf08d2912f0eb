package oracle

import (
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// GetBlock is GetTimestamp for count consecutive timestamps, at most 65,536. waiter gets the first.
func (c *Client) GetBlock(count int, deadline time.Duration, waiter Waiter) {
	c.sender.Send(protocol.KindRead, deadline, &protocol.EncodedOperation{
		Key: oracleKey, Payload: codec.AppendUvarint(append(c.appendKnownCount(nil), operationAllocate), count),
		Done: func(result []byte, err error) { waiter.HandleTimestamp(c.acceptAllocation(result, err, count)) },
	})
}
