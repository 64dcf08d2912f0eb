package txn

import (
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

const (
	// signaturesPerJob amortizes the cost of a job. With maxJobRecordCount, it limits its latency to about 0.3 ms.
	signaturesPerJob  = 8
	maxJobRecordCount = 256
	// Up to maxInlineSignatureCount signatures take less time on the loop than two thread wake-ups,
	// and their prewrites then share a frame with those of the other rows.
	maxInlineSignatureCount = 3
	maxInlineRecordCount    = 64
	// minRunLength is the size of the smallest signed batch. That many records with adjacent keys are signed by themselves, and
	// form groups. All others of a job are signed together.
	minRunLength = 4
	// typicalRecordSize sizes the buffer of a job.
	typicalRecordSize = 160
)

// signingJob builds and signs the records of some attempts.
type signingJob struct {
	client   *Coordinator
	attempts []*attempt
	// signRecords may be nil.
	signRecords func(records [][]byte) [][]byte
	// records parallels attempts. groups covers disjoint parts of it, in order.
	records [][]byte
	groups  []recordGroup
}

// enqueueSigning builds the evidence of an attempt at the end of the loop's batch, and then prewrites it.
func (c *Coordinator) enqueueSigning(unsigned *attempt) {
	if unsigned.transaction.IsPresigned {
		job := &signingJob{client: c, attempts: []*attempt{unsigned}}
		c.options.Loop.Go(job.buildEvidence, job.prewriteEvidence)
		return
	}
	c.unsigned = append(c.unsigned, unsigned)
	c.triggerSigning()
}

func (c *Coordinator) startSigning() {
	attempts := c.unsigned
	c.unsigned = make([]*attempt, 0, len(attempts))
	if slices.ContainsFunc(attempts, func(a *attempt) bool { return a.getTailIndex() != 0 }) {
		// The records of a batch share bytes only if they are stored together.
		attempts = sortByTail(attempts)
	}
	batchSize := max(c.options.SignatureBatchSize, 1)
	for part := range slices.Chunk(attempts, min(signaturesPerJob*batchSize, maxJobRecordCount)) {
		job := &signingJob{client: c, attempts: part, signRecords: c.options.SignRecords}
		if len(attempts) <= min(maxInlineSignatureCount*batchSize, maxInlineRecordCount) {
			job.buildEvidence()
			job.prewriteEvidence()
		} else {
			c.options.Loop.Go(job.buildEvidence, job.prewriteEvidence)
		}
	}
}

func (a *attempt) getTailIndex() byte { return a.getEvidenceRow().key[1] }

// sortByTail is a stable counting sort.
func sortByTail(attempts []*attempt) []*attempt {
	var offsets [keyspace.MaxTailCount + 1]int32
	for _, a := range attempts {
		offsets[int(a.getTailIndex())+1]++
	}
	for index := range keyspace.MaxTailCount {
		offsets[index+1] += offsets[index]
	}
	sorted := make([]*attempt, len(attempts))
	for _, a := range attempts {
		sorted[offsets[a.getTailIndex()]] = a
		offsets[a.getTailIndex()]++
	}
	return sorted
}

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
	runs, otherIndexes := j.findRuns()
	for _, run := range runs {
		records := j.records[run.index:run.endIndex]
		copy(records, j.signRecords(records))
		j.buildGroups(j.attempts[run.index:run.endIndex], records)
	}
	if len(otherIndexes) == 0 {
		return
	}
	others := make([][]byte, len(otherIndexes))
	for index, recordIndex := range otherIndexes {
		others[index] = j.records[recordIndex]
	}
	for index, signed := range j.signRecords(others) {
		j.records[otherIndexes[index]] = signed
	}
}

// attemptRun is the interval [index, endIndex) of signingJob.attempts.
type attemptRun struct{ index, endIndex int }

// findRuns also returns the indexes outside the runs. Those take attempts from the last run if they are too few to share a signature.
func (j *signingJob) findRuns() (runs []attemptRun, otherIndexes []int) {
	for index, endIndex := 0, 0; index < len(j.attempts); index = endIndex {
		if endIndex = j.findRunEnd(index); endIndex-index >= minRunLength {
			runs = append(runs, attemptRun{index, endIndex})
		} else {
			otherIndexes, endIndex = append(otherIndexes, index), index+1
		}
	}
	if len(runs) == 0 || len(otherIndexes) == 0 {
		return runs, otherIndexes
	}
	last := &runs[len(runs)-1]
	for last.endIndex > last.index && min(len(otherIndexes), last.endIndex-last.index) < minRunLength {
		last.endIndex--
		otherIndexes = append(otherIndexes, last.endIndex)
	}
	if last.endIndex == last.index {
		runs = runs[:len(runs)-1]
	}
	return runs, otherIndexes
}

// findRunEnd returns the end of the attempts from firstIndex on that can form groups. Their evidence keys are in one
// window, and equally far apart, as those of a tail whose count was in force at their timestamps.
func (j *signingJob) findRunEnd(firstIndex int) (endIndex int) {
	first := j.attempts[firstIndex]
	for endIndex = firstIndex + 1; endIndex < len(j.attempts); endIndex++ {
		next, stride := j.attempts[endIndex], getStride(j.attempts[endIndex-1:])
		if stride > keyspace.MaxTailCount || stride != getStride(j.attempts[firstIndex:]) || next.getTailIndex() != first.getTailIndex() ||
			next.identity.StartTimestamp/keyspace.EvidenceWindowSize != first.identity.StartTimestamp/keyspace.EvidenceWindowSize {
			break
		}
	}
	return endIndex
}

// getStride returns the distance between the first two start timestamps of attempts.
func getStride(attempts []*attempt) uint64 {
	return attempts[1].identity.StartTimestamp - attempts[0].identity.StartTimestamp
}

// buildGroups adds the groups of one run.
func (j *signingJob) buildGroups(attempts []*attempt, records [][]byte) {
	buffer, stride := make([]byte, 0, len(attempts)*typicalRecordSize), getStride(attempts)
	j.groups = slices.Grow(j.groups, len(attempts)/mvcc.MaxGroupSize+2)
	for count := 0; len(attempts) > 0; attempts, records = attempts[max(count, 1):], records[max(count, 1):] {
		key, offset := attempts[0].getEvidenceRow().key, len(buffer)
		if buffer, count = mvcc.AppendPrewriteGroup(buffer, key, records, func(index int) *mvcc.Attempt { return &attempts[index].identity }); count > 0 {
			j.groups = append(j.groups, recordGroup{client: j.client, key: key, prewrite: buffer[offset:], unanswered: attempts[:count], stride: stride, records: records[:count]})
		}
	}
}

func (j *signingJob) prewriteEvidence() {
	for index := range j.groups {
		j.groups[index].sendPrewrite()
	}
	now := j.client.options.Loop.Now()
	for index, signed := range j.attempts {
		if signed.state == statePrewriting {
			signed.transaction.Timeline.EndSigning(now)
		}
		if signed.evidence.record = j.records[index]; signed.evidence.group == nil {
			signed.getEvidenceRow().sendPrewrite()
		}
	}
}
