package recovery

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// CertificateFacts holds the inputs of isLostCertificate, for tests that need package testcluster, which imports this one.
type CertificateFacts struct {
	Copy                   mvcc.Evidence
	Digest                 mvcc.Digest
	IncompleteRanges       []*protocol.Descriptor
	SealedTimestamp, Bound uint64
	Attempts               map[uint64]*decision.Attempt
}

func (f *CertificateFacts) IsLostCertificate(gateway *core.Core, task *eventloop.Task, deadline time.Duration) (bool, error) {
	client := &rangeClient{gateway: gateway, task: task, deadline: deadline, transactions: gateway.Transactions}
	for _, descriptor := range f.IncompleteRanges {
		client.addRange(descriptor)
	}
	collector := &factCollector{rangeClient: client, attempts: f.Attempts}
	collector.scope.bound, collector.scope.journal.sealedTimestamp = f.Bound, f.SealedTimestamp
	commit := newCommit(f.Copy, f.Digest)
	return collector.isLostCertificate(&commit)
}
