package txn

import (
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
)

// UncommittedRequest is the stored row of a refusal or a cancellation.
type UncommittedRequest struct {
	Digest Digest
	mvcc.Request
}

// ScanUncommittedRequests reads a page of the refusals and cancellations. It first closes each
// visited range up to scan.Timestamp, so the result can never change. A scan of a recent interval
// costs time in proportion to its result and to the number of request ranges.
func (c *Client) ScanUncommittedRequests(scan Scan, deadline time.Duration, done func(Page[UncommittedRequest], error)) {
	scanPage(c, mvcc.ScanUncommittedRequests, scan, deadline, func(key, row []byte) (UncommittedRequest, error) {
		request, err := mvcc.DecodeRequest(row)
		decoded := UncommittedRequest{Request: request}
		copy(decoded.Digest[:], key[1:])
		return decoded, err
	}, done)
}
