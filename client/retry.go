package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
)

// attemptStatus classifies the result of one attempt.
type attemptStatus uint8

const (
	// attemptFinal results are returned to the caller.
	attemptFinal attemptStatus = iota
	// attemptUnavailable attempts had no effect, and are retried as fast as the outage budget allows.
	attemptUnavailable
	// attemptOverloaded attempts had no effect, and are retried within the retryBudget.
	attemptOverloaded
	// attemptAmbiguous attempts may have had an effect, and are retried.
	attemptAmbiguous
)

func classifyCode(code codes.Code) attemptStatus {
	switch code {
	case codes.ResourceExhausted:
		return attemptOverloaded
	case codes.Unavailable:
		return attemptUnavailable
	default:
		return attemptFinal
	}
}

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 320 * time.Millisecond
)

// getRetryDelay returns the exponential backoff, with jitter, after attemptCount attempts.
func getRetryDelay(attemptCount int) time.Duration {
	return addJitter(min(minRetryDelay<<min(max(attemptCount-1, 0), 16), maxRetryDelay))
}

func addJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2) }

// canAttemptAgain reports whether MaxAttempts allows another attempt after attemptCount.
func (o *Options) canAttemptAgain(attemptCount int) bool {
	return o.MaxAttempts == 0 || attemptCount < o.MaxAttempts
}

const (
	// A final result earns one token, and a retry after an overload refusal costs retryTokenCount.
	retryTokenCount = 10
	// maxTokenCount lets every item of a full batch be retried twice.
	maxTokenCount = 20_000 * retryTokenCount
)

// retryBudget keeps retries from amplifying overload: once an initial burst is spent, they add at
// most a tenth of the goodput to the load. The zero value is a full budget.
type retryBudget struct{ spentTokenCount atomic.Int64 }

func (b *retryBudget) addTokens(count int) {
	for {
		spent := b.spentTokenCount.Load()
		if spent == 0 || b.spentTokenCount.CompareAndSwap(spent, max(spent-int64(count), 0)) {
			return
		}
	}
}

func (b *retryBudget) acquireRetry() bool {
	if b.spentTokenCount.Load()+retryTokenCount > maxTokenCount {
		return false
	}
	b.spentTokenCount.Add(retryTokenCount)
	return true
}
