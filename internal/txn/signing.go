package txn

import "slices"

const (
	// A loop batch is divided into about signingJobCount jobs. The lower bound on their size
	// amortizes the cost of a job; the upper bound limits the latency of a job to about 1 ms.
	signingJobCount   = 8
	minSigningJobSize = 8
	maxSigningJobSize = 32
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
	for job := range slices.Chunk(attempts, min(max(len(attempts)/signingJobCount, minSigningJobSize), maxSigningJobSize)) {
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
