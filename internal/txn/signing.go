package txn

import (
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/keyspace"
)

const (
	// signaturesPerJob amortizes the cost of a job, and limits its latency to about 0.25 ms.
	signaturesPerJob = 8
	// typicalRecordSize sizes the buffer of a job.
	typicalRecordSize = 160
)

// enqueueSigning builds the evidence of an attempt outside the loop, and then prewrites it.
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
	if tailCount := c.options.TailCount; tailCount > 1 {
		// The records of a batch share bytes, which compress only if they are stored together.
		getTailIndex := func(a *attempt) byte { return keyspace.GetTailIndex(a.identity.StartTimestamp, tailCount) }
		slices.SortStableFunc(attempts, func(left, right *attempt) int { return cmp.Compare(getTailIndex(left), getTailIndex(right)) })
	}
	for job := range slices.Chunk(attempts, signaturesPerJob*max(c.options.SignatureBatchSize, 1)) {
		c.startSigningJob(job, c.options.SignRecords)
	}
}

func (c *Client) startSigningJob(attempts []*attempt, signRecords func([][]byte) [][]byte) {
	var records [][]byte
	c.options.Loop.Go(func() {
		records = make([][]byte, len(attempts))
		buffer := make([]byte, 0, len(attempts)*typicalRecordSize)
		for index, unsigned := range attempts {
			offset := len(buffer)
			buffer = unsigned.transaction.Handler.AppendEvidence(buffer, unsigned.identity.StartTimestamp)
			records[index] = slices.Clip(buffer[offset:])
		}
		if signRecords != nil {
			records = signRecords(records)
		}
	}, func() {
		for index, signed := range attempts {
			signed.evidence = records[index]
			signed.secondaries[0].sendPrewrite()
		}
	})
}
