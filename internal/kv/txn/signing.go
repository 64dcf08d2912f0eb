package txn

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/versions"
)

const (
	// signaturesPerJob amortizes the cost of a job. With maxJobRecordCount, it limits its latency to about 0.3 ms.
	signaturesPerJob  = 8
	maxJobRecordCount = 256
	// Up to maxInlineSignatureCount signatures take less time on the loop than two thread wake-ups,
	// and their prewrites then share a frame with those of the other rows.
	maxInlineSignatureCount = 3
	maxInlineRecordCount    = 64
	// typicalRecordSize sizes the buffer of a job.
	typicalRecordSize = 160
)

// signingJob builds and signs the records of some attempts.
type signingJob struct {
	client   *Client
	attempts []*attempt
	// signRecords may be nil.
	signRecords func(records [][]byte) [][]byte
	// tailCount is the distance between the consecutive start timestamps of a tail, or zero if the cluster
	// version has no record groups.
	tailCount uint64
	// records parallels attempts. groups covers disjoint parts of it, in order.
	records [][]byte
	groups  []recordGroup
}

// enqueueSigning builds the evidence of an attempt at the end of the loop's batch, and then prewrites it.
func (c *Client) enqueueSigning(unsigned *attempt) {
	if unsigned.transaction.IsPresigned {
		job := &signingJob{client: c, attempts: []*attempt{unsigned}}
		c.options.Loop.Go(job.buildEvidence, job.prewriteEvidence)
		return
	}
	c.unsigned = append(c.unsigned, unsigned)
	c.triggerSigning()
}

func (c *Client) startSigning() {
	attempts, tailCount := c.unsigned, c.GetTailSchedule().GetLatestCount()
	c.unsigned = make([]*attempt, 0, len(attempts))
	if tailCount > 1 {
		// The records of a batch share bytes only if they are stored together.
		slices.SortStableFunc(attempts, func(left, right *attempt) int { return cmp.Compare(left.getTailIndex(), right.getTailIndex()) })
	}
	if !c.options.Version.IsActive(versions.Extensions) {
		tailCount = 0
	}
	batchSize := max(c.options.SignatureBatchSize, 1)
	for part := range slices.Chunk(attempts, min(signaturesPerJob*batchSize, maxJobRecordCount)) {
		job := &signingJob{client: c, attempts: part, signRecords: c.options.SignRecords, tailCount: uint64(tailCount)}
		if len(attempts) <= min(maxInlineSignatureCount*batchSize, maxInlineRecordCount) {
			job.buildEvidence()
			job.prewriteEvidence()
		} else {
			c.options.Loop.Go(job.buildEvidence, job.prewriteEvidence)
		}
	}
}

func (a *attempt) getTailIndex() byte { return a.getEvidenceRow().key[1] }

// buildEvidence may run outside the loop.
func (j *signingJob) buildEvidence() {
	j.records = make([][]byte, len(j.attempts))
	buffer := make([]byte, 0, len(j.attempts)*typicalRecordSize)
	for index, unsigned := range j.attempts {
		offset := len(buffer)
		buffer = unsigned.transaction.Handler.AppendEvidence(buffer, unsigned.identity.StartTimestamp)
		j.records[index] = slices.Clip(buffer[offset:])
	}
	if j.signRecords == nil {
		return
	}
	for index := 0; index < len(j.records); {
		index += copy(j.records[index:], j.signRecords(j.records[index:j.findRunEnd(index)]))
	}
	if j.tailCount > 0 {
		j.buildGroups(buffer[:0])
	}
}

// findRunEnd returns the end of the attempts from index on that may share signatures. Their evidence keys must
// be adjacent and in one window, as those of a record group.
func (j *signingJob) findRunEnd(index int) int {
	if j.tailCount == 0 {
		return len(j.attempts)
	}
	for index++; index < len(j.attempts); index++ {
		previous, next := j.attempts[index-1], j.attempts[index]
		if start := next.identity.StartTimestamp; start != previous.identity.StartTimestamp+j.tailCount ||
			start%keyspace.EvidenceWindowSize < j.tailCount || previous.getTailIndex() != next.getTailIndex() {
			break
		}
	}
	return index
}

// buildGroups encodes the prewrites of the groups into buffer.
func (j *signingJob) buildGroups(buffer []byte) {
	for index, count := 0, 0; index < len(j.attempts); index += max(count, 1) {
		first, offset := j.attempts[index], len(buffer)
		getAttempt := func(memberIndex int) *mvcc.Attempt { return &j.attempts[index+memberIndex].identity }
		if buffer, count = mvcc.AppendPrewriteGroup(buffer, first.getEvidenceRow().key, j.records[index:], getAttempt); count > 0 {
			j.groups = append(slices.Grow(j.groups, (len(j.attempts)-index)/count), recordGroup{
				client: j.client, key: first.getEvidenceRow().key, prewrite: buffer[offset:], unanswered: j.attempts[index : index+count],
				stride: j.tailCount, records: j.records[index : index+count],
			})
		}
	}
}

func (j *signingJob) prewriteEvidence() {
	for index := range j.groups {
		j.groups[index].sendPrewrite()
	}
	for index, signed := range j.attempts {
		if signed.evidence.record = j.records[index]; signed.evidence.group == nil {
			signed.getEvidenceRow().sendPrewrite()
		}
	}
}
