package workload

import (
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
)

// holdTimeoutSeconds exceeds every outage of a run, so only the hold of an abandoned payment expires.
const holdTimeoutSeconds = 3600

// cardPayment executes a transferCall as a hold and then its capture, which has the transfer's request key.
// It counts as one transfer, whose latency is that of the slower of its two calls.
type cardPayment struct {
	*transferCall
	hold    kaldenv1.CreateHoldRequest
	capture kaldenv1.CaptureHoldRequest
	// holdEndTime is the time of the run at which the hold committed.
	holdEndTime time.Duration
}

// submitCardPayment has the error and callback rules of AsyncClient.PostOperationAsync.
func (c *transferCall) submitCardPayment() error {
	payment := &cardPayment{transferCall: c}
	hold, posting := &payment.hold, &c.posting
	hold.RequestKey, hold.TimeoutSeconds = c.request.RequestKey+"h", holdTimeoutSeconds
	hold.DebitAccountId, hold.CreditAccountId, hold.Amount, hold.Currency = posting.DebitAccountId, posting.CreditAccountId, posting.Amount, posting.Currency
	return c.generator.client.PostOperationAsync(hold, payment.handleHoldResult)
}

func (p *cardPayment) handleHoldResult(result *kaldenv1.TransferResult) {
	if result.Outcome != kaldenv1.Outcome_COMMITTED {
		p.handleResult(result)
		return
	}
	p.holdEndTime = p.generator.getElapsedTime()
	p.capture.RequestKey, p.capture.HoldId = p.request.RequestKey, result.TransferId
	if err := p.generator.client.PostOperationAsync(&p.capture, p.handleCaptureResult); err != nil {
		p.handleResult(client.NewNotAttemptedResult(&p.capture, err))
	}
}

func (p *cardPayment) handleCaptureResult(result *kaldenv1.TransferResult) {
	holdLatency := p.holdEndTime - p.scheduled
	p.scheduled = min(p.holdEndTime, p.generator.getElapsedTime()-holdLatency)
	p.handleResult(result)
}
