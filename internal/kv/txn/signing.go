package txn

import (
	"cmp"
	"slices"
)

const (
	// signaturesPerJob amortizes the cost of a job, and limits its latency to about 0.25 ms.
	signaturesPerJob = 8
	// Up to maxInlineSignatureCount signatures take less time on the loop than two thread wake-ups,
	// and their prewrites then share a frame with those of the other rows.
	maxInlineSignatureCount = 3
	// typicalRecordSize sizes the buffer of a job.
	typicalRecordSize = 160
)

// enqueueSigning builds the evidence of an attempt at the end of the loop's batch, and then prewrites it.
func (c *Client) enqueueSigning(unsigned *attempt) {
	if unsigned.transaction.IsPresigned {
		c.startSigningJob([]*attempt{unsigned}, nil)
		return
	}
	c.unsigned = append(c.unsigned, unsigned)
	c.triggerSigning()
}

func (c *Client) startSigning() {
	attempts := c.unsigned
	c.unsigned = make([]*attempt, 0, len(attempts))
	if c.GetTailSchedule().GetLatestCount() > 1 {
		// The records of a batch share bytes, which compress only if they are stored together.
		getTailIndex := func(a *attempt) byte { return a.getEvidenceRow().key[1] }
		slices.SortStableFunc(attempts, func(left, right *attempt) int { return cmp.Compare(getTailIndex(left), getTailIndex(right)) })
	}
	batchSize := max(c.options.SignatureBatchSize, 1)
	if len(attempts) <= maxInlineSignatureCount*batchSize {
		prewriteEvidence(attempts, buildEvidence(attempts, c.options.SignRecords))
		return
	}
	for job := range slices.Chunk(attempts, signaturesPerJob*batchSize) {
		c.startSigningJob(job, c.options.SignRecords)
	}
}

func (c *Client) startSigningJob(attempts []*attempt, signRecords func([][]byte) [][]byte) {
	var records [][]byte
	c.options.Loop.Go(func() { records = buildEvidence(attempts, signRecords) }, func() { prewriteEvidence(attempts, records) })
}

// buildEvidence may run outside the loop. signRecords may be nil.
func buildEvidence(attempts []*attempt, signRecords func([][]byte) [][]byte) [][]byte {
	records := make([][]byte, len(attempts))
	buffer := make([]byte, 0, len(attempts)*typicalRecordSize)
	for index, unsigned := range attempts {
		offset := len(buffer)
		buffer = unsigned.transaction.Handler.AppendEvidence(buffer, unsigned.identity.StartTimestamp)
		records[index] = slices.Clip(buffer[offset:])
	}
	if signRecords == nil {
		return records
	}
	return signRecords(records)
}

func prewriteEvidence(attempts []*attempt, records [][]byte) {
	for index, signed := range attempts {
		signed.evidence.record = records[index]
		signed.getEvidenceRow().sendPrewrite()
	}
}
